package io.cellfleet.cli;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.cli.NodeJson.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

class RolloutCommandTest extends StubFleetFixture {
  @Test
  void restartsOneZoneAfterAnother() {
    List<String> zones = List.of("a", "b", "c", "a", "b");
    IntStream.range(0, 5).forEach(index -> nodes.get("n" + index).put("zone", zones.get(index)));
    List<String> restarted = new CopyOnWriteArrayList<>();

    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> {
              restarted.add(nodeId);
              startNode(nodeId, "v2");
            }));

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(restarted).containsExactly("n1", "n4", "n2", "n3", "n0");
  }

  @Test
  void limitsConcurrentRestartsAlthoughGateStaysOpen() {
    Set<String> started = ConcurrentHashMap.newKeySet();
    var canaryMayFinish = new CompletableFuture<Void>();
    var restartsMayFinish = new CompletableFuture<Void>();
    List<String> command =
        server.createRestartCommand(nodeId -> {
          started.add(nodeId);
          (nodeId.equals("n1") ? canaryMayFinish : restartsMayFinish).join();
          startNode(nodeId, "v2");
        });

    var result = CompletableFuture.supplyAsync(() -> runRollout(command, "--max-unavailable=3"));

    await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .until(() -> started.equals(Set.of("n1")));
    started.clear();
    canaryMayFinish.complete(null);
    await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .until(() -> started.size() == 3);
    assertThat(started).containsExactlyInAnyOrder("n2", "n3", "n4");
    restartsMayFinish.complete(null);
    assertThat(result.join().parseJson().get("restarted")).hasSize(5);
    assertThat(gateQueries)
        .containsExactly(
            "maxUnavailable=3&toVersion=v2&allowRegressions=false&allowDowntime=false");
  }

  @Test
  void restartsOnlyStoppedNodeWhileGateIsClosed() {
    gateOpen = false;
    nodes.remove("n3");

    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> startNode(nodeId, "v2")),
            "--gate-timeout=1s",
            "--node-ids=n2,n3");

    assertThat(result.stdout())
        .contains("\"restarted\":[\"n3\"]", "\"remaining\":[\"n2\"]", "n9 has a backlog");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void passesNodeIdAsTextAndReportsFailedCommand() {
    String nodeId = "a b;$(echo c)";

    CommandResult result =
        runRollout(
            List.of("sh", "-c", "echo \"$ROLLOUT_NODE_ID|$0|$ROLLOUT_VERSION\"; exit 3", "{node}"),
            "--node-ids=" + nodeId);

    assertThat(result.parseJson().get("stopReason").asString())
        .contains("exited with code 3", nodeId + "|" + nodeId + "|v2");
    assertThat(runRollout(List.of("sh", "-c", "echo {node}")).stderr())
        .contains("must be a whole argument");
  }

  @Test
  void stopsWhenNodeDoesNotReturnOrCommandDoesNotExit() {
    assertThat(
            runRollout(server.createRestartCommand(nodes::remove), "--ready-timeout=4s").stderr())
        .contains("n1 is not ready", "has not joined");
    assertThat(nodes).hasSize(4);
    assertThat(runRollout(List.of("sleep", "100"), "--ready-timeout=1s").stderr())
        .contains("has not exited");
  }

  @Test
  void stopsWhenEarlierNodeExitsAfterItsRestart() {
    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> {
              nodes.remove("n1");
              startNode(nodeId, "v2");
            }),
            "--ready-timeout=5s");

    assertThat(result.stderr()).contains("n1 was ready after its restart, but no longer runs v2");
    assertThat(result.parseJson().get("remaining")).hasSize(3);
  }

  @Test
  void waitsForStartingNodeThatReportsNoVersionYet() {
    List<String> command =
        server.createRestartCommand(
            nodeId -> nodes.put(nodeId, createNode(nodeId, "starting", "")));

    assertThat(runRollout(command, "--ready-timeout=4s").stderr())
        .contains("its state is starting");
  }

  @Test
  void refusesToRestartNodesThatShareAnId() {
    nodes.put("duplicate", createNode("n1", "ready", "v1"));

    CommandResult result =
        runRollout(server.createRestartCommand(nodeId -> startNode(nodeId, "v2")));

    assertThat(result.stderr()).contains("2 ready nodes have the id n1");
    assertThat(result.parseJson().get("restarted")).isEmpty();
  }

  @Test
  void failsIfEarlierIncarnationKeepsOldVersion() {
    startNode("n1", "v2");
    nodes.put("earlier", createNode("n1", "drained", "v1").put("startDateSeconds", 0));

    CommandResult result = runRollout(List.of("true"), "--node-ids=n1", "--ready-timeout=1s");

    assertThat(result.stderr()).contains("is still drained with version 'v1'").doesNotContain("n2");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void failsIfNodeWithOldVersionJoinsMeanwhile() {
    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> {
              startNode("late", "v1");
              startNode(nodeId, "v2");
            }));

    assertThat(result.stdout()).contains("\"remaining\":[\"late\"]");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void rollsBackCanaryThatRegressesUnlessRegressionsAreAllowed() {
    CommandResult result = runRollout(createCommand(), "--to-version=faulty", "--rollback");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).contains("a.b fails", "Rolled back to v1");
    assertThat(actions).containsExactly("restart n1 faulty", "restart n1 v1");
    assertThat(runRollout(createCommand(), "--to-version=faulty", "--allow-regressions").exitCode())
        .isZero();
  }

  @Test
  void surgeStopsEachNodeAfterStartingItsSuccessor() {
    nodes.remove("n4");
    startNode("n4-v1", "v1");

    CommandResult result = runRollout(createCommand(), "--surge=2");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(nodes).containsOnlyKeys("n0-v2", "n1-v2", "n2-v2", "n3-v2", "n4-v2");
    assertThat(actions).startsWith("start n1-v2 v2", "stop n1 v2").endsWith("stop n0 v2");
    int extraNodeCount = 0;
    for (String action : actions) {
      extraNodeCount += action.startsWith("start") ? 1 : -1;
      assertThat(extraNodeCount).as("%s", actions).isBetween(0, 2);
    }
  }

  @Test
  void surgeRollsBackByStoppingCanary() {
    CommandResult result =
        runRollout(createCommand(), "--to-version=faulty", "--rollback", "--surge=3");

    assertThat(result.stdout()).contains("Rolled back to v1");
    assertThat(actions).containsExactly("start n1-faulty faulty", "stop n1-faulty faulty");
  }

  @Test
  void surgeOfFixReplacesCanaryOfStoppedSurge() {
    startNode("n1-faulty", "faulty");

    assertThat(runRollout(createCommand(), "--surge=3").exitCode()).isZero();
    assertThat(listVersions()).containsOnly("v2");
    assertThat(actions).doesNotHaveDuplicates();
  }

  @Test
  void restartsSingleNodeIfDowntimeIsAllowed() {
    nodes.keySet().retainAll(Set.of("n0"));

    assertThat(runRollout(createCommand(), "--allow-downtime").exitCode()).isZero();
    assertThat(gateQueries).anyMatch(query -> query.endsWith("allowDowntime=true"));
  }

  @Test
  void keepsLastReadyNodeAlthoughGateIsOpen() {
    nodes.keySet().retainAll(Set.of("n0"));

    CommandResult result = runRollout(createCommand(), "--gate-timeout=1s");

    assertThat(actions).isEmpty();
    assertThat(result.stderr()).contains("No node other than n0 is ready", "--allow-downtime");
  }

  @Test
  void restartsNodeThatHasCrashedBesideLastReadyNode() {
    nodes.keySet().retainAll(Set.of("n0", "n1"));
    checksLastNode = true;
    List<String> command =
        createCommand(
            "restart n0 v2",
            () -> {
              nodes.remove("n1");
              startNode("n0", "v2");
            });
    // The node that serves the first view is restarted last.
    servedBy = "n1";
    gateListener = () -> servedBy = "n0";

    CommandResult result = runRollout(command, "--gate-timeout=5s");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(actions).containsExactly("restart n0 v2", "restart n1 v2");
  }

  @Test
  void surgeReplacesNodeThatHasCrashedBesideLastReadyNode() {
    nodes.keySet().retainAll(Set.of("n0", "n1"));
    checksLastNode = true;
    List<String> command =
        createCommand(
            "stop n1 v2",
            () -> {
              servedBy = "n1-v2";
              nodes.keySet().retainAll(Set.of("n1-v2"));
            });

    CommandResult result = runRollout(command, "--surge=1", "--gate-timeout=5s");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(nodes).containsOnlyKeys("n0-v2", "n1-v2");
  }

  @Test
  void startsNoCommandAfterCanaryHasCrashed() {
    gateListener =
        () -> {
          // The gate stays closed until a view without the canary can be read.
          gateOpen = !listVersions().contains("v2");
          nodes.values().removeIf(node -> node.get("appVersion").asString().equals("v2"));
        };

    CommandResult result = runRollout(createCommand(), "--max-unavailable=3", "--ready-timeout=5s");

    assertThat(actions).containsExactly("restart n1 v2");
    assertThat(result.stderr()).contains("n1 was ready after its restart, but no longer runs v2");
  }

  @ParameterizedTest(name = "incarnations_started={0}")
  @CsvSource({"1, 1", "2, 0"})
  void stopsIfUpgradedNodeIsRestartedButNotIfItRejoins(int incarnationCount, int expectedExitCode) {
    List<String> command =
        createCommand(
            "restart n0 v2",
            () -> {
              ObjectNode node = createNode("n1", "ready", "v2");
              node.putObject("counters").put("incarnations_started", incarnationCount);
              nodes.put("n1", node);
              startNode("n0", "v2");
            });

    CommandResult result = runRollout(command);

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
    assertThat(result.stderr().contains("n1 exited after it had started with v2"))
        .isEqualTo(expectedExitCode == 1);
  }

  @Test
  void failsIfSkippedNodeNeverBecomesReady() {
    nodes.put("n1", createNode("n1", "starting", "v2"));

    assertThat(runRollout(createCommand(), "--node-ids=n1", "--ready-timeout=1s").stderr())
        .contains("is still starting with version 'v2'");
  }

  @Test
  void rollbackRestartsNodeWhoseCommandHasFailedAfterAllOthers() {
    List<String> command = createCommand("restart n2 v2", StubFleetFixture::failCommand);

    CommandResult result = runRollout(command, "--rollback");

    assertThat(actions)
        .containsExactly("restart n1 v2", "restart n2 v2", "restart n1 v1", "restart n2 v1");
    assertThat(result.stderr()).contains("Rolled back to v1");
  }

  @Test
  void restartsDrainingNodeThatReportsTargetVersion() {
    nodes.put("n1", createNode("n1", "draining", "v1"));

    assertThat(runRollout(createCommand(), "--to-version=v1").exitCode()).isZero();
    assertThat(actions).containsExactly("restart n1 v1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"starting", "isolated", "unreachable"})
  void rollsBackUnreadyCanaryThatClosesGate(String state) {
    List<String> command =
        createCommand(
            "restart n1 v2",
            () -> {
              gateOpen = false;
              nodes.put("n1", createNode("n1", state, "v2"));
              failCommand();
            });

    assertThat(runRollout(command, "--rollback", "--gate-timeout=1s").stderr())
        .contains("Rolled back to v1");
    assertThat(listVersions()).containsOnly("v1");
  }

  @Test
  void restartsNoNodeWhileStoreIsUnavailableToAll() {
    gateOpen = false;
    nodes.replaceAll((nodeId, _) -> createNode(nodeId, "lease_lapsed", "v1"));

    assertThat(runRollout(createCommand(), "--gate-timeout=1s").exitCode()).isEqualTo(1);
    assertThat(actions).isEmpty();
  }

  @Test
  void rollsBackOnlyNodeAlthoughNoNodeAnswers() {
    nodes.keySet().retainAll(Set.of("n0"));
    List<String> command =
        createCommand(
            "restart n0 v2",
            () -> {
              nodes.clear();
              failCommand();
            });

    assertThat(runRollout(command, "--rollback", "--allow-downtime").stderr())
        .contains("Rolled back to v1");
    assertThat(listVersions()).containsExactly("v1");
  }

  @Test
  void surgeRollbackStopsSuccessorThatHasNotJoined() {
    List<String> command = createCommand("start n1-v2 v2", StubFleetFixture::failCommand);

    assertThat(runRollout(command, "--rollback", "--surge=1").stderr())
        .contains("Rolled back to v1");
    assertThat(actions).containsExactly("start n1-v2 v2", "stop n1-v2 v2");
  }

  @Test
  void surgeRollbackReplacesNodeThatDrainsAfterFailedStop() {
    List<String> command =
        createCommand(
            "stop n1 v2",
            () -> {
              nodes.put("n1", createNode("n1", "draining", "v1"));
              failCommand();
            });

    assertThat(runRollout(command, "--rollback", "--surge=1").stderr())
        .contains("Rolled back to v1");
    assertThat(actions).endsWith("start n1-v1 v1", "stop n1-v2 v1");
  }

  @Test
  void surgeRollbackLeavesNoExtraNodeAfterStopThatFailedTwice() {
    List<String> command = createCommand("stop n1 v2", StubFleetFixture::failCommand);

    String stderr = runRollout(command, "--rollback", "--surge=1").stderr();

    checkState(Collections.frequency(actions, "stop n1 v2") == 2, stderr);
    assertThat(nodes.keySet()).hasSize(5);
  }

  /** The earlier run was on another machine, and its --admin node ran 0.3.0. */
  @Test
  void surgeResumedWithoutRecordSkipsListedNodeThatItHasReplaced() {
    startNode("web-1-v2", "v2");
    startNode("web-2-2027-01-08", "2027-01-08");

    CommandResult result =
        runRollout(createCommand(), "--surge=1", "--node-ids=web-1-2027-01-08,web-2-2027-01-08");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(actions).containsExactly("start web-2-v2 v2", "stop web-2-2027-01-08 v2");
  }

  @Test
  void resumedSurgeSkipsListedNodeThatItHasReplaced() {
    List.of("web-1", "web-2", "web-3").forEach(id -> startNode(id + "-2027-01-08", "2027-01-08"));
    for (String nodeId : List.of("web-1-2027-01-08", "web-3-2027-01-08")) {
      assertOutcome(runRollout(createCommand(), "--surge=1", "--node-ids=" + nodeId), null);
    }
    actions.clear();

    CommandResult result =
        runRollout(createCommand(), "--surge=1", "--node-ids=web-1-2027-01-08,web-2-2027-01-08");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(actions).containsExactly("start web-2-v2 v2", "stop web-2-2027-01-08 v2");
  }

  @Test
  void surgeDoesNotTakeIndexOfNodeForNumericVersion() {
    nodes.clear();
    List.of("n0", "node-1", "node-2", "node-3").forEach(nodeId -> startNode(nodeId, "1"));

    CommandResult result = runRollout(createCommand(), "--surge=1", "--to-version=2");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(nodes).containsOnlyKeys("n0-2", "node-1-2", "node-2-2", "node-3-2");
  }

  @Test
  void surgeStopsNoNodeIfIdOfSuccessorIsTaken() {
    startNode("n1-2", "v1");

    CommandResult result = runRollout(createCommand(), "--surge=1", "--to-version=2");

    assertThat(actions).isEmpty();
    assertThat(result.stderr()).contains("the successor of n1 would have the id n1-2");
  }

  @Test
  void surgeRollbackReplacesCrashedSuccessorWhoseIdExtendsAnother() {
    List.of("shop-v1", "shop-2-v1").forEach(nodeId -> startNode(nodeId, "v1"));
    List<String> command =
        createCommand(
            "stop shop-2-v1 v2", () -> nodes.keySet().removeIf(id -> id.startsWith("shop-2")));

    CommandResult result =
        runRollout(
            command, "--surge=1", "--rollback", "--node-ids=shop-2-v1", "--ready-timeout=10s");

    assertThat(result.stderr()).contains("Rolled back to v1");
    assertThat(listVersions()).hasSize(7).containsOnly("v1");
  }

  @Test
  void surgeReplacesStoppedNodeWhoseIdExtendsAnother() {
    startNode("shop-v2", "v2");

    assertThat(runRollout(createCommand(), "--surge=1", "--node-ids=shop-v1,shop-2").stderr())
        .contains("shop-v2 could be the successor of both shop-v1 and shop-2");
    assertThat(runRollout(createCommand(), "--surge=1", "--node-ids=shop-2-v1").exitCode())
        .isZero();
    assertThat(actions).containsExactly("start shop-2-v1-v2 v2", "stop shop-2-v1 v2");
  }

  @Test
  void surgeDoesNotTakeRecordedSuccessorForThatOfAnotherNode() {
    startNode("shop-v1", "v1");
    assertOutcome(runRollout(createCommand(), "--surge=1", "--node-ids=shop-v1"), null);
    actions.clear();

    assertOutcome(runRollout(createCommand(), "--surge=1", "--node-ids=shop-2-v1,shop-2"), null);

    assertThat(actions)
        .containsExactly(
            "start shop-2-v1-v2 v2", "stop shop-2-v1 v2", "start shop-2-v2 v2", "stop shop-2 v2");
  }

  @Test
  void resumedSurgeWaitsForSuccessorThatIsStarting() {
    nodes.put("n1-v2", createNode("n1-v2", "starting", "v2"));

    CommandResult result = runRollout(createCommand(), "--surge=1", "--ready-timeout=1s");

    assertThat(actions).isEmpty();
    assertThat(result.stderr()).contains("n1-v2 runs v2, but has not been ready");
  }

  @ParameterizedTest(name = "start fails: {0}, stop fails: {1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void resumedSurgeStopsSuccessorThatHasNoLeaseYetBeforeStartingItAgain(
      boolean startFails, boolean stopFails) {
    List<String> command =
        server.createActionCommand((action, nodeId, version) -> {
          actions.add(action + " " + nodeId);
          if ((actions.size() == 1 && startFails) || (actions.size() == 2 && stopFails)) {
            failCommand();
          } else if (action.equals("stop")) {
            nodes.remove(nodeId);
          } else if (actions.size() > 1) {
            startNode(nodeId, version);
          }
        });
    assertThat(runRollout(command, "--surge=1", "--node-ids=n1", "--ready-timeout=4s").exitCode())
        .isEqualTo(1);

    CommandResult result = runRollout(command, "--surge=1", "--node-ids=n1");

    assertThat(actions).containsExactly("start n1-v2", "stop n1-v2", "start n1-v2", "stop n1");
    assertThat(result.exitCode()).as(result.stderr()).isZero();
  }

  @Test
  void rollbackOfResumedSurgeStopsSuccessorThatOnlyEarlierRunHasStarted() {
    List<String> command =
        server.createActionCommand((action, nodeId, version) -> {
          actions.add(action + " " + nodeId);
          if (action.equals("stop")) {
            nodes.remove(nodeId);
          } else if (Set.of("n2-v2", "n3-v2").contains(nodeId)) {
            failCommand();
          } else {
            startNode(nodeId, version);
          }
        });
    runRollout(command, "--surge=2");
    assertThat(actions).contains("start n3-v2");
    actions.clear();

    CommandResult result = runRollout(command, "--surge=2", "--rollback");

    assertOutcome(result, "Rolled back to v1");
    assertThat(actions).contains("stop n3-v2").doesNotContain("start n3-v2", "stop n4-v2");
    assertThat(listVersions()).hasSize(5).containsOnly("v1");
  }

  @ParameterizedTest(name = "the successor joins: {0}")
  @CsvSource({
    "false, Rolled back to v1",
    "true, 'The rollback failed: the stop command for n3-v2 exited'"
  })
  void rollbackReportsFailedStopOfEarlierSuccessorOnlyIfItIsInFleet(
      boolean successorJoins, String expectedReason) {
    List<String> command =
        server.createActionCommand((action, nodeId, version) -> {
          actions.add(action + " " + nodeId);
          if (action.equals("stop") && nodeId.equals("n3-v2")) {
            if (successorJoins) {
              startNode(nodeId, version);
            }
            failCommand();
          } else if (action.equals("stop")) {
            nodes.remove(nodeId);
          } else if (Set.of("n2-v2", "n3-v2").contains(nodeId)) {
            failCommand();
          } else {
            startNode(nodeId, version);
          }
        });
    runRollout(command, "--surge=2", "--node-ids=n1,n2,n3");
    assertThat(actions).contains("start n3-v2");
    actions.clear();

    CommandResult result = runRollout(command, "--surge=2", "--node-ids=n2,n3", "--rollback");

    assertThat(actions).contains("stop n3-v2").doesNotContain("start n3-v2");
    assertOutcome(result, expectedReason);
  }

  /** A local record belongs to one command, so another command line stands for another machine. */
  @Test
  void surgeResumedElsewhereStopsSuccessorThatHasNoLeaseYet() {
    runRollout(
        createCommand("start n1-v2 v2", StubFleetFixture::failCommand),
        "--surge=1",
        "--node-ids=n1");
    checkState(actions.equals(List.of("start n1-v2 v2")), actions);

    runRollout(createCommand(), "--surge=1", "--node-ids=n1");

    assertThat(actions)
        .containsExactly("start n1-v2 v2", "stop n1-v2 v2", "start n1-v2 v2", "stop n1 v2");
  }

  @Test
  void resumedSurgeAdoptsSuccessorThatJoinsAlthoughItWasStopped() {
    runRollout(createCommand("start n1-v2 v2", StubFleetFixture::failCommand), "--surge=1");
    List<String> command =
        createCommand(
            "stop n1-v2 v2",
            () -> {
              startNode("n1-v2", "v2");
              awaitCurrentView();
            });

    assertOutcome(runRollout(command, "--surge=1", "--node-ids=n1", "--ready-timeout=60s"), null);
    assertThat(actions).containsExactly("start n1-v2 v2", "stop n1-v2 v2", "stop n1 v2");
  }

  @Test
  void resumesSurgeFromLocalRecordWhileNoNodeStoresIt() {
    storesRecord = false;
    List<String> command =
        createCommand(
            "start n1-v2 v2",
            () -> {
              checkState(actions.size() > 1, "The first start fails");
              startNode("n1-v2", "v2");
              storesRecord = true;
            });
    assertOutcome(runRollout(command, "--surge=1", "--node-ids=n1"), "exited with code");

    assertOutcome(runRollout(command, "--surge=1", "--node-ids=n1"), null);

    assertThat(actions)
        .containsExactly("start n1-v2 v2", "stop n1-v2 v2", "start n1-v2 v2", "stop n1 v2");
    assertThat(rolloutObject.at("/document/record/state").asString()).isEqualTo("partial");
  }

  @Test
  void stopsWithoutRollbackOnceAnotherRolloutHasStarted() {
    List<String> command =
        createCommand(
            "restart n1 v2",
            () -> {
              startNode("n1", "v2");
              runRollout(createCommand(), "--to-version=v3", "--node-ids=n4");
            });

    assertOutcome(runRollout(command, "--rollback"), "another rollout has started");
    assertThat(actions).containsExactly("restart n1 v2", "restart n4 v3");
  }

  @Test
  void manualRollbackRestartsNodeWhoseRestartMayStillTakeEffect() {
    runRollout(createCommand("restart n1 v2", StubFleetFixture::failCommand));

    assertOutcome(runRollout(createCommand(), "--to-version=v1"), null);
    assertThat(actions).containsExactly("restart n1 v2", "restart n1 v1");
  }

  @Test
  void rollsBackFixToVersionBeforeStoppedDeploy() {
    runRollout(createCommand(), "--node-ids=n1,n2,n3");

    assertOutcome(
        runRollout(createCommand(), "--to-version=faulty", "--rollback"), "Rolled back to v1");
  }

  @Test
  void ignoresRecordOfVersionsThatFleetHasLeft() {
    runRollout(createCommand("restart n2 v2", StubFleetFixture::failCommand));
    nodes.keySet().forEach(nodeId -> startNode(nodeId, "v7"));

    assertOutcome(
        runRollout(createCommand("restart n2 v2", StubFleetFixture::failCommand), "--rollback"),
        "Rolled back to v7");
    assertThat(listVersions()).containsOnly("v7");
  }

  @Test
  void surgeStopsIfSecondSuccessorWithSameIdJoins() {
    List<String> command =
        createCommand(
            "stop n1 v2",
            () -> {
              nodes.put("duplicate", createNode("n1-v2", "ready", "v2"));
              nodes.remove("n1");
            });

    assertThat(runRollout(command, "--surge=1").stderr())
        .contains("2 ready nodes have the id n1-v2");
  }

  @ParameterizedTest(name = "{0} node reports successor as {1}")
  @CsvSource({
    "draining, absent, 'n0-v2 was ready after its restart, but no longer runs v2'",
    "drained, absent, 'n0-v2 was ready after its restart, but no longer runs v2'",
    "draining, unreachable, 'n0-v2 was ready after its restart, but no longer runs v2'",
    "drained, unreachable, cannot verify that n0-v2 still runs v2",
    "draining, ready, cannot verify that n0-v2 still runs v2"
  })
  void surgeChecksSuccessorInViewOfLastNode(
      String lastNodeState, String successorState, String expectedReason) {
    nodes.keySet().retainAll(Set.of("n0"));
    List<String> command =
        createCommand(
            "stop n0 v2",
            () -> {
              nodes.compute("n0", (_, node) -> node.deepCopy().put("state", lastNodeState));
              awaitCurrentView();
              nodes.compute(
                  "n0-v2",
                  (_, node) ->
                      successorState.equals("absent")
                          ? null
                          : node.deepCopy().put("state", successorState));
              awaitCurrentView();
              viewListener = nodes::clear;
            });

    assertOutcome(runRollout(command, "--surge=1", "--ready-timeout=10s"), expectedReason);
  }

  @ParameterizedTest(name = "{0} failures")
  @CsvSource({"1, n1-v1", "2, n1"})
  void surgeRollbackRepeatsStopThatHadNoEffect(int failureCount, String expectedNodeId) {
    List<String> command =
        createCommand(
            "stop n1 v2",
            () -> {
              if (Collections.frequency(actions, "stop n1 v2") <= failureCount) {
                failCommand();
              }
              nodes.remove("n1");
            });

    CommandResult result = runRollout(command, "--rollback", "--surge=1");

    assertThat(result.stderr()).contains("Rolled back to v1");
    assertThat(listVersions()).containsOnly("v1");
    assertThat(nodes).containsOnlyKeys("n0", expectedNodeId, "n2", "n3", "n4");
  }

  @Test
  void surgeRollbackKeepsNodeThatIsItsOwnReplacement() {
    startNode("web-v1", "v1");
    List<String> command = createCommand("stop web-v1 v2", StubFleetFixture::failCommand);

    CommandResult result = runRollout(command, "--rollback", "--surge=1", "--node-ids=web-v1");

    assertThat(result.stderr()).contains("Rolled back to v1");
    assertThat(actions).containsExactly("start web-v2 v2", "stop web-v1 v2", "stop web-v2 v1");
  }

  @Test
  void appliesGateToNodeThatIsUnreachableOnlyInFirstView() {
    gateOpen = false;
    ObjectNode readyNode = nodes.get("n1");
    nodes.put("n1", readyNode.deepCopy().put("state", "unreachable"));
    viewListener = () -> nodes.put("n1", readyNode);

    CommandResult result = runRollout(createCommand(), "--gate-timeout=1s");

    assertThat(actions).isEmpty();
    assertThat(result.stderr()).contains("n9 has a backlog");
  }

  @ParameterizedTest(name = "successor crashes: {0}")
  @ValueSource(booleans = {true, false})
  void surgeChecksPortOfSuccessorAfterLastView(boolean crashes) throws IOException {
    nodes.keySet().retainAll(Set.of("n0"));
    try (var successor = new StubServer()) {
      cellUrl = "http://" + successor.getAddress();
      List<String> command =
          createCommand(
              "stop n0 v2",
              () -> {
                nodes.clear();
                if (crashes) {
                  successor.close();
                }
              });

      assertOutcome(
          runRollout(command, "--surge=1", "--ready-timeout=10s"),
          crashes ? "no --admin node reports on it, and cannot connect to " + cellUrl : null);
    }
  }

  @Test
  void surgeChecksPortOfEachSuccessorAlthoughFirstWasUnreachableAtFirst() throws IOException {
    nodes.keySet().retainAll(Set.of("n0", "n1"));
    try (var first = new StubServer();
        var second = new StubServer()) {
      first.addRoute(
          "/",
          _ -> {
            checkState(nodes.isEmpty(), "The connection closes without a response");
            return new StubServer.Response(200, "");
          });
      second.addRoute("/", _ -> new StubServer.Response(nodes.isEmpty() ? 502 : 200, ""));
      cellUrl = "http://" + first.getAddress();
      gateListener = () -> cellUrl = "http://" + second.getAddress();

      assertOutcome(
          runRollout(createCommand("stop n0 v2", nodes::clear), "--surge=1", "--ready-timeout=10s"),
          "cannot verify that n0-v2 still runs v2: no --admin node reports on it, and http://%s/readyz has answered 502"
              .formatted(second.getAddress()));
    }
  }

  @ParameterizedTest(name = "certificate for {0}, status {1}")
  @CsvSource({
    "127.0.0.1, 200,",
    "127.0.0.1, 503, /readyz has answered 503",
    "127.0.0.2, 200, the TLS handshake with"
  })
  void surgeChecksPortOverTlsWithoutToken(
      String certifiedAddress, int status, String expectedReason, @TempDir Path directory)
      throws Exception {
    nodes.keySet().retainAll(Set.of("n0"));
    X509Bundle authority =
        new CertificateBuilder().subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
    Path authorityFile =
        Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
    server.close();
    server = startTlsServer(authority, "127.0.0.1");
    addRoutes();
    List<String> tokens = new CopyOnWriteArrayList<>();
    try (var commandServer = new StubServer();
        StubServer successor = startTlsServer(authority, certifiedAddress)) {
      successor.addRoute(
          "/readyz",
          exchange -> {
            tokens.addAll(exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
            return new StubServer.Response(status, "");
          });
      cellUrl = "https://" + successor.getAddress();

      CommandResult result =
          runRollout(
              commandServer.createActionCommand((action, nodeId, version) -> {
                if (action.equals("stop")) {
                  nodes.clear();
                } else {
                  startNode(nodeId, version);
                }
              }),
              "--surge=1",
              "--ready-timeout=10s",
              "--admin=https://" + server.getAddress(),
              "--admin-token=secret",
              "--ca-certificate=" + authorityFile);

      assertOutcome(result, expectedReason);
      assertThat(tokens).isEmpty();
    }
  }

  private static StubServer startTlsServer(X509Bundle authority, String certifiedAddress)
      throws Exception {
    return StubServer.startWithTls(
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(certifiedAddress)
            .buildIssuedBy(authority));
  }

  @Test
  void surgeAcceptsSuccessorThatAnswersAfterItWasAbsentFromLastView() throws IOException {
    try (var successor = new StubServer()) {
      cellUrl = "http://" + successor.getAddress();

      CommandResult result = runRollout(createStopThatHidesSuccessor(), "--surge=1");

      assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
  }

  @ParameterizedTest(name = "absent from a ready node's view: {0}, 503 responses: {1}")
  @CsvSource({
    "true, 2,",
    "false, 2,",
    "true, 1000000, no longer runs v2",
    "false, 1000000, /readyz has answered 503"
  })
  void surgeWaitsForReadinessOfSuccessorAfterLastView(
      boolean absent, int refusalCount, String expectedReason) throws IOException {
    nodes.keySet().retainAll(Set.of("n0"));
    var probeCount = new AtomicInteger();
    try (var successor = new StubServer()) {
      successor.addRoute(
          "/readyz",
          _ ->
              new StubServer.Response(probeCount.incrementAndGet() > refusalCount ? 200 : 503, ""));
      cellUrl = "http://" + successor.getAddress();
      List<String> command =
          createCommand(
              "stop n0 v2",
              () -> {
                if (absent) {
                  nodes.remove("n0-v2");
                  awaitCurrentView();
                }
                viewListener = nodes::clear;
              });

      CommandResult result = runRollout(command, "--surge=1", "--ready-timeout=10s");

      assertOutcome(result, expectedReason);
      assertThat(probeCount).hasValueGreaterThan(2);
    }
  }

  @Test
  void surgeAcceptsSuccessorThatReturnsInViewOfLeavingNode() throws IOException {
    var probeCount = new AtomicInteger();
    nodes.keySet().retainAll(Set.of("n0"));
    List<String> command =
        createCommand(
            "stop n0 v2",
            () -> {
              ObjectNode successor = nodes.remove("n0-v2");
              awaitCurrentView();
              nodes.compute("n0", (_, node) -> node.deepCopy().put("state", "draining"));
              awaitCurrentView();
              nodes.put("n0-v2", successor);
              awaitCurrentView();
              viewListener = nodes::clear;
            });
    try (var port = new StubServer()) {
      // Only the final check gets a 200, so the view must end the absence.
      port.addRoute(
          "/readyz",
          _ ->
              new StubServer.Response(
                  nodes.isEmpty() && probeCount.incrementAndGet() == 1 ? 200 : 503, ""));
      cellUrl = "http://" + port.getAddress();

      assertOutcome(runRollout(command, "--surge=1"), null);
    }
  }

  @Test
  void surgeRollbackStartsNoNodeWithoutViewOfFleet() {
    CommandResult result =
        runRollout(
            createStopThatHidesSuccessor(), "--surge=1", "--rollback", "--ready-timeout=10s");

    assertThat(actions).containsExactly("start n0-v2 v2", "stop n0 v2");
    assertThat(result.stderr()).contains("The rollback failed", "/v1/fleet returned 503");
  }

  /** The last view of a fleet of one node lacks its successor. */
  private List<String> createStopThatHidesSuccessor() {
    nodes.keySet().retainAll(Set.of("n0"));
    return createCommand(
        "stop n0 v2",
        () -> {
          nodes.compute("n0", (_, node) -> node.deepCopy().put("state", "draining"));
          awaitCurrentView();
          nodes.remove("n0-v2");
          awaitCurrentView();
          viewListener = nodes::clear;
        });
  }

  @Test
  void surgeFailsIfSuccessorWithoutReachablePortCrashesAfterLastView() {
    nodes.keySet().retainAll(Set.of("n0"));

    CommandResult result =
        runRollout(createCommand("stop n0 v2", nodes::clear), "--surge=1", "--ready-timeout=10s");

    assertThat(actions).containsExactly("start n0-v2 v2", "stop n0 v2");
    assertOutcome(result, "the last view of the fleet has no cellUrl for it");
  }

  /**
   * At most 61 polls fit in the 15 s before the report. The successor returns after 200, so a
   * command that waits for {@code --ready-timeout} exits with 0 at any speed of the machine.
   */
  @Test
  void surgeReportsDeadSuccessorThatLastReadyNodeSawAsUnreachable() {
    nodes.keySet().retainAll(Set.of("n0"));
    var viewCount = new AtomicInteger();
    List<String> command =
        createCommand(
            "stop n0 v2",
            () -> {
              ObjectNode successor = nodes.get("n0-v2");
              nodes.compute("n0-v2", (_, node) -> node.deepCopy().put("state", "unreachable"));
              awaitCurrentView();
              nodes.clear();
              viewListener =
                  () -> {
                    if (viewCount.incrementAndGet() == 200) {
                      nodes.put("n0-v2", successor);
                    }
                  };
            });

    CommandResult result = runRollout(command, "--surge=1", "--ready-timeout=3600s");

    assertThat(viewCount).as("polls before the report").hasValueLessThan(200);
    assertOutcome(result, "no longer runs v2");
  }

  @ParameterizedTest(name = "one poll fails: {0}")
  @ValueSource(booleans = {false, true})
  void surgeKeepsAdminNodeWhileAnotherStopHasNoEffect(boolean pollFails) {
    nodes.keySet().retainAll(Set.of("n0", "n1", "n2"));
    List<String> command = createCommand("stop n2 v2", pollFails ? this::failLaterPoll : () -> {});

    CommandResult result =
        runRollout(command, "--surge=2", "--max-unavailable=2", "--ready-timeout=10s");

    assertThat(actions).contains("start n0-v2 v2").doesNotContain("stop n0 v2");
    assertOutcome(result, "n2 is not stopped after --ready-timeout=10s");
  }

  @Test
  void surgeFailsIfAdminNodeIsStillReadyOnItsPortAfterLastView() throws IOException {
    nodes.clear();
    try (var port = new StubServer()) {
      port.addRoute("/readyz", _ -> new StubServer.Response(200, ""));
      cellUrl = "http://" + port.getAddress();
      startNode("n0", "v1");

      CommandResult result = runRollout(createCommand("stop n0 v2", nodes::clear), "--surge=1");

      assertOutcome(result, "is still ready with version 'v1'");
      assertThat(result.stdout()).contains("\"remaining\":[\"n0\"]");
    }
  }

  @ParameterizedTest(name = "--surge={0}")
  @CsvSource({"0, restart n2 v2", "1, stop n2 v2"})
  void resumedRolloutStopsIfSkippedNodeCrashes(int surgeCount, String action) {
    startNode("n1", "v2");
    List<String> command =
        createCommand(
            action,
            () -> {
              List.of("n1", "n2").forEach(nodes::remove);
              if (surgeCount == 0) {
                startNode("n2", "v2");
              }
            });

    CommandResult result = runRollout(command, "--surge=" + surgeCount, "--ready-timeout=10s");

    assertOutcome(result, "n1 was ready after its restart, but no longer runs v2");
    assertThat(listVersions()).filteredOn("v1"::equals).hasSize(3);
  }

  @ParameterizedTest(name = "crashes: {0}")
  @ValueSource(booleans = {false, true})
  void resumedRolloutWaitsForSkippedNodeThatIsStarting(boolean crashes) {
    ObjectNode node = createNode("n1", "starting", "v2");
    nodes.put("n1", node);
    viewListener =
        () -> nodes.compute("n1", (_, _) -> crashes ? null : node.deepCopy().put("state", "ready"));

    assertOutcome(
        runRollout(createCommand(), "--node-ids=n1", "--ready-timeout=10s"),
        crashes ? "no longer runs v2" : null);
    assertThat(actions).isEmpty();
  }

  @ParameterizedTest(name = "--surge={0}")
  @CsvSource({"0, restart n1 v1", "1, stop n1 v1"})
  void manualRollbackCompletesAlthoughSkippedNodeRestarts(int surgeCount, String action) {
    startNode("n1", "v2");
    nodes.get("n1").put("startDateSeconds", 2);
    List<String> command =
        createCommand(
            action,
            () -> {
              startNode("n2", "v1");
              awaitCurrentView();
              if (surgeCount == 0) {
                startNode("n1", "v1");
              } else {
                nodes.remove("n1");
              }
            });

    CommandResult result =
        runRollout(command, "--to-version=v1", "--rollback", "--surge=" + surgeCount);

    assertOutcome(result, null);
    assertThat(listVersions()).hasSize(5).containsOnly("v1");
  }

  /** The dates of the v1 nodes are 10. An earlier release reports only that of its lease. */
  @ParameterizedTest(name = "v2 has {0}={1}")
  @CsvSource({
    "startDateSeconds, 11, 'The rollback failed: the fleet has a newer version than v1', 1",
    "versionStartDateSeconds, 11, 'The rollback failed: the fleet has a newer version than v1', 1",
    "versionStartDateSeconds, 9, Rolled back to v2, 5"
  })
  void rollsBackOnlyToOlderVersion(
      String member, int dateSeconds, String expectedReason, int expectedCount) {
    nodes.values().forEach(node -> node.put("startDateSeconds", 10));
    startNode("n1", "v2");
    nodes.get("n1").put("startDateSeconds", 20).put(member, dateSeconds);
    List<String> command =
        server.createActionCommand((_, nodeId, version) -> {
          if (version.equals("v1")) {
            failCommand();
          }
          startNode(nodeId, version);
        });

    assertOutcome(runRollout(command, "--to-version=v1", "--rollback"), expectedReason);
    assertThat(listVersions()).filteredOn("v2"::equals).hasSize(expectedCount);
  }

  @Test
  void revertsResumedDeployAfterLastOldNodeRestarts() {
    assertOutcome(runRollout(createCommand(), "--node-ids=n1,n2"), null);

    runFailingRolloutAfterLastOldNodeRestarts("v2", "restart n0 v2");

    assertThat(listVersions()).containsOnly("v1");
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-13: Without a record, a version whose only node has restarted counts as the newer one",
      withExceptions = AssertionError.class)
  void revertsDeployThatAnotherToolBeganAfterLastOldNodeRestarts() {
    runFailingRolloutAfterLastOldNodeRestarts("v2", "restart n0 v2");

    assertThat(listVersions()).containsOnly("v1");
  }

  @Test
  void doesNotRevertManualRollbackAfterLastOldNodeRestarts() {
    assertOutcome(runRollout(createCommand(), "--node-ids=n1,n2"), null);

    runFailingRolloutAfterLastOldNodeRestarts("v1", "restart n1 v1");

    assertThat(actions).doesNotContain("restart n0 v2");
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-13: Without a record, a version whose only node has restarted counts as the newer one",
      withExceptions = AssertionError.class)
  void doesNotRevertManualRollbackOfAnotherToolsDeployAfterLastOldNodeRestarts() {
    runFailingRolloutAfterLastOldNodeRestarts("v1", "restart n1 v1");

    assertThat(actions).doesNotContain("restart n0 v2");
  }

  /** The fleet ran v1 first, but n0 has restarted and had no peer from which to inherit a date. */
  private void runFailingRolloutAfterLastOldNodeRestarts(String version, String failingAction) {
    nodes.keySet().retainAll(Set.of("n0"));
    actions.clear();
    nodes.get("n0").put("versionStartDateSeconds", 30);
    for (String nodeId : List.of("n1", "n2")) {
      startNode(nodeId, "v2");
      nodes.get(nodeId).put("versionStartDateSeconds", 20);
    }
    runRollout(
        createCommand(failingAction, StubFleetFixture::failCommand),
        "--to-version=" + version,
        "--rollback");
    checkState(actions.contains(failingAction), actions);
  }

  @Test
  void surgeAcceptsSuccessorWithoutReachablePortIfViewReturns() {
    nodes.keySet().retainAll(Set.of("n0"));
    var viewCount = new AtomicInteger();
    List<String> command =
        createCommand(
            "stop n0 v2",
            () -> {
              ObjectNode successor = nodes.get("n0-v2");
              nodes.clear();
              viewListener =
                  () -> {
                    if (viewCount.incrementAndGet() == 8) {
                      nodes.put("n0-v2", successor);
                    }
                  };
            });

    assertOutcome(runRollout(command, "--surge=1"), null);
    assertThat(viewCount).hasValueGreaterThan(8);
  }

  @Test
  void surgeBuildsValidNodeIdsFromAnyVersionLabel() {
    nodes.keySet().retainAll(Set.of("n0"));

    assertOutcome(runRollout(createCommand(), "--surge=1", "--to-version=app:1.0+a"), null);
    assertThat(nodes).containsOnlyKeys("n0-app_1.0_a");
    for (int run = 0; run < 2; run++) {
      assertOutcome(
          runRollout(
              createCommand(), "--surge=1", "--to-version=1.1+b/c", "--node-ids=n0-app_1.0_a"),
          null);
      assertThat(nodes).containsOnlyKeys("n0-1.1_b_c");
    }
    assertThat(actions).hasSize(4);
  }
}
