package io.cellfleet.client;

import io.cellfleet.client.FleetDirectory.Routes;
import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.cellfleet.client.RouteTable.Node;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the cell's owner for a request's first attempt, and another endpoint for each retry or
 * hedge.
 *
 * <p>Routes are hints: any node forwards to the owner, so requests wait for a route table only for
 * its fleet id and store date: the first ones, and those after an idle hour. Thread-safe.
 */
public final class OwnerRouter implements AutoCloseable {
  private final FleetDirectory directory;
  private final boolean discoversNodes;

  /**
   * Creates a router without connecting.
   *
   * @param seedAddresses nodes or load balancers; at least one
   * @param discoversNodes false to select only among the seeds
   */
  public OwnerRouter(
      ClientOptions options, List<InetSocketAddress> seedAddresses, boolean discoversNodes) {
    this.discoversNodes = discoversNodes;
    directory = new FleetDirectory(options, seedAddresses, discoversNodes);
  }

  /** Returns the selector for one request to a cell. */
  public EndpointSelector createSelector(String type, String id) {
    return new RequestSelector(RouteTable.computeCellHash(type, id));
  }

  /** Returns a selector that ignores owners, so that a cell's subscribers spread over all nodes. */
  EndpointSelector createEntrySelector() {
    return new RequestSelector(/* cellHash= */ -1);
  }

  /** Returns false for an address that may be a proxy's. */
  boolean isNodeAddress(InetSocketAddress address) {
    return directory.getRoutes().table().nodes().stream()
        .anyMatch(node -> node.address().equals(address));
  }

  @Override
  public void close() {
    directory.close();
  }

  /** Owned by the event loop of its request. */
  private final class RequestSelector implements EndpointSelector {
    private final long cellHash;

    /** The endpoints of the attempts in flight. */
    private final List<Endpoint> busyEndpoints = new ArrayList<>(1);

    private @Nullable Endpoint lastCompleted;
    private Routes routes = directory.getRoutes();
    private @Nullable Node expectedOwner;

    RequestSelector(long cellHash) {
      this.cellHash = cellHash;
    }

    @Override
    public InetSocketAddress selectEndpoint(int attemptIndex) {
      directory.refreshIfOlderThan(FleetDirectory.MAX_TABLE_AGE);
      routes = directory.getRoutes();
      expectedOwner = routes.table().findOwner(cellHash);
      Endpoint selected =
          Optional.ofNullable(expectedOwner)
              .map(routes.endpoints()::get)
              .filter(owner -> isUnused(owner) && owner.checkReachable())
              .orElseGet(this::selectEntry);
      busyEndpoints.add(selected);
      return selected.address;
    }

    @Override
    public Map<String, String> getHeaders() {
      return routes.headers();
    }

    @Override
    public boolean isEndpointDiscovered() {
      return busyEndpoints.get(busyEndpoints.size() - 1).isDiscovered;
    }

    @Override
    public CompletableFuture<Optional<Outcome>> prepareAttempt(CellRequest request) {
      return request.hasPrecondition() ? directory.awaitFinalizedRoutes() : directory.awaitRoutes();
    }

    @Override
    public OptionalLong estimateDateSeconds() {
      return directory.storeDate.estimateSeconds();
    }

    @Override
    public void recordAttempt(Attempt attempt) {
      Endpoint endpoint = getBusyEndpoint(attempt.endpoint());
      busyEndpoints.remove(endpoint);
      // Through another node, the retry would only reach the same busy owner at twice the cost.
      lastCompleted =
          attempt.outcome().equals(ConnectionPools.NO_FREE_CONNECTION) ? null : endpoint;
      directory.recordOutcome(endpoint, attempt.outcome());
      if (attempt.outcome().isRetryable() || hasUnexpectedOwner(attempt.outcome())) {
        directory.refreshIfOlderThan(FleetDirectory.MIN_REFRESH_INTERVAL);
      }
    }

    @Override
    public void recordSlowAttempt(InetSocketAddress endpoint, long startNanos) {
      getBusyEndpoint(endpoint).markUnreachableIfSilentSince(startNanos);
      directory.refreshIfOlderThan(FleetDirectory.MIN_REFRESH_INTERVAL);
    }

    @Override
    public boolean permitsHedging() {
      return true;
    }

    /** A rejected certificate is a configuration error, unless another endpoint is reachable. */
    @Override
    public boolean shouldRetry(Attempt attempt) {
      if (attempt.outcome() instanceof Failure failure
          && failure.kind() == FailureKind.CERTIFICATE_REJECTED) {
        return selectEntry().checkReachable();
      }
      return attempt.outcome().isRetryable();
    }

    /**
     * Prefers an unused, reachable node, then such a seed, then a reachable seed, then any seed. A
     * table omits the nodes that drain or start, whereas the seeds may include them.
     */
    private Endpoint selectEntry() {
      return Endpoint.selectReachable(routes.endpoints().values(), this::isUnused)
          .or(() -> Endpoint.selectReachable(directory.seeds, this::isUnused))
          .or(() -> Endpoint.selectReachable(directory.seeds, seed -> true))
          .orElseGet(() -> Endpoint.selectRandom(directory.seeds));
    }

    private boolean isUnused(Endpoint endpoint) {
      return (lastCompleted == null || !lastCompleted.hasSameAddress(endpoint))
          && (busyEndpoints.isEmpty()
              || busyEndpoints.stream().noneMatch(endpoint::hasSameAddress));
    }

    private Endpoint getBusyEndpoint(@Nullable InetSocketAddress address) {
      for (Endpoint endpoint : busyEndpoints) {
        if (endpoint.address.equals(address)) {
          return endpoint;
        }
      }
      throw new IllegalArgumentException("No attempt is in flight to address=" + address);
    }

    private boolean hasUnexpectedOwner(Outcome outcome) {
      return discoversNodes
          && outcome instanceof Response response
          && !response.owner().isEmpty()
          && (expectedOwner == null || !response.owner().equals(expectedOwner.nodeId()));
    }
  }
}
