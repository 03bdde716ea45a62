package io.cellfleet.bench.scenario;

import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Replaces every node with a successor that is ready first, as {@code rollout --surge} does. */
final class SurgeDeploy {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private SurgeDeploy() {}

  /** After the canary, up to {@code surgeCount} successors start ahead of their turn. */
  static void replaceNodes(Fleet fleet, int surgeCount, String appVersion)
      throws IOException, InterruptedException {
    List<NodeMonitor> oldNodes = fleet.getNodes();
    List<NodeMonitor> successors = new ArrayList<>();
    List<Future<?>> exits = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < oldNodes.size(); index++) {
        fleet.waitForSurgeGate();
        while (successors.size()
            < (index == 0 ? 1 : Math.min(oldNodes.size(), (long) index + surgeCount))) {
          successors.add(fleet.addNode(appVersion));
        }
        if (!successors.get(index).isReady()) {
          fleet.waitUntilReady(List.of(successors.get(index)));
        }
        fleet.waitForSurgeGate();
        NodeMonitor node = oldNodes.get(index);
        Future<?> exit =
            executor.submit(() -> {
              fleet.removeNodes(List.of(node));
              return null;
            });
        exits.add(exit);
        Polling.waitUntil(
            node.getNodeId() + " is drained",
            DRAIN_TIMEOUT,
            () -> exit.isDone() || node.getStatus().state().equals("drained"));
      }
      for (Future<?> exit : exits) {
        exit.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("A replaced node did not exit", e.getCause());
    }
  }
}
