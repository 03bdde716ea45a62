package io.cellfleet.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.history.EventType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fleet of each previous release is upgraded and rolled back under load. */
@Tag("promises")
@Tag("upgrade")
class UpgradeScenarios extends LedgerScenario {
  /** The application version for which {@code launcher.sh} starts the previous release. */
  private static final String PREVIOUS = "v1";

  private static final String CURRENT = "v2";
  private static final int CURRENT_PROTOCOL_REVISION = 1;

  /** The releases that {@code bin/test-faults} builds. */
  enum Release {
    FIRST("9fe86a9", 0),
    SECOND("83c3b02", 1);

    final String commit;
    final int protocolRevision;

    Release(String commit, int protocolRevision) {
      this.commit = commit;
      this.protocolRevision = protocolRevision;
    }
  }

  private record Build(Path jar, int protocolRevision) {
    static Build ofCheckout(Path checkout, int protocolRevision) throws IOException {
      return new Build(checkout.toRealPath().resolve("cli/target/cellfleet.jar"), protocolRevision);
    }
  }

  private Build previousBuild;

  @ParameterizedTest
  @EnumSource
  @Tag("ci")
  void upgradesWithCrashesAndPausesInMixedFleet(Release release) throws Exception {
    runFault(
        startPreviousRelease(release),
        () -> {
          List<NodeMonitor> nodes = fleet.getNodes();
          permitFencing(List.of(nodes.get(1), nodes.get(3)));
          deployNodes(nodes.subList(0, 2), CURRENT);
          expectVersions(CURRENT, CURRENT, PREVIOUS, PREVIOUS);
          for (int index : List.of(0, 2)) {
            crashNodes(List.of(nodes.get(index)));
            pauseNode(nodes.get(index + 1), 5_000);
          }
          deployNodes(nodes.subList(2, 4), CURRENT);
          expectVersions(CURRENT, CURRENT, CURRENT, CURRENT);
        });
  }

  /** Only the previous release confirms reads through witnesses, which upgraded nodes refuse. */
  @Test
  void upgradesFleetWithWitnessReads() throws Exception {
    settings.nodeArguments.add("--read-check=witness");
    upgradesWithCrashesAndPausesInMixedFleet(Release.SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void rollsBackHalfwayThroughUpgrade(Release release) throws Exception {
    runFault(
        startPreviousRelease(release),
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

  @ParameterizedTest
  @EnumSource
  @Tag("ci")
  void opensCrashedBucketOfPreviousReleaseAndRollsBack(Release release) throws Exception {
    runFault(
        startPreviousRelease(release),
        () -> {
          runSteps("steady:10s");
          replaceAfterCrash(fleet.getNodes(), CURRENT);
          expectVersions(CURRENT, CURRENT, CURRENT, CURRENT);
          runSteps("steady:10s");
          deployNodes(fleet.getNodes(), PREVIOUS);
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  /** Each release recovers nodes of the other, whose batches are spread over several logs. */
  @ParameterizedTest
  @EnumSource
  void survivesLogWriterFaultsDuringUpgradeAndRollback(Release release) throws Exception {
    List<LedgerClients> ledgers = startPreviousRelease(release);
    runFault(
        ledgers,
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
          if (release == Release.SECOND) {
            // This release cannot confirm its bucket, so docs/java-client.md requires a new client.
            ledgers.forEach(LedgerClients::createClient);
          }
          expectVersions(PREVIOUS, PREVIOUS, PREVIOUS, PREVIOUS);
        });
  }

  private List<LedgerClients> startPreviousRelease(Release release) throws Exception {
    String releaseDirectory =
        requireNonNull(
            System.getenv("RELEASE_DIRECTORY"), "RELEASE_DIRECTORY is unset; use bin/test-faults");
    Path checkout = Path.of(releaseDirectory, "release-" + release.commit);
    previousBuild = Build.ofCheckout(checkout, release.protocolRevision);
    Files.createSymbolicLink(
        directory.resolve("previous-cellfleet"), checkout.resolve("bin/cellfleet"));
    List<LedgerClients> ledgers = startLedgerFleet();
    history.recordEvent(EventType.EARLIER_RELEASE_SELECTED, "");
    ledgers.forEach(ledger -> ledger.recordsAllAnswers = release != Release.FIRST);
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

  /** Checks each node's JAR too, because two releases can have the same protocol revision. */
  private void expectVersions(String... appVersions) throws Exception {
    var expected = new ArrayList<Build>();
    var actual = new ArrayList<Build>();
    for (int index = 0; index < appVersions.length; index++) {
      expected.add(
          appVersions[index].equals(PREVIOUS)
              ? previousBuild
              : Build.ofCheckout(Host.CHECKOUT, CURRENT_PROTOCOL_REVISION));
      NodeMonitor node = fleet.getNodes().get(index);
      List<String> arguments =
          Splitter.on('\0')
              .splitToList(
                  Files.readString(Path.of("/proc", inspector.getProcessId(node), "cmdline")));
      actual.add(
          new Build(
              Path.of(arguments.get(arguments.indexOf("-jar") + 1)),
              bucket.readLease(node.getStatus().incarnation()).getProtocolRevision()));
    }
    boolean isExpected = actual.equals(expected);
    results.recordCheck("versions", isExpected ? List.of(appVersions) : actual, isExpected);
  }
}
