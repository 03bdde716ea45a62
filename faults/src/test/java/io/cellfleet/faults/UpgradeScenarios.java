package io.cellfleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Parser;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Json;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fleet of the previous release is upgraded, rolled back and finalized under load. */
@Tag("promises")
@Tag("upgrade")
class UpgradeScenarios extends LedgerScenario {
  /** The commit of {@link Releases#PREVIOUS_RELEASE}, which bin/test-faults extracts. */
  private static final String PREVIOUS_RELEASE_COMMIT = "60a4fa4";

  /** The application version for which {@code launcher.sh} starts the previous release. */
  private static final String PREVIOUS = "v1";

  private static final String CURRENT = "v2";
  private Path previousCheckout;

  @Test
  @Tag("ci")
  void upgradesWithCrashesAndPausesInMixedFleet() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> nodes = fleet.getNodes();
          permitFencing(List.of(nodes.get(1), nodes.get(3)));
          deployNodes(nodes.subList(0, 2), CURRENT);
          expectVersions(CURRENT, CURRENT, PREVIOUS, PREVIOUS);
          expectRefusedFinalization(nodes.get(0));
          expectRefusedFinalization(nodes.get(2));
          for (int index : List.of(0, 2)) {
            crashNodes(List.of(nodes.get(index)));
            pauseNode(nodes.get(index + 1), 5_000);
          }
          deployNodes(nodes.subList(2, 4), CURRENT);
          expectVersions(CURRENT, CURRENT, CURRENT, CURRENT);
        });
  }

  @Test
  void rollsBackHalfwayThroughUpgrade() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> upgradedNodes = fleet.getNodes().subList(0, 2);
          deployNodes(upgradedNodes, CURRENT);
          expectVersions(CURRENT, CURRENT, PREVIOUS, PREVIOUS);
          runSteps("steady:10s");
          replaceAfterCrash(upgradedNodes.subList(0, 1), PREVIOUS);
          deployNodes(upgradedNodes.subList(1, 2), PREVIOUS);
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  @Test
  @Tag("ci")
  void opensCrashedBucketOfPreviousReleaseAndRollsBack() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          runSteps("steady:10s");
          replaceAfterCrash(fleet.getNodes(), CURRENT);
          expectVersions(CURRENT, CURRENT, CURRENT, CURRENT);
          runSteps("steady:10s");
          deployNodes(fleet.getNodes(), PREVIOUS);
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  @Test
  void rollsBackAfterCrashOfAllUpgradedNodes() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          deployNodes(fleet.getNodes(), CURRENT);
          expectVersions(CURRENT, CURRENT, CURRENT, CURRENT);
          runSteps("steady:10s");
          replaceAfterCrash(fleet.getNodes(), PREVIOUS);
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  @Test
  void finalizesWithoutFailover() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          deployNodes(fleet.getNodes(), CURRENT);
          runSteps("steady:10s");
          finalizeClusterVersion(fleet.getNodes().getFirst());
          expectFormat2();
          runSteps("steady:10s");
          expectPreviousReleaseDoesNotStart();
        });
  }

  /** The node that finalizes is killed before it has upgraded its shards, and a peer is paused. */
  @Test
  @Tag("ci")
  void finalizesDuringPauseAndCrash() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          replaceAfterCrash(fleet.getNodes(), CURRENT);
          runSteps("steady:10s");
          NodeMonitor paused = inspector.findLogWriter(fleet.getNodes());
          NodeMonitor finalizing = findLargestOwner(listOtherNodes(List.of(paused)));
          permitFencing(List.of(paused));
          runDuringPause(
              paused,
              () -> {
                finalizeClusterVersion(finalizing);
                fleet.getProcesses().killNodes(List.of(finalizing));
                Thread.sleep(5_000);
              });
          startNodes(List.of(finalizing), CURRENT);
          fleet.waitUntilReady(fleet.getNodes());
          expectFormat2();
        });
  }

  /** The process does not read the schema again, so it rejoins until it is stopped. */
  @Test
  @Tag("ci")
  void fencesPreviousReleaseThatResumesAfterFinalization() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          NodeMonitor older = fleet.getNodes().getLast();
          List<NodeMonitor> upgraded = listOtherNodes(List.of(older));
          permitFencing(List.of(older));
          deployNodes(upgraded, CURRENT);
          String incarnation = older.getStatus().incarnation();
          runDuringPause(
              older,
              () -> {
                Polling.waitUntil(
                    "the paused node is recovered",
                    Duration.ofMinutes(1),
                    () -> LeaseStore.hasFinalRecords(bucket.readLease(incarnation)));
                finalizeClusterVersion(upgraded.getFirst());
              });
          var wasReady = new AtomicBoolean();
          Polling.waitUntil(
              "three later incarnations of the resumed node are fenced",
              Duration.ofMinutes(2),
              () -> {
                wasReady.compareAndSet(false, older.isReady());
                return countFencedLeases(older) >= 4;
              });
          results.recordTimingCheck("the resumed node was ready", wasReady, !wasReady.get());
          expectFormat2();
          replaceAfterCrash(List.of(older), CURRENT);
        });
  }

  /** Each release recovers nodes of the other, whose batches are spread over several logs. */
  @Test
  void survivesLogWriterFaultsDuringUpgradeAndRollback() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> nodes = fleet.getNodes();
          var faults = new LogWriterFaults(this);
          deployNodes(nodes.subList(0, 2), CURRENT);
          expectVersions(CURRENT, CURRENT, PREVIOUS, PREVIOUS);
          faults.pauseWriters(900);
          faults.killOwnerDuringHedge();
          deployNodes(nodes.subList(2, 4), CURRENT);
          deployNodes(nodes.subList(0, 1), PREVIOUS);
          expectVersions(PREVIOUS, CURRENT, CURRENT, CURRENT);
          faults.killWriters();
          NodeMonitor writer = faults.findWriters().getFirst();
          List<NodeMonitor> clients = listOtherNodes(List.of(writer));
          faults.killDuringPause(List.of(writer), 300, clients);
          fleet.getProcesses().killNodes(List.of(writer));
          startNodes(nodes, PREVIOUS);
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  /** An expected failure (KI-47). It is a check, because every exception fails a scenario. */
  @Test
  void reproducesIgnoredPreconditionOnPreviousRelease() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          String body = Json.MAPPER.writeValueAsString(new LedgerCell.Addition("name", "payload"));
          int status =
              probes
                  .sendRequest(
                      fleet.getNodes().getFirst(),
                      "ledger/guarded/appendName",
                      body,
                      "If-Match",
                      "\"7\"")
                  .status();
          results.recordCheck(
              "status of a command with a false If-Match (KI-47)", status, status == 200);
        });
  }

  /** Both releases run one application, which therefore uses only the previous release's API. */
  @Override
  Path getExamplesCheckout() {
    return previousCheckout;
  }

  private List<LedgerClients> startPreviousRelease() throws Exception {
    String releaseDirectory =
        requireNonNull(
            System.getenv("RELEASE_DIRECTORY"), "RELEASE_DIRECTORY is unset; use bin/test-faults");
    previousCheckout = Path.of(releaseDirectory, "release-" + PREVIOUS_RELEASE_COMMIT);
    Files.createSymbolicLink(
        directory.resolve("previous-cellfleet"), previousCheckout.resolve("bin/cellfleet"));
    List<LedgerClients> ledgers = startLedgerFleet();
    expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
    return ledgers;
  }

  private void deployNodes(List<NodeMonitor> nodes, String appVersion) throws Exception {
    for (NodeMonitor node : nodes) {
      fleet.waitForRolloutGate();
      fleet.getProcesses().terminateNodes(List.of(node));
      startNodes(List.of(node), appVersion);
    }
  }

  private void replaceAfterCrash(List<NodeMonitor> nodes, String appVersion) throws Exception {
    fleet.getProcesses().killNodes(nodes);
    startNodes(nodes, appVersion);
  }

  private void startNodes(List<NodeMonitor> nodes, String appVersion) throws Exception {
    for (NodeMonitor node : nodes) {
      fleet.getProcesses().startNode(node.getAddress(), appVersion);
    }
    fleet.waitUntilReady(nodes);
  }

  /** Sends requests straight to {@code node} during its pause and for one second afterwards. */
  private void runDuringPause(NodeMonitor node, Fault action) throws Exception {
    var task =
        new FutureTask<Void>(() -> {
          action.injectFault();
          return null;
        });
    load.setDirectTarget(node.getAddress());
    fleet.getProcesses().pauseNodes(List.of(node.getNodeId()), Duration.ZERO, task);
    task.get();
    Thread.sleep(1_000);
    load.setDirectTarget(null);
  }

  private void finalizeClusterVersion(NodeMonitor node) throws Exception {
    String output = Host.runCommand(buildFinalizeCommand(node));
    results.recordCheck("finalize", output.strip(), output.contains("2 (finalized)"));
  }

  private void expectRefusedFinalization(NodeMonitor node) throws Exception {
    Process command = new ProcessBuilder(buildFinalizeCommand(node)).start();
    String error = new String(command.getErrorStream().readAllBytes(), UTF_8).strip();
    results.recordCheck(
        "finalize in a mixed fleet",
        error,
        command.waitFor() == 1 && error.contains("the previous release runs on"));
  }

  /** The command does not wait, so that the next fault meets shards of both formats. */
  private static String[] buildFinalizeCommand(NodeMonitor node) {
    return new String[] {
      Host.LAUNCHER.toString(), "finalize", "--no-wait", "--admin=" + node.getAddress().adminUrl()
    };
  }

  private void expectPreviousReleaseDoesNotStart() throws Exception {
    Process node =
        startUnmonitoredNode(
            previousCheckout.resolve("bin/cellfleet"), "cellfleet", "older", Host.allocatePorts());
    boolean exited = node.waitFor(1, TimeUnit.MINUTES) && node.exitValue() == 1;
    String log = Files.readString(directory.resolve(UNMONITORED_LOG));
    results.recordCheck(
        "start of the previous release",
        log.lines().toList().getLast(),
        exited && log.contains("key=schema has format=434c4602"));
  }

  private void expectFormat2() throws Exception {
    long startUs = history.getTimeUs();
    Polling.waitUntil(
        "every shard has format 2",
        Duration.ofMinutes(1),
        () ->
            readObjects("shards/", OwnershipRecord.parser()).stream()
                .allMatch(
                    record -> OwnershipStore.isSplit(record) || record.getFormatVersion() == 2));
    results.recordValue("ms until every shard has format 2", getElapsedMs(startUs));
  }

  private long countFencedLeases(NodeMonitor node) throws IOException, InterruptedException {
    return readObjects("leases/", Lease.parser()).stream()
        .filter(lease -> lease.getNodeId().equals(node.getNodeId()))
        .filter(lease -> !lease.getFencedBy().isEmpty())
        .count();
  }

  private <T> List<T> readObjects(String prefix, Parser<T> parser)
      throws IOException, InterruptedException {
    var messages = new ArrayList<T>();
    for (String key : bucket.listKeys()) {
      if (key.startsWith(prefix)) {
        messages.add(bucket.readMessage(key, parser));
      }
    }
    return messages;
  }

  /** Checks by its lease which release each node runs. */
  private void expectVersions(String... appVersions) throws Exception {
    var actual = new ArrayList<String>();
    for (NodeMonitor node : fleet.getNodes()) {
      Lease lease = bucket.readLease(node.getStatus().incarnation());
      actual.add(Releases.isOlder(lease) ? PREVIOUS : CURRENT);
    }
    results.recordCheck("versions", actual, actual.equals(List.of(appVersions)));
  }
}
