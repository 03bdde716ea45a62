package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.scenario.ScenarioRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults begin while a joining node, which already holds a lease, grows its heap. */
@Tag("ci")
class JoinScenarios extends LedgerScenario {
  private static final Duration GROWTH_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_START_COUNT = 5;

  /** Linux keeps 15 characters of a thread's name. */
  private static final String ALLOCATOR_THREAD_NAME = "heap-preallocat";

  @Test
  void survivesFaultsDuringHeapGrowth() throws Exception {
    settings.nodeCount = 3;
    settings.cellCount = 12_000;
    settings.sizeScale = 2;
    settings.maxHeap = "1g";
    runFault(
        startLedgerFleet(),
        () -> {
          List<NodeMonitor> joining = fleet.getNodes().subList(0, 1);
          List<NodeMonitor> peers = listOtherNodes(joining);
          NodeMonitor node = joining.getFirst();
          permitFencing(joining);
          fleet.getProcesses().terminateNodes(joining);

          startUntilHeapGrows(node);
          long startUs = history.getTimeUs();
          fleet.getProcesses().terminateNodes(joining);
          results.expectAtMost("ms from SIGTERM to exit", getElapsedMs(startUs), DRAIN_DEADLINE_MS);

          startUntilHeapGrows(node);
          startUs = history.getTimeUs();
          fleet.getProcesses().killNodes(joining);
          expectService("SIGKILL", startUs, peers);

          startUntilHeapGrows(node);
          pauseNode(node, 5_000);
          expectService("the pause's end", history.getTimeUs(), joining);
          fleet.getProcesses().terminateNodes(joining);

          // The joining node must then recover every cell by itself.
          startUntilHeapGrows(node);
          startUs = history.getTimeUs();
          fleet.getProcesses().killNodes(peers);
          expectService("the loss of all peers", startUs, joining);
          ScenarioRunner.restartNodes(fleet, peers);
        });
  }

  /**
   * A node skips the growth if its start has already committed enough heap, or if no peer has
   * reported its cells yet. No fault is injected into such a start, so it is repeated.
   */
  private void startUntilHeapGrows(NodeMonitor node) throws IOException, InterruptedException {
    for (int startCount = 1; !startAndAwaitGrowth(node); startCount++) {
      results.recordValue("start without heap growth", startCount);
      checkState(
          startCount < MAX_START_COUNT,
          "%s joined %s times without a thread with name=%s",
          node.getNodeId(),
          startCount,
          ALLOCATOR_THREAD_NAME);
      fleet.getProcesses().terminateNodes(List.of(node));
    }
  }

  /** Returns false if {@code node} has joined without growing its heap. */
  private boolean startAndAwaitGrowth(NodeMonitor node) throws IOException, InterruptedException {
    Path log = directory.resolve("logs/" + node.getNodeId() + ".log");
    int offset = Files.readString(log).length();
    long startUs = history.getTimeUs();
    fleet.getProcesses().startNode(node.getAddress(), "v1");
    // A thread of the same name runs before this line. The growth is too short for Polling.
    while (Files.readString(log).indexOf(" is joining ", offset) < 0 || !isGrowingHeap(node)) {
      if (Files.readString(log).indexOf("Joined as", offset) >= 0) {
        return false;
      }
      checkState(
          getElapsedMs(startUs) < GROWTH_TIMEOUT.toMillis(),
          "%s started no thread with name=%s",
          node.getNodeId(),
          ALLOCATOR_THREAD_NAME);
      Thread.sleep(2);
    }
    return true;
  }

  private boolean isGrowingHeap(NodeMonitor node) throws IOException {
    try (Stream<Path> threads =
        Files.list(Path.of("/proc", inspector.getProcessId(node), "task"))) {
      return threads.anyMatch(JoinScenarios::isAllocatorThread);
    }
  }

  private static boolean isAllocatorThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(ALLOCATOR_THREAD_NAME);
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }
}
