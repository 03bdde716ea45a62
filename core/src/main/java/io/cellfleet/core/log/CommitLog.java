package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.CoalescingTask;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.async.Watermark;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.proto.AppendRequest;
import io.cellfleet.core.proto.AppendResponse;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This incarnation's sequence of records, spread over whichever logs it has used.
 *
 * <p>Invariant: sequence {@code n} is committed only when every sequence up to {@code n} is in the
 * bucket, in a log that the lease names. An appended record is never rolled back: if a shared log
 * fails, the record goes to the own log, and if that is sealed, the incarnation ends.
 *
 * <p>A recovery stops every such log before a successor starts. So any confirmed batch also proves
 * that there was no successor when it was sent, which makes it a barrier for earlier reads.
 */
public final class CommitLog {

  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(15);

  /**
   * A slow batch may mean a slow store or a failed writer. A request without records tells which.
   */
  private static final Duration PROBE_AGE = Duration.ofMillis(60);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(30);

  /**
   * A brief stall only gets its batches repeated. After this many probes the writer is replaced.
   */
  private static final int MAX_UNANSWERED_PROBES = 3;

  /** A writer that answers may still be cut off from the store. */
  private static final Duration MAX_AGE = Duration.ofMillis(700);

  /** Under throttling or congestion, more logs would make things worse. */
  private static final Duration MAX_THROTTLED_AGE = Duration.ofSeconds(3);

  /** A barrier waits this many batch intervals for records to share a message with. */
  private static final int BARRIER_INTERVALS = 4;

  private static final class PendingBatch {
    final LogBatch batch;
    final long sendNanos;
    final CompletableFuture<Boolean> barrier;
    LogDescriptor log;
    boolean durable;

    PendingBatch(
        LogBatch batch, long sendNanos, CompletableFuture<Boolean> barrier, LogDescriptor log) {
      this.batch = batch;
      this.sendNanos = sendNanos;
      this.barrier = barrier;
      this.log = log;
    }
  }

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final LogSelector selector;
  private final LogClient client;
  private final RollUpWriter rollUps;
  private final Counters counters;
  private final CoalescingTask sendTask;
  private final Watermark committedSequence = new Watermark();
  private final LogBatch.Builder unsentRecords;
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final LogVolume volume = new LogVolume();
  private CompletableFuture<Boolean> unsentBarrier = new CompletableFuture<>();
  private Scheduler.@Nullable Timer barrierTimer;
  private long lastSendNanos;
  private long nextBatchNumber = 1;
  private int unansweredProbeCount;
  private long appendedSequence;
  private long pendingBytes;

