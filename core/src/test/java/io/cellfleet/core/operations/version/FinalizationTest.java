package io.cellfleet.core.operations.version;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinalizationTest {
  private static final long DELAY_SECONDS = Finalizer.AUTOMATIC_DELAY.toSeconds();
  private static final int FRAME_VERSION_OFFSET = 3;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void newBucketStartsFinalized() {
    TestNode node = fleet.startNode("a");

    assertFinalized(node);
  }

  @Test
  void postponedFleetStoresNoFrameOfFormat2() {
    TestNode node = startPostponingNode("a");
    environment.postponesFinalization = false;
    TestNode peer = fleet.startNode("b");
    assertThat(node.sendRequest(buildCommand("id")).hasReply()).isTrue();

    fleet.runSeconds(2 * DELAY_SECONDS);

    assertNotFinalized(node, peer);
    assertThat(fetchStatus(peer).getPostponingNodeIdsList()).containsExactly("a");
  }

  @Test
  void finalizesAfterDelaySinceLastPostponingNodeHasLeft() {
    TestNode postponing = startPostponingNode("a");
    environment.postponesFinalization = false;
    TestNode first = fleet.startNode("b");
    TestNode second = fleet.startNode("c");
    fleet.runSeconds(DELAY_SECONDS);
    postponing.stop();

    fleet.runSeconds(DELAY_SECONDS - 20);
    assertNotFinalized(first, second);
    assertThat(fetchStatus(first).getRemainingSeconds()).isBetween(10L, 20L);

    fleet.runSeconds(50);
    assertFinalized(first, second);
  }

  @Test
  void nodeOfPreviousReleasePreventsBothKindsOfFinalizationUntilItLeaves() {
    OlderNode older = OlderNode.startPreviousRelease(environment, "older");
    TestNode node = startBesideOlderNodes("a");
    fleet.runSeconds(2 * DELAY_SECONDS);

    assertThat(forceFinalization(node).getPreviousReleaseNodeIdsList()).containsExactly("older");
    assertThat(older.getState()).isEqualTo(LeaseState.LIVE);

    older.stop();
    fleet.runSeconds(DELAY_SECONDS - 20);
    assertNotFinalized(node);
    fleet.runSeconds(50);
    assertFinalized(node);
  }

  @Test
  void forcedFinalizationFindsOlderNodeThatHasJustJoined() {
    TestNode node = startPostponingNode("a");
    OlderNode.startPreviousRelease(environment, "older");

    assertThat(forceFinalization(node).getPreviousReleaseNodeIdsList()).containsExactly("older");
    assertNotFinalized(node);
  }

  @Test
  void forcedFinalizationOverridesPostponementAndKeepsWrites() {
    List<TestNode> nodes = startPostponedFleet();
    String id = fleet.findCellOwnedBy("b", nodes.getFirst());
    assertThat(nodes.getFirst().sendRequest(buildCommand(id)).getReply().getVersion()).isOne();

    assertThat(forceFinalization(nodes.getFirst()).getFinalized()).isTrue();
    assertThat(nodes.getFirst().sendRequest(buildCommand(id)).getReply().getVersion()).isEqualTo(2);
    fleet.runSeconds(10);
    assertFinalized(nodes.toArray(TestNode[]::new));

    nodes.forEach(TestNode::kill);
    TestNode successor = fleet.startNode("d");
    fleet.runSeconds(20);
    assertFinalized(successor);
    assertThat(successor.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void peersCompleteFinalizationWhoseNodeCrashedAfterWritingSchema() {
    List<TestNode> nodes = startPostponedFleet();
    TestNode finalizing = nodes.getFirst();
    finalizing.store =
        (request, pool, timeout) -> {
          var response = environment.store.send(request, pool, timeout);
          return request instanceof StoreRequest.Create create
                  && create.key().equals(SchemaStore.KEY)
              ? response.whenComplete((_, _) -> finalizing.kill())
              : response;
        };

    var _ = finalizing.node.finalizeClusterVersion();
    fleet.runSeconds(30);

    assertFinalized(nodes.get(1), nodes.get(2));
  }

  @Test
  void fencesOlderNodeThatJoinsDuringFinalizationBeforeUpgradingLease() {
    TestNode node = startPostponingNode("a");
    node.delayStoreRequests(
        Duration.ofSeconds(40),
        request ->
            request instanceof StoreRequest.Create create && create.key().equals(SchemaStore.KEY));
    var _ = node.node.finalizeClusterVersion();
    fleet.runSeconds(1);
    OlderNode older = OlderNode.startPreviousRelease(environment, "older");
    fleet.runSeconds(30);
    assertThat(fetchStatus(node).getPreviousReleaseNodeIdsList()).containsExactly("older");
    String olderKey = LeaseStore.getKey(older.incarnation);
    node.delayStoreRequests(
        Duration.ofMillis(500),
        request -> request instanceof StoreRequest.Get get && get.key().equals(olderKey));

    environment.loop.awaitResult(environment.scope.waitUntil(node.node::isFinalized));

    assertThat(older.getState()).isNotEqualTo(LeaseState.LIVE);
  }

  @Test
  void refusesAndFencesOlderNodeThatJoinsAfterFinalization() {
    TestNode node = fleet.startNode("a");
    OlderNode calling = OlderNode.startPreviousRelease(environment, "calling");

    assertThat(requestSharedLog(node, calling)).isEmpty();
    fleet.runSeconds(1);
    assertThat(calling.getState()).isEqualTo(LeaseState.RECOVERED);
    assertThat(requestSharedLog(node, calling)).isEmpty();

    OlderNode silent = OlderNode.startPreviousRelease(environment, "silent");
    fleet.runSeconds(5);
    assertThat(silent.getState()).isIn(LeaseState.RECOVERED, LeaseState.RETIRED);
  }

  @Test
  void nodeWhoseLeaseHasFormat1GetsNoShardOrLogOfFormat2() {
    List<TestNode> nodes = startPostponedFleet();
    TestNode lagging = nodes.getLast();
    // It cannot fence this older member, so it does not upgrade its lease.
    OlderNode older = OlderNode.startPreviousRelease(environment, "older");
    assertThat(forceFinalization(lagging).getFinalized()).isFalse();
    String olderKey = LeaseStore.getKey(older.incarnation);
    lagging.delayStoreRequests(
        Duration.ofHours(1),
        request -> request instanceof StoreRequest.Get get && get.key().equals(olderKey));
    for (TestNode node : nodes.subList(0, 2)) {
      node.transport =
          (target, request) ->
              request.getEndedLease().getIncarnation().equals(older.incarnation)
                  ? completedFuture(new PeerResult.Answered(ByteString.EMPTY))
                  : fleet.deliverCall(target, request);
    }
    older.stop();
    fleet.runSeconds(5);
    assertThat(forceFinalization(nodes.getFirst()).getFinalized()).isTrue();
    fleet.runSeconds(10);
    assertThat(lagging.sendRequest(buildCommand(fleet.findCellOwnedBy("c", lagging))).hasReply())
        .isTrue();
    fleet.runSeconds(10);
    Lease lease = readObject(LeaseStore.getKey(lagging.getIncarnation()), Lease.parser());
    assertThat(lease.getFormatVersion()).isZero();
    assertThat(lease.getLogsList()).extracting(LogDescriptor::getFormatVersion).containsOnly(0);

    environment.scope.spawn(nodes.getFirst().node.drain());
    fleet.runSeconds(10);
    nodes.get(1).kill();
    fleet.runSeconds(20);

    assertThat(listLeaves())
        .filteredOn(record -> record.getOwner().equals(lagging.getIncarnation()))
        .isNotEmpty()
        .allMatch(record -> record.getFormatVersion() == 0);
  }

  @Test
  void writerReplacesItsSharedLogOfFormat1() {
    List<TestNode> nodes = startPostponedFleet();
    List<String> ids =
        List.of("a", "b", "c").stream()
            .map(nodeId -> fleet.findCellOwnedBy(nodeId, nodes.getFirst()))
            .toList();

    forceFinalization(nodes.getFirst());
    for (int round = 0; round < 10; round++) {
      fleet.runSeconds(2);
      ids.forEach(id -> nodes.getFirst().sendRequest(buildCommand(id)));
    }

    for (TestNode node : nodes) {
      assertThat(readObject(LeaseStore.getKey(node.getIncarnation()), Lease.parser()).getLogsList())
          .filteredOn(log -> log.getNumber() > 0)
          .extracting(LogDescriptor::getFormatVersion)
          .contains(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresDeletedFinalizationFromLeasesOrRecords(boolean keepsLeaseMarker) {
    TestNode first = fleet.startNode("a");
    assertThat(first.sendRequest(buildCommand("id")).hasReply()).isTrue();
    first.stop();
    environment.store.objects.remove(SchemaStore.KEY);
    if (!keepsLeaseMarker) {
      environment.store.objects.subMap("members/", "members0").clear();
    }

    TestNode second = startPostponingNode("b");
    fleet.runSeconds(10);

    assertFinalized(second);
    assertThat(second.sendRequest(buildQuery("id")).getReply().getVersion()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesToStartBesideUnsupportedReleaseUntilItHasCrashed(int protocolRevision) {
    OlderNode.startPreviousRelease(environment, "previous");
    OlderNode older = OlderNode.startUnsupportedRelease(environment, "older", protocolRevision);
    createRoot();

    CompletableFuture<Void> refused = fleet.createNode("a", 1L << 30).node.start();
    fleet.runSeconds(10);
    assertThat(refused.exceptionNow())
        .hasMessageContaining("nodes [older] run a release of cellfleet before 0.3.0");
    assertThat(older.getState()).isEqualTo(LeaseState.LIVE);
    assertThat(environment.store.objects.subMap("leases/", "leases0")).hasSize(2);

    older.crash();
    TestNode node = fleet.startNode("a");
    fleet.runSeconds(15);
    assertThat(node.node.isReady()).isTrue();
    assertThat(older.getState()).isIn(LeaseState.RECOVERED, LeaseState.RETIRED);
  }

  @Test
  void fencesUnsupportedReleaseThatJoinsLater() {
    TestNode node = startPostponingNode("a");
    OlderNode older = OlderNode.startUnsupportedRelease(environment, "older", 1);

    assertThat(requestSharedLog(node, older)).isEmpty();
    fleet.runSeconds(1);

    assertThat(older.getState()).isEqualTo(LeaseState.RECOVERED);
    assertNotFinalized(node);
  }

  private TestNode startPostponingNode(String nodeId) {
    environment.postponesFinalization = true;
    return fleet.startNode(nodeId);
  }

  private List<TestNode> startPostponedFleet() {
    List<TestNode> nodes =
        List.of(startPostponingNode("a"), startPostponingNode("b"), startPostponingNode("c"));
    fleet.runSeconds(120);
    return nodes;
  }

  private TestNode startBesideOlderNodes(String nodeId) {
    createRoot();
    return fleet.startNode(nodeId);
  }

  private void createRoot() {
    environment.loop.awaitResult(
        new OwnershipStore(environment.scope, environment.createBucket()).createRoot());
  }

  @Test
  void forcedFinalizationReportsShardsOfFormat1ThatNoNodeOwns() {
    TestNode survivor = startPostponingNode("a");
    TestNode failing = startPostponingNode("b");
    fleet.runSeconds(90);
    List<String> unownedKeys =
        failing.node.getReport().ownedShards().stream().map(name -> "shards/" + name).toList();
    survivor.delayStoreRequests(
        Duration.ofSeconds(30),
        request ->
            request instanceof StoreRequest.Replace write && unownedKeys.contains(write.key()));
    failing.kill();
    fleet.runSeconds(5);
    forceFinalization(survivor);
    fleet.runSeconds(10);

    assertThat(survivor.node.getReport().gauges()).containsEntry("format_1_shards", 0L);
    assertThat(forceFinalization(survivor).getAwaitsShardUpgrade()).isTrue();

    survivor.store = environment.store;
    fleet.runSeconds(60);
    assertThat(forceFinalization(survivor).getAwaitsShardUpgrade()).isFalse();
    assertFinalized(survivor);
  }

  private ClusterVersionStatus forceFinalization(TestNode node) {
    return environment.loop.awaitResult(node.node.finalizeClusterVersion());
  }

  private ClusterVersionStatus fetchStatus(TestNode node) {
    return environment.loop.awaitResult(node.node.describeFleet()).getFirst().getClusterVersion();
  }

  private ByteString requestSharedLog(TestNode receiver, OlderNode sender) {
    PeerRequest request =
        PeerRequest.newBuilder()
            .setSender(sender.incarnation)
            .setReceiver(receiver.getIncarnation())
            .setOpenLog(true)
            .build();
    return environment.loop.awaitResult(receiver.node.handlePeerRequest(request.toByteString()));
  }

  private void assertFinalized(TestNode... nodes) {
    assertThat(getFrameVersion(SchemaStore.KEY)).isEqualTo(2);
    for (TestNode node : nodes) {
      assertThat(node.node.isFinalized()).isTrue();
      assertThat(getFrameVersion(LeaseStore.getKey(node.getIncarnation()))).isEqualTo(2);
    }
    assertThat(listLeaves()).isNotEmpty().allMatch(record -> record.getFormatVersion() == 2);
  }

  private void assertNotFinalized(TestNode... nodes) {
    assertThat(nodes).noneMatch(node -> node.node.isFinalized());
    assertThat(environment.store.objects.keySet())
        .filteredOn(key -> Frames.hasHeader(environment.store.objects.get(key)))
        .isNotEmpty()
        .allMatch(key -> getFrameVersion(key) != 2);
  }

  private int getFrameVersion(String key) {
    return environment.store.objects.get(key).byteAt(FRAME_VERSION_OFFSET);
  }

  private List<OwnershipRecord> listLeaves() {
    return environment.store.objects.keySet().stream()
        .filter(OwnershipStore::isRecordKey)
        .map(key -> readObject(key, OwnershipRecord.parser()))
        .filter(record -> !OwnershipStore.isSplit(record))
        .toList();
  }

  private <T> T readObject(String key, Parser<T> parser) {
    return Frames.decode(key, environment.store.objects.get(key), parser);
  }
}
