package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted bytes and garbage leave the bucket despite restarts, repeated PUTs and damage. */
class ErasureTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("secret");

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> objects = environment.store.objects;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesDeletedCellWhileWholeFleetRestartsEveryTwoMinutes(boolean crashes) {
    TestNode owner = startNodeWithShards();
    writeAndDeleteSecret(owner);
    for (int index = 0; index < 6; index++) {
      if (crashes) {
        owner.kill();
      } else {
        owner.stop();
      }
      owner = fleet.startNode("node");
      fleet.runSeconds(115);
    }

    assertSecretErased();
  }

  @ParameterizedTest
  @CsvSource({"logs/, false", "logs/, true", "records/, false", "records/, true"})
  void erasesObjectThatArrivesAgainAfterItsDeletion(String prefix, boolean replacesOwner) {
    TestNode owner = startNodeWithShards();
    List<String> repeatedKeys = new ArrayList<>();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Create create
              && create.key().startsWith(prefix)
              && create.body().toStringUtf8().contains("secret")) {
            repeatedKeys.add(create.key());
            environment.scope.schedule(
                Duration.ofMinutes(15), () -> environment.store.applyRequest(request));
          }
          return environment.store.applyRequest(request);
        };
    writeAndDeleteSecret(owner);
    if (replacesOwner) {
      fleet.startNode("successor");
      owner.stop();
    }
    fleet.runSeconds(12 * 60);
    checkState(!isSecretStored() && !repeatedKeys.isEmpty());
    fleet.runSeconds(10 * 60);

    assertSecretErased();
  }

  @Test
  void deletesLogsOfRetiredWriterWhileAnotherLeaseIsDamaged() {
    TestNode writer = startNodeWithShards();
    TestNode failed = fleet.startNode("failed");
    String damagedKey = LeaseStore.getKey(failed.getIncarnation());
    failed.kill();
    environment.store.putObject(damagedKey, ByteString.copyFromUtf8("CLF"));
    fleet.startNode("successor");
    String markerKey = LeaseStore.getMarkerKey(writer.getIncarnation());
    writer.stop();
    fleet.runSeconds(12 * 60);

    assertThat(objects.keySet()).doesNotContain(markerKey);
  }

  @Test
  void keepsRecordOfLastTwoMinutesOverRestartWithDateAndWallClockAhead() {
    TestNode owner = startNodeWithShards();
    fleet.runSeconds(300);
    checkState(owner.sendRequest(buildCommand("id").setIdempotencyKey("key")).hasReply());
    owner.stop();
    environment.loop.wallOffsetMillis += Duration.ofHours(1).toMillis();
    TestNode successor = fleet.startNode("node");
    fleet.runSeconds(110);

    CellResponse repeat = successor.sendRequest(buildCommand("id").setIdempotencyKey("key"));

    assertThat(repeat.getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void deletesMarksThatFencedWriterCreatesAfterItsCleanup() {
    TestNode writer = startNodeWithShards();
    checkState(writer.sendRequest(buildCommand("id")).hasReply());
    String prefix = LogKeys.getMarkPrefix(writer.getIncarnation());
    fleet.startNode("successor");
    writer.kill();
    fleet.runSeconds(45);
    checkState(objects.keySet().stream().noneMatch(key -> key.startsWith(prefix)));
    environment.store.putObject(prefix + "0/000000000008", ByteString.EMPTY);
    environment.store.putObject(prefix + "7/000000000000", ByteString.EMPTY);

    fleet.runSeconds(90);

    assertThat(objects.keySet()).noneMatch(key -> key.startsWith(prefix));
  }

  private TestNode startNodeWithShards() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    return node;
  }

  private void writeAndDeleteSecret(TestNode owner) {
    owner.sendRequest(buildCommand("id").setArgument(SECRET));
    fleet.runSeconds(45);
    fleet.cellMethod =
        (_, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          transaction.deleteCell();
          return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
        };
    checkState(isSecretStored() && owner.sendRequest(buildCommand("id")).hasReply());
  }

  private boolean isSecretStored() {
    return objects.values().stream().anyMatch(object -> object.toStringUtf8().contains("secret"));
  }

  private void assertSecretErased() {
    assertThat(isSecretStored()).isFalse();
  }
}
