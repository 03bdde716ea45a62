package io.cellfleet.core.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.CoalescingTask;
import io.cellfleet.core.async.LoadShedder;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.cell.CellAccess;
import io.cellfleet.core.cell.CellErrors;
import io.cellfleet.core.cell.CellRunner;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.PeerClient;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Delivers each client request to the cell's owner, follows redirects, and waits through handoffs
 * and recoveries. One periodic sweep applies the deadlines, so a request needs no timer of its own.
 */
public final class Router {
  /**
   * On a node that is out of CPU, requests also spend seconds in sockets, where no timer sees them.
   */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(5);

  /** The request timeout, plus the age and the resolution of the entry node's store date. */
  private static final long DEADLINE_DATE_SECONDS = 15;

  /** An owner that has not answered within this time is probed. */
  private static final Duration SLOW_REQUEST_AGE = Duration.ofMillis(400);

  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  private static final CellResponse OVERLOADED =
      CellErrors.buildResponse(
          ErrorKind.OVERLOADED,
          "overloaded",
          "This node has more requests in progress than it can finish soon");

  private static final CellResponse FLEET_DRAINED =
      CellErrors.buildResponse(
          ErrorKind.UNAVAILABLE, "owner_unavailable", "Every node of the fleet is draining");

  private final TaskScope scope;
  private final StoreClock clock;
  private final RouteTable routes;
  private final Membership membership;
  private final PeerClient peers;
  private final CellRunner localRunner;
  private final RouteRepair repair;
  private final LoadShedder shedder;

  /** If true, no shard will get an owner, and waiting for one would only delay the restart. */
  private final BooleanSupplier fleetDrained;

  /** In arrival order. */
  private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();

  public Router(
      TaskScope scope,
      StoreClock clock,
      RouteTable routes,
      Membership membership,
      PeerClient peers,
      CellRunner localRunner,
      RouteRepair repair,
      LoadShedder shedder,
      BooleanSupplier fleetDrained) {
    this.scope = scope;
    this.clock = clock;
    this.routes = routes;
    this.membership = membership;
    this.peers = peers;
    this.localRunner = localRunner;
    this.repair = repair;
    this.shedder = shedder;
    this.fleetDrained = fleetDrained;
    var sweepTask = new CoalescingTask(scope, Duration.ofMillis(10), this::sweepRequests);
    routes.addListener(sweepTask::requestRun);
    membership.addListener(_ -> sweepTask.requestRun());
    scope.repeat(SWEEP_INTERVAL, this::sweepRequests);
  }

  /** Returns the deadline of a request that starts now. */
  public long computeDeadline() {
    return clock.getDateSeconds() + DEADLINE_DATE_SECONDS;
  }

  public CompletableFuture<CellResponse> routeRequest(CellRequest request) {
    return routeRequest(request, computeDeadline());
  }

  /** Routes a request that no owner may run after {@code deadlineDateSeconds}. */
  public CompletableFuture<CellResponse> routeRequest(
      CellRequest request, long deadlineDateSeconds) {
    if (isSheddingLoad()) {
      return completedFuture(OVERLOADED);
    }
    var pending =
        new PendingRequest(
            prepareRequest(request),
            !request.getIdempotencyKey().isEmpty(),
            scope.readNanos(),
            deadlineDateSeconds);
    shedder.startRequest(pending.arrivalNanos);
    pendingRequests.add(pending);
    scope.runGuarded(() -> startAttempt(pending));
    return pending.response;
  }

  public boolean isSheddingLoad() {
    return shedder.isOverLimit();
  }

  public int getPendingRequestCount() {
    return pendingRequests.size();
  }

  /** Answers every pending request, because the incarnation has ended. */
  public void failPendingRequests(CellResponse error) {
    List.copyOf(pendingRequests).forEach(pending -> failRequest(pending, error));
  }

  private CellRequest prepareRequest(CellRequest request) {
    CellRequest.Builder prepared = request.toBuilder().setDateSeconds(clock.getDateSeconds());
    // With a key, a command whose response was lost can be forwarded again.
    if (request.getCommand() && request.getIdempotencyKey().isEmpty()) {
      prepared.setIdempotencyKey(scope.generateId() + scope.generateId());
    }
    return prepared.build();
  }

  private void startAttempt(PendingRequest pending) {
    Route route = routes.findRoute(pending.getCellHash());
    Member owner = membership.findMember(route.getOwner());
    int attemptNumber = pending.getAttemptCount() + 1;
    if (route.getOwner().equals(membership.getOwnIncarnation())) {
      scope.spawn(
          localRunner
              .handleAttempt(pending.startAttempt(route))
              .thenAccept(answer -> handleAnswer(pending, attemptNumber, route, answer)));
    } else if (owner != null && owner.isReachable()) {
      scope.spawn(
          peers
              .sendRequest(
                  owner,
                  PeerRequest.newBuilder().setForward(pending.startAttempt(route)),
                  CellAccess.REQUEST_TIMEOUT,
                  pending.getOverloadResponse())
              .thenAccept(reply -> {
                if (reply.response().hasForward()) {
                  handleAnswer(pending, attemptNumber, route, reply.response().getForward());
                } else if (pending.getAttemptCount() == attemptNumber) {
                  pending.endAttempt(reply.possiblyDelivered());
                }
              }));
    } else if (fleetDrained.getAsBoolean()) {
      failRequest(pending, FLEET_DRAINED);
    } else {
      reportWaitingRequest(pending, route);
    }
  }

  private void handleAnswer(
      PendingRequest pending, int attemptNumber, Route route, ForwardResponse answer) {
    if (pending.response.isDone()
        || (pending.getAttemptCount() != attemptNumber && !answer.getRecorded())) {
      return;
    }
    if (!answer.hasRedirect()) {
      removeRequest(pending);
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
    Duration timeout = shedder.isOverloaded() ? OVERLOAD_TIMEOUT : CellAccess.REQUEST_TIMEOUT;
    for (PendingRequest pending : List.copyOf(pendingRequests)) {
      long ageNanos = nowNanos - pending.arrivalNanos;
      Route attemptRoute = pending.getAttemptRoute();
      if (pending.response.isDone()) {
        continue;
      }
      if (ageNanos >= timeout.toNanos()) {
        failRequest(
            pending,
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
        .ifPresent(
            corruption -> failRequest(pending, CellErrors.buildCorruptionResponse(corruption)));
  }

  private void removeRequest(PendingRequest pending) {
    if (pendingRequests.remove(pending)) {
      shedder.finishRequest(pending.arrivalNanos);
    }
  }

  private void failRequest(PendingRequest pending, CellResponse error) {
    removeRequest(pending);
    pending.completeWithResponse(error);
  }
}
