package io.cellfleet.core.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateObjectSweeperTest {
  @Test
  void deletesLateObjectsWithoutListingErasedSlotsAndKeepsSeals() {
    var environment = new TestEnvironment(1);
    Bucket bucket = environment.createBucket();
    var leases = new LeaseStore(environment.scope, bucket);
    var sweeper = new LateObjectSweeper(environment.scope, environment.storeClock, bucket, leases);
    Lease.Builder lease =
        Lease.newBuilder()
            .setIncarnation("a")
            .setState(LeaseState.RETIRED)
            .addWrittenLogs(
                WrittenLog.newBuilder()
                    .setLog(LogDescriptor.newBuilder().setWriter("a"))
                    .setErasedSlot(5)
                    .setFloorSlot(7));
    environment.loop.awaitResult(leases.writeLease(lease, null, Priority.OWNERSHIP));
    environment.loop.awaitResult(LateObjectSweeper.requestSweeps(bucket, "a"));
    List<String> logListingStarts = new ArrayList<>();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.ListKeys list && list.prefix().startsWith("logs/")) {
            logListingStarts.add(list.startAfter());
          }
          return environment.store.applyRequest(request);
        };
    String sealKey = "logs/a-0/000000000008";

    for (int round = 0; round < 3; round++) {
      assertThat(environment.store.objects).containsKey("sweeps/a");
      List.of("logs/a-0/000000000006", "logs/a-0/000000000007", sealKey, "records/a/1")
          .forEach(key -> environment.store.putObject(key, ByteString.EMPTY));
      environment.loop.awaitResult(sweeper.sweepBucket());
      environment.loop.runFor(Duration.ofMinutes(3));
    }

    assertThat(environment.store.objects).containsOnlyKeys("leases/a", sealKey);
    assertThat(logListingStarts).containsOnly("logs/a-0/000000000005");
  }
}
