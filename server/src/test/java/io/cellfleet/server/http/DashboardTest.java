package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.NodeFailure;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import tools.jackson.databind.json.JsonMapper;

/** Drives the dashboard in headless Chromium, against the admin listeners of two fake nodes. */
@EnabledIfEnvironmentVariable(named = "CHROMEDRIVER_BINARY", matches = ".+")
final class DashboardTest {
  private static final String TOKEN = "admin-token";
  private static final String MARKUP = "<img src=x onerror=alert(1)><b>\"'&amp;";
  private static final String EMPTY_CELL =
      """
      {"knownTypes": ["cart"], "values": {"entries": []}, "maps": {"entries": []},
       "alarms": {"entries": []}, "messages": {"entries": []}}\
      """;

  private static ChromeDriver browser;

  private final List<AdminListener> listeners = new ArrayList<>();

  /** Can be stopped and started again on the same port. */
  private static final class AdminListener {
    final FakeNode node = new FakeNode();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    NodeEventLoop loop;

    void startServer(List<String> origins) throws IOException {
      loop = new NodeEventLoop();
      var api =
          new AdminApi(
              CompletableFuture.completedFuture(node),
              _ -> "",
              loop,
              new BearerToken(TOKEN),
              BearerToken.NONE,
              new Dashboard(origins));
      address =
          new HttpServer(
                  loop,
                  loop.getIoLoops(),
                  TestConfigs.createPauseDetector(loop),
                  TestConfigs.createAdmissionQueue(loop),
                  address,
                  null,
                  api,
                  TestConfigs.HTTP_LIMITS,
                  new ResultBudget(ProcessMemory.createDefaultPlan()),
                  (_, _, _) -> {})
              .getAddress();
    }

    String getUrl() {
      return "http://127.0.0.1:" + address.getPort();
    }
  }

