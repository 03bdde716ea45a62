package io.cellfleet.core;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.storage.state.VersionFloor;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell of which {@code accept-loss} has found nothing, in a fleet in virtual time. */
class LostCellTest {
  private static final ByteString TEXT_KEY = ByteString.copyFromUtf8("text");

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private TestNode node;

  @BeforeEach
  void startFleet() {
    fleet.cellMethod = LostCellTest::runMethod;
    startNode();
  }

  /** The first command of the cell "relay" after each loss is the delivery of a message. */
  @ParameterizedTest
  @ValueSource(strings = {"sender", "relay"})
  void deliversMessagesOfCellThatWasLostEntirely(String lostId) {
    for (String text : List.of("first", "second", "third")) {
      assertThat(node.sendRequest(buildWrite("sender", text)).hasReply()).isTrue();
      fleet.runSeconds(10);
      loseCell(lostId);

      assertThat(node.sendRequest(buildQuery("receiver")).getReply().getBody().toStringUtf8())
          .isEqualTo(text);
    }
  }

  @Test
  void reusesNoVersionAfterEachLoss() {
    long version = node.sendRequest(buildWrite("id", "first")).getReply().getVersion();
    for (String text : List.of("second", "third")) {
      loseCell("id");

      long newVersion = node.sendRequest(buildConditionalWrite(text, 0)).getReply().getVersion();

      assertThat(newVersion).isGreaterThan(version);
      assertThat(node.sendRequest(buildConditionalWrite("stale", version)).getError().getKind())
          .isEqualTo(ErrorKind.PRECONDITION_FAILED);
      CellResponse next = node.sendRequest(buildConditionalWrite(text, newVersion));
      version = next.getReply().getVersion();
      assertThat(version).isEqualTo(newVersion + 1);
    }
  }

  @Test
  void keepsOnlyTagOfEmptyCellThroughBookkeeping() {
    long lostVersion = node.sendRequest(buildWrite("id", "first")).getReply().getVersion();
    loseCell("id");
    for (RestorePhase phase : List.of(RestorePhase.RESTORE_LOCKED, RestorePhase.RESTORE_UNLOCKED)) {
      node.sendRequest(
          buildCommand("id").setRestoreStep(RestoreStep.newBuilder().setNumber(1).setPhase(phase)));
    }
    assertThat(node.sendRequest(buildQuery("id")).getReply().getVersion())
        .isGreaterThan(lostVersion);

    assertThat(node.sendRequest(buildConditionalWrite("stale", lostVersion)).getError().getKind())
        .isEqualTo(ErrorKind.PRECONDITION_FAILED);
    assertThat(node.sendRequest(buildConditionalWrite("second", 0)).hasReply()).isTrue();
  }

  /** {@code restore --delete-newer} keeps only the new cells without messages. */
  @Test
  void newCellOfRepairedShardCountsAsHavingNoMessages() {
    CellRequest write = buildWrite("id", "first").build();
    CellChange change =
        CellState.EMPTY.createChange(
            new CellId(1, "type", "id"),
            write,
            runMethod(write, CellState.EMPTY.data()),
            /* dateSeconds= */ 0,
            VersionFloor.getFloor(VersionFloor.getNextFloorGeneration(1)));

    CellState state = CellState.EMPTY.applyChange(change);

    assertThat(MessageBalance.mayHaveMessages(state.data())).isFalse();
    assertThat(Outbox.hasFinishedMessages(state.data())).isFalse();
  }

  @Test
  void endsSubscriptionsToLostStateAndStartsNewOnesWithEmptyState() {
    TestNode owner = fleet.startNode("owner");
    fleet.startNode("other");
    fleet.runSeconds(60);
    String cellId = fleet.findCellOwnedBy("owner", node);
    assertThat(node.sendRequest(buildWrite(cellId, "lost")).hasReply()).isTrue();
    List<String> earlierEvents = subscribe(cellId);

    discardShardContent(cellId);
    owner.kill();
    fleet.runSeconds(30);

    assertThat(earlierEvents)
        .hasSize(2)
        .startsWith("lost")
        .last()
        .asString()
        .contains("loss has been accepted");
    assertThat(subscribe(cellId)).containsExactly("");
  }

  /** Returns a live list of the results, and of the failure's detail. */
  private List<String> subscribe(String cellId) {
    List<String> events = new ArrayList<>();
    var _ =
        node.node.subscribe(
            ClientRequest.of(buildQuery(cellId).setSubscribed(true).build()),
            0,
            new Subscriber() {
              @Override
              public void acceptResult(CellReply result) {
                events.add(result.getBody().toStringUtf8());
              }

              @Override
              public void acceptFailure(CellError error) {
                events.add(error.getDetail());
              }
            });
    fleet.runSeconds(1);
    return events;
  }

  /** Stores the argument. "sender" also sends it to "relay", and that to "receiver". */
  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.getCommand()) {
      transaction.writeKey(TEXT_KEY, request.getArgument());
      if (List.of("sender", "relay").contains(request.getId())) {
        Outbox.addMessage(
            transaction,
            OutboxEntry.newBuilder()
                .setType("type")
                .setId(request.getId().equals("sender") ? "relay" : "receiver")
                .setMethod("method")
                .setArgument(request.getArgument()));
      }
    }
    return new ExecutionResult.Returned(
        requireNonNullElse(state.get(TEXT_KEY), ByteString.EMPTY), transaction.takeMutations());
  }

  private static CellRequest.Builder buildWrite(String id, String text) {
    return buildCommand(id).setArgument(ByteString.copyFromUtf8(text));
  }

  private static CellRequest.Builder buildConditionalWrite(String text, long version) {
    return buildWrite("id", text)
        .setPrecondition(
            Precondition.newBuilder().setIfMatch(VersionSet.newBuilder().addVersions(version)));
  }

  private void startNode() {
    node = fleet.startNode("node");
    fleet.runSeconds(15);
  }

  private void loseCell(String cellId) {
    node.stop();
    discardShardContent(cellId);
    startNode();
    assertThat(node.sendRequest(buildQuery(cellId)).getReply().getVersion()).isZero();
  }

  /** Writes the record that {@code accept-loss} publishes if nothing remains of a cell's shard. */
  private void discardShardContent(String cellId) {
    var store = new OwnershipStore(environment.scope, environment.createBucket());
    environment.loop.awaitResult(
        store
            .readLeaf(ShardId.ROOT, CellId.computeHash("type", cellId), Priority.OWNERSHIP)
            .thenCompose(leaf -> store.readRecord(ShardId.of(leaf), Priority.OWNERSHIP))
            .thenCompose(record ->
                store.replaceRecord(
                    record,
                    OwnershipStore.buildTransfer(record.value(), new ShardOwner.None(), List.of())
                        .setGeneration(
                            VersionFloor.getNextFloorGeneration(record.value().getGeneration()))
                        .clearLayers(),
                    Priority.OWNERSHIP)));
  }
}
