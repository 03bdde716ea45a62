package io.cellfleet.core.operations.backup;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fleets that start on a backup, in virtual time. Only the cell "old" is in the first backup. */
class ReplacementFleetTest {
  private final TestFleet original = new TestFleet();
  private TestNode originalNode;

  @BeforeEach
  void startOriginalFleet() {
    originalNode = startNode(original);
    writeCell(originalNode, "old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void reusesNoVersionOfAnyReplacedFleet(String id) {
    TestFleet fleet = original;
    TestNode node = originalNode;
    for (int index = 0; index < 2; index++) {
      fleet = createBackup(fleet);
      long backupVersion = node.sendRequest(buildQuery(id)).getReply().getVersion();
      long lostVersion = writeCell(node, id);
      node = startNode(fleet);

      long version = writeIfMatch(node, id, backupVersion).getReply().getVersion();

      assertThat(version).isGreaterThan(lostVersion);
      assertThat(writeIfMatch(node, id, lostVersion).getError().getKind())
          .isEqualTo(ErrorKind.PRECONDITION_FAILED);
      assertThat(writeIfMatch(node, id, version).getReply().getVersion()).isEqualTo(version + 1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "KI-40: both copies have the same floor",
      withExceptions = AssertionError.class)
  void reusesNoVersionOfEarlierReplacementFromSameBackup() {
    TestFleet backup = createBackup(original);
    long lostVersion = writeCell(startNode(createBackup(backup)), "old");

    assertThat(writeCell(startNode(createBackup(backup)), "old")).isNotEqualTo(lostVersion);
  }

  private static TestNode startNode(TestFleet fleet) {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    return node;
  }

  private static long writeCell(TestNode node, String id) {
    return node.sendRequest(buildCommand(id).setArgument(ByteString.copyFromUtf8("text")))
        .getReply()
        .getVersion();
  }

  private static CellResponse writeIfMatch(TestNode node, String id, long version) {
    return node.sendRequest(
        buildCommand(id)
            .setArgument(ByteString.copyFromUtf8("other"))
            .setPrecondition(
                Precondition.newBuilder()
                    .setIfMatch(VersionSet.newBuilder().addVersions(version))));
  }

  /** Returns a fleet without nodes, whose bucket holds a backup of {@code fleet}. */
  private static TestFleet createBackup(TestFleet fleet) {
    var copy = new TestFleet();
    TestEnvironment source = fleet.environment;
    ObjectStore target =
        (request, _, _) ->
            source
                .scope
                .sleep(Duration.ofMillis(1))
                .thenApply(_ ->
                    new StoreResponse(
                        copy.environment.store.applyRequest(request),
                        source.store.getDateSeconds()));
    var backup =
        new Backup(
                source.scope,
                source.createBucket(),
                new Bucket(source.scope, target, new StoreClock(source.scope), new Counters()),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})
            .copyFleet();
    fleet.runSeconds(30);
    var _ = backup.resultNow();
    return copy;
  }
}
