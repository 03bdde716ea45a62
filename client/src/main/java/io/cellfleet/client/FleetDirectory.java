package io.cellfleet.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.cellfleet.client.Outcome.Response;
import io.cellfleet.client.RouteTable.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Knows which fleet a client belongs to, and where its nodes are.
 *
 * <p>Invariant: the pinned fleet id comes from a seed, and is replaced only once no seed and no
 * known node has it. Every request names it, so a node of another fleet that has taken over an
 * address refuses the request.
 *
 * <p>Only requests cause refreshes, one at a time and at least {@link #MIN_REFRESH_INTERVAL} apart.
 * Thread-safe.
 */
final class FleetDirectory implements AutoCloseable {
  static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(500);

  /** A paused owner sends no response that could reveal a stale route. */
  static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private static final System.Logger LOG = System.getLogger(FleetDirectory.class.getName());

  /**
   * The latest table of the pinned fleet.
   *
   * @param endpoints empty if the client connects only to its seeds
   * @param headers the headers of every request to this fleet
   */
  record Routes(RouteTable table, Map<Node, Endpoint> endpoints, Map<String, String> headers) {}

  final List<Endpoint> seeds;

  /** Has its own thread and connections, so a table is not queued or parsed among requests. */
  private final CellClient routeClient;

  private final boolean usesTls;
  private final boolean discoversNodes;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private final AtomicBoolean mismatchSeen = new AtomicBoolean();
  private volatile long lastRefreshNanos = System.nanoTime() - MAX_TABLE_AGE.toNanos();
  private volatile Routes routes = new Routes(RouteTable.EMPTY, Map.of(), createHeaders(""));

  FleetDirectory(
      ClientOptions options, List<InetSocketAddress> seedAddresses, boolean discoversNodes) {
    this.discoversNodes = discoversNodes;
    usesTls = options.tlsContext() != null;
    routeClient =
        new CellClient(
            new ClientOptions(
                options.apiToken(),
                1,
                2,
                FETCH_TIMEOUT,
                Duration.ZERO,
                options.hedgeDelay(),
                options.tlsContext()));
    seeds = seedAddresses.stream().map(this::createSeedEndpoint).toList();
  }

  Routes getRoutes() {
    return routes;
  }

  /** Updates {@code endpoint} with the outcome of a request to it. */
  void recordOutcome(Endpoint endpoint, Outcome outcome) {
    if (isFromPinnedFleet(outcome)) {
      endpoint.recordResponse();
      return;
    }
    endpoint.markUnreachable();
    if (outcome instanceof Response) {
      mismatchSeen.set(true);
    }
  }

  void refreshIfOlderThan(Duration maxAge) {
    if (!isTableOlderThan(maxAge) || !refreshing.compareAndSet(false, true)) {
      return;
    }
    // Another refresh may have completed since the first check.
    if (!isTableOlderThan(maxAge)) {
      refreshing.set(false);
      return;
    }
    var _ =
        (mismatchSeen.getAndSet(false) ? verifyFleetId() : refreshTable())
            .whenComplete((_, _) -> {
              lastRefreshNanos = System.nanoTime();
              refreshing.set(false);
            });
  }

  @Override
  public void close() {
    routeClient.close();
  }

  private boolean isTableOlderThan(Duration age) {
    return System.nanoTime() - lastRefreshNanos >= age.toNanos();
  }

  /** Asks a node, which spreads the load, unless the id has yet to be taken from a seed. */
  private CompletableFuture<Void> refreshTable() {
    boolean pinned = !routes.table().fleetId().isEmpty();
    Collection<Endpoint> nodes = routes.endpoints().values();
    Endpoint source =
        Endpoint.selectReachable(pinned ? nodes : seeds, _ -> true)
            .or(() -> Endpoint.selectReachable(pinned ? seeds : nodes, _ -> true))
            .orElseGet(() -> Endpoint.selectRandom(seeds));
    return fetchRoutes(source.address, routes.headers())
        .thenAccept(outcome -> {
          recordOutcome(source, outcome);
          RouteTable table = RouteTable.parse(outcome, usesTls);
          boolean isSeed = seeds.contains(source);
          if (!pinned && isSeed && !table.isEmpty()) {
            adoptTable(table);
          } else if (!table.isEmpty() && mayDescribePinnedFleet(table)) {
            adoptTable(table.withFleetId(routes.table().fleetId()));
          } else {
            // A node of the first release refuses no id, so only its table reveals a mismatch.
            mismatchSeen.compareAndSet(false, !table.isEmpty());
            if (!isSeed) {
              source.markUnreachable();
            }
          }
        });
  }

  /** Keeps the pinned id if a seed or a known node still has it, and otherwise takes the seeds'. */
  private CompletableFuture<Void> verifyFleetId() {
    return fetchTables(seeds)
        .thenCompose(seedTables ->
            adoptPinnedTable(seedTables)
                ? completedFuture(null)
                : fetchTables(routes.endpoints().values())
                    .thenAccept(nodeTables -> {
                      if (!adoptPinnedTable(nodeTables)) {
                        replaceFleetId(seedTables);
                      }
                    }));
  }

  /** Returns false if none of {@code tables} has the pinned id. */
  private boolean adoptPinnedTable(List<RouteTable> tables) {
    var match =
        tables.stream()
            .filter(table -> table.fleetId().equals(routes.table().fleetId()))
            .findFirst();
    match.ifPresent(this::adoptTable);
    return match.isPresent();
  }

  /** Seeds with different ids give no way to tell the restarted fleet from a foreign one. */
  private void replaceFleetId(List<RouteTable> seedTables) {
    List<RouteTable> identified =
        seedTables.stream().filter(table -> !table.fleetId().isEmpty()).toList();
    List<RouteTable> candidates = identified.isEmpty() ? seedTables : identified;
    if (candidates.stream().map(RouteTable::fleetId).distinct().count() == 1) {
      LOG.log(
          System.Logger.Level.INFO,
          "No node has fleetId={0} any more; using fleetId={1} of the seeds",
          routes.table().fleetId(),
          candidates.getFirst().fleetId());
      adoptTable(candidates.getFirst());
    }
  }

  private void adoptTable(RouteTable table) {
    Map<Node, Endpoint> endpoints =
        table.nodes().isEmpty() || !discoversNodes
            ? routes.endpoints()
            : table.nodes().stream()
                .collect(toUnmodifiableMap(node -> node, this::getOrCreateEndpoint));
    routes = new Routes(table, endpoints, createHeaders(table.fleetId()));
  }

  private Endpoint createSeedEndpoint(InetSocketAddress address) {
    return new Endpoint(
        address,
        /* reachable= */ true,
        () -> fetchRoutes(address, routes.headers()).thenApply(FleetDirectory::isFromPinnedFleet));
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
            /* reachable= */ false,
            () ->
                fetchTable(node.address(), routes.headers())
                    .thenApply(
                        table -> mayDescribePinnedFleet(table) && table.nodes().contains(node)));
  }

  private boolean mayDescribePinnedFleet(RouteTable table) {
    RouteTable pinned = routes.table();
    return table.fleetId().isEmpty()
        ? pinned.hasOlderNodes()
        : pinned.fleetId().isEmpty() || pinned.fleetId().equals(table.fleetId());
  }

  /** Returns the tables of those {@code sources} that have one, whichever fleet they belong to. */
  private CompletableFuture<List<RouteTable>> fetchTables(Collection<Endpoint> sources) {
    List<CompletableFuture<RouteTable>> tables =
        sources.stream().map(source -> fetchTable(source.address, createHeaders(""))).toList();
    return CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            tables.stream()
                .map(CompletableFuture::join)
                .filter(table -> !table.isEmpty())
                .toList());
  }

  private CompletableFuture<RouteTable> fetchTable(
      InetSocketAddress address, Map<String, String> headers) {
    return fetchRoutes(address, headers).thenApply(outcome -> RouteTable.parse(outcome, usesTls));
  }

  private CompletableFuture<Outcome> fetchRoutes(
      InetSocketAddress address, Map<String, String> headers) {
    return routeClient.sendRequest(
        CellRequest.ROUTES, new FixedSelector(address, headers), _ -> {});
  }

  private static boolean isFromPinnedFleet(Outcome outcome) {
    return outcome instanceof Response response && !response.isFromAnotherFleet();
  }

  private static Map<String, String> createHeaders(String fleetId) {
    return fleetId.isEmpty() ? Map.of() : Map.of("Cell-Fleet", fleetId);
  }

  private record FixedSelector(InetSocketAddress address, Map<String, String> headers)
      implements EndpointSelector {
    @Override
    public InetSocketAddress selectEndpoint(int attemptIndex) {
      return address;
    }

    @Override
    public Map<String, String> getHeaders() {
      return headers;
    }
  }
}
