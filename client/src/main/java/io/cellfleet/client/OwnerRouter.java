package io.cellfleet.client;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.cellfleet.client.RouteTable.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the cell's owner for a request's first attempt, and another endpoint for each retry.
 *
 * <p>Routes are hints: any node forwards to the owner, so no request waits for a route table. Only
 * requests cause refreshes, one at a time and at least {@link #MIN_REFRESH_INTERVAL} apart.
 * Thread-safe.
 */
public final class OwnerRouter implements AutoCloseable {
  static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(500);

  /** A paused owner sends no response that could reveal a stale route. */
  private static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private record Routes(RouteTable table, Map<Node, Endpoint> endpoints) {}

  /** Has its own thread and connections, so a table is not queued or parsed among requests. */
  private final CellClient routeClient;

  private final boolean usesTls;
  private final boolean discoversNodes;
  private final List<Endpoint> seeds;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile long lastRefreshNanos = System.nanoTime() - MAX_TABLE_AGE.toNanos();
  private volatile Routes routes = new Routes(RouteTable.EMPTY, Map.of());

  /**
   * Creates a router without connecting.
   *
   * @param seedAddresses nodes or load balancers; at least one
   * @param discoversNodes false to select only among the seeds
   */
  public OwnerRouter(
      ClientOptions options, List<InetSocketAddress> seedAddresses, boolean discoversNodes) {
    this.discoversNodes = discoversNodes;
    usesTls = options.tlsContext() != null;
    routeClient =
        new CellClient(
            new ClientOptions(
                options.apiToken(), 1, 2, FETCH_TIMEOUT, Duration.ZERO, options.tlsContext()));
    seeds = seedAddresses.stream().map(this::createSeedEndpoint).toList();
  }

  /** Returns the selector for one request to a cell. */
  public EndpointSelector createSelector(String type, String id) {
    return new RequestSelector(RouteTable.computeCellHash(type, id));
  }

  @Override
  public void close() {
    routeClient.close();
  }

  private Endpoint createSeedEndpoint(InetSocketAddress address) {
    return new Endpoint(
        address,
        /* reachable= */ true,
        () -> fetchRoutes(address).thenApply(Response.class::isInstance));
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
            () -> fetchTable(node.address()).thenApply(table -> table.nodes().contains(node)));
  }

  private CompletableFuture<Outcome> fetchRoutes(InetSocketAddress address) {
    return routeClient.sendRequest(CellRequest.ROUTES, _ -> address, _ -> {});
  }

  private CompletableFuture<RouteTable> fetchTable(InetSocketAddress address) {
    return fetchRoutes(address).thenApply(outcome -> RouteTable.parse(outcome, usesTls));
  }

  private void refreshIfOlderThan(Duration maxAge) {
    if (!discoversNodes || !isTableOlderThan(maxAge) || !refreshing.compareAndSet(false, true)) {
      return;
    }
    // Another refresh may have completed since the first check.
    if (!isTableOlderThan(maxAge)) {
      refreshing.set(false);
      return;
    }
    Endpoint source =
        selectReachable(routes.endpoints().values().stream()).orElseGet(() -> selectEntry(null));
    var _ =
        fetchRoutes(source.address)
            .thenAccept(outcome -> completeRefresh(source, outcome))
            .whenComplete((_, _) -> {
              lastRefreshNanos = System.nanoTime();
              refreshing.set(false);
            });
  }

  private boolean isTableOlderThan(Duration age) {
    return System.nanoTime() - lastRefreshNanos >= age.toNanos();
  }

  private void completeRefresh(Endpoint source, Outcome outcome) {
    RouteTable table = RouteTable.parse(outcome, usesTls);
    if (!table.nodes().isEmpty()) {
      routes =
          new Routes(
              table,
              table.nodes().stream()
                  .collect(toUnmodifiableMap(node -> node, this::getOrCreateEndpoint)));
    } else if (outcome instanceof Failure || !seeds.contains(source)) {
      source.markUnreachable();
    }
  }

  /** Prefers a reachable seed, then a reachable node, then any seed. */
  private Endpoint selectEntry(@Nullable Endpoint excluded) {
    return Stream.of(seeds, routes.endpoints().values())
        .flatMap(group ->
            selectReachable(group.stream().filter(endpoint -> !endpoint.equals(excluded))).stream())
        .findFirst()
        .orElseGet(() -> selectRandom(seeds));
  }

  private static Optional<Endpoint> selectReachable(Stream<Endpoint> endpoints) {
    List<Endpoint> reachable = endpoints.filter(Endpoint::checkReachable).toList();
    return reachable.isEmpty() ? Optional.empty() : Optional.of(selectRandom(reachable));
  }

  private static Endpoint selectRandom(List<Endpoint> endpoints) {
    return endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
  }

  /** Owned by the event loop of its request. */
  private final class RequestSelector implements EndpointSelector {
    private final long cellHash;
    private @Nullable Node expectedOwner;
    private @Nullable Endpoint selected;

    RequestSelector(long cellHash) {
      this.cellHash = cellHash;
    }

    @Override
    public InetSocketAddress selectEndpoint(int attemptIndex) {
      refreshIfOlderThan(MAX_TABLE_AGE);
      Routes current = routes;
      expectedOwner = current.table().findOwner(cellHash);
      // A table omits draining nodes, whereas the seeds may include them.
      Endpoint preferred =
          expectedOwner == null
              ? selectReachable(current.endpoints().values().stream()).orElse(null)
              : current.endpoints().get(expectedOwner);
      selected =
          preferred != null && !preferred.equals(selected) && preferred.checkReachable()
              ? preferred
              : selectEntry(selected);
      return selected.address;
    }

    @Override
    public void recordAttempt(Attempt attempt) {
      if (attempt.outcome() instanceof Failure && selected != null) {
        selected.markUnreachable();
      }
      if (attempt.outcome().isRetryable() || hasUnexpectedOwner(attempt.outcome())) {
        refreshIfOlderThan(MIN_REFRESH_INTERVAL);
      }
    }

    private boolean hasUnexpectedOwner(Outcome outcome) {
      return outcome instanceof Response response
          && !response.owner().isEmpty()
          && (expectedOwner == null || !response.owner().equals(expectedOwner.nodeId()));
    }

    /** A rejected certificate is a configuration error, unless another endpoint is reachable. */
    @Override
    public boolean shouldRetry(Attempt attempt) {
      if (attempt.outcome() instanceof Failure failure
          && failure.kind() == FailureKind.CERTIFICATE_REJECTED) {
        return selectEntry(selected).checkReachable();
      }
      return attempt.outcome().isRetryable();
    }
  }
}
