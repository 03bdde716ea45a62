package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.Watermark;
import io.cellfleet.core.base.trace.CommitTiming;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * This incarnation's sequence of records, spread over whichever logs it has used.
 *
 * <p>Invariant: sequence {@code n} is committed only when every sequence up to {@code n} is in the
 * bucket, in a log that the lease names. An appended record is never rolled back: if a shared log
 * fails, the record goes to another log, and if the own log is sealed, the incarnation ends.
 *
 * <p>A recovery stops every such log before a successor starts. So any confirmed batch also proves
 * that there was no successor when it was sent, which makes it a barrier for earlier reads.
 */
public final class CommitLog {

  private record SentBatch(List<LogRecord> records, CompletableFuture<Void> confirmation) {}

  private final TaskScope scope;
  private final LogSelector selector;
  private final BatchSender sender;
  private final RollUpWriter rollUps;
  private final RecordArchiver archiver;
  private final Counters counters;
  private final CoalescingTask sendTask;
  private final Watermark committedSequence = new Watermark();
  private final LogBatch.Builder unsentRecords;
  private final Queue<SentBatch> uncommittedBatches = new ArrayDeque<>();
  private final LogVolume volume = new LogVolume();

  /** By batch number. */
  private final NavigableMap<Long, CompletableFuture<Boolean>> barriers = new TreeMap<>();

  private long nextBatchNumber = 1;
  private long appendedSequence;
  private long sentSequence;

  /** Shared by the unsent records, which commit together. */
  private CompletableFuture<Void> unsentCommit = new CompletableFuture<>();

  private long pendingBytes;

  CommitLog(
      TaskScope scope,
      String incarnation,
      LogSelector selector,
      BatchSender sender,
      RollUpWriter rollUps,
      RecordArchiver archiver,
      Counters counters) {
    this.scope = scope;
    this.selector = selector;
    this.sender = sender;
    this.rollUps = rollUps;
    this.archiver = archiver;
    this.counters = counters;
    this.sendTask = new CoalescingTask(scope, sender::getBatchInterval, this::sendNextBatch);
    this.unsentRecords = LogBatch.newBuilder().setIncarnation(incarnation);
  }

  /** Returns the epoch of a record that is appended next, in this task of the event loop. */
  public long updateEpoch() {
    return archiver.updateEpoch();
  }

  /** Gives {@code record} the next sequence number and returns that number. */
  public long appendRecord(LogRecord.Builder record) {
    LogRecord numbered = archiver.addRecord(record.setSequence(++appendedSequence));
    unsentRecords.addRecords(numbered);
    pendingBytes += numbered.getSerializedSize();
    volume.addRecord(numbered);
    counters.increment(Counters.Event.RECORDS_APPENDED);
    sendTask.requestRun();
    return appendedSequence;
  }

  /** Returns whether a log's writer confirms a barrier or a batch that is sent after this call. */
  CompletableFuture<Boolean> appendBarrier() {
    sendTask.requestRun();
    return barriers.computeIfAbsent(nextBatchNumber, _ -> new CompletableFuture<>());
  }

  /** Returns a time that few commits exceed. */
  Duration getHedgeDelay() {
    return sender.getHedgeDelay();
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  /** Completes once the appended record with {@code sequence} is committed. */
  public CompletableFuture<Void> awaitCommit(long sequence) {
    return sequence > sentSequence ? unsentCommit : committedSequence.awaitValue(sequence);
  }

  /**
   * Completes once the records so far may be passed to another owner in an ownership record. While
   * history is on, they must be committed first, or a crash could leave them out of the history.
   */
  public CompletableFuture<Void> awaitTransferable() {
    return archiver.isArchiving() ? awaitCommit(appendedSequence) : completedFuture(null);
  }

  public long getCommittedSequence() {
    return committedSequence.getValue();
  }

  /** Returns about how many bytes a recovery reads if it starts at {@code sequence}. */
  public long countBytesFrom(long sequence) {
    return volume.countBytesFrom(sequence);
  }

  /**
   * Like {@link #countBytesFrom}, from the start of the roll-up that holds {@code sequence}, which
   * is dropped only whole.
   */
  public long countRetainedBytesFrom(long sequence) {
    return Math.max(countBytesFrom(sequence), rollUps.countPublishedBytesFrom(sequence));
  }

  /**
   * In a callback of {@link #awaitCommit}, describes the confirmation that committed the record.
   */
  public CommitTiming getLatestTiming() {
    return sender.getLatestTiming();
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns how long the oldest uncommitted record has waited. */
  public Duration getCommitLag() {
    return sender.getOldestAge();
  }

  private void sendNextBatch() {
    LogBatch batch = unsentRecords.build();
    unsentRecords.clearRecords();
    long batchNumber = nextBatchNumber++;
    // A barrier has a call of its own, because the writer confirms it sooner than records.
    if (barriers.containsKey(batchNumber)) {
      scope.spawn(
          sender
              .sendBarrier(unsentRecords.build())
              .thenAccept(durable -> finishBarrier(batchNumber, durable)));
    }
    if (batch.getRecordsCount() == 0) {
      return;
    }
    CompletableFuture<Void> commit = unsentCommit;
    unsentCommit = new CompletableFuture<>();
    sentSequence = appendedSequence;
    scope.spawn(committedSequence.awaitValue(sentSequence).thenRun(() -> commit.complete(null)));
    selector.addBytes(batch.getSerializedSize());
    CompletableFuture<Void> confirmation = sender.sendRecords(batch);
    uncommittedBatches.add(new SentBatch(batch.getRecordsList(), confirmation));
    scope.spawn(
        confirmation.thenRun(() -> {
          confirmBarriers(batchNumber);
          commitDurablePrefix();
        }));
  }

  private void finishBarrier(long batchNumber, boolean durable) {
    if (durable) {
      confirmBarriers(batchNumber);
    } else {
      Optional.ofNullable(barriers.remove(batchNumber))
          .ifPresent(barrier -> barrier.complete(false));
    }
  }

  private void confirmBarriers(long batchNumber) {
    while (!barriers.isEmpty() && barriers.firstKey() <= batchNumber) {
      barriers.pollFirstEntry().getValue().complete(true);
    }
  }

  private void commitDurablePrefix() {
    while (!uncommittedBatches.isEmpty() && uncommittedBatches.element().confirmation().isDone()) {
      List<LogRecord> records = uncommittedBatches.remove().records();
      for (LogRecord record : records) {
        pendingBytes -= record.getSerializedSize();
        rollUps.addCommittedRecord(record);
      }
      committedSequence.advanceTo(records.getLast().getSequence());
    }
  }
}
