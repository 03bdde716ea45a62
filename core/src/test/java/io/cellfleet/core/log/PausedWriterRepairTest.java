package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogSealer;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log's segments are damaged while its writer is paused, and it is then repaired. */
class PausedWriterRepairTest {
  private static final LogDescriptor LOG =
      LogDescriptor.newBuilder().setWriter("writer").setNumber(1).setWindow(40).build();
  private static final Duration WRITE_INTERVAL = Duration.ofNanos(2_700_000);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void reportsDeletionOfNewestSegmentsOfBusyLog(long seed) {
    var log = new PausedLog(seed, /* idle= */ false);
    log.deleteNewestSegments();

    assertThat(log.recoverSequences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void repairsDeletionOfNewestSegmentsOfIdleLog(long seed) {
    var log = new PausedLog(seed, /* idle= */ true);
    log.deleteNewestSegments();

    assertRecoveredAndStopped(log);
  }

  /** MinIO omits a damaged object from its listings. */
  @Test
  void repairsNewestSegmentThatListingOmits() {
    var log = new PausedLog(1, /* idle= */ true);
    TestEnvironment environment = log.environment;
    String key = LogKeys.getSlotKey(LOG, log.writer.getLatestSlot());
    environment.store.objects.compute(key, (_, body) -> body.substring(0, 9));
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          return result instanceof StoreResult.Listed listed
              ? new StoreResult.Listed(
                  listed.keys().stream().filter(other -> !other.equals(key)).toList(),
                  listed.continuationToken())
              : result;
        };

    assertRecoveredAndStopped(log);
  }

  /** The cover omits released slots at once, but the lease has that floor only after a renewal. */
  @Test
  void repairsSegmentWhileLeaseHasEarlierFloor() {
    var log = new PausedLog(1, /* idle= */ false, /* releasedSequence= */ 500);
    log.deleteCoverSegment();

    assertThat(log.recoverSequences().orElseThrow())
        .containsAll(
            log.acknowledgedSequences.stream().filter(sequence -> sequence > 500).toList());
  }

  private static void assertRecoveredAndStopped(PausedLog log) {
    List<Long> recovered = log.recoverSequences().orElseThrow();

    assertThat(log.resumeWithBarriers()).noneMatch(barrier -> barrier.getNow(false));
    assertThat(log.acknowledgedSequences).isNotEmpty().isSubsetOf(recovered);
    assertThat(log.environment.invariantViolations).isEmpty();
  }

  /** A log that was written at full rate for a second or two. Its writer is then paused. */
  private static final class PausedLog implements Scheduler {
    final TestEnvironment environment;
    final LogWriter writer;
    final List<Long> acknowledgedSequences = new ArrayList<>();

    private final HostedLog log;
    private CompletableFuture<Void> running = completedFuture(null);
    private long appendedSequence;
    private boolean appending = true;

    PausedLog(long seed, boolean idle) {
      this(seed, idle, /* releasedSequence= */ 0);
    }

    /** The records up to {@code releasedSequence} are released shortly before the pause. */
    PausedLog(long seed, boolean idle, long releasedSequence) {
      environment = new TestEnvironment(seed);
      NodeEnvironment services = environment.services;
      ObjectStore store =
          (request, pool, timeout) ->
              delayWhilePaused(environment.store.send(request, pool, timeout));
      var scope =
          new TaskScope(
              new NodeEnvironment(
                  services.clock(),
                  this,
                  services.random(),
                  store,
                  services.transport(),
                  services.executor(),
                  services.invariantViolationHandler()),
              environment.invariantViolations::add);
      var bucket = new Bucket(scope, store, environment.storeClock, new Counters());
      Lease initial =
          Lease.newBuilder()
              .setIncarnation(LOG.getWriter())
              .setFormatVersion(2)
              .addWrittenLogs(WrittenLog.getDefaultInstance())
              .addWrittenLogs(WrittenLog.newBuilder().setLog(LOG))
              .build();
      var lease = new LeaseKeeper(scope, new LeaseStore(scope, bucket), initial, _ -> {});
      environment.loop.awaitResult(lease.acquireLease());
      var deletions = new DeletionQueue(scope, environment.storeClock, bucket);
      var pacer = new RequestPacer(() -> WRITE_INTERVAL, () -> true, /* price= */ 0);
      writer = new LogWriter(scope, bucket, new Counters(), LOG, pacer, () -> {});
      log =
          new HostedLog(
              scope,
              lease,
              deletions,
              writer,
              new MarkWriter(scope, bucket, lease, deletions, writer, pacer, /* setSize= */ 48),
              new SealChecker(scope, bucket, new Counters(), writer, pacer));
      environment.loop.awaitResult(log.prepareMarks());
      scope.repeat(Duration.ofMillis(2), this::appendRecord);
      environment.loop.runFor(Duration.ofSeconds(1));
      appending = !idle;
      environment.loop.runFor(Duration.ofSeconds(1));
      if (releasedSequence > 0) {
        log.releaseRecords("client", releasedSequence);
        log.truncateLog();
        environment.loop.runFor(Duration.ofMillis(10));
      }
      running = new CompletableFuture<>();
      environment.loop.runFor(Duration.ofMillis(300));
    }

    /** The deleted slots include the highest one that a mark names. */
    void deleteNewestSegments() {
      environment
          .store
          .objects
          .subMap(LogKeys.getSlotKey(LOG, writer.getHighestConfirmedSlot() - 20), "logs0")
          .clear();
    }

    void deleteCoverSegment() {
      String lastKey = LogKeys.getSlotKey(LOG, writer.getLatestSlot());
      Segment last =
          Frames.decode(lastKey, environment.store.objects.get(lastKey), Segment.parser());
      environment.store.objects.remove(LogKeys.getSlotKey(LOG, last.getCoverSlotsList().getLast()));
    }

    /** Returns nothing if the recovery reports damage. */
    Optional<List<Long>> recoverSequences() {
      Bucket bucket = environment.createBucket();
      CompletableFuture<Optional<List<Long>>> recovery =
          CorruptObjectException.recoverWith(
              new LogSealer(
                      bucket, new LeaseStore(environment.scope, bucket), LOG, Priority.RECOVERY)
                  .sealAndRead()
                  .thenApply(content ->
                      Optional.of(
                          content.listRecords("client").stream()
                              .map(LogRecord::getSequence)
                              .toList())),
              _ -> completedFuture(Optional.empty()));
      environment.loop.runFor(Duration.ofSeconds(10));
      assertThat(recovery).isDone();
      return recovery.join();
    }

    List<CompletableFuture<Boolean>> resumeWithBarriers() {
      appending = true;
      running.complete(null);
      List<CompletableFuture<Boolean>> barriers = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        barriers.add(log.appendBarrier());
        environment.loop.runFor(Duration.ofMillis(5));
      }
      environment.loop.runFor(Duration.ofSeconds(2));
      return barriers;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      var due = new CompletableFuture<Void>();
      environment.loop.schedule(delay, () -> due.complete(null));
      CompletableFuture<Void> run = delayWhilePaused(due).thenRun(task);
      return () -> run.cancel(false);
    }

    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
      return delayWhilePaused(environment.loop.compute(work));
    }

    private <T> CompletableFuture<T> delayWhilePaused(CompletableFuture<T> result) {
      return result.thenCompose(value -> running.thenApply(_ -> value));
    }

    private void appendRecord() {
      if (!appending) {
        return;
      }
      long sequence = ++appendedSequence;
      var _ =
          log.appendBatch(
                  LogBatch.newBuilder()
                      .setIncarnation("client")
                      .addRecords(LogRecord.newBuilder().setSequence(sequence))
                      .build())
              .thenAccept(committed -> {
                if (committed) {
                  acknowledgedSequences.add(sequence);
                }
              });
    }
  }
}
