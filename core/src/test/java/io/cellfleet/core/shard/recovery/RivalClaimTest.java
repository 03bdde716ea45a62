package io.cellfleet.core.shard.recovery;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.IndexCache;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The owner of a cell at version 1 fails, and a rival stores the claim that a successor prepared.
 */
class RivalClaimTest {
  private static final Duration CLAIM_DELAY = Duration.ofSeconds(40);

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final Bucket bucket = environment.createBucket();
  private final OwnershipStore records = new OwnershipStore(environment.scope, bucket);
  private final TestNode owner = fleet.startNode("owner");
  private final List<TestNode> peers =
      Stream.of("a", "b").map(id -> fleet.createNode(id, 64 << 20).start()).toList();
  private String cellId = "";
  private ShardId shard = ShardId.ROOT;

  @BeforeEach
  void writeCell() {
    fleet.cellMethod = TestFleet::writeZeros;
    fleet.runSeconds(90);
    cellId = fleet.findCellOwnedBy("owner", owner);
    assertThat(owner.sendRequest(buildWrite(cellId, 10)).getReply().getVersion()).isEqualTo(1);
    shard =
        ShardId.of(
            environment.loop.awaitResult(
                records.readLeaf(
                    ShardId.ROOT, CellId.computeHash("type", cellId), Priority.OWNERSHIP)));
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  /** The rival spills the changes into a layer, as a node of 0.4.0 with a full backlog does. */
  @Test
  void successorDeletesNoLayerThatOnlyStoredClaimLists() {
    List<OwnershipRecord> claims = new ArrayList<>();
    for (TestNode peer : peers) {
      peer.delayStoreRequests(
          CLAIM_DELAY, request -> findClaim(request).filter(claims::add).isPresent());
    }
    owner.kill();
    assertThat(peers.getFirst().sendRequest(buildWrite(cellId, 20)).getReply().getVersion())
        .isEqualTo(2);
    OwnershipRecord claim = claims.getFirst();
    var layers = new LayerStore(environment.scope, bucket, 64 << 10, new IndexCache(1 << 20));
    List<Layer> spilled =
        environment.loop.awaitResult(
            layers.writeCheckpoint(
                claim, claim.getGeneration() - 1, claim.getInlineChangesList(), Priority.RECOVERY));
    Versioned<OwnershipRecord> prepared =
        environment.loop.awaitResult(records.readRecord(shard, Priority.OWNERSHIP));
    environment.loop.awaitResult(
        records.replaceRecord(
            prepared,
            claim.toBuilder().clearInlineChanges().addAllLayers(spilled),
            Priority.OWNERSHIP));
    assertThat(readRecord().getLayersList()).isNotEmpty().containsAll(spilled);

    fleet.runSeconds(CLAIM_DELAY.toSeconds() - 1);
    peers.forEach(TestNode::kill);

    assertThat(environment.store.objects).containsKey(spilled.getFirst().getKey());
    TestNode reader = fleet.startNode("new");
    fleet.runSeconds(15);
    assertThat(reader.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void rivalWithFullBacklogStoresFilesThatSuccessorServesFrom() {
    for (TestNode peer : peers) {
      String largeCellId = fleet.findCellOwnedBy(peer.node.getReport().nodeId(), peer);
      peer.delayStoreRequests(CLAIM_DELAY, RivalClaimTest::writesLargeLayer);
      assertThat(peer.sendRequest(buildWrite(largeCellId, 17 << 20)).hasReply()).isTrue();
    }
    fleet.runSeconds(1);
    String resultPrefix = "records/" + owner.getIncarnation();
    owner.kill();
    while (!readRecord().getSuccessorClaims()) {
      environment.loop.runFor(Duration.ofMillis(1));
    }
    OwnershipRecord prepared = readRecord();
    peers.stream()
        .filter(peer -> peer.getIncarnation().equals(prepared.getSuccessor()))
        .forEach(successor ->
            successor.delayStoreRequests(
                CLAIM_DELAY,
                request ->
                    findClaim(request).isPresent()
                        || (request instanceof StoreRequest.GetRange read
                            && read.key().startsWith(resultPrefix))));

    fleet.runSeconds(5);

    assertThat(readRecord().getOwner()).isEqualTo(prepared.getSuccessor());
    assertThat(readRecord().getLayersList()).isEqualTo(prepared.getLayersList());
    assertThat(readRecord().getInlineChangesCount()).isEqualTo(1);
  }

  private static boolean writesLargeLayer(StoreRequest request) {
    return request instanceof StoreRequest.Create create
        && create.key().startsWith("layers/")
        && create.body().size() > 1 << 20;
  }

  private Optional<OwnershipRecord> findClaim(StoreRequest request) {
    return request instanceof StoreRequest.Replace write
            && write.key().equals(OwnershipStore.getKey(shard))
        ? Optional.of(Frames.decode(write.key(), write.body(), OwnershipRecord.parser()))
            .filter(record -> record.getSuccessor().isEmpty())
        : Optional.empty();
  }

  /** Takes no virtual time. */
  private OwnershipRecord readRecord() {
    String key = OwnershipStore.getKey(shard);
    return Frames.decode(
        key, requireNonNull(environment.store.objects.get(key)), OwnershipRecord.parser());
  }
}
