package io.cellfleet.simulator.invariant;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.Attempt;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** A node answers each request within 10 s of running with a correct clock. */
public final class ResponseDeadline implements FleetInvariant {
  private static final long TIMEOUT_NANOS = 10 * Nanos.SECOND;

  private record PendingAttempt(Attempt attempt, long startNanos) {}

  private final EventQueue queue;
  private final Map<NodeProcess, SequencedMap<Integer, PendingAttempt>> pendingAttempts =
      new HashMap<>();

  public ResponseDeadline(EventQueue queue) {
    this.queue = queue;
  }

  @Override
  public void recordAttempt(NodeProcess process, Attempt attempt) {
    getPendingAttempts(process).put(attempt.id(), new PendingAttempt(attempt, queue.getNowNanos()));
  }

  @Override
  public void checkResponse(NodeProcess process, Attempt attempt, CellResponse response) {
    checkProcess(process);
    getPendingAttempts(process).remove(attempt.id());
  }

  @Override
  public void checkProcess(NodeProcess process) {
    Map.Entry<Integer, PendingAttempt> oldest = getPendingAttempts(process).firstEntry();
    if (oldest != null
        && queue.getNowNanos() - oldest.getValue().startNanos() > TIMEOUT_NANOS
        && process.getFaults().getHealthyNanos(Category.SUSPENSION, Category.CLOCK)
            > TIMEOUT_NANOS) {
      throw new InvariantViolation(
          getClass(),
          "no response within 10 s",
          "process=" + process + " " + oldest.getValue().attempt());
    }
  }

  private SequencedMap<Integer, PendingAttempt> getPendingAttempts(NodeProcess process) {
    return pendingAttempts.computeIfAbsent(process, _ -> new LinkedHashMap<>());
  }
}