  @BeforeAll
  static void startBrowser() {
    var options =
        new ChromeOptions()
            .addArguments(
                "--headless",
                "--window-size=1400,1200",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(new File(System.getenv("CHROMEDRIVER_BINARY")))
            .build();
    browser = new ChromeDriver(service, options);
  }

  @AfterAll
  static void stopBrowser() {
    browser.quit();
  }

  @BeforeEach
  void startListeners() throws IOException {
    for (int index = 0; index < 2; index++) {
      listeners.add(new AdminListener());
      listeners.getLast().startServer(List.of());
    }
    // The origins are known only once the ports are bound.
    for (AdminListener listener : listeners) {
      listener.loop.close();
      listener.startServer(listOrigins());
    }
    setFleet(6, _ -> {});
    browser.get(listeners.getFirst().getUrl());
  }

  @AfterEach
  void stopListeners() {
    browser.executeScript("sessionStorage.clear()");
    browser.get("about:blank");
    listeners.forEach(listener -> listener.loop.close());
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .noneMatch(
            message -> message.contains("Uncaught") || message.contains("Content Security Policy"));
  }

  @Test
  void showsFleetOnlyAfterValidTokenAndKeepsItAcrossReload() {
    signIn("wrong");
    waitForText("#token-message", "refused");
    assertThat(getText("body")).doesNotContain("node-0");

    signIn(TOKEN);
    waitForText("#nodes", "node-5");
    browser.navigate().refresh();

    waitForText("#nodes", "node-5");
    assertThat(browser.getCurrentUrl()).doesNotContain(TOKEN);
  }

  @Test
  void followsDeploy() {
    signIn(TOKEN);
    waitForText("#gate-state", "open");

    listeners.getFirst().node.gateReasons = List.of("Node node-3 is draining");
    setFleet(
        6,
        nodes -> {
          nodes.get(2).setAppVersion("v2");
          nodes
              .get(3)
              .setState("draining")
              .addRecentMovesBuilder()
              .setShard("s01")
              .setSourceNodeId("node-3")
              .setTargetNodeId("node-2")
              .setReason("drain");
        });

    waitForText("#gate-reasons", "Node node-3 is draining");
    waitForText("#versions", "v2: 1 of 6");
    waitForText("#moves", "s01 node-3 node-2 drain");
    waitForText("#nodes tbody tr", "node-3 draining v1");
    waitForText("#nodes tbody tr", "0.4 s 16 0 3.0 MiB");
    waitForText("#charts", "1,500 commands");

    setFleet(3, nodes -> nodes.get(2).setAppVersion("v2"));
    waitForText("#versions", "v2: 1 of 3");
    waitForText("#moves", "s01 node-3 node-2 drain");
  }

  @Test
  void showsProgressOfRollout() {
    listeners.getFirst().node.rolloutJson =
        """
        {"updateTime": "2027-01-10T08:00:00Z", "record": {"fromVersion": "v1", "toVersion": "<b>v2", "state": "running", "nodes": [
          {"nodeId": "node-0", "phase": "skipped"}, {"nodeId": "node-1", "phase": "done"},
          {"nodeId": "node-2", "phase": "replacing"}, {"nodeId": "node-3", "phase": "awaiting_drain"}]}}
        """;
    signIn(TOKEN);

    waitForText("#rollout", "Rollout to <b>v2: running, 1 of 3 nodes replaced, at node-2, as of");
  }

  @Test
  void staysLiveWhileItsNodeRestartsAndMarksDataStaleWithoutAnyNode() throws IOException {
    signIn(TOKEN);
    waitForText("#connection", "Live from node-0");

    listeners.getFirst().loop.close();
    setFleet(6, nodes -> nodes.getFirst().setState("unreachable").clearGauges());
    waitForText("#connection", "Live from node-1");
    waitForText("#nodes", "node-0 unreachable");
    assertThat(getText("main")).doesNotContain("NaN", "undefined");

    listeners.getLast().loop.close();
    waitForText("#connection", "Reconnecting");
    assertThat(getText("main.stale #nodes")).contains("node-5");

    setFleet(6, _ -> {});
    listeners.getFirst().startServer(listOrigins());
    waitForText("#connection", "Live from node-0");
  }

  @Test
  void namesUnavailableStoreAndCountsItsErrors() {
    signIn(TOKEN);
    waitForText("#charts", "0 errors");
    assertThat(getText("#alerts")).isEmpty();

    var total = new AtomicLong();
    for (int status : List.of(503, 504)) {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> {
            long count = total.addAndGet(10);
            setFleet(
                6,
                nodes ->
                    nodes.forEach(node ->
                        node.setState("lease_lapsed")
                            .setZone("zone-" + status)
                            .putCounters("responses_" + status, count)
                            .putCounters("store_writes", count)
                            .putCounters("store_failures", count)
                            .putCounters("store_completed_writes", 7)));
            assertThat(getText("#nodes")).contains("zone-" + status, "store unavailable");
            assertThat(getText("#charts"))
                .containsPattern("[1-9]\\d*\\s+errors")
                .containsPattern("[1-9]\\d*\\s+failed")
                .containsPattern("\\s0\\s+writes");
          });
    }
    waitForText("#alerts .error", "The store is unavailable to 6 of 6 nodes");
  }

  @Test
  void keepsFailedNodeWithTimeOfFailureAlsoAfterItRejoins() {
    ZonedDateTime date = ZonedDateTime.now(ZoneId.systemDefault()).minusMinutes(5);
    String time = date.format(DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT));
    var failure =
        NodeFailure.newBuilder().setNodeId("node-5").setIncarnation("fenced").setAppVersion("v1");
    // The serving node has not seen the failure, and another one has seen it late.
    Consumer<List<NodeDescription.Builder>> addFailure =
        nodes -> {
          nodes.get(2).addRecentFailures(failure.setFailureDateSeconds(date.toEpochSecond()));
          nodes.get(3).addRecentFailures(failure.setFailureDateSeconds(date.toEpochSecond() + 9));
        };
    setFleet(5, addFailure);
    signIn(TOKEN);

