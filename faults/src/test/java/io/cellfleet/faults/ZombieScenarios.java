package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.retryRequest;
import static io.cellfleet.faults.ProbeClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.network.Cut;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.faults.ProbeClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A node keeps running, or resumes, after it may have lost its cells. Reads and writes go straight
 * to it throughout, while the other nodes write the same cells.
 */
class ZombieScenarios extends FleetScenario {
  /** A failover leaves enough of this time for the former owner to serve stale reads. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(25);

  /** Every role also owns shards. */
  enum Role {
    OWNER,
    LOG_WRITER,
    /** Writes the batches that the log's writer is slow to confirm. */
    STANDBY
  }

  private NodeMonitor zombie;
  private String incarnation;
  private NodeClock clock;
  private List<NodeMonitor> healthyNodes;
  private long faultStartUs;

  @Test
  @Tag("ci")
  void fencesPausedLogWriter() throws Exception {
    survivesPause(12, Role.LOG_WRITER);
  }

  @Test
  void dropsCommandsThatWaitedThroughLongPause() throws Exception {
    survivesPause(180, Role.LOG_WRITER);
  }

  @ParameterizedTest
  @CsvSource({"1,LOG_WRITER", "5,OWNER", "5,LOG_WRITER", "5,STANDBY", "12,STANDBY"})
  void survivesPause(int seconds, Role role) throws Exception {
    runFault(role, () -> pauseZombie(seconds));
  }

  /** No node may lose its lease. */
  @Test
  void keepsLeaseThroughShortPauses() throws Exception {
    startFleet();
    for (Role role : Role.values()) {
      pauseNode(findNodeWithRole(role), 200);
      runSteps("steady:3s");
    }
  }

  @ParameterizedTest
  @CsvSource({"1,LOG_WRITER", "-1,LOG_WRITER", "1,STANDBY", "-1,STANDBY"})
  void survivesWrongWallClock(int offsetHours, Role role) throws Exception {
    runFault(
        role,
        () -> {
          clock.setWallClockOffset(Duration.ofHours(offsetHours));
          expectService("the clock step", faultStartUs, fleet.getNodes());
          Thread.sleep(Duration.ofSeconds(10));
          expectFenced(false);
          faultStartUs = history.getTimeUs();
          pauseZombie(12);
        });
  }

  @ParameterizedTest
  @CsvSource({"0,OWNER", "0,LOG_WRITER", "0,STANDBY", "10,OWNER", "10,LOG_WRITER", "10,STANDBY"})
  void survivesWrongMonotonicRate(int rate, Role role) throws Exception {
    runFault(
        role,
        () -> {
          setMonotonicRate(rate);
          writeDuringFault();
          expectFenced(rate == 0);
        });
  }

  @ParameterizedTest
  @EnumSource
  @Tag("ci")
  void survivesCutFromStore(Role role) throws Exception {
    runFault(
        role,
        () -> {
          cutFromStore(zombie);
          history.recordEvent(EventType.STORE_CUT, zombie.getNodeId());
          writeDuringFault();
          expectFenced(true);
          history.recordEvent(EventType.STORE_RESTORED, zombie.getNodeId());
        });
  }

  @ParameterizedTest
  @CsvSource({
    "ALL_TRAFFIC,OWNER",
    "ALL_TRAFFIC,LOG_WRITER",
    "ALL_TRAFFIC,STANDBY",
    "INBOUND_CONNECTIONS,LOG_WRITER",
    "INBOUND_CONNECTIONS,STANDBY",
    "OUTBOUND_CONNECTIONS,LOG_WRITER",
    "OUTBOUND_CONNECTIONS,STANDBY",
    "SENT_BYTES,LOG_WRITER",
    "RECEIVED_BYTES,OWNER"
  })
  void survivesCutFromPeers(Cut cut, Role role) throws Exception {
    settings.proxiesPeers = true;
    runFault(
        role,
        () -> {
          cutFromPeers(List.of(zombie), cut);
          writeDuringFault();
          results.recordCheck(
              "state during the cut", zombie.getStatus().state(), !zombie.isReady());
        });
  }

