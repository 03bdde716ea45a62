package io.cellfleet.core;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.storage.state.VersionFloor;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The dump that a cancelled {@code accept-loss} leaves, in a fleet in virtual time. */
class ResidentCellDumpTest {
  private static final String CELL_ID = "stored";
  private static final long ERASURE_SECONDS = SettingsStore.DEFAULT_ERASURE_PERIOD.toSeconds();

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private TestNode node;
  private OwnershipRecord record;

  @BeforeEach
  void writeLayerAndResidentCell() {
    fleet.cellMethod = ResidentCellDumpTest::runMethod;
    startNode();
    writeText(CELL_ID, "x".repeat(2 << 20));
    node.stop();
    startNode();
    record = readLeaf(CELL_ID);
    writeText(findIdInShard("resident"), "resident");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsDumpUntilLostLayerIsRepaired(boolean restartsOwner) {
    String key = getLayerKey();
    ByteString body = requireNonNull(environment.store.objects.remove(key));
    String dumpKey = requestDump();
    if (restartsOwner) {
      node.kill();
      startNode();
    }

    fleet.runSeconds(ERASURE_SECONDS);
    assertThat(environment.store.objects).containsKey(dumpKey);

    environment.store.objects.put(key, body);
    fleet.runSeconds(ERASURE_SECONDS);
    assertThat(environment.store.objects.keySet()).contains(key).doesNotContain(dumpKey);
  }

  @Test
  void keepsDumpUntilLostOwnershipRecordIsRepaired() {
    String key = OwnershipStore.getKey(ShardId.of(record));
    ByteString body = requireNonNull(environment.store.objects.put(key, ByteString.EMPTY));
    String dumpKey = requestDump();

    fleet.runSeconds(ERASURE_SECONDS);
    assertThat(environment.store.objects).containsKey(dumpKey);

    environment.store.objects.put(key, body);
    fleet.runSeconds(ERASURE_SECONDS);
    assertThat(environment.store.objects.keySet()).doesNotContain(dumpKey);
  }

  @Test
  void erasesCellThatIsDeletedAfterRepair() {
    assertThat(deleteDumpedCell(/* repairsLayer= */ true)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "KI-92: No purge rewrites the dump of a damaged shard",
      withExceptions = AssertionError.class)
  void erasesCellThatIsDeletedWhileAnotherLayerIsLost() {
    assertThat(deleteDumpedCell(/* repairsLayer= */ false)).isEmpty();
  }

  /** Returns the keys of the layers that have the cell's text after twice the erasure period. */
  private List<String> deleteDumpedCell(boolean repairsLayer) {
    String id = findIdInShard("deleted");
    writeText(id, "secret");
    String key = getLayerKey();
    ByteString body = requireNonNull(environment.store.objects.remove(key));
    requestDump();
    if (repairsLayer) {
      environment.store.objects.put(key, body);
    }
    writeText(id, "");
    fleet.runSeconds(2 * ERASURE_SECONDS);
    return environment.store.objects.entrySet().stream()
        .filter(object ->
            object.getKey().startsWith("layers/")
                && object.getValue().toStringUtf8().contains("secret"))
        .map(object -> object.getKey())
        .toList();
  }

  /** Returns the key of the dump, as soon as it exists. */
  private String requestDump() {
    environment.loop.awaitResult(
        new SettingsStore(environment.scope, environment.createBucket())
            .updateSettings(settings -> settings.addDumpShards(record.getShard())));
    for (int second = 0; second < 60 && listDumpKeys().isEmpty(); second++) {
      fleet.runSeconds(1);
    }
    return Iterables.getOnlyElement(listDumpKeys());
  }

  private List<String> listDumpKeys() {
    long generation = VersionFloor.getDumpGeneration(record.getGeneration());
    return environment.store.objects.keySet().stream()
        .filter(key -> LayerKeys.parseGeneration(key) == generation)
        .toList();
  }

  private String findIdInShard(String prefix) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> prefix + index)
        .filter(id -> ShardId.of(record).containsHash(CellId.computeHash("type", id)))
        .findFirst()
        .orElseThrow();
  }

  private String getLayerKey() {
    return Iterables.getOnlyElement(record.getLayersList()).getKey();
  }

  private OwnershipRecord readLeaf(String id) {
    return environment.loop.awaitResult(
        new OwnershipStore(environment.scope, environment.createBucket())
            .readLeaf(ShardId.ROOT, CellId.computeHash("type", id), Priority.OWNERSHIP));
  }

  private void startNode() {
    node = fleet.startNode("node");
    fleet.runSeconds(15);
  }

  private void writeText(String id, String text) {
    CellRequest.Builder command = buildCommand(id).setArgument(ByteString.copyFromUtf8(text));
    assertThat(node.sendRequest(command).hasReply()).isTrue();
  }

  /** A command stores its argument, or deletes the cell if that is empty. */
  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.getCommand() && request.getArgument().isEmpty()) {
      transaction.deleteCell();
    } else if (request.getCommand()) {
      transaction.writeKey(ByteString.copyFromUtf8("text"), request.getArgument());
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
