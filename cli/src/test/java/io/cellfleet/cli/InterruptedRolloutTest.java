package io.cellfleet.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A run ends in the middle of a command or is overtaken, and another run follows its record. */
class InterruptedRolloutTest extends StubFleetFixture {
  /** How far the interrupted command has come. */
  enum Progress {
    NONE,
    NODE_STOPPED,
    COMPLETE
  }

  @CartesianTest
  void nextRunLeavesEveryNodeWithItsVersion(
      @Values(ints = {1, 2, 3}) int commandNumber,
      @CartesianTest.Enum Progress progress,
      @Values(strings = {"v1", "v2"}) String nextVersion) {
    runInterruptedRollout(commandNumber, progress, "--surge=0");

    assertOutcome(runRollout(createCommand(), "--to-version=" + nextVersion), null);

    assertThat(listVersions()).hasSize(3).containsOnly(nextVersion);
  }

  @CartesianTest
  void nextSurgeLeavesAsManyNodesAsBefore(
      @Values(ints = {1, 2, 3, 4, 5, 6}) int commandNumber,
      @CartesianTest.Enum(names = {"NONE", "COMPLETE"}) Progress progress,
      @Values(strings = {"v1", "v2"}) String nextVersion) {
    runInterruptedRollout(commandNumber, progress, "--surge=2");

    assertOutcome(runRollout(createCommand(), "--surge=2", "--to-version=" + nextVersion), null);

    assertThat(listVersions()).as("%s", actions).hasSize(3).containsOnly(nextVersion);
  }

  @Test
  void repeatedRunsOfVersionThatCannotStartStopOnlyOneNode() {
    List<String> command =
        server.createRestartCommand(nodeId -> {
          nodes.remove(nodeId);
          failCommand();
        });

    for (int run = 0; run < 3; run++) {
      assertOutcome(runRollout(command), "the restart command for n1 exited");
    }

    assertThat(nodes).containsOnlyKeys("n0", "n2", "n3", "n4");
  }

  @Test
  void forgetsStoppedNodeThatNodeIdsOmit() {
    runInterruptedRollout(1, Progress.NODE_STOPPED);
    assertOutcome(runRollout(createCommand(), "--node-ids=n2"), null);

    assertOutcome(runRollout(createCommand()), null);

    assertThat(actions).containsExactly("restart n2 v2", "restart n0 v2");
  }

  @Test
  void remembersFailedRestartAcrossRunThatDoesNotReachIt() {
    runInterruptedRollout(1, Progress.NONE);
    gateOpen = false;
    assertOutcome(runRollout(createCommand(), "--to-version=v1", "--gate-timeout=0"), "gate");
    gateOpen = true;

    assertOutcome(runRollout(createCommand(), "--to-version=v1"), null);

    assertThat(actions).containsExactly("restart n1 v1");
  }

  @Test
  void plansAgainIfEarlierRunBeginsRestartWhileRecordIsRead() {
    runInterruptedRollout(1, Progress.NONE);
    JsonNode laterObject = rolloutObject;
    rolloutObject = JsonMapper.shared().createObjectNode().put("etag", "").putNull("document");
    var hasWritten = new AtomicBoolean();
    recordListener =
        method -> {
          if (method.equals("PUT") && !hasWritten.getAndSet(true)) {
            rolloutObject = laterObject;
          }
        };

    assertOutcome(runRollout(createCommand(), "--to-version=v1"), null);

    assertThat(actions).containsExactly("restart n1 v1");
  }

  @Test
  void supersededSurgeDoesNotStopStaleSuccessor() {
    List<String> command = createCommand("start n2-v2 v2", StubFleetFixture::failCommand);
    runRollout(command, "--surge=1", "--node-ids=n2");
    actions.clear();
    gateListener =
        () -> {
          // After the canary, the gate stays closed until the run has no change left to save.
          boolean isSaved =
              rolloutObject.at("/document/record/nodes/0/phase").asString().equals("done");
          gateOpen = isSaved || !actions.contains("stop n1 v2");
          if (isSaved) {
            takeOverRecord();
          }
        };

    assertOutcome(
        runRollout(command, "--surge=1", "--node-ids=n1,n2"), "another rollout has started");

    assertThat(actions).containsExactly("start n1-v2 v2", "stop n1 v2");
  }

  @Test
  void supersededRollbackStopsNoFurtherSuccessor() {
    List<String> command =
        server.createActionCommand((action, nodeId, version) -> {
          actions.add(action + " " + nodeId);
          if (action.equals("start")) {
            startNode(nodeId, version);
            // The surge then stops at the gate, with the successors of n2 and n3 unused.
            gateOpen = nodeId.equals("n1-v2");
          } else {
            nodes.remove(nodeId);
            if (nodeId.equals("n2-v2")) {
              takeOverRecord();
            }
          }
        });

    assertOutcome(
        runRollout(command, "--surge=2", "--rollback", "--gate-timeout=0"),
        "The rollback failed: another rollout has started");

    assertThat(actions).endsWith("stop n2-v2");
  }

  /** Changes the record as the first write of another run does. */
  private synchronized void takeOverRecord() {
    var updated = (ObjectNode) rolloutObject.deepCopy();
    updated.put("etag", UUID.randomUUID().toString()).withObject("document").put("runId", "other");
    rolloutObject = updated;
  }

  /** Leaves three nodes and the record as a run does that is killed during a command. */
  private void runInterruptedRollout(int commandNumber, Progress progress, String... flags) {
    nodes.keySet().retainAll(Set.of("n0", "n1", "n2"));
    var commandCount = new AtomicInteger();
    var lastObject = new AtomicReference<JsonNode>();
    runRollout(
        server.createActionCommand((action, nodeId, version) -> {
          int number = commandCount.incrementAndGet();
          if (number < commandNumber || (number == commandNumber && progress != Progress.NONE)) {
            if (action.equals("stop")
                || (number == commandNumber && progress == Progress.NODE_STOPPED)) {
              nodes.remove(nodeId);
            } else {
              startNode(nodeId, version);
            }
          }
          if (number >= commandNumber) {
            lastObject.compareAndSet(null, rolloutObject);
            failCommand();
          }
        }),
        flags);
    rolloutObject = requireNonNull(lastObject.get());
  }
}
