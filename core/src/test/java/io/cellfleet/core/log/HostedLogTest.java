package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HostedLogTest {
  private final TestEnvironment environment = new TestEnvironment(1);

  @Test
  void idleLogKeepsNoBatchThatWasReleasedWhileItsWritesFailed() {
    TaskScope scope = environment.scope;
    Bucket bucket = environment.createBucket();
    LogDescriptor descriptor = LogHost.describeOwnLog("writer");
    Lease initial =
        Lease.newBuilder()
            .setIncarnation("writer")
            .addWrittenLogs(WrittenLog.newBuilder().setLog(descriptor))
            .build();
    var lease = new LeaseKeeper(scope, new LeaseStore(scope, bucket), initial, _ -> {});
    environment.loop.awaitResult(lease.acquireLease());
    var deletions = new DeletionQueue(scope, environment.storeClock, bucket);
    var pacer =
        new RequestPacer(() -> Duration.ofMillis(2), () -> false, RequestPacer.COMMIT_PRICE);
    var writer = new LogWriter(scope, bucket, new Counters(), descriptor, pacer, () -> {});
    var log =
        new HostedLog(
            scope,
            lease,
            deletions,
            writer,
            new MarkWriter(scope, bucket, lease, deletions, writer, pacer, /* setSize= */ 8),
            new SealChecker(scope, bucket, new Counters(), writer, pacer));
    scope.repeat(Duration.ofMillis(500), log::truncateLog);
    environment.store.handler =
        request ->
            request instanceof StoreRequest.Create
                ? new StoreResult.Throttled()
                : environment.store.applyRequest(request);

    var _ =
        log.appendBatch(
            LogBatch.newBuilder()
                .setIncarnation("client")
                .addRecords(
                    LogRecord.newBuilder()
                        .setSequence(1)
                        .setChange(CellChange.newBuilder().setId("deleted bytes")))
                .build());
    log.releaseRecords("client", 1);
    environment.loop.runFor(Duration.ofSeconds(1));
    environment.store.handler = environment.store::applyRequest;
    environment.loop.runFor(Duration.ofMinutes(2));

    assertThat(environment.store.objects.subMap("logs/", "logs0").values())
        .isNotEmpty()
        .noneMatch(segment -> segment.toStringUtf8().contains("deleted bytes"));
  }
}