  /** Neither the zombie's clock, nor the store, nor any peer can tell it that it was fenced. */
  @Test
  @Tag("ci")
  void servesNoStaleReadWithStoppedClockAndIsolatedLogWriter() throws Exception {
    settings.proxiesPeers = true;
    settings.nodeCount = 5;
    runFault(
        Role.OWNER,
        () -> {
          List<NodeMonitor> isolatedNodes = List.of(zombie, inspector.findLogWriter(healthyNodes));
          permitFencing(isolatedNodes);
          healthyNodes = listOtherNodes(isolatedNodes);
          setMonotonicRate(0);
          cutFromPeers(isolatedNodes, Cut.ALL_TRAFFIC);
          for (NodeMonitor node : isolatedNodes) {
            cutFromStore(node);
          }
          writeDuringFault();
          expectFenced(true);
        });
  }

  /** Both nodes resume with no sign that time has passed, and reach only each other. */
  @Test
  @Tag("ci")
  void servesNoStaleReadAfterSuspensionOfOwnerAndLogWriter() throws Exception {
    settings.proxiesPeers = true;
    settings.nodeCount = 5;
    runFault(
        Role.OWNER,
        () -> {
          List<NodeMonitor> suspendedNodes = List.of(zombie, inspector.findLogWriter(healthyNodes));
          permitFencing(suspendedNodes);
          healthyNodes = listOtherNodes(suspendedNodes);
          long ownedCount =
              probes.writeAllCells(healthyNodes).stream()
                  .filter(write -> write.owner().equals(zombie.getNodeId()))
                  .count();
          results.expectAtLeast("probe cells of the suspended owner", ownedCount, 1);
          suspendDuringTakeover(suspendedNodes);
          runConcurrently(ProbeClient.CELL_COUNT, index -> probes.readCell(zombie, index));
          expectFenced(true);
        });
  }

  /** Stops the processes and clocks of {@code nodes} until others have written every probe cell. */
  private void suspendDuringTakeover(List<NodeMonitor> nodes) throws Exception {
    var takeover =
        new FutureTask<>(() -> {
          long startNanos = System.nanoTime();
          cutFromPeers(nodes, Cut.ALL_TRAFFIC);
          expectService("the suspension", history.toTimeUs(startNanos), healthyNodes);
          for (NodeMonitor node : nodes) {
            cutFromStore(node);
          }
          for (NodeMonitor node : nodes) {
            new NodeClock(directory, node).skipTimeSince(startNanos);
          }
          return null;
        });
    fleet
        .getProcesses()
        .pauseNodes(nodes.stream().map(NodeMonitor::getNodeId).toList(), Duration.ZERO, takeover);
    takeover.get();
  }

  private void runFault(Role role, Fault fault) throws Exception {
    startFleet();
    zombie = findNodeWithRole(role);
    incarnation = zombie.getStatus().incarnation();
    clock = new NodeClock(directory, zombie);
    healthyNodes = listOtherNodes(List.of(zombie));
    permitFencing(List.of(zombie));
    load.setDirectTarget(zombie.getAddress());
    faultStartUs = history.getTimeUs();
    try {
      fault.injectFault();
    } finally {
      fleet.getStore().resetFaults();
      if (settings.proxiesPeers) {
        fleet.getProcesses().getNetwork().endCut();
      }
    }
    long faultEndUs = history.getTimeUs();
    Polling.waitUntil(
        "the zombie is ready with a live lease",
        Duration.ofMinutes(1),
        () ->
            zombie.isReady()
                && zombie.getStatus().state().equals("ready")
                && !isFenced(zombie.getStatus().incarnation()));
    expectService("the fault's end, through the zombie,", faultEndUs, List.of(zombie));
    Polling.waitUntil(
        "the zombie owns a shard",
        Duration.ofMinutes(2),
        () -> zombie.getStatus().ownedShardCount() > 0);
    results.recordValue("ms until the zombie owns a shard", getElapsedMs(faultEndUs));
    load.setDirectTarget(null);
    runSteps("steady:6s");
  }

