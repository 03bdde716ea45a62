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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * This incarnation's sequence of records, spread over whichever logs it has used.
 *
 * <p>Invariant: sequence {@code n} is committed only when every sequence up to {@code n} is in the
 * bucket, in a log that the lease names. An appended record is never rolled back: if a shared log
 * fails, the record goes to the own log, and if that is sealed, the incarnation ends.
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

  private static final class PendingBatch {
    final LogBatch batch;
    final long sendNanos;
    LogDescriptor log;
    boolean durable;

    PendingBatch(LogBatch batch, long sendNanos, LogDescriptor log) {
      this.batch = batch;
      this.sendNanos = sendNanos;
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
    var pending = new PendingBatch(batch, scope.readNanos(), selector.assignLog(batch));
    pendingBatches.add(pending);
    sendPendingBatch(pending);
  }

  private void sendPendingBatch(PendingBatch pending) {
    LogDescriptor log = pending.log;
    scope.spawn(
        sendBatch(log, pending.batch)
            .thenAccept(response -> {
              if (response.isPresent() && response.get().getDurable()) {
                pending.durable = true;
                if (!log.equals(selector.getOwnLog())) {
                  unansweredProbeCount = 0;
                }
                commitDurablePrefix();
              } else {
                fallBackFrom(log, "did not confirm a batch");
              }
            }));
  }

  private CompletableFuture<Optional<AppendResponse>> sendBatch(LogDescriptor log, LogBatch batch) {
    return client.appendRecords(
        log.getWriter(),
        AppendRequest.newBuilder()
            .setLogNumber(log.getNumber())
            .setBatch(batch)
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
            sendBatch(log, oldest.batch.toBuilder().clearRecords().build()),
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
