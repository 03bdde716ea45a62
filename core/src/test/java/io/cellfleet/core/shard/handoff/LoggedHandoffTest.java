package io.cellfleet.core.shard.handoff;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoggedHandoffTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final BucketReader reader =
      new BucketReader(environment.scope, environment.createBucket());
  private TestNode source;
  private TestNode target;
  private String cellId;

  @BeforeEach
  void startNodesAndWrite() {
    source = fleet.startNode("source");
    target = fleet.startNode("target");
    fleet.runSeconds(60);
    cellId = fleet.findCellOwnedBy("source", source);
    assertThat(source.sendRequest(buildCommand(cellId)).getReply().getVersion()).isEqualTo(1);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void targetServesBeforeRecordNamesIt() {
    drainWithoutRecordsAndWrite();

    assertThat(readShard().record().getOwner()).isEqualTo(source.getIncarnation());
    assertThat(readShard().record().getSuccessor()).isEqualTo(target.getIncarnation());
  }

  @Test
  void readerFindsChangesOfSuccessor() {
    drainWithoutRecordsAndWrite();

    assertThat(readShard().cells().get(getCellId()).version()).isEqualTo(2);
  }

  @Test
  void targetWritesRecordIfSourceDoesNot() {
    source.delayStoreRequests(FOREVER, LoggedHandoffTest::writesFinalRecord);

    environment.scope.spawn(source.node.stop());
    fleet.runSeconds(10);

    assertThat(readShard().record().getOwner()).isEqualTo(target.getIncarnation());
    assertThat(readShard().cells().get(getCellId()).version()).isEqualTo(1);
  }

  @Test
  void claimKeepsChangesOfBothAfterBothCrash() {
    drainWithoutRecordsAndWrite();
    // The source's roll-ups must not drop the records of shards that have left it.
    fleet.runSeconds(10);

    source.kill();
    target.kill();

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void sweepKeepsRecordsOfCrashedSuccessor() {
    drainWithoutRecordsAndWrite();
    target.kill();
    TestNode sweeper = fleet.startNode("sweeper");
    fleet.runSeconds(60);

    source.kill();
    fleet.runSeconds(15);

    assertThat(sweeper.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void targetDoesNotServeBeforeTransferCommits() {
    Predicate<StoreRequest> writesSegment =
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("logs/");
    source.delayStoreRequests(FOREVER, writesSegment);
    target.delayStoreRequests(FOREVER, writesSegment);

    Set<PeerRequest.BodyCase> sentKinds = new HashSet<>();
    source.transport =
        (address, request) -> {
          sentKinds.add(request.getBodyCase());
          return fleet.deliverCall(address, request);
        };

    environment.scope.spawn(source.node.stop());
    fleet.runSeconds(4);

    assertThat(sentKinds)
        .contains(PeerRequest.BodyCase.HANDOFF_STAGING)
        .doesNotContain(
            PeerRequest.BodyCase.HANDOFF_ACTIVATION, PeerRequest.BodyCase.HANDOFF_COMPLETION);
  }

  @Test
  void reportsPutBackOfUnpreparedRecord() {
    String key = OwnershipStore.getKey(ShardId.of(readShard().record()));
    ByteString unprepared = environment.store.objects.get(key);
    drainWithoutRecordsAndWrite();
    source.kill();
    target.kill();

    environment.store.objects.put(key, unprepared);

    assertThat(queryNewNode().getError().getKind()).isEqualTo(ErrorKind.DATA_CORRUPT);
  }

  @Test
  void cancelledHandoffLeavesNoSuccessor() {
    source.transport =
        (address, request) ->
            request.hasHandoffChunk()
                ? completedFuture(new PeerResult.Answered(ByteString.EMPTY))
                : fleet.deliverCall(address, request);
    List<OwnershipRecord> records = new ArrayList<>();
    long shardBits = readShard().record().getShard();
    environment.store.handler =
        request -> {
          findRecord(request)
              .filter(record -> record.getShard() == shardBits)
              .ifPresent(records::add);
          return environment.store.applyRequest(request);
        };

    source.stop();

    assertThat(records.subList(0, 2))
        .extracting(OwnershipRecord::getSuccessor)
        .containsExactly(target.getIncarnation(), "");
    assertThat(records.get(1).getGeneration()).isEqualTo(records.get(0).getGeneration());
    assertThat(target.sendRequest(buildQuery(cellId)).getReply().getVersion()).isEqualTo(1);
  }

  private void drainWithoutRecordsAndWrite() {
    source.delayStoreRequests(FOREVER, LoggedHandoffTest::writesFinalRecord);
    target.delayStoreRequests(FOREVER, LoggedHandoffTest::writesFinalRecord);
    environment.scope.spawn(source.node.stop());
    fleet.runSeconds(5);
    CellResponse response =
        target.sendRequest(buildCommand(cellId).setArgument(ByteString.copyFromUtf8("second")));
    assertThat(response.getReply().getVersion()).as("%s", response).isEqualTo(2);
    assertThat(response.getReply().getOwnerNodeId()).isEqualTo("target");
  }

  private static boolean writesFinalRecord(StoreRequest request) {
    return findRecord(request).filter(record -> record.getSuccessor().isEmpty()).isPresent();
  }

  private static Optional<OwnershipRecord> findRecord(StoreRequest request) {
    return request instanceof StoreRequest.Replace write && OwnershipStore.isRecordKey(write.key())
        ? Optional.of(Frames.decode(write.key(), write.body(), OwnershipRecord.parser()))
        : Optional.empty();
  }

  private CellId getCellId() {
    return new CellId(CellId.computeHash("type", cellId), "type", cellId);
  }

  private BucketReader.StoredShard readShard() {
    long hash = getCellId().hash();
    return environment.loop.awaitResult(
        reader.readShard(ShardId.ROOT, Range.closedOpen(hash, hash + 1)));
  }

  private CellResponse queryNewNode() {
    TestNode node = fleet.startNode("new");
    fleet.runSeconds(20);
    return node.sendRequest(buildQuery(cellId));
  }
}
