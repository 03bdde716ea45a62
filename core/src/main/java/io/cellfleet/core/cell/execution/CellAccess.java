package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.base.trace.OwnerTimer;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The one check between a request and a cell's state: the request's generation is the shard's, the
 * shard is not frozen, the request has not expired, the lease is live, and the cell is resident.
 */
public final class CellAccess {

  /**
   * How long {@link #retainForRetry} prevents eviction. It exceeds the backoff of a wakeup, and
   * that of a client that follows {@code Retry-After}.
   */
  private static final Duration RETRY_RETENTION = Duration.ofSeconds(6);

  /** A step that runs on a cell, in the same event loop task as the check. */
  interface Step {
    CompletableFuture<Void> run(Shard shard, ResidentCell cell);
  }

  private final TaskScope scope;
  private final StoreClock clock;
  private final ExpiryHorizon horizon;
  private final LeaseKeeper lease;
  private final OwnedShards shards;
  private final CellLoader loader;
  private final ResponseGate gate;
  private final Function<ForwardRequest, Route> findRedirect;

  public CellAccess(
      TaskScope scope,
      StoreClock clock,
      ExpiryHorizon horizon,
      LeaseKeeper lease,
      OwnedShards shards,
      CellLoader loader,
      ResponseGate gate,
      Function<ForwardRequest, Route> findRedirect) {
    this.scope = scope;
    this.clock = clock;
    this.horizon = horizon;
    this.lease = lease;
    this.shards = shards;
    this.loader = loader;
    this.gate = gate;
    this.findRedirect = findRedirect;
  }

  /**
   * Returns a cell's state for a wakeup, or nothing if the cell cannot be read now. A state with an
   * outbox entry is returned once it is committed and ownership is confirmed. Any other is returned
   * at once, because the commands for alarms, continuations and tasks check the state themselves.
   *
   * @param ownershipConfirmed whether {@code generation} has been confirmed since {@code
   *     deadlineDateSeconds} was computed
   */
  public CompletableFuture<Optional<CellState>> readWakeupState(
      CellId cellId, long generation, long deadlineDateSeconds, boolean ownershipConfirmed) {
    ForwardRequest attempt =
        ForwardRequest.newBuilder()
            .setCellHash(cellId.hash())
            .setGeneration(generation)
            .setDeadlineDateSeconds(deadlineDateSeconds)
            .setSkipsOwnershipCheck(ownershipConfirmed)
            .build();
    long nowNanos = scope.readNanos();
    var invocation =
        new Invocation(
            cellId, attempt, nowNanos, new OwnerTimer(scope, nowNanos), new CompletableFuture<>());
    var observed = new CompletableFuture<Optional<CellState>>();
    scope.spawn(
        accessCell(
            invocation,
            (shard, cell) -> {
              shard.getCache().getWakeups().setWakeup(cell);
              observed.complete(Optional.of(cell.getAppliedState()));
              if (Outbox.countBytes(cell.getAppliedState().data()) == 0) {
                invocation.response().complete(ForwardResponse.getDefaultInstance());
              } else {
                gate.releaseObservation(
                    invocation, cell.getAppliedSequence(), CellResponse.getDefaultInstance());
              }
              return completedFuture(null);
            }));
    return invocation.response().thenApply(_ -> observed.getNow(Optional.empty()));
  }

  /**
   * Runs {@code step} as soon as the check passes, or answers {@code invocation} if it never can.
   */
  CompletableFuture<Void> accessCell(Invocation invocation, Step step) {
    ForwardRequest attempt = invocation.attempt();
    Shard shard = shards.findShard(attempt.getCellHash());
    if (shard == null || shard.getGeneration() != attempt.getGeneration()) {
      invocation
          .response()
          .complete(ForwardResponse.newBuilder().setRedirect(findRedirect.apply(attempt)).build());
      return completedFuture(null);
    }
    // While the lease has lapsed, this node's store date is too old to judge the deadline.
    if (scope.hasElapsed(invocation.arrivalNanos(), RequestDeadline.ROUTING_TIMEOUT)
        || (lease.isLive() && horizon.isDeadlineInvalid(attempt.getDeadlineDateSeconds()))) {
      invocation.refuseRequest(
          CellErrors.buildResponse(
              ErrorKind.UNAVAILABLE,
              "request_expired",
              "The request's deadline passed before the cell's owner could run it"));
      return completedFuture(null);
    }
    if (shard.isFrozen()) {
      invocation.timer().startStage(Stage.HANDOFF);
      return shard.awaitRemoval().thenCompose(_ -> accessCell(invocation, step));
    }
    if (!lease.isLive() || clock.isStale()) {
      invocation.timer().startStage(Stage.RECOVERY);
      return lease.awaitRenewal().thenCompose(_ -> accessCell(invocation, step));
    }
    ResidentCell cell = shard.getCache().findCell(invocation.cellId());
    if (cell == null) {
      return awaitLoad(invocation, shard, () -> loader.loadCell(shard, invocation.cellId()), step);
    }
    long nowNanos = scope.readNanos();
    cell.recordAccess(nowNanos);
    invocation.timer().startStage(Stage.CODE, nowNanos);
    return step.run(shard, cell);
  }

  /** Like {@link #accessCell}, after loading the page with {@code key}, or else all pages. */
  CompletableFuture<Void> accessAfterPageLoad(
      Invocation invocation, Shard shard, ResidentCell cell, Optional<ByteString> key, Step step) {
    return awaitLoad(
        invocation, shard, () -> loader.getPageLoader().loadPages(shard, cell, key), step);
  }

  private CompletableFuture<Void> awaitLoad(
      Invocation invocation, Shard shard, Supplier<CompletableFuture<Boolean>> load, Step step) {
    invocation.timer().startStage(Stage.LOAD);
    return CorruptObjectException.handleWith(
        load.get()
            .thenCompose(loaded -> {
              if (loaded) {
                retainForRetry(invocation, shard);
                return accessCell(invocation, step);
              }
              invocation.refuseRequest(
                  CellErrors.buildOverloadResponse("loads in progress or memory for cells"));
              return completedFuture(null);
            }),
        corruption -> gate.releaseCorruption(invocation, corruption));
  }

  /**
   * Protects the loaded cell from eviction for {@code RETRY_RETENTION} if {@code invocation} has
   * waited for at least {@code SOCKET_TIMEOUT}. Such a request may already have timed out, and if
   * the cell were evicted before the retry, the retry would time out on the same slow load.
   */
  private void retainForRetry(Invocation invocation, Shard shard) {
    if (scope.hasElapsed(invocation.arrivalNanos(), RequestDeadline.SOCKET_TIMEOUT)) {
      ResidentCell cell = shard.getCache().findCell(invocation.cellId());
      if (cell != null) {
        cell.recordAccess(scope.readNanos() + RETRY_RETENTION.toNanos());
      }
    }
  }
}
