package io.cellfleet.core.cell.routing;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.base.trace.RoutingTimer;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.CellRunner;
import io.cellfleet.core.cell.execution.ReplyWaiters;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ownership.RouteRepair;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.spi.CellExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Delivers each client request to the cell's owner, follows redirects, and waits through handoffs
 * and recoveries. One periodic sweep applies the deadlines, so a request needs no timer of its own.
 */
public final class Router {

  /** An owner that has not answered within this time is probed. */
  private static final Duration SLOW_REQUEST_AGE = Duration.ofMillis(400);

  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  private static final CellResponse FLEET_DRAINED =
      CellErrors.buildResponse(
          ErrorKind.UNAVAILABLE, "owner_unavailable", "Every node of the fleet is draining");

  private final TaskScope scope;
  private final String nodeId;
  private final StoreClock clock;
  private final RouteTable routes;
  private final Membership membership;
  private final PeerClient peers;
  private final CellRunner localRunner;
  private final QueryCoalescer coalescer;
  private final RouteRepair repair;

  /** If true, no shard will get an owner, and waiting for one would only delay the restart. */
  private final BooleanSupplier fleetDrained;

  /** In arrival order. */
  private final PendingList<PendingRequest> pendingRequests = new PendingList<>();

  public Router(
      TaskScope scope,
      String nodeId,
      StoreClock clock,
      RouteTable routes,
      Membership membership,
      PeerClient peers,
      CellRunner localRunner,
      CellExecutor executor,
      Counters counters,
      RouteRepair repair,
      BooleanSupplier fleetDrained) {
    this.scope = scope;
    this.nodeId = nodeId;
    this.clock = clock;
    this.routes = routes;
    this.membership = membership;
    this.peers = peers;
    this.localRunner = localRunner;
    this.coalescer = new QueryCoalescer(scope, this::startClientRequest, executor, counters);
    this.repair = repair;

    this.fleetDrained = fleetDrained;
    var sweepTask = new CoalescingTask(scope, Duration.ofMillis(10), this::sweepRequests);
    routes.addListener(sweepTask::requestRun);
    membership.addListener(_ -> sweepTask.requestRun());
  }

  public void startTimers() {
    scope.repeat(SWEEP_INTERVAL, this::sweepRequests);
  }

  /** Returns the deadline of a request that starts now. */
  public long computeDeadline() {
    return clock.getDateSeconds() + RequestDeadline.STORE_DATE_TIMEOUT.toSeconds();
  }

  public CompletableFuture<CellResponse> routeRequest(CellRequest request) {
    return routeRequest(request, computeDeadline());
  }

  /** Routes a request that no owner may run after {@code deadlineDateSeconds}. */
  public CompletableFuture<CellResponse> routeRequest(
      CellRequest request, long deadlineDateSeconds) {
    return startRequest(ClientRequest.of(request), 0, deadlineDateSeconds)
        .thenApply(ClientResponse::toCellResponse);
  }

  /** Routes a request that reached this node's socket {@code waitedNanos} ago. */
  public CompletableFuture<ClientResponse> routeClientRequest(
      ClientRequest request, long waitedNanos) {
    return coalescer.routeClientRequest(request, waitedNanos);
  }

  private CompletableFuture<ClientResponse> startClientRequest(
      ClientRequest request, long waitedNanos) {
    return startRequest(
        request, waitedNanos, Math.min(computeDeadline(), request.maxDeadlineDateSeconds()));
  }

  private CompletableFuture<ClientResponse> startRequest(
      ClientRequest request, long waitedNanos, long deadlineDateSeconds) {
    long nowNanos = scope.readNanos();
    var pending =
        new PendingRequest(
            pendingRequests,
            addMissingKey(request),
            request.hasIdempotencyKey(),
            nowNanos,
            waitedNanos,
            deadlineDateSeconds,
            new RoutingTimer(scope, nowNanos));

    scope.runGuarded(() -> startAttempt(pending));
    return pending.response;
  }

  /**
   * Returns whether the known owner of {@code cellHash} is a live peer that has stopped answering.
   */
  public boolean isOwnerUnreachable(long cellHash) {
    Member owner = membership.findMember(routes.findRoute(cellHash).getOwner());
    return owner != null && !owner.isReachable();
  }

  public int getPendingRequestCount() {
    return pendingRequests.getSize();
  }

  public Duration getOldestRequestAge() {
    PendingRequest oldest = pendingRequests.peekFirst();
    return Duration.ofNanos(oldest == null ? 0 : scope.readNanos() - oldest.arrivalNanos);
  }

  /** Answers every pending request, because the incarnation has ended. */
  public void failPendingRequests(CellResponse error) {
    coalescer.failWaitingQueries(error);
    pendingRequests.listElements().forEach(pending -> pending.completeWithResponse(error));
  }

