package io.cellfleet.core.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RollUp;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.ReadMeter;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads a shared log whose floor one client has held back, while another has written 100 MiB. */
class LogReaderTest {
  private static final int SLOT_COUNT = 100;
  private static final int RELEASED_SEQUENCE = 96;
  private static final ByteString DATA = ByteString.copyFrom(new byte[1 << 20]);
  private static final LogDescriptor LOG =
      LogDescriptor.newBuilder().setWriter("writer").setNumber(1).setWindow(40).build();

  private final TestEnvironment environment = new TestEnvironment(1);
  private final ReadMeter meter = new ReadMeter(environment.store);
  private final Bucket bucket =
      new Bucket(environment.scope, meter, environment.storeClock, new Counters());

  @BeforeEach
  void writeLog() {
    putLease(
        Lease.newBuilder()
            .setIncarnation("writer")
            .addWrittenLogs(WrittenLog.getDefaultInstance())
            .addWrittenLogs(WrittenLog.newBuilder().setLog(LOG)));
    putLease(Lease.newBuilder().setIncarnation("lagging"));
    putLease(
        Lease.newBuilder()
            .setIncarnation("busy")
            .addRollUps(RollUp.newBuilder().setLastSequence(RELEASED_SEQUENCE)));
    for (long slot = 1; slot <= SLOT_COUNT; slot++) {
      Segment segment =
          Segment.newBuilder()
              .addAllCoverSlots(LongStream.range(1, slot).boxed().toList())
              .addBatches(encodeBatch("busy", slot, DATA))
              .addBatches(encodeBatch("lagging", Math.max(1, slot - 1), ByteString.EMPTY))
              .addBatches(encodeBatch("lagging", slot, ByteString.EMPTY))
              .build();
      String key = LogKeys.getSlotKey(LOG, slot);
      environment.store.putObject(key, Frames.encode(key, segment));
    }
  }

  @Test
  void holdsFewSegmentsAndOnlyOneCopyOfEachUnreleasedBatch() {
    LogContent content = sealAndRead();

    assertThat(meter.getPeakBytes()).isLessThan(34 << 20);
    assertThat(listSequences(content, "busy")).containsExactly(97L, 98L, 99L, 100L);
    assertThat(listSequences(content, "lagging"))
        .isEqualTo(LongStream.rangeClosed(1, SLOT_COUNT).boxed().toList());
  }

  @Test
  void omitsNoBatchOfClientWhoseLeaseIsDamaged() {
    environment.store.objects.remove(LeaseStore.getKey("busy"));

    assertThat(listSequences(sealAndRead(), "busy")).hasSize(SLOT_COUNT);
  }

  private LogContent sealAndRead() {
    return environment.loop.awaitResult(createSealer().sealAndRead());
  }

  private LogSealer createSealer() {
    return new LogSealer(bucket, new LeaseStore(environment.scope, bucket), LOG, Priority.RECOVERY);
  }

  private static List<Long> listSequences(LogContent content, String client) {
    return content.listRecords(client).stream().map(LogRecord::getSequence).toList();
  }

  private void putLease(Lease.Builder lease) {
    String key = LeaseStore.getKey(lease.getIncarnation());
    environment.store.putObject(key, Frames.encode(key, lease.build()));
  }

  private static ByteString encodeBatch(String client, long sequence, ByteString data) {
    return LogBatch.newBuilder()
        .setIncarnation(client)
        .addRecords(
            LogRecord.newBuilder()
                .setSequence(sequence)
                .setChange(CellChange.newBuilder().setData(data)))
        .build()
        .toByteString();
  }

  @Test
  void readsNewestSegmentThatListingOmits() {
    String newestKey = LogKeys.getSlotKey(LOG, SLOT_COUNT);
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          return result instanceof StoreResult.Listed listed
              ? new StoreResult.Listed(
                  listed.keys().stream().filter(key -> !key.equals(newestKey)).toList(), "")
              : result;
        };

    LogContent content =
        environment.loop.awaitResult(
            new LogReader(bucket, new LeaseStore(environment.scope, bucket), LOG, Priority.RECOVERY)
                .readUnsealed());

    assertThat(listSequences(content, "lagging")).hasSize(SLOT_COUNT);
  }

  @Test
  void sealsLogOfBusyWriterWithinTenSeconds() {
    assertThat(sealBesideBusyWriter(/* pageSize= */ 100)).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "KI-31: The sealer's listing never reaches the end of the log",
      withExceptions = AssertionError.class)
  void sealsLogOfBusyWriterWithinTenSecondsIfListingsHaveShortPages() {
    assertThat(sealBesideBusyWriter(/* pageSize= */ 10)).isCompleted();
  }

  /** Returns the sealing after 10 s, beside a writer that fills a slot every 3 ms until a seal. */
  private CompletableFuture<LogContent> sealBesideBusyWriter(int pageSize) {
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          return result instanceof StoreResult.Listed listed && listed.keys().size() > pageSize
              ? new StoreResult.Listed(
                  listed.keys().subList(0, pageSize), listed.keys().get(pageSize - 1))
              : result;
        };
    writeSlotsFrom(SLOT_COUNT + 1);
    CompletableFuture<LogContent> sealing = createSealer().sealAndRead();
    environment.loop.runFor(Duration.ofSeconds(10));
    return sealing;
  }

  private void writeSlotsFrom(long slot) {
    String key = LogKeys.getSlotKey(LOG, slot);
    ByteString body = Frames.encode(key, Segment.getDefaultInstance());
    if (environment.store.objects.putIfAbsent(key, body) == null) {
      environment.loop.schedule(Duration.ofMillis(3), () -> writeSlotsFrom(slot + 1));
    }
  }
}
