package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogContent;
import io.cellfleet.core.storage.segment.LogGarbage;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogSealer;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class LogSealerTest {
  private static final String WRITER = "writer";
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);
  private static final LogDescriptor LOG =
      LogDescriptor.newBuilder().setWriter(WRITER).setWindow(32).build();

  /** What one sealer read, and the sequence up to which no recovery needed the log by then. */
  private record Recovery(Set<Long> sequences, long releasedSequence) {}

  @Property(seed = "1", tries = 200, shrinking = ShrinkingMode.OFF)
  void concurrentSealersStopLiveWriterAndReadAllThatItEverConfirms(@ForAll Random random) {
    var log = new LiveLog(random.nextLong());
    TestEnvironment environment = log.environment;
    environment.store.failureRate = 0.15 * random.nextInt(3);
    environment.scope.repeatSequentially(
        Duration.ofMillis(random.nextInt(1, 2_000)), log::collectGarbage);
    environment.loop.runFor(Duration.ofMillis(random.nextInt(3_000)));

    List<Recovery> recoveries =
        environment.loop.awaitResult(
            Futures.mapAll(
                List.of(0, random.nextInt(3_000)),
                delayMillis ->
                    environment
                        .scope
                        .sleep(Duration.ofMillis(delayMillis))
                        .thenCompose(_ -> log.recoverRecords())));
    assertSealed(log, recoveries);
  }

  /** The first seals then replace segments that were confirmed and deleted, and stop nothing. */
  @Test
  void sealsAgainWhenTheFloorPassesItsListing() {
    var log = new LiveLog(1);
    TestEnvironment environment = log.environment;
    environment.scope.repeatSequentially(Duration.ofMillis(100), log::collectGarbage);
    CompletableFuture<Void> resumed = environment.scope.sleep(Duration.ofSeconds(5));
    log.sealerStore =
        (request, pool, timeout) ->
            environment
                .store
                .send(request, pool, timeout)
                .thenCompose(response ->
                    request instanceof StoreRequest.ListKeys
                        ? resumed.thenApply(_ -> response)
                        : CompletableFuture.completedFuture(response));

    assertSealed(log, List.of(environment.loop.awaitResult(log.recoverRecords())));
  }

  /** A takeover seals without reading the lease again, so it must not start below the floor. */
  @Test
  void sealsAboveTheFloorOfLogWithoutSegments() {
    var log = new LiveLog(1);
    TestEnvironment environment = log.environment;
    environment.loop.runFor(Duration.ofSeconds(2));
    log.idle = true;
    environment.loop.runFor(Duration.ofSeconds(2));
    log.releasedSequence = log.confirmedSequence;
    environment.loop.awaitResult(log.collectGarbage());
    assertThat(log.floorSlot).isEqualTo(log.writer.getLatestSlot());
    Supplier<CompletableFuture<LogContent>> sealing =
        new LogSealer(
                log.bucket, new LeaseStore(environment.scope, log.bucket), LOG, Priority.OWNERSHIP)
            .prepareSealing(WrittenLog.newBuilder().setFloorSlot(log.floorSlot).build());
    environment.loop.runFor(Duration.ofSeconds(2));

    environment.loop.awaitResult(sealing.get());
    log.idle = false;

    assertSealed(log, List.of(new Recovery(Set.of(), log.releasedSequence)));
  }

  @Test
  void reportsMissingSegmentAboveTheFloor() {
    var log = new LiveLog(1);
    log.environment.loop.runFor(Duration.ofSeconds(2));
    log.environment
        .store
        .objects
        .subMap(LogKeys.getSlotKey(LOG, 100), LogKeys.getSlotKey(LOG, 200))
        .clear();

    assertThatThrownBy(() -> log.environment.loop.awaitResult(log.recoverRecords()))
        .cause()
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(LogKeys.getLogPrefix(LOG));
  }

  @Test
  void raisesFloorOfClosedLogAboveEveryDelayedSegment() {
    var log = new LiveLog(1);
    TestEnvironment environment = log.environment;
    environment.loop.runFor(Duration.ofSeconds(2));
    log.sealed = true;
    log.closed = true;
    log.writer.stop();
    environment.loop.awaitResult(log.publishFloor());
    environment.loop.runFor(Duration.ofSeconds(10));
    String delayedKey = LogKeys.getSlotKey(LOG, log.writer.getLatestSlot());
    assertThat(environment.store.objects.remove(delayedKey)).isNotNull();
    var leases = new LeaseStore(environment.scope, log.bucket);

    environment.loop.awaitResult(
        new LogSealer(log.bucket, leases, LOG, Priority.OWNERSHIP).sealAndDelete());

    Lease lease =
        environment.loop.awaitResult(leases.readLease(WRITER, Priority.OWNERSHIP)).value();
    Lease retired = lease.toBuilder().setState(LeaseState.RETIRED).build();
    assertThat(LogGarbage.isGarbage(delayedKey, retired, /* cleanupEnded= */ true)).isTrue();
  }

  private static void assertSealed(LiveLog log, List<Recovery> recoveries) {
    log.environment.loop.runFor(Duration.ofSeconds(10));

    assertThat(log.sealed).isTrue();
    assertThat(log.environment.invariantViolations).isEmpty();
    for (Recovery recovery : recoveries) {
      assertThat(
              LongStream.rangeClosed(recovery.releasedSequence() + 1, log.confirmedSequence)
                  .filter(sequence -> !recovery.sequences().contains(sequence)))
          .as("confirmed sequences that the sealer did not read")
          .isEmpty();
    }
  }

  /** A writer at full rate whose lease stays live, so that only seals can stop it. */
  private static final class LiveLog {
    final TestEnvironment environment;
    ObjectStore sealerStore;
    long confirmedSequence;
    boolean sealed;
    boolean closed;
    boolean idle;

    private final Bucket bucket;
    private final LogWriter writer;
    private String leaseEtag;
    private long appendedSequence;
    private long releasedSequence;
    private long floorSlot;

    LiveLog(long seed) {
      environment = new TestEnvironment(seed);
      sealerStore = environment.store;
      bucket = environment.createBucket();
      writer =
          new LogWriter(
              environment.scope,
              bucket,
              new Counters(),
              LOG,
              new RequestPacer(() -> WRITE_INTERVAL, () -> true, /* price= */ 0),
              () -> sealed = true);
      environment.loop.awaitResult(publishFloor());
      environment.scope.repeat(WRITE_INTERVAL.minusMillis(1), this::appendRecord);
    }

    CompletableFuture<Recovery> recoverRecords() {
      var sealerBucket =
          new Bucket(environment.scope, sealerStore, environment.storeClock, new Counters());
      return new LogSealer(
              sealerBucket,
              new LeaseStore(environment.scope, sealerBucket),
              LOG,
              Priority.OWNERSHIP)
          .sealAndRead()
          .thenApply(content -> content.listRecords(WRITER))
          .thenApply(records ->
              new Recovery(
                  records.stream().map(LogRecord::getSequence).collect(Collectors.toSet()),
                  releasedSequence));
    }

    /** Releases all but the latest confirmed records, so that a sealer always has some to find. */
    CompletableFuture<Void> collectGarbage() {
      if (!sealed) {
        releasedSequence =
            Math.max(releasedSequence, confirmedSequence - environment.random.nextInt(1, 100));
      }
      long oldFloor = floorSlot;
      floorSlot = writer.raiseFloor(releasedSequence);
      List<String> keys =
          LongStream.rangeClosed(oldFloor + 1, floorSlot)
              .mapToObj(slot -> LogKeys.getSlotKey(LOG, slot))
              .toList();
      return publishFloor().thenCompose(_ -> bucket.deleteKeys(keys));
    }

    private void appendRecord() {
      if (!sealed && !idle) {
        long sequence = ++appendedSequence;
        long index =
            writer.appendBatch(
                LogBatch.newBuilder()
                    .setIncarnation(WRITER)
                    .addRecords(LogRecord.newBuilder().setSequence(sequence))
                    .build()
                    .toByteString(),
                /* recordCount= */ 1);
        environment.scope.spawn(
            writer
                .awaitConfirmation(index)
                .thenAccept(confirmed -> {
                  if (confirmed) {
                    confirmedSequence = sequence;
                  }
                }));
      }
    }

    private CompletableFuture<Void> publishFloor() {
      Lease.Builder lease =
          Lease.newBuilder()
              .setIncarnation(WRITER)
              .addWrittenLogs(
                  WrittenLog.newBuilder().setLog(LOG).setFloorSlot(floorSlot).setClosed(closed));
      return new LeaseStore(environment.scope, bucket)
          .writeLease(lease, leaseEtag, Priority.LEASE)
          .thenAccept(result -> leaseEtag = result.current().etag());
    }
  }
}
