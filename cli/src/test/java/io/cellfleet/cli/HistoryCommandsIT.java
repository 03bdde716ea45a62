package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The change feed, {@code backup --at} and {@code restore --at}, on node processes. */
@Timeout(600)
class HistoryCommandsIT {
  private static final String LIVE_URL = "s3://cellfleet/live";
  private static final String COPY_URL = "s3://cellfleet/copy";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @BeforeEach
  void createFleet() throws IOException {
    fleet = new NotebookFleet(directory, 1, WarehouseCell.class, List.of());
    fleet.setBucketUrl(LIVE_URL);
  }

  @Test
  void feedContinuesFromCursorAcrossCrashAndEndsWithHistory() throws Exception {
    fleet.startNodesWithHistory();
    setClosed("m7:a", true);
    setClosed("m8:b", true);
    awaitPresent();
    String cursorFlag = "--cursor-file=" + directory.resolve("cursor");
    JsonNode printed = runSuccessfully("changes", cursorFlag, "--id-prefix=m7:").parseJson();
    assertThat(printed.get("id").asString()).isEqualTo("m7:a");
    assertThat(printed.get("entries").toString())
        .isEqualTo("[{\"state\":\"closed\",\"key\":null,\"value\":true}]");
    String cursor = readPage("start=now&type=warehouse").get("cursor").asString();

    setClosed("m7:a", false);
    fleet.killNodes();
    fleet.startNodes();
    awaitPresent();

    JsonNode changes = readPage("cursor=" + cursor).get("changes");
    assertThat(changes).hasSize(1);
    assertThat(changes.get(0).get("version").asLong()).isEqualTo(2);
    assertThat(runSuccessfully("changes", cursorFlag, "--id-prefix=m7:").stdout().strip())
        .isEqualTo(changes.get(0).toString());
    assertThat(fleet.runCommand("changes", cursorFlag).stderr()).contains("another --type");

    assertThat(readPage("wait=0&cursor=" + cursor).get("changes")).isEqualTo(changes);
    checkDoctorReportsMissingObjects();

    assertProblem("start=now&wait=6", 400, "invalid_argument");
    assertProblem("", 400, "invalid_argument");
    assertProblem("cursor=" + cursor + "&type=warehouse", 400, "invalid_argument");
    assertProblem("cursor=" + cursor.substring(2), 400, "invalid_cursor");
    assertThat(fleet.runCommand("history", "set-retention", "5h").stderr()).contains("6h to 35d");
    runSuccessfully("history", "set-retention", "off");
    assertProblem("cursor=" + cursor, 409, "history_disabled");
  }

  @Test
  void commandsSelectSeveralTypesAndChangesReportsStall() throws IOException {
    fleet.close();
    fleet = new NotebookFleet(directory, 1, NotebookFleet.EXAMPLE_JAR, List.of());
    fleet.setBucketUrl(LIVE_URL);
    fleet.startNodesWithHistory();
    fleet.retryRequest("inventory/tea/addStock", "{\"quantity\": 1}");
    fleet.retryRequest("cart/alice/addItem", "{\"sku\": \"jam\", \"quantity\": 1}");

    for (String command : List.of("changes", "inspect", "export")) {
      assertThat(runSuccessfully(command, "--type=cart,inventory").stdout())
          .contains("alice", "tea");
      assertThat(runSuccessfully(command, "--type=cart,calendar").stdout())
          .contains("alice")
          .doesNotContain("tea");
      CommandResult refused = fleet.runCommand(command, "--type=cart,inventroy");
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.stdout()).isEmpty();
      assertThat(refused.stderr()).contains("--type 'inventroy'");
    }
    String cursorFlag = "--cursor-file=" + directory.resolve("cursor");
    assertThat(runSuccessfully("changes", cursorFlag, "--type=cart,inventory").stdout())
        .contains("\"key\":\"jam\",\"keyType\":\"string\"");
    assertThat(runSuccessfully("changes", cursorFlag, "--type=inventory,cart").stdout()).isEmpty();
    assertThat(fleet.runCommand("changes", cursorFlag).stderr()).contains("another --type");

