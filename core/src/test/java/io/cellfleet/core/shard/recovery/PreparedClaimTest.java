package io.cellfleet.core.shard.recovery;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of a cell at version 1 fails, and a successor prepares its claim. */
class PreparedClaimTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final BucketReader reader =
      new BucketReader(environment.scope, environment.createBucket());
  private final TestNode owner = fleet.startNode("owner");
  private final List<TestNode> peers = Stream.of("a", "b", "c").map(fleet::startNode).toList();
  private String cellId = "";
  private String recordKey = "";

  @BeforeEach
  void writeCell() {
    fleet.runSeconds(90);
    cellId = fleet.findCellOwnedBy("owner", owner);
    assertThat(owner.sendRequest(buildCommand(cellId)).getReply().getVersion()).isEqualTo(1);
    recordKey = OwnershipStore.getKey(ShardId.of(readShard().record()));
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void successorServesBeforeItsClaimIsStoredAndReaderFindsItsChanges() {
    String incarnation = owner.getIncarnation();
    crashOwnerAndWrite();

    assertThat(readShard().record().getOwner()).isEqualTo(incarnation);
    assertThat(readShard().cells().get(getCellId()).version()).isEqualTo(2);
  }

  @Test
  void claimKeepsChangesOfBothAfterSuccessorCrashesToo() {
    TestNode successor = crashOwnerAndWrite();
    successor.kill();
    // The sweeps must keep the records of both.
    fleet.runSeconds(60);
    peers.forEach(TestNode::kill);

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(2);
  }

  /** The recovery ends within the retention of a preparation, or only after its cancellation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void leavesNoRecordThatNamesSuccessorAfterItsDrain(int recoverySeconds) {
    TestNode successor = crashOwnerAndAwaitPreparation(Duration.ofSeconds(recoverySeconds));

    environment.loop.awaitResult(successor.node.drain());

    assertThat(OwnershipStore.listLogOwners(readRecord()))
        .doesNotContain(successor.getIncarnation());
    fleet.runSeconds(10);
    assertThat(successor.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(1);
  }

  /** Meanwhile another node writes the claim, and the owner's recovered records are deleted. */
  @Test
  void successorThatReadsRecoveryAfterOwnerHasRetiredKeepsItsChanges() {
    String resultPrefix = "records/" + owner.getIncarnation();
    TestNode successor = crashOwnerAndAwaitPreparation(Duration.ofSeconds(1));
    successor.delayStoreRequests(
        Duration.ofSeconds(20),
        request ->
            request instanceof StoreRequest.GetRange read && read.key().startsWith(resultPrefix));
    fleet.runSeconds(15);
    assertThat(environment.store.objects.keySet()).noneMatch(key -> key.startsWith(resultPrefix));
    fleet.runSeconds(15);

    assertThat(successor.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(1);
  }

  /**
   * Another node writes the claim, and {@code accept-loss} then discards the owner's records for
   * the sake of another shard. The successor learns of the recovery only afterwards.
   */
  @Test
  void successorThatLearnsOfRecoveryAfterAcceptedLossKeepsItsChanges() {
    String incarnation = owner.getIncarnation();
    TestNode successor = crashOwnerAndAwaitPreparation(Duration.ofMillis(300));
    hideRecovery(successor, incarnation);
    while (readRecord().getOwner().equals(incarnation)) {
      environment.loop.runFor(Duration.ofMillis(10));
    }
    var leases = new LeaseStore(environment.scope, environment.createBucket());
    Lease discarded =
        environment
            .loop
            .awaitResult(
                leases
                    .readLease(incarnation, Priority.OWNERSHIP)
                    .thenCompose(lease -> leases.retireLease(lease, Priority.OWNERSHIP)))
            .current()
            .value();
    successor.store = environment.store;
    var _ =
        fleet.deliverCall(
            successor.node.getPeerAddress().orElseThrow(),
            PeerRequest.newBuilder()
                .setSender(findOtherPeer(successor).getIncarnation())
                .setReceiver(successor.getIncarnation())
                .setEndedLease(discarded)
                .build());

    assertThat(successor.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void reportsPutBackOfUnpreparedRecord() {
    ByteString unprepared = environment.store.objects.get(recordKey);
    crashOwnerAndWrite();
    peers.forEach(TestNode::kill);
    environment.store.objects.put(recordKey, unprepared);

    assertThat(queryNewNode().getError().getKind()).isEqualTo(ErrorKind.DATA_CORRUPT);
  }

  /**
   * The shard moves to a node whose own write of the record is delayed until another has prepared
   * its claim. That write's conflict shows the fenced node the prepared record and its ETag.
   */
  @Test
  void fencedOwnerDoesNotReplacePreparedRecordThatItHasRead() {
    owner.transport =
        (address, request) ->
            request.hasHandoffCompletion()
                ? new CompletableFuture<>()
                : fleet.deliverCall(address, request);
    peers.forEach(peer -> peer.delayStoreRequests(Duration.ofSeconds(5), this::writesFinalRecord));
    environment.scope.spawn(owner.node.drain());
    while (findPeer(readShard().record().getOwner()).isEmpty()) {
      environment.loop.runFor(Duration.ofMillis(50));
    }
    TestNode zombie = findPeer(readShard().record().getOwner()).orElseThrow();
    String incarnation = zombie.getIncarnation();
    fleet.runSeconds(1);
    owner.kill();
    isolateWithoutNotice(zombie);
    fleet.runSeconds(3);
    assertThat(readShard().record().getSuccessorClaims()).isTrue();
    assertThat(readShard().record().getOwner()).isEqualTo(incarnation);

    environment.scope.spawn(zombie.node.drain());
    fleet.runSeconds(40);

    assertThat(readShard().record().getSuccessorClaims()).isTrue();
  }

  /** {@code zombie} reaches no peer, and all of its requests for its lease and its logs hang. */
  private void isolateWithoutNotice(TestNode zombie) {
    var address = zombie.node.getPeerAddress().orElseThrow();
    zombie.transport = (_, _) -> new CompletableFuture<>();
    zombie.delayStoreRequests(
        FOREVER, request -> !String.valueOf(request).matches("(?s).*key=(versions/)?shards/.*"));
    for (TestNode peer : peers) {
      if (!peer.equals(zombie)) {
        peer.delayStoreRequests(FOREVER, this::writesFinalRecord);
        peer.transport =
            (target, request) ->
                target.equals(address)
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(target, request);
      }
    }
  }

  /** {@code successor} learns neither of the recovery of {@code incarnation} nor of any claim. */
  private void hideRecovery(TestNode successor, String incarnation) {
    var address = successor.node.getPeerAddress().orElseThrow();
    successor.delayStoreRequests(
        FOREVER,
        request ->
            String.valueOf(request).matches("(?s).*key=(leases|records)/" + incarnation + ".*"));
    for (TestNode peer : peers) {
      peer.transport =
          (target, request) ->
              (peer.equals(successor) || target.equals(address))
                      && (request.hasEndedLease()
                          || request.hasClaimedRoutes()
                          || request.hasStatus())
                  ? new CompletableFuture<>()
                  : fleet.deliverCall(target, request);
    }
  }

  private TestNode findOtherPeer(TestNode excluded) {
    return peers.stream().filter(peer -> !peer.equals(excluded)).findFirst().orElseThrow();
  }

  /** Returns the successor. */
  private TestNode crashOwnerAndAwaitPreparation(Duration recoveryDelay) {
    String resultPrefix = "records/" + owner.getIncarnation();
    for (TestNode peer : peers) {
      peer.delayStoreRequests(
          recoveryDelay,
          request ->
              request instanceof StoreRequest.Create create
                  && create.key().startsWith(resultPrefix));
    }
    owner.kill();
    while (!readRecord().getSuccessorClaims()) {
      environment.loop.runFor(Duration.ofMillis(20));
    }
    return findPeer(readRecord().getSuccessor()).orElseThrow();
  }

  /** Returns the successor, which has written version 2, and whose claim is never stored. */
  private TestNode crashOwnerAndWrite() {
    peers.forEach(peer -> peer.delayStoreRequests(FOREVER, this::writesFinalRecord));
    owner.kill();
    CellResponse response =
        peers
            .getFirst()
            .sendRequest(buildCommand(cellId).setArgument(ByteString.copyFromUtf8("2")));
    assertThat(response.getReply().getVersion()).isEqualTo(2);
    return findPeer(readShard().record().getSuccessor()).orElseThrow();
  }

  private Optional<TestNode> findPeer(String incarnation) {
    return peers.stream().filter(peer -> peer.getIncarnation().equals(incarnation)).findFirst();
  }

  private boolean writesFinalRecord(StoreRequest request) {
    return request instanceof StoreRequest.Replace write
        && OwnershipStore.isRecordKey(write.key())
        && Frames.decode(write.key(), write.body(), OwnershipRecord.parser())
            .getSuccessor()
            .isEmpty();
  }

  private CellResponse queryNewNode() {
    TestNode node = fleet.startNode("new");
    fleet.runSeconds(15);
    return node.sendRequest(buildQuery(cellId));
  }

  private CellId getCellId() {
    return new CellId(CellId.computeHash("type", cellId), "type", cellId);
  }

  /** Takes no virtual time. */
  private OwnershipRecord readRecord() {
    return Frames.decode(
        recordKey,
        requireNonNull(environment.store.objects.get(recordKey)),
        OwnershipRecord.parser());
  }

  private BucketReader.StoredShard readShard() {
    return environment.loop.awaitResult(
        reader.readShard(ShardId.ROOT, Layers.toRange(getCellId().hash())));
  }
}