  /**
   * Gives a command without an idempotency key a random one, so that it can safely be forwarded
   * again if its response is lost.
   */
  private ClientRequest addMissingKey(ClientRequest original) {
    if (original.hasIdempotencyKey() || !original.request().getCommand()) {
      return original;
    }
    CellRequest keyed =
        original.request().toBuilder()
            .setIdempotencyKey(scope.generateId() + scope.generateId())
            .build();
    return new ClientRequest(
        keyed,
        original.cellHash(),
        /* hasIdempotencyKey= */ true,
        original.maxDeadlineDateSeconds());
  }

  /** The owner compares this node's date with its own; see {@link StoreClock#stampRequest}. */
  private ForwardRequest.Builder addEntryDate(ForwardRequest.Builder attempt) {
    return attempt.setRequest(
        attempt.getRequest().toBuilder().setDateSeconds(clock.getDateSeconds()));
  }

  private void startAttempt(PendingRequest pending) {
    Route route = routes.findRoute(pending.getCellHash());
    Member owner = membership.findMember(route.getOwner());
    int attemptNumber = pending.getAttemptCount() + 1;
    if (route.getOwner().equals(membership.getOwnIncarnation())) {
      scope.spawn(
          localRunner
              .handleAttempt(
                  pending.startAttempt(route, nodeId, scope.getRandom()).build(),
                  /* waitedNanos= */ 0)
              .thenAccept(answer -> handleAnswer(pending, attemptNumber, route, answer)));
    } else if (owner != null && owner.isReachable()) {
      scope.spawn(
          peers
              .sendRequest(
                  owner,
                  PeerRequest.newBuilder()
                      .setForward(
                          addEntryDate(
                              pending.startAttempt(
                                  route, owner.getLease().getNodeId(), scope.getRandom()))),
                  RequestDeadline.ROUTING_TIMEOUT,
                  pending.getOverloadResponse())
              .thenAccept(reply -> {
                if (reply.response().hasForward()) {
                  handleAnswer(pending, attemptNumber, route, reply.response().getForward());
                } else if (pending.getAttemptCount() == attemptNumber) {
                  pending.endAttempt(reply.possiblyDelivered());
                  pending.timer.recordFailure();
                }
              }));
    } else if (fleetDrained.getAsBoolean()) {
      pending.completeWithResponse(FLEET_DRAINED);
    } else {
      pending.timer.recordFailure();
      reportWaitingRequest(pending, route);
    }
  }

  private void handleAnswer(
      PendingRequest pending, int attemptNumber, Route route, ForwardResponse answer) {
    if (pending.response.isDone()
        || (pending.getAttemptCount() != attemptNumber && !answer.getRecorded())) {
      return;
    }
    if (ReplyWaiters.isReplyPending(answer)) {
      // The owner has held this answer, or has needed a store round trip for it.
      if (pending.getAttemptCount() == attemptNumber) {
        pending.recordPendingReply();
        startAttempt(pending);
      }
      return;
    }
    if (!answer.hasRedirect()) {

      pending.completeWithAnswer(answer);
      return;
    }
    pending.recordRedirect(answer);
    routes.updateRoute(answer.getRedirect());
    Route latest = routes.findRoute(pending.getCellHash());
    if (latest.getGeneration() > route.getGeneration()) {
      startAttempt(pending);
    } else {
      repair.reportStaleRoute(latest);
    }
  }

  private void sweepRequests() {
    long nowNanos = scope.readNanos();
    Duration timeout = clock.scaleToMonotonicClock(RequestDeadline.ROUTING_TIMEOUT);
    for (PendingRequest pending : pendingRequests.listElements()) {
      long ageNanos = nowNanos - pending.arrivalNanos;
      Route attemptRoute = pending.getAttemptRoute();
      if (pending.response.isDone()) {
        continue;
      }
      if (ageNanos + pending.waitedNanos >= timeout.toNanos()) {
        pending.completeWithResponse(
            CellErrors.buildResponse(
                ErrorKind.UNAVAILABLE,
                "owner_unavailable",
                "No owner of the cell answered within %d ms".formatted(timeout.toMillis())));
      } else if (attemptRoute == null) {
        startAttempt(pending);
      } else if (ageNanos >= SLOW_REQUEST_AGE.toNanos()) {
        Route latest = routes.findRoute(pending.getCellHash());
        if (latest.getGeneration() > attemptRoute.getGeneration()) {
          startAttempt(pending);
        } else {
          reportWaitingRequest(pending, latest);
        }
      }
    }
  }

  private void reportWaitingRequest(PendingRequest pending, Route route) {
    repair
        .reportWaitingRequest(route)
        .ifPresent(corruption ->
            pending.completeWithResponse(CellErrors.buildCorruptionResponse(corruption)));
  }
}