    fleet.killNodes();
    CommandResult stalled = fleet.runCommand("changes");
    assertThat(stalled.exitCode()).isEqualTo(1);
    assertThat(stalled.stdout()).contains("alice");
    assertThat(stalled.stderr()).contains("the history is stalled");
  }

  @Test
  void undoesWritesOfOneMerchantAndThenOfWholeFleet() throws IOException {
    fleet.startNodesWithHistory();
    shipOrder("m7:a", "m7:b", 1);
    shipOrder("m8:a", "m8:b", 1);
    shipOrder("m9:a", "m9:b", 1);
    String atFlag = "--at=" + awaitPresent();
    // Later writes are surely from a later epoch.
    awaitPresent();
    shipOrder("m7:a", "m7:newer", 100);
    shipOrder("m8:a", "m9:a", 100);

    runSuccessfully("backup", atFlag, "--to", COPY_URL);
    assertThat(runSuccessfully("export", "--bucket", COPY_URL).stdout())
        .contains("m7:a", "m9:b")
        .doesNotContain("m7:newer", "-101");

    runSuccessfully("restore", "--from", LIVE_URL, atFlag, "--id-prefix=m7:", "--delete-newer");
    assertThat(readStocks("m7:a", "m7:newer", "m8:a")).containsExactly(-1L, 0L, -101L);
    CommandResult refused =
        fleet.runCommand("restore", "--from", LIVE_URL, atFlag, "--id-prefix=m8:");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.stderr()).contains("from warehouse/m8:a to warehouse/m9:a", "since --at");

    runSuccessfully("restore", "--from", LIVE_URL, atFlag, "--all", "--delete-newer");
    assertThat(readStocks("m8:a", "m9:a", "m9:b")).containsExactly(-1L, -1L, 1L);
    CommandResult tooEarly =
        fleet.runCommand("backup", "--at=2020-01-01T00:00Z", "--to", COPY_URL + "2");
    assertThat(tooEarly.exitCode()).isEqualTo(1);
    assertThat(tooEarly.stderr()).contains("the history reaches from");
  }

  @Test
  void refusalNamesBothMessagesAndTasksSinceRestoredTime() throws IOException {
    fleet.close();
    fleet = new NotebookFleet(directory, 1, NotebookFleet.EXAMPLE_JAR, List.of());
    fleet.setBucketUrl(LIVE_URL);
    fleet.startNodesWithHistory();
    fleet.retryRequest("inventory/tea/addStock", "{\"quantity\": 1}");
    fleet.retryRequest("cart/m7:a/addItem", "{\"sku\": \"tea\", \"quantity\": 1}");
    String atFlag = "--at=" + awaitPresent();
    awaitPresent();
    String checkout = "{\"orderId\": \"1\", \"paymentToken\": \"card\"}";
    assertThat(fleet.retryRequest("cart/m7:a/placeOrder", checkout).body()).contains("paymentId");
    awaitPresent();

    for (String dryRunFlag : List.of("--dry-run=true", "--dry-run=false")) {
      CommandResult refused =
          fleet.runCommand("restore", "--from", LIVE_URL, atFlag, "--id-prefix=m7:", dryRunFlag);
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.stderr())
          .contains("from cart/m7:a to inventory/tea", "1 tasks of the selected cells have run");
    }
  }

  private void checkDoctorReportsMissingObjects() throws IOException, InterruptedException {
    assertThat(runSuccessfully("doctor").stdout()).containsPattern("ok +history +1 snapshots");
    List<String> keys = fleet.getBucket().listKeys();
    List<String> deletedKeys =
        Stream.of("/chunks/", "/files")
            .map(part -> keys.stream().filter(key -> key.contains(part)).findFirst().orElseThrow())
            .toList();
    for (String key : deletedKeys) {
      fleet.getBucket().deleteObject(key);
    }

    CommandResult result = fleet.runCommand("doctor");

    assertThat(result.stderr()).contains("failed checks: history");
    assertThat(result.stdout())
        .contains(Lists.transform(deletedKeys, key -> key.substring(key.indexOf("history/"))));
    runSuccessfully("doctor", "--skip-history");
  }

  /** Returns a restorable time that follows every write so far. */
  private Instant awaitPresent() {
    Instant time = Instant.now().plusSeconds(2).truncatedTo(ChronoUnit.SECONDS);
    await().atMost(TIMEOUT).until(() -> !fleet.findLatestTime().orElseThrow().isBefore(time));
    return time;
  }

  private JsonNode readPage(String query) {
    HttpResponse<String> response = requestChanges(query);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body());
  }

  private void assertProblem(String query, int status, String code) {
    HttpResponse<String> response = requestChanges(query);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).contains(code);
  }

  /** Retries while the node is not ready, as after a stall of a saturated machine. */
  private HttpResponse<String> requestChanges(String query) {
    URI url =
        URI.create("http://127.0.0.1:%d/v1/changes?%s".formatted(fleet.getCellPort(0), query));
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString()),
            response -> response.statusCode() != 503);
  }

  private CommandResult runSuccessfully(String... arguments) {
    CommandResult result = fleet.runCommand(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result;
  }

  /** Returns once the order has been confirmed. */
  private void shipOrder(String sender, String receiver, long quantity) {
    callMethod(
        sender + "/shipOrder",
        "{\"warehouse\": \"%s\", \"quantity\": %d}".formatted(receiver, quantity));
    await().atMost(TIMEOUT).until(() -> readSummary(sender).pendingOrderCount() == 0);
  }

  private void setClosed(String id, boolean closed) {
    callMethod(id + "/setClosed", "{\"closed\": %b}".formatted(closed));
  }

  private List<Long> readStocks(String... ids) {
    return Stream.of(ids).map(id -> readSummary(id).stock()).toList();
  }

  private WarehouseCell.Summary readSummary(String id) {
    return JsonMapper.shared()
        .readValue(callMethod(id + "/getSummary", ""), WarehouseCell.Summary.class);
  }

  private String callMethod(String path, String body) {
    var response = fleet.retryRequest("warehouse/" + path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }
}
