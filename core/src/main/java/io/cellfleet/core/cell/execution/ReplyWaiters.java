package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.trace.OwnerTimer;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.RequestStages;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import io.cellfleet.core.storage.state.PendingReplies;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the answer {@code reply_pending}, so that a client gets a deferred reply as soon as its
 * handler has committed. A waiting attempt holds no admission and no position in a command queue.
 *
 * <p>Invariant: a waiter gets either a committed idempotency record or {@code reply_pending}, upon
 * which its entry node repeats the command. A missed notification therefore costs only time.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class ReplyWaiters {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final int MAX_WAITER_COUNT = 50_000;

  public static final CellResponse REPLY_PENDING =
      CellResponse.newBuilder().setError(PendingReplies.REPLY_PENDING).build();

  private record ReplyId(CellId cell, String idempotencyKey) {}

  /** {@code invocation} has only the generation of its attempt, so it retains no argument. */
  private record Waiter(Invocation invocation, ForwardResponse pendingAnswer) {
    void answerPending() {
      invocation.response().complete(pendingAnswer);
    }
  }

  private final TaskScope scope;
  private final NodeConfig config;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final ListMultimap<ReplyId, Waiter> waiters = LinkedListMultimap.create();

  public ReplyWaiters(TaskScope scope, NodeConfig config, OwnedShards shards, CommitLog commitLog) {
    this.scope = scope;
    this.config = config;
    this.shards = shards;
    this.commitLog = commitLog;
    var releaseTask = new CoalescingTask(scope, Duration.ofMillis(1), this::releaseMovedWaiters);
    shards.addListener(_ -> {
      if (!waiters.isEmpty()) {
        releaseTask.requestRun();
      }
    });
  }

  public static boolean isReplyPending(ForwardResponse answer) {
    return answer.getResponse().getError().getCode().equals(PendingReplies.PENDING_CODE);
  }

  /**
   * Returns the answer to send for {@code attempt}, whose invocation has ended with {@code answer}.
   * If that attempt has run a continuation, also answers the clients that wait for its reply.
   */
  CompletableFuture<ForwardResponse> handleAnswer(ForwardRequest attempt, ForwardResponse answer) {
    CellRequest request = attempt.getRequest();
    if (request.hasContinuation() && answer.getRecorded()) {
      answerWaiters(new ReplyId(getCellId(attempt), request.getContinuation().getReplyKey()));
    }
    return isReplyPending(answer) ? awaitReply(attempt, answer) : completedFuture(answer);
  }

  private CompletableFuture<ForwardResponse> awaitReply(
      ForwardRequest attempt, ForwardResponse pendingAnswer) {
    var replyId = new ReplyId(getCellId(attempt), attempt.getRequest().getIdempotencyKey());
    long nowNanos = scope.readNanos();
    var waiter =
        new Waiter(
            new Invocation(
                replyId.cell(),
                ForwardRequest.newBuilder().setGeneration(attempt.getGeneration()).build(),
                nowNanos,
                new OwnerTimer(scope, nowNanos),
                new CompletableFuture<>()),
            pendingAnswer);
    if (waiters.size() >= MAX_WAITER_COUNT || hasMoved(waiter)) {
      return completedFuture(pendingAnswer);
    }
    waiters.put(replyId, waiter);
    Scheduler.Timer timeout = scope.schedule(MAX_WAIT, waiter::answerPending);
    CompletableFuture<ForwardResponse> response =
        waiter
            .invocation()
            .response()
            .whenComplete((_, _) -> {
              timeout.cancel();
              waiters.remove(replyId, waiter);
            });
    // The handler may have committed while pendingAnswer waited for its ownership check.
    answerWaiters(replyId);
    return response;
  }

  private void answerWaiters(ReplyId replyId) {
    Shard shard = shards.findShard(replyId.cell().hash());
    ResidentCell cell = shard == null ? null : shard.getCache().findCell(replyId.cell());
    if (cell == null || !waiters.containsKey(replyId)) {
      return;
    }
    CellState committed = cell.advanceCommittedState(commitLog.getCommittedSequence());
    if (PendingReplies.findFingerprint(committed.data(), replyId.idempotencyKey()).isPresent()) {
      return;
    }
    // A large reply needs a memory reservation, which the repeat of the command obtains.
    Optional<StoredReply> reply =
        IdempotencyRecords.findReply(
                committed,
                CellRequest.newBuilder().setIdempotencyKey(replyId.idempotencyKey()).build())
            .filter(found -> found.getBody().size() <= config.tuning().largeRecordBytes());
    for (Waiter waiter : List.copyOf(waiters.get(replyId))) {
      if (reply.isEmpty() || hasMoved(waiter)) {
        waiter.answerPending();
      } else {
        sendReply(waiter, reply.get());
      }
    }
  }

  private void sendReply(Waiter waiter, StoredReply reply) {
    Invocation invocation = waiter.invocation();
    RequestStages commandStages = waiter.pendingAnswer().getStages();
    StageDurations durations = StageDurations.decodeStages(commandStages);
    durations.addNanos(Stage.DEFERRED_REPLY, scope.readNanos() - invocation.arrivalNanos());
    invocation
        .response()
        .complete(
            invocation
                .buildReplay(config.nodeId(), reply)
                .setRecorded(true)
                .setGeneration(invocation.attempt().getGeneration())
                .setStages(
                    commandStages.toBuilder()
                        .clearMicros()
                        .mergeFrom(durations.encodeStages().build()))
                .build());
  }

  private void releaseMovedWaiters() {
    waiters.values().stream().filter(this::hasMoved).toList().forEach(Waiter::answerPending);
  }

  private boolean hasMoved(Waiter waiter) {
    Shard shard = shards.findShard(waiter.invocation().cellId().hash());
    return shard == null || shard.getGeneration() != waiter.invocation().attempt().getGeneration();
  }

  private static CellId getCellId(ForwardRequest attempt) {
    return new CellId(
        attempt.getCellHash(), attempt.getRequest().getType(), attempt.getRequest().getId());
  }
}
