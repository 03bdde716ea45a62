package io.cellfleet.simulator.fault;

import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The faults in progress. Each ends once: after its duration, or when all faults stop. */
final class FaultSchedule {
  private final World world;
  private final Map<Integer, Runnable> endActions = new LinkedHashMap<>();
  private int faultCount;

  FaultSchedule(World world) {
    this.world = world;
  }

  /** Registers a fault that has started, and runs {@code endAction} when it ends. */
  void addFault(FaultKind kind, String description, long durationNanos, Runnable endAction) {
    int faultId = faultCount++;
    world.trace().addToCounter("fault " + kind, 1);
    world
        .trace()
        .printLine(
            "fault",
            () ->
                "start %s %s for %s"
                    .formatted(kind, description, Nanos.formatSeconds(durationNanos)));
    endActions.put(
        faultId,
        () -> {
          world.trace().printLine("fault", () -> "end " + kind + " " + description);
          endAction.run();
        });
    world.queue().schedule(durationNanos, () -> endFault(faultId));
  }

  void endAllFaults() {
    List.copyOf(endActions.keySet()).forEach(this::endFault);
  }

  private void endFault(int faultId) {
    Runnable endAction = endActions.remove(faultId);
    if (endAction != null) {
      endAction.run();
    }
  }
}