    waitForText("#nodes tbody tr", "node-5 failed at " + time);
    waitForText("#alerts .error", "Failed: node-5 at " + time);
    assertThat(browser.findElements(By.cssSelector("#fleet-map .error"))).hasSize(1);
    assertThat(getText("main")).doesNotContain("NaN", "undefined");

    setFleet(6, addFailure);
    waitForText("#alerts .warning", "Failed and rejoined: node-5 at " + time);
    assertThat(getText("#nodes")).doesNotContain("failed");
  }

  @Test
  void omitsRowOfNodeThatHasRejoinedAndThenStopped() {
    var failure = NodeFailure.newBuilder().setNodeId("node-5").setIncarnation("fenced");
    setFleet(
        5,
        nodes -> {
          nodes.get(2).addRecentFailures(failure);
          nodes.get(3).addRecentFailures(failure.setRejoined(true));
        });
    signIn(TOKEN);

    waitForText("#alerts .warning", "Failed and rejoined: node-5");
    assertThat(getText("#nodes")).contains("node-4").doesNotContain("node-5");
  }

  @Test
  void doesNotBlameStoreForLeaseThatLapsedInPause() {
    setFleet(6, nodes -> nodes.get(3).setState("lease_lapsed").setResumedFromPause(true));
    signIn(TOKEN);

    waitForText("#nodes tbody tr", "node-3 lease lapsed");
    assertThat(getText("#alerts")).isEmpty();
  }

  @Test
  void showsGateAsUnknownIfNoReadyNodeAnswers() {
    listeners.forEach(listener -> listener.node.gateReasons = List.of("The node is not ready"));
    setFleet(6, nodes -> nodes.subList(0, 2).forEach(node -> node.setState("drained")));
    signIn(TOKEN);

    waitForText("#gate-reasons", "Open the page of another node");
    waitForText("#gate-state", "unknown");
  }

  @Test
  void showsLightTrafficAndWaitingRequests() {
    setFleet(
        1,
        nodes ->
            nodes
                .getFirst()
                .putGauges("owner_command_rate", 0)
                .putGauges("owner_command_responses", 1)
                .putGauges("pending_requests", 6)
                .putGauges("pending_request_age_milliseconds", 7_500));
    signIn(TOKEN);

    waitForText("#charts", "0.5 commands");
    waitForText("#charts", "– commands – queries 7,500 ms longest wait");
    waitForText("#hot-cells", "Waiting requests: 6");
  }

  @Test
  void marksDataStaleWhileRequestIsPendingAndLeavesGapInCharts() {
    signIn(TOKEN);
    waitForText("#connection", "Live");
    // Without request timeouts, only the age of the data can mark it as stale.
    browser.executeScript("AbortSignal.timeout = () => new AbortController().signal");
    listeners.forEach(listener -> listener.node.fleetAvailable = new CompletableFuture<>());

    waitForText("#connection", "Reconnecting · data from");
    waitForText("main.stale #charts", "– commands");
    waitForText("#gate-state", "unknown");

    listeners.forEach(
        listener -> listener.loop.execute(() -> listener.node.fleetAvailable.complete(null)));
    waitForText("#connection", "Live");
    assertThat(browser.findElements(By.cssSelector("#charts > :first-child polyline.series-0")))
        .hasSizeGreaterThan(1);
  }

  @Test
  void showsDamagedShardsAndBlockedRecoveries() {
    setFleet(
        6,
        nodes -> {
          nodes.get(3).putGauges("damaged_shards", 2);
          nodes.get(4).putGauges("failed_recoveries", 1);
        });
    signIn(TOKEN);

    waitForText("#nodes tbody tr", "node-3 ready, damaged data");
    assertThat(getText("#alerts"))
        .containsSubsequence("Damaged shards: 2", "node-3", "Recoveries blocked", "node-4");
    assertThat(browser.findElements(By.cssSelector("#fleet-map .error"))).hasSize(2);
  }

  @Test
  void keepsLongCellIdSelectedAcrossUpdates() {
    String id = "0123456789".repeat(25);
    setFleet(6, nodes -> nodes.getFirst().addHotCellsBuilder().setType("cart").setId(id));
    signIn(TOKEN);
    waitForText("#hot-cells", id);

    browser.executeScript(
        "getSelection().selectAllChildren(document.querySelector('#hot-cells bdi'))");
    setFleet(5, _ -> {});
    waitForText("#versions", "5 of 5");

    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("cart/" + id);
    browser.executeScript("getSelection().removeAllRanges()");
    waitForText("#hot-cells", "No requests");
  }

  @Test
  void rendersCellIdsAndLabelsAsText() {
    setFleet(
        6,
        nodes ->
            nodes
                .getLast()
                .setAppVersion(MARKUP)
                .setZone(MARKUP)
                .addHotCellsBuilder()
                .setType("cart")
                .setId(MARKUP));
    signIn(TOKEN);

    waitForText("#hot-cells", "cart/" + MARKUP);
    waitForText("#versions", MARKUP);
    assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();
    assertThatThrownBy(() -> browser.executeScript("document.body.innerHTML = '<b>text</b>'"))
        .hasMessageContaining("TrustedHTML");
  }

  @Test
  void looksUpCellAndRendersItsContentAsText() {
    answerLookups(
        """
        {"knownTypes": ["cart"],
         "values": {"entries": [{"name": "total", "json": "9007199254740993.10"}]},
         "maps": {"entries": [{"name": "items", "size": 70, "hasMore": true, "entries": [
           {"key": %1$s, "json": %1$s, "omittedBytes": 2048}]}]},
         "alarms": {"entries": [
           {"name": %1$s, "time": "2030-01-01T00:00:00Z", "method": "expire", "json": "{}"}]},
         "messages": {"entries": [{"type": "stock", "id": %1$s, "method": "reserve", "json": "1"}]}}\
        """
            .formatted(JsonMapper.shared().writeValueAsString(MARKUP)));
    String id = "../a+b &é%" + MARKUP;
    signIn(TOKEN);

    lookUpCell("cart", id);

    waitForText("#cell", "total 9007199254740993.10");
    waitForText("#cell", "Map items 1 of 70 shown Key Value" + MARKUP + MARKUP + "2.0 KiB omitted");
    waitForText("#cell", MARKUP + "2030-01-01T00:00:00Z expire {}");
    waitForText("#cell", "stock/" + MARKUP + "reserve 1");
    assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();
    assertThat(listeners.getFirst().node.clientRequests)
        .singleElement()
        .matches(request -> request.getId().equals(id) && !request.getCommand());
  }

  @Test
  void showsPendingTasksAndHandlersOfCellWithoutState() {
    answerLookups(
        """
        {"knownTypes": ["cart"], "values": {"entries": []}, "maps": {"entries": []},
         "alarms": {"entries": []}, "messages": {"entries": []},
         "tasks": {"entries": [{"method": "chargeCard", "attemptNumber": 3, "json": "{}"}]},
         "handlers": {"entries": [{"method": "recordPayment", "awaitedOutcomeCount": 1, "json": "{}"}]}}\
        """);
    signIn(TOKEN);

    lookUpCell("cart", "1");

    waitForText("#cell", "chargeCard 3 {}");
    waitForText("#cell", "recordPayment 1 {}");
  }

  @Test
  void tellsEmptyCellFromUnknownTypeAndFromOwnerOfPreviousRelease() {
    answerLookups(EMPTY_CELL);
    signIn(TOKEN);

    lookUpCell("cart", "1");
    waitForText("#lookup-status", "no state, alarm or pending message");
    lookUpCell("carts", "1");
    waitForText("#lookup-status.error", "has no type \"carts\". It has: cart");
    answerLookups("3");
    lookUpCell("cart", "1");
    waitForText("#lookup-status.error", "runs cellfleet 0.3.0");
  }

  @Test
  void refusesLookupWithoutToken() throws IOException {
    AdminListener listener = listeners.getFirst();

    assertThat(
            RawHttpClient.fetchResponse(listener.address, "GET /v1/fleet/cell?type=cart&id=1", "")
                .status())
        .isEqualTo(401);
    assertThat(listener.node.clientRequests).isEmpty();
  }

  @Test
  void looksUpHotCellByKeyboardAndEscapesItsDirectionOverride() {
    String id = "a" + Character.toString(0x202E) + "bc";
    answerLookups(EMPTY_CELL);
    setFleet(6, nodes -> nodes.getFirst().addHotCellsBuilder().setType("cart").setId(id));
    signIn(TOKEN);
    waitForText("#hot-cells", "cart/a\\u202ebc");

    browser.executeScript("document.querySelector('#hot-cells button').focus()");
    setFleet(5, _ -> {});
    waitForText("#versions", "5 of 5");
    browser.switchTo().activeElement().sendKeys(Keys.ENTER);

    waitForText("#lookup-status", "cart \"a\\u202ebc\"");
    assertThat(listeners.getFirst().node.clientRequests.element().getId()).isEqualTo(id);
  }

  @Test
  void showsEveryMoveOrSaysHowManyAreShown() {
    signIn(TOKEN);
    for (int moveCount : List.of(17, 150)) {
      setFleet(
          6,
          nodes -> {
            for (int index = 0; index < moveCount; index++) {
              nodes.getFirst().addRecentMovesBuilder().setShard("s" + index);
            }
          });

      waitForText("#move-count", moveCount == 17 ? "17 in" : "100 of 150");
      assertThat(browser.findElements(By.cssSelector("#moves tbody tr")))
          .hasSize(Math.min(moveCount, 100));
    }
  }

  @Test
  void showsNoOpenGateBesideDrainingNode() {
    setFleet(6, nodes -> nodes.get(3).setState("draining"));
    signIn(TOKEN);

    waitForText("#gate-reasons", "node-3 is draining");
    waitForText("#gate-state", "closed");
  }

  @Test
  void recommendsNoOtherNodeIfNoneIsReady() {
    listeners.forEach(listener -> listener.node.gateReasons = List.of("The node is not ready"));
    setFleet(6, nodes -> nodes.forEach(node -> node.setState("lease_lapsed")));
    signIn(TOKEN);

    waitForText("#gate-reasons", "No node is ready");
    waitForText("#gate-state", "closed");
  }

  @Test
  void fitsNarrowWindowWithLongLabels() {
    String label = "v".repeat(71);
    listeners.getFirst().node.gateReasons = List.of(label);
    setFleet(6, nodes -> nodes.forEach(node -> node.setAppVersion(label).setNodeId(label)));
    signIn(TOKEN);
    waitForText("#versions", label);

    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    Object width = browser.executeScript("return document.documentElement.scrollWidth");
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());

    assertThat((Long) width).isLessThanOrEqualTo(390);
  }

  @Test
  void countsRepeatedFailuresAndListsMoveOfBothNodesOnce() throws IOException {
    var failure = NodeFailure.newBuilder().setNodeId("node-5");
    setFleet(
        6,
        nodes -> {
          for (int index = 0; index < 3; index++) {
            nodes.get(index).addRecentFailures(failure.setIncarnation("failed-" + index));
            nodes.get(index).addRecentMovesBuilder().setShard("s01");
          }
        });
    signIn(TOKEN);

    waitForText("#alerts", "(3 times in the last hour)");
    assertThat(
            RawHttpClient.fetchResponse(
                    listeners.getFirst().address,
                    "GET /v1/fleet",
                    "",
                    "Authorization: Bearer " + TOKEN)
                .body())
        .containsOnlyOnce("s01");
  }

  @Test
  void showsCauseAndErrorsOfOwnNodeThatIsCutOffFromStore() {
    FakeNode node = listeners.getFirst().node;
    listeners.forEach(listener -> listener.node.fleet = List.of());
    node.state = "starting";
    signIn(TOKEN);
    waitForText("#outsider:not([hidden])", "Its log says what it waits for");

    node.counters = Map.of("store_failures", 5L, "responses_503", 300L);
    waitForText("#outsider:not([hidden])", "Its requests to the store fail");
    waitForText("#outsider:not([hidden])", "requests/s with an error");

    node.state = "ready";
    setFleet(6, _ -> {});
    waitForText("#connection", "Live");
    await().until(() -> getText("#outsider:not([hidden])").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"light", "dark"})
  void badgesHaveContrastThatWcagRequires(String scheme) {
    // Paints each badge over the page's background and over a panel, as the browser does.
    Object contrast =
        browser.executeScript(
            """
            document.documentElement.style.colorScheme = arguments[0];
            const canvas = document.createElement('canvas').getContext('2d');
            const computeLuminance = (...colors) => {
              for (canvas.fillStyle of colors) canvas.fillRect(0, 0, 1, 1);
              const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data]
                .map((byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4);
              return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
            };
            return Math.min(...['body', '.panel'].flatMap((parent) => ['ok', 'warning', 'error'].map((kind) => {
              const badge = document.body.appendChild(document.createElement('span'));
              badge.className = `badge ${kind}`;
              const { color, backgroundColor } = getComputedStyle(badge);
              const base = getComputedStyle(document.querySelector(parent)).backgroundColor;
              const ratio = computeLuminance(color) / computeLuminance(base, backgroundColor);
              return Math.max(ratio, 1 / ratio);
            })));\
            """,
            scheme);

    assertThat(((Number) contrast).doubleValue()).isBetween(4.5, 21.0);
  }

  @Test
  void sortsAndFiltersLargeFleet() {
    setFleet(600, nodes -> nodes.get(451).setState("isolated"));
    signIn(TOKEN);
    waitForText("#node-count", "100 of 600 shown");
    waitForText("#nodes tbody tr", "node-451 isolated");
    assertThat(browser.findElements(By.cssSelector("#fleet-map > *"))).hasSize(600);

    browser.findElement(By.xpath("//th/button[.='Memory']")).click();
    waitForText("#nodes tbody tr", "node-599");

    browser.findElement(By.id("filter")).sendKeys("NODE-37");
    waitForText("#node-count", "11 of 600 shown");
  }

  private List<String> listOrigins() {
    return listeners.stream().map(AdminListener::getUrl).toList();
  }

  private void setFleet(int nodeCount, Consumer<List<NodeDescription.Builder>> modifier) {
    List<NodeDescription.Builder> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(
          NodeDescription.newBuilder()
              .setNodeId("node-" + index)
              .setIncarnation("incarnation-" + index)
              .setState("ready")
              .setAppVersion("v1")
              .setOwnedShardCount(16)
              .setResidentBytes((long) index << 20)
              .setMemoryLimitBytes(1L << 30)
              .putGauges("lease_age_milliseconds", 400)
              .putGauges("owner_command_responses", 500));
    }
    modifier.accept(nodes);
    for (AdminListener listener : listeners) {
      listener.node.fleet = nodes.stream().map(NodeDescription.Builder::build).toList();
      Collections.rotate(nodes, -1);
    }
  }

  private void answerLookups(String body) {
    listeners.getFirst().node.clientHandler =
        _ -> CompletableFuture.completedFuture(FakeNode.createReply(ByteString.copyFromUtf8(body)));
  }

  private static void lookUpCell(String type, String id) {
    waitForText("#connection", "Live");
    browser.executeScript("document.getElementById('lookup').reset()");
    browser.findElement(By.id("lookup-type")).sendKeys(type);
    browser.findElement(By.id("lookup-id")).sendKeys(id, Keys.ENTER);
  }

  private static void signIn(String token) {
    waitForText("#sign-in:not([hidden])", "Admin token");
    browser.findElement(By.id("token")).sendKeys(token, Keys.ENTER);
  }

  private static void waitForText(String selector, String expected) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(getText(selector)).containsIgnoringWhitespaces(expected));
  }

  /** Reads in one script, because the page replaces its elements on every poll. */
  private static String getText(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }
}
