package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shared log with 3.5 MB/s of records, in virtual time, on a store of 20-150 ms. */
class UploadBackoffTest {
  private static final int WARM_UP_SECONDS = 3;
  private static final int MEASURED_SECONDS = 10;

  private final TestEnvironment environment = new TestEnvironment(1);
  private final TaskScope scope = environment.scope;
  private final List<Long> commitMillis = new ArrayList<>();
  private double linkBytesPerSecond = 1e9;
  private long linkFreeNanos;
  private long sequence;

  @ParameterizedTest
  @CsvSource({"1000, 55, 90", "80, 90, 180", "60, 110, 220", "30, 200, 500"})
  void avoidsQueueOnSlowLink(int megabytesPerSecond, long maxMedianMillis, long maxP99Millis) {
    startLog();
    environment.loop.runFor(Duration.ofSeconds(1));

    linkBytesPerSecond = megabytesPerSecond * 1e6;
    environment.loop.runFor(Duration.ofSeconds(WARM_UP_SECONDS));
    commitMillis.clear();
    environment.loop.runFor(Duration.ofSeconds(MEASURED_SECONDS));

    Collections.sort(commitMillis);
    assertThat(commitMillis.get(commitMillis.size() / 2)).isLessThan(maxMedianMillis);
    assertThat(commitMillis.get(commitMillis.size() * 99 / 100)).isLessThan(maxP99Millis);
  }

  @Test
  void returnsToFullRateAfterShortage() {
    startLog();
    environment.loop.runFor(Duration.ofSeconds(1));
    linkBytesPerSecond = 30e6;
    environment.loop.runFor(Duration.ofSeconds(3));

    linkBytesPerSecond = 1e9;
    environment.loop.runFor(Duration.ofSeconds(13));
    commitMillis.clear();
    environment.loop.runFor(Duration.ofSeconds(2));

    assertThat(Quantiles.median().compute(commitMillis)).isLessThan(55);
  }

  @Test
  void stallDoesNotLowerRate() {
    startLog();
    environment.loop.runFor(Duration.ofSeconds(1));

    linkFreeNanos = scope.readNanos() + Duration.ofMillis(300).toNanos();
    environment.loop.runFor(Duration.ofMillis(600));
    commitMillis.clear();
    environment.loop.runFor(Duration.ofSeconds(1));
    assertThat(Quantiles.median().compute(commitMillis)).isLessThan(55);
  }

  private void startLog() {
    var bucket = new Bucket(scope, this::sendOverLink, environment.storeClock, new Counters());
    LogDescriptor descriptor = LogDescriptor.newBuilder().setWriter("writer").setWindow(40).build();
    Lease initial =
        Lease.newBuilder()
            .setIncarnation("writer")
            .setFormatVersion(FormatVersion.FORMAT_2)
            .addWrittenLogs(WrittenLog.newBuilder().setLog(descriptor))
            .build();
    var lease = new LeaseKeeper(scope, new LeaseStore(scope, bucket), initial, _ -> {});
    environment.loop.awaitResult(lease.acquireLease());
    var deletions = new DeletionQueue(scope, environment.storeClock, bucket);
    var pacer =
        new RequestPacer(() -> Duration.ofNanos(2_700_000), () -> false, RequestPacer.COMMIT_PRICE);
    var writer = new LogWriter(scope, bucket, new Counters(), descriptor, pacer, () -> {});
    var log =
        new HostedLog(
            scope,
            lease,
            deletions,
            writer,
            new MarkWriter(scope, bucket, lease, deletions, writer, pacer, /* setSize= */ 48),
            new SealChecker(scope, bucket, new Counters(), writer, pacer));
    environment.loop.awaitResult(log.prepareMarks());
    scope.repeat(Duration.ofMillis(1), () -> appendBatch(log));
  }

  private void appendBatch(HostedLog log) {
    LogBatch.Builder batch = LogBatch.newBuilder().setIncarnation("client");
    for (int index = 0; index < 15; index++) {
      batch.addRecords(
          LogRecord.newBuilder()
              .setSequence(++sequence)
              .setChange(CellChange.newBuilder().setData(ByteString.copyFrom(new byte[220]))));
    }
    long startNanos = scope.readNanos();
    scope.spawn(
        log.appendBatch(batch.build())
            .thenRun(() -> commitMillis.add((scope.readNanos() - startNanos) / 1_000_000)));
  }

  /** Uploads pass one link in order. The store accepts each write, and keeps nothing. */
  private CompletableFuture<StoreResponse> sendOverLink(
      StoreRequest request, ObjectStore.Pool pool, Duration timeout) {
    int byteCount =
        switch (request) {
          case StoreRequest.Create create -> create.body().size();
          case StoreRequest.Replace replace -> replace.body().size();
          default -> 0;
        };
    linkFreeNanos =
        Math.max(linkFreeNanos, scope.readNanos()) + (long) (byteCount * 1e9 / linkBytesPerSecond);
    return scope
        .sleep(
            Duration.ofNanos(
                linkFreeNanos
                    - scope.readNanos()
                    + environment.random.nextLong(20_000_000, 150_000_000)))
        .thenApply(_ ->
            new StoreResponse(
                request instanceof StoreRequest.Get
                    ? new StoreResult.NotFound()
                    : new StoreResult.Stored(scope.generateId()),
                InMemoryStore.INITIAL_DATE_SECONDS));
  }
}
