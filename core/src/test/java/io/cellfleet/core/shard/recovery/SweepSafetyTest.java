package io.cellfleet.core.shard.recovery;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The periodic sweeps keep what a fence or a recovery needs. Most simulations end before the first
 * of those sweeps.
 */
class SweepSafetyTest {
  /** Longer than two intervals of every sweep. */
  private static final long SWEEP_WAIT_SECONDS = 12 * 60;

  /** A change of this size is stored in an object of its own. */
  private static final int LARGE_CHANGE_BYTES = 64 << 10;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> objects = environment.store.objects;

  SweepSafetyTest() {
    fleet.cellMethod = TestFleet::writeZeros;
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void keepsSealsOfRetiredWriter() {
    TestNode writer = startNodeWithShards();
    writeTwice(writer, "id");
    String logPrefix = "logs/" + writer.getIncarnation();
    writer.kill();
    fleet.startNode("successor");
    List<String> sealKeys =
        objects.keySet().stream().filter(key -> isSeal(key, logPrefix)).toList();
    checkState(!sealKeys.isEmpty());

    fleet.runSeconds(SWEEP_WAIT_SECONDS);

    assertThat(objects.keySet()).containsAll(sealKeys);
  }

  @Test
  void keepsRecordsThatNoCheckpointCovers() {
    TestNode owner = startNodeWithShards();
    owner.delayStoreRequests(
        Duration.ofDays(1),
        request ->
            request instanceof StoreRequest.Replace replace && replace.key().startsWith("shards/"));
    writeTwice(owner, "id");

    fleet.runSeconds(SWEEP_WAIT_SECONDS);
    owner.kill();

    assertBothWrites(startNodeWithShards(), "id");
  }

  @Test
  void keepsRecordsOfDamagedLeaseUntilItsRepair() {
    TestNode owner = fleet.startNode("owner");
    List<TestNode> peers = List.of(fleet.startNode("first"), fleet.startNode("second"));
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("owner", owner);
    writeTwice(owner, id);
    String leaseKey = LeaseStore.getKey(owner.getIncarnation());
    owner.kill();
    peers.forEach(TestNode::kill);
    ByteString intactLease = objects.get(leaseKey);
    environment.store.putObject(leaseKey, ByteString.copyFromUtf8("CLF"));
    TestNode reader = fleet.startNode("reader");

    fleet.runSeconds(SWEEP_WAIT_SECONDS);
    environment.store.putObject(leaseKey, intactLease);
    fleet.runSeconds(30);

    assertBothWrites(reader, id);
  }

  /** A sweep that took the missing records for damage would end with an error, and not continue. */
  @Test
  void continuesCleanupAfterAnotherNodeHasDeletedRecoveredRecords() {
    TestNode owner = startNodeWithShards();
    // The sweep reads a block only if that spans several shards.
    List<String> ids = List.of("a", "b", "c", "d");
    ids.forEach(id -> writeTwice(owner, id));
    String incarnation = owner.getIncarnation();
    String recordPrefix = "records/" + incarnation;
    owner.kill();
    TestNode sweeper = fleet.startNode("sweeper");
    ids.forEach(id -> assertBothWrites(sweeper, id));
    var otherSweep = new CompletableFuture<Void>();
    var leases = new LeaseStore(environment.scope, environment.createBucket());
    sweeper.store =
        (request, pool, timeout) ->
            request instanceof StoreRequest.GetRange read && read.key().startsWith(recordPrefix)
                ? leases
                    .readLease(incarnation, Priority.OWNERSHIP)
                    .thenCompose(lease -> leases.retireLease(lease, Priority.OWNERSHIP))
                    .thenCompose(_ -> {
                      objects.keySet().removeIf(key -> key.startsWith(recordPrefix));
                      otherSweep.complete(null);
                      return environment.store.send(request, pool, timeout);
                    })
                : environment.store.send(request, pool, timeout);

    environment.loop.awaitResult(otherSweep);
    fleet.runSeconds(10);

    assertThat(objects).doesNotContainKey(LeaseStore.getMarkerKey(incarnation));
  }

  private TestNode startNodeWithShards() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    return node;
  }

  private boolean isSeal(String key, String logPrefix) {
    return key.startsWith(logPrefix)
        && Frames.decode(key, objects.get(key), Segment.parser()).getSeal();
  }

  private static void writeTwice(TestNode owner, String id) {
    checkState(owner.sendRequest(buildWrite(id, LARGE_CHANGE_BYTES)).hasReply());
    checkState(owner.sendRequest(buildWrite(id, 1)).hasReply());
  }

  private static void assertBothWrites(TestNode entry, String id) {
    assertThat(entry.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(2);
  }
}
