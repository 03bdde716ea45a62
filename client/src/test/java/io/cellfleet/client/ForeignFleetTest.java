package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The client's only address is a seed, which can lead to another fleet. */
class ForeignFleetTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final FakeNode seed = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(seed.getUrl()).routeToOwner(false).hedgeDelay(TIMEOUT).build();

  ForeignFleetTest() throws IOException {}

  @BeforeEach
  void startOwnFleet() {
    seed.fleetId = "own";
    seed.previousFleetIds = Set.of();
  }

  @Test
  void namesFleetInFirstCommand() {
    sendCommand().join();

    assertThat(listCommandFleetIds()).containsExactly("own");
  }

  @Test
  void sendsNoCommandToAnotherFleetWhileOwnIsDown() {
    pinFleet();
    seed.fleetId = "foreign";

    assertCommandWaitsForOwnFleet();
  }

  /** The last table is from a node without a version of its own, or one that was paused. */
  @ParameterizedTest
  @CsvSource({"'', true", "before-copy, false"})
  void sendsNoCommandToCopyThatLacksLatestRenewal(String lastVersion, boolean hasLiveLease) {
    refreshTableWithLeaseVersion("before-copy");
    refreshTableWithLeaseVersion("after-copy");
    seed.hasLiveLease = hasLiveLease;
    refreshTableWithLeaseVersion(lastVersion);
    seed.requests.clear();
    seed.missingLeaseVersions = Set.of("after-copy");
    seed.previousFleetIds = Set.of("own");
    seed.fleetId = "copy";
    seed.leaseVersion = "";
    seed.hasLiveLease = true;

    assertCommandWaitsForOwnFleet();
  }

  private void refreshTableWithLeaseVersion(String version) {
    seed.leaseVersion = version;
    int requestCount = seed.routeRequestCount.get();
    // A 503 causes a refresh, and a second one starts only after the first has been adopted.
    seed.setResponses(FakeNode.Response.createProblem(503, "unavailable"));
    var reply = sendCommand();
    int expectedCount = Math.max(requestCount, SeedSampler.SAMPLE_COUNT) + 2;
    await().atMost(TIMEOUT).until(() -> seed.routeRequestCount.get() >= expectedCount);
    seed.setResponses(FakeNode.Response.OK);
    reply.join();
  }

  private void assertCommandWaitsForOwnFleet() {
    int requestCount = seed.unpinnedRouteRequestCount.get();

    var reply = sendCommand();

    await()
        .atMost(TIMEOUT)
        .until(() -> reply.isDone() || seed.unpinnedRouteRequestCount.get() >= requestCount + 2);
    assertThat(seed.requests).isEmpty();
    seed.fleetId = "own";
    assertThat(reply).succeedsWithin(TIMEOUT);
  }

  @Test
  void followsFleetThatHasRestartedOnSameBucket() {
    pinFleet();
    seed.previousFleetIds = Set.of("own");
    seed.fleetId = "restarted";

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
    assertThat(listCommandFleetIds()).containsExactly("restarted");
  }

  /** In sequence, the timeouts of the probes would exceed the command's retry timeout. */
  @Test
  void followsRestartedFleetAlthoughProbesReachSilentBackend() throws IOException {
    HttpServer server = HttpServer.create();
    server.setExecutor(Thread::startVirtualThread);
    var testEnd = new CompletableFuture<Void>();
    try (var balancer = new FakeNode(server);
        FleetClient sender = FleetClient.builder(balancer.getUrl()).hedgeDelay(TIMEOUT).build()) {
      CellReference cell = sender.getCell("cart", "alice");
      balancer.fleetId = "own";
      balancer.previousFleetIds = Set.of("own");
      cell.sendCommand("addItem", Map.of(), Void.class);
      balancer.backendFleetId =
          exchange -> {
            if (exchange.getRequestMethod().equals("GET")
                && exchange.getRequestHeaders().containsKey("Cell-Fleet")) {
              testEnd.join();
            }
            return "restarted";
          };

      assertThat(cell.sendCommandAsync("addItem", Map.of(), Void.class)).succeedsWithin(TIMEOUT);
    } finally {
      testEnd.complete(null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 403, 503})
  void checksFleetThroughProxyThatPassesOnlyPrefixOfCells(int status) {
    seed.routesRefusal = new FakeNode.Response(status, "<html></html>");

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
    seed.previousFleetIds = Set.of("own");
    seed.fleetId = "restarted";
    assertThat(sendCommand()).succeedsWithin(TIMEOUT);

    assertThat(listCommandFleetIds()).containsExactly("own", "restarted");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 404})
  void sendsNoFirstCommandWhileSuchProxyHasNoBackend(int status) {
    seed.routesRefusal = new FakeNode.Response(status, "<html></html>");
    seed.fleetRefusal = new FakeNode.Response(503, "<html></html>");
    try (FleetClient sender =
        FleetClient.builder(seed.getUrl()).retryTimeout(Duration.ZERO).build()) {
      assertThatThrownBy(
              () -> sender.getCell("cart", "alice").sendCommand("addItem", Map.of(), Void.class))
          .isInstanceOf(FleetUnavailableException.class);
    }
    assertThat(seed.requests).isEmpty();
  }

  /** The other backend has the same bucket, so the client would follow it if its own were gone. */
  @Test
  void keepsFleetIdWhileOneBackendOfLoadBalancerHasIt() {
    seed.previousFleetIds = Set.of("own");
    pinFleet();
    var requestCounts = new ConcurrentHashMap<URI, Integer>();
    // Every request without an id reaches the foreign backend, and so does every second other one.
    seed.backendFleetId =
        exchange ->
            exchange.getRequestHeaders().containsKey("Cell-Fleet")
                    && requestCounts.merge(exchange.getRequestURI(), 1, Integer::sum) % 2 == 0
                ? "own"
                : "foreign";
    int requestCount = seed.unpinnedRouteRequestCount.get();

    await()
        .atMost(TIMEOUT)
        .until(() -> {
          sendCommand().join();
          return seed.unpinnedRouteRequestCount.get() >= requestCount + 2;
        });

    assertThat(listCommandFleetIds()).containsOnly("own");
  }

  @Test
  void sendsNoFirstCommandWhileBackendsOfLoadBalancerDisagree() {
    // Only the first request reaches the foreign backend, so a second round of samples agrees.
    var isFirstRequest = new AtomicBoolean(true);
    seed.backendFleetId = _ -> isFirstRequest.getAndSet(false) ? "foreign" : "own";

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);

    assertThat(listCommandFleetIds()).containsExactly("own");
    assertThat(seed.unpinnedRouteRequestCount).hasValueGreaterThan(SeedSampler.SAMPLE_COUNT);
  }

  /** A client has no setting but the token that names its fleet. */
  @Test
  @ExpectedToFail(
      value = "A-10: Only the token identifies the fleet of a new client",
      withExceptions = AssertionError.class)
  void sendsNoCommandToAnotherFleetWithSameTokenIfSeedHasNeverLedToOwn() {
    seed.fleetId = "foreign";

    sendCommand().exceptionally(_ -> null).join();

    assertThat(seed.requests).isEmpty();
  }

  /** Its nodes answer as those of the own fleet would after a crash. */
  @Test
  @ExpectedToFail(
      value = "A-10: The copy has the last lease version that the client has seen",
      withExceptions = AssertionError.class)
  void sendsNoCommandToAnotherFleetOnCopyMadeAfterLastTable() {
    seed.leaseVersion = "before-copy";
    pinFleet();
    seed.missingLeaseVersions = Set.of("after-copy");
    seed.previousFleetIds = Set.of("own");
    seed.fleetId = "copy";

    sendCommand().exceptionally(_ -> null).join();

    // The copy refuses a command only if it names the own fleet.
    assertThat(listCommandFleetIds()).allMatch("own"::equals);
  }

  private void pinFleet() {
    FakeNode.sendQueriesUntil(
        client, () -> seed.requests.getLast().headers().containsKey("Cell-Fleet"));
    seed.requests.clear();
  }

  private CompletableFuture<Reply<Void>> sendCommand() {
    return client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class);
  }

  private List<String> listCommandFleetIds() {
    return seed.requests.stream().map(request -> request.headers().getFirst("Cell-Fleet")).toList();
  }
}