  private void pauseZombie(int seconds) throws Exception {
    var reads =
        new FutureTask<>(() ->
            runConcurrently(
                ProbeClient.CELL_COUNT / 4,
                index -> {
                  // A read that follows a successor's write is the one that can be stale.
                  retryRequest(healthyNodes, node -> probes.writeCell(node, index));
                  return probes.readCell(zombie, index);
                }));
    var writes =
        new FutureTask<>(() ->
            runConcurrently(
                64,
                index ->
                    probes.sendRequest(
                        zombie, "inventory/waiting-" + index + "/addStock", "{\"quantity\":1}")));
    var failover = new FutureTask<>(() -> expectService("SIGSTOP", faultStartUs, healthyNodes));
    fleet
        .getProcesses()
        .pauseNodes(
            List.of(zombie.getNodeId()),
            Duration.ofSeconds(seconds),
            () -> List.of(reads, writes, failover).forEach(Thread::startVirtualThread));
    failover.get();
    reads.get();
    checkWaitingWrites(writes.get(), seconds);
    expectFenced(true);
  }

  /** A command that waited for longer than the deduplication window must never be applied. */
  private void checkWaitingWrites(List<Response> writes, int pauseSeconds) throws Exception {
    List<Boolean> verdicts =
        runConcurrently(
            writes.size(),
            index -> {
              long version =
                  retryRequest(
                          healthyNodes,
                          node ->
                              probes.sendRequest(
                                  node, "inventory/waiting-" + index + "/getStock", ""))
                      .version();
              return switch (writes.get(index).status()) {
                case 200 -> version == 1 && pauseSeconds < 120;
                case 0, 504 -> version == 0 || (version == 1 && pauseSeconds < 120);
                default -> version == 0;
              };
            });
    results.expectAtMost(
        "waiting commands with a wrong outcome", Collections.frequency(verdicts, false), 0);
  }

  /** A fault may take effect late, so this writes every probe cell in rounds until it ends. */
  private void writeDuringFault() throws Exception {
    long maxIntervalMs = 0;
    long previousEndUs = faultStartUs;
    while (getElapsedMs(faultStartUs) < FAULT_DURATION.toMillis()) {
      Thread.sleep(500);
      probes.writeAllCells(healthyNodes);
      maxIntervalMs = Math.max(maxIntervalMs, getElapsedMs(previousEndUs));
      previousEndUs = history.getTimeUs();
    }
    results.expectWithinMs("longest ms without service", maxIntervalMs, SERVICE_DEADLINE_MS);
  }

  private void setMonotonicRate(int rate) throws IOException {
    if (rate == 0) {
      // A node cannot time out a request while its clock is stopped, so it counts as paused.
      history.recordEvent(EventType.PAUSED, zombie.getNodeId());
      long endUs = history.getTimeUs() + FAULT_DURATION.toMillis() * 1_000;
      history.recordEvent(new Event(endUs, EventType.RESUMED, zombie.getNodeId(), "", Map.of()));
    }
    clock.setMonotonicRate(rate, FAULT_DURATION);
  }

  private void cutFromStore(NodeMonitor node) throws Exception {
    fleet.getStore().setFaults(Map.of("accessKeyId", node.getNodeId(), "unavailable", true));
  }

  private void expectFenced(boolean expected) throws Exception {
    boolean fenced = isFenced(incarnation);
    if (expected) {
      results.recordCheck("fenced", fenced, fenced);
    } else {
      results.recordTimingCheck("fenced", fenced, !fenced);
    }
  }

  private boolean isFenced(String incarnation) throws IOException, InterruptedException {
    return incarnation.isEmpty() || bucket.readLease(incarnation).getState() != LeaseState.LIVE;
  }

  private NodeMonitor findNodeWithRole(Role role) throws Exception {
    NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
    assertThat(bucket.readLease(writer.getStatus().incarnation()).getWrittenLogsList())
        .anyMatch(written -> written.getLog().getNumber() > 0 && !written.getClosed());
    return switch (role) {
      case LOG_WRITER -> writer;
      case STANDBY -> findStandby(writer);
      case OWNER -> listOtherNodes(List.of(writer, findStandby(writer))).getFirst();
    };
  }
}
