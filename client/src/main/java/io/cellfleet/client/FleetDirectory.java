package io.cellfleet.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.cellfleet.client.RouteTable.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Knows which fleet a client belongs to, and where its nodes are.
 *
 * <p>Invariant: the pinned fleet id comes from the seeds before the first request is sent, and only
 * {@link FleetIdVerifier} replaces it. Every request names it, so a node of another fleet that has
 * taken over an address refuses the request.
 *
 * <p>Only requests cause refreshes, one at a time. Unless a request waits for them, they are at
 * least {@link #MIN_REFRESH_INTERVAL} apart. Thread-safe.
 */
final class FleetDirectory implements AutoCloseable {
  static final String FLEET_HEADER = "Cell-Fleet";

  static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(500);

  /** A paused owner sends no response that could reveal a stale route. */
  static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

  /** Bounds the drift of the estimated store date in an idle client. */
  private static final Duration MAX_DATE_AGE = Duration.ofHours(1);

  /** One such refresh is common, because its source may just have stopped. */
  private static final int MAX_REFRESHES_WITHOUT_LIVE_NODES = 2;

  private static final Failure NOT_FINALIZED =
      new Failure(
          FailureKind.NOT_SENT,
          "a precondition needs a finalized fleet, but GET /v1/routes does not report isFinalized=true");

  /**
   * The latest table of the pinned fleet.
   *
   * @param endpoints empty if the client connects only to its seeds
   * @param headers the headers of every request to this fleet
   */
  record Routes(RouteTable table, Map<Node, Endpoint> endpoints, Map<String, String> headers) {}

  final List<Endpoint> seeds;
  final StoreDateEstimate storeDate = new StoreDateEstimate();

  private final RouteFetcher fetcher;
  private final FleetIdVerifier verifier;
  private final SeedSampler sampler;
  private final boolean discoversNodes;
  private final AtomicBoolean mismatchSeen = new AtomicBoolean();
  private final AtomicBoolean nodeWithoutLiveTableSeen = new AtomicBoolean();

  // Guarded by this.
  private final OmittedNodes omittedNodes = new OmittedNodes();
  private CompletableFuture<Void> omittedNodesFetch = completedFuture(null);
  private long refreshCountSinceLiveNodes;

  /** The latest refresh. It has a failure only if no seed has answered yet. */
  private volatile CompletableFuture<Optional<Outcome>> refresh = completedFuture(Optional.empty());

  private volatile boolean seedAnswered;

  private volatile long lastRefreshNanos = System.nanoTime() - MAX_TABLE_AGE.toNanos();
  private volatile Routes routes = new Routes(RouteTable.EMPTY, Map.of(), createHeaders(""));

  FleetDirectory(
      ClientOptions options, List<InetSocketAddress> seedAddresses, boolean discoversNodes) {
    this.discoversNodes = discoversNodes;
    fetcher = new RouteFetcher(options);
    seeds = seedAddresses.stream().map(this::createSeedEndpoint).toList();
    verifier = new FleetIdVerifier(fetcher, seeds);
    sampler = new SeedSampler(fetcher, seeds, options);
  }

  Routes getRoutes() {
    return routes;
  }

  /** Completes when a request can have the fleet id and a deadline, or with why it cannot. */
  CompletableFuture<Optional<Outcome>> awaitRoutes() {
    return seedAnswered && !isTableOlderThan(MAX_DATE_AGE)
        ? completedFuture(Optional.empty())
        : startRefresh(Duration.ZERO);
  }

  /** Updates {@code endpoint} with the outcome of a request to it. */
  void recordOutcome(Endpoint endpoint, Outcome outcome) {
    if (outcome instanceof Failure failure && failure.kind() == FailureKind.ABANDONED) {
      return;
    }
    // Avoiding a busy owner would only make another node forward the request to it.
    if (outcome.equals(ConnectionPools.NO_FREE_CONNECTION)) {
      endpoint.markUnreachableIfSilentSince(
          System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ConnectionPools.ACQUIRE_TIMEOUT_MS));
      return;
    }
    if (isFromPinnedFleet(outcome)) {
      endpoint.recordResponse();
      return;
    }
    endpoint.markUnreachable();
    if (outcome instanceof Response) {
      mismatchSeen.set(true);
    }
  }

  /**
   * Like {@link #awaitRoutes}, but also fails while a node that ignores preconditions can be in the
   * fleet. An outdated table is refreshed first.
   */
  CompletableFuture<Optional<Outcome>> awaitFinalizedRoutes() {
    return (routes.table().isFinalized()
            ? awaitRoutes()
            : startRefresh(seedAnswered ? MIN_REFRESH_INTERVAL : Duration.ZERO))
        .thenApply(failure ->
            failure.or(() ->
                routes.table().isFinalized() ? Optional.empty() : Optional.of(NOT_FINALIZED)));
  }

  void refreshIfOlderThan(Duration maxAge) {
    if (isTableOlderThan(maxAge) && refresh.isDone()) {
      var unused = startRefresh(maxAge);
    }
  }

  @Override
  public void close() {
    fetcher.close();
  }

  private synchronized CompletableFuture<Optional<Outcome>> startRefresh(Duration maxAge) {
    // Another refresh may have started or completed since the caller's check.
    if (refresh.isDone() && isTableOlderThan(maxAge)) {
      refreshCountSinceLiveNodes++;
      if (lacksLiveNodes() && omittedNodesFetch.isDone() && !routes.table().fleetId().isEmpty()) {
        omittedNodesFetch = fetchTablesOfOmittedNodes();
      }
      CompletableFuture<Optional<Outcome>> fetch =
          seedAnswered
              ? (mismatchSeen.getAndSet(false) ? verifyFleetId() : refreshTable())
                  .handle((ignored, error) -> Optional.empty())
              : fetchFirstTable();
      refresh = fetch.whenComplete((ignored, error) -> lastRefreshNanos = System.nanoTime());
    }
    return refresh;
  }

  private boolean lacksLiveNodes() {
    return refreshCountSinceLiveNodes > MAX_REFRESHES_WITHOUT_LIVE_NODES;
  }

  /** Runs beside the refreshes, because the address of a replaced node may be silent. */
  private CompletableFuture<Void> fetchTablesOfOmittedNodes() {
    return CompletableFuture.allOf(
        omittedNodes.sampleAddresses().stream()
            .map(address ->
                fetcher
                    .fetchRoutes(address, /* isDiscovered= */ true, routes.headers())
                    .thenApply(fetcher::parseTable)
                    .thenAccept(this::handleTableOfOmittedNode))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Another fleet may have taken the address, so its table must have the pinned id. */
  private synchronized void handleTableOfOmittedNode(RouteTable table) {
    if (lacksLiveNodes()
        && table.hasLiveNodes()
        && table.fleetId().equals(routes.table().fleetId())) {
      adoptTable(table);
    }
  }

  private boolean isTableOlderThan(Duration age) {
    return System.nanoTime() - lastRefreshNanos >= age.toNanos();
  }

  private CompletableFuture<Optional<Outcome>> fetchFirstTable() {
    return sampler
        .sampleSeeds(this::recordOutcome)
        .thenApply(result -> {
          if (result instanceof SeedSampler.Result.Failed failed) {
            return Optional.of(failed.failure());
          }
          adoptTable(((SeedSampler.Result.Answered) result).table());
          seedAnswered = true;
          return Optional.empty();
        });
  }

  /**
   * Asks a node, which spreads the load, unless the id has yet to be taken from a seed, or the
   * previous node had no table or no live lease: only a seed may know the current nodes.
   */
  private CompletableFuture<Void> refreshTable() {
    boolean pinned = !routes.table().fleetId().isEmpty();
    boolean prefersSeed = nodeWithoutLiveTableSeen.getAndSet(false) || !pinned;
    Collection<Endpoint> nodes = routes.endpoints().values();
    Endpoint source =
        Endpoint.selectReachable(prefersSeed ? seeds : nodes, candidate -> true)
            .or(() -> Endpoint.selectReachable(prefersSeed ? nodes : seeds, candidate -> true))
            .orElseGet(() -> Endpoint.selectRandom(seeds));
    return fetchRoutes(source).thenAccept(outcome -> handleRoutesOutcome(source, outcome));
  }

  private CompletableFuture<Outcome> fetchRoutes(Endpoint source) {
    return fetcher
        .fetchRoutes(source.address, source.isDiscovered, routes.headers())
        .thenApply(outcome -> {
          recordOutcome(source, outcome);
          return outcome;
        });
  }

  private synchronized void handleRoutesOutcome(Endpoint source, Outcome outcome) {
    RouteTable table = fetcher.parseTable(outcome);
    nodeWithoutLiveTableSeen.set(source.isDiscovered && (table.isEmpty() || !table.hasLiveLease()));
    if (!table.isEmpty() && (routes.table().isEmpty() || describesPinnedFleet(table))) {
      adoptTable(table);
    } else {
      // If a proxy removes Cell-Fleet, only the table reveals a mismatch.
      mismatchSeen.compareAndSet(false, !table.isEmpty());
      if (source.isDiscovered) {
        source.markUnreachable();
      }
    }
  }

  private CompletableFuture<Void> verifyFleetId() {
    return verifier.findOwnTable(routes).thenAccept(table -> table.ifPresent(this::adoptTable));
  }

  private synchronized void adoptTable(RouteTable table) {
    Map<Node, Endpoint> endpoints =
        table.nodes().isEmpty() || !discoversNodes
            ? routes.endpoints()
            : table.nodes().stream()
                .collect(toUnmodifiableMap(node -> node, this::getOrCreateEndpoint));
    if (!table.nodes().isEmpty()) {
      omittedNodes.recordReplacement(routes.endpoints().keySet(), endpoints.keySet());
    }
    if (table.hasLiveNodes()) {
      refreshCountSinceLiveNodes = 0;
    }
    if (table.hasLiveLease()) {
      storeDate.recordDate(table.dateSeconds());
    }
    routes =
        new Routes(
            table.withDefaultLeaseVersion(routes.table().leaseVersion()),
            endpoints,
            createHeaders(table.fleetId()));
  }

  private Endpoint createSeedEndpoint(InetSocketAddress address) {
    return new Endpoint(
        address,
        /* isDiscovered= */ false,
        () ->
            fetcher
                .fetchRoutes(address, /* isDiscovered= */ false, routes.headers())
                .thenApply(this::evaluateSeedProbe));
  }

  /** Requests avoid an unreachable seed, so only its probe can reveal the fleet's successor. */
  private boolean evaluateSeedProbe(Outcome outcome) {
    if (outcome instanceof Response response && response.isFromAnotherFleet()) {
      mismatchSeen.set(true);
    }
    return isFromPinnedFleet(outcome);
  }

  /**
   * The probe requires a table that lists {@code node}, because in the client's network the
   * advertised address may belong to another server.
   */
  private Endpoint getOrCreateEndpoint(Node node) {
    Endpoint existing = routes.endpoints().get(node);
    return existing != null
        ? existing
        : new Endpoint(
            node.address(),
            /* isDiscovered= */ true,
            () ->
                fetcher
                    .fetchRoutes(node.address(), /* isDiscovered= */ true, routes.headers())
                    .thenApply(fetcher::parseTable)
                    .thenApply(
                        table -> describesPinnedFleet(table) && table.nodes().contains(node)));
  }

  private boolean describesPinnedFleet(RouteTable table) {
    return routes.table().fleetId().equals(table.fleetId());
  }

  private static boolean isFromPinnedFleet(Outcome outcome) {
    return outcome instanceof Response response && !response.isFromAnotherFleet();
  }

  private static Map<String, String> createHeaders(String fleetId) {
    return fleetId.isEmpty() ? Map.of() : Map.of(FLEET_HEADER, fleetId);
  }
}