  public CommitLog(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      LogSelector selector,
      LogClient client,
      RollUpWriter rollUps,
      Counters counters) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.selector = selector;
    this.client = client;
    this.rollUps = rollUps;
    this.counters = counters;
    this.sendTask = new CoalescingTask(scope, client::getBatchInterval, this::sendNewRecords);
    this.unsentRecords = LogBatch.newBuilder().setIncarnation(lease.getIncarnation());
  }

  public void startTimers() {
    scope.repeatSequentially(WATCHDOG_INTERVAL, this::checkOldestBatch);
  }

  /** Gives {@code record} the next sequence number and returns that number. */
  public long appendRecord(LogRecord.Builder record) {
    LogRecord numbered = record.setSequence(++appendedSequence).build();
    unsentRecords.addRecords(numbered);
    pendingBytes += numbered.getSerializedSize();
    volume.addRecord(numbered);
    counters.increment(Counters.Event.RECORDS_APPENDED);
    sendTask.requestRun();
    return appendedSequence;
  }

  /**
   * Returns whether a batch that is sent after this call reaches the bucket. An idle log refuses a
   * batch without records.
   */
  CompletableFuture<Boolean> appendBarrier() {
    if (barrierTimer == null) {
      barrierTimer =
          scope.scheduleAfter(
              lastSendNanos,
              client.getBatchInterval().multipliedBy(BARRIER_INTERVALS),
              sendTask::requestRun);
    }
    return unsentBarrier;
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  public CompletableFuture<Void> awaitCommit(long sequence) {
    return committedSequence.awaitValue(sequence);
  }

  public long getCommittedSequence() {
    return committedSequence.getValue();
  }

  /** Returns about how many bytes a recovery reads if it starts at {@code sequence}. */
  public long countBytesFrom(long sequence) {
    return volume.countBytesFrom(sequence);
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns how long the oldest uncommitted record has waited. */
  public Duration getCommitLag() {
    return pendingBatches.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(scope.readNanos() - pendingBatches.element().sendNanos);
  }

  private void sendNewRecords() {
    LogBatch batch = unsentRecords.build();
    unsentRecords.clearRecords();
    lastSendNanos = scope.readNanos();
    nextBatchNumber++;
    CompletableFuture<Boolean> barrier = takeUnsentBarrier();
    if (batch.getRecordsCount() == 0) {
      scope.spawn(
          sendBatch(selector.getCurrentLog(), batch, /* barrier= */ true)
              .thenAccept(response ->
                  barrier.complete(response.filter(AppendResponse::getDurable).isPresent())));
      return;
    }
    var pending = new PendingBatch(batch, lastSendNanos, barrier, selector.assignLog(batch));
    pendingBatches.add(pending);
    sendPendingBatch(pending);
  }

  private CompletableFuture<Boolean> takeUnsentBarrier() {
    if (barrierTimer != null) {
      barrierTimer.cancel();
      barrierTimer = null;
    }
    CompletableFuture<Boolean> barrier = unsentBarrier;
    unsentBarrier = new CompletableFuture<>();
    return barrier;
  }

  private void sendPendingBatch(PendingBatch pending) {
    LogDescriptor log = pending.log;
    scope.spawn(
        sendBatch(log, pending.batch, /* barrier= */ false)
            .thenAccept(response -> {
              if (response.isPresent() && response.get().getDurable()) {
                pending.durable = true;
                if (!log.equals(selector.getOwnLog())) {
                  unansweredProbeCount = 0;
                }
                pending.barrier.complete(true);
                commitDurablePrefix();
              } else {
                fallBackFrom(log, "did not confirm a batch");
              }
            }));
  }

  private CompletableFuture<Optional<AppendResponse>> sendBatch(
      LogDescriptor log, LogBatch batch, boolean barrier) {
    return client.appendRecords(
        log.getWriter(),
        AppendRequest.newBuilder()
            .setLogNumber(log.getNumber())
            .setBatch(batch)
            .setBarrier(barrier)
            .setReleasedSequence(RollUpWriter.getReleasedSequence(lease.getPublishedLease()))
            .build());
  }

  private void commitDurablePrefix() {
    while (!pendingBatches.isEmpty() && pendingBatches.element().durable) {
      List<LogRecord> records = pendingBatches.remove().batch.getRecordsList();
      for (LogRecord record : records) {
        pendingBytes -= record.getSerializedSize();
        rollUps.addCommittedRecord(record);
      }
      committedSequence.advanceTo(records.getLast().getSequence());
    }
  }

  private CompletableFuture<Void> checkOldestBatch() {
    PendingBatch oldest =
        pendingBatches.stream()
            .filter(pending -> !pending.durable && !pending.log.equals(selector.getOwnLog()))
            .findFirst()
            .orElse(null);
    if (oldest == null || !scope.hasElapsed(oldest.sendNanos, client.scaleTimeout(PROBE_AGE))) {
      return completedFuture(null);
    }
    LogDescriptor log = oldest.log;
    return scope
        .limitWait(
            sendBatch(log, oldest.batch.toBuilder().clearRecords().build(), /* barrier= */ false),
            client.scaleTimeout(PROBE_TIMEOUT),
            Optional.empty())
        .thenAccept(response -> {
          if (oldest.durable) {
            return;
          }
          if (response.isEmpty() && ++unansweredProbeCount < MAX_UNANSWERED_PROBES) {
            resendBatches(log);
          } else if (response.isEmpty()) {
            fallBackFrom(log, "does not answer");
          } else if (scope.hasElapsed(
              oldest.sendNanos,
              response.get().getThrottled() || bucket.isCongested()
                  ? MAX_THROTTLED_AGE
                  : MAX_AGE)) {
            fallBackFrom(log, "is slow");
          }
        });
  }

  private void fallBackFrom(LogDescriptor log, String reason) {
    if (!log.equals(selector.getOwnLog())) {
      selector.reportFailure(log, reason);
      resendBatches(log);
    }
  }

  /** Repeats in the own log whatever {@code log} has not confirmed. Recovery ignores duplicates. */
  private void resendBatches(LogDescriptor log) {
    for (PendingBatch pending : pendingBatches) {
      if (!pending.durable && pending.log.equals(log)) {
        pending.log = selector.getOwnLog();
        counters.increment(Counters.Event.BATCHES_RESENT);
        sendPendingBatch(pending);
      }
    }
  }
}
