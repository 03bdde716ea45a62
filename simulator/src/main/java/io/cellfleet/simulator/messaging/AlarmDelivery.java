package io.cellfleet.simulator.messaging;

import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.history.InvariantViolation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An alarm takes effect only while it is set, and so at most once. In true time, it fires neither
 * before its date nor before its delay has passed since its script was issued.
 */
public final class AlarmDelivery {
  /** The widest bounds that a node serves with. */
  private static final long MAX_CELL_TIME_LEAD_SECONDS = 10;

  private final DateErrors dateErrors;

  public AlarmDelivery(DateErrors dateErrors) {
    this.dateErrors = dateErrors;
  }

  void checkAlarm(Execution execution, CellContent.@Nullable PendingAlarm pending) {
    if (pending == null || pending.scriptId() != execution.script().id()) {
      throw new InvariantViolation(
          getClass(),
          "an alarm fired that was consumed, cancelled or replaced",
          execution + " pending=" + pending);
    }
    long trueSeconds = execution.trueDateSeconds();
    long leadSeconds = pending.dateSeconds() - trueSeconds;
    if (leadSeconds > dateErrors.getMaxLeadSeconds(trueSeconds, trueSeconds)) {
      throw new InvariantViolation(
          getClass(), "an alarm fired early", execution + " leadSeconds=" + leadSeconds);
    }
  }

  /** Checks the time relative to which {@code execution} has set its alarms. */
  void checkCellTime(Execution execution) {
    long cellSeconds = execution.request().getDateSeconds();
    long issueSeconds = execution.issueTime().getEpochSecond();
    long trueSeconds = execution.trueDateSeconds();
    long maxLagSeconds = dateErrors.getMaxLagSeconds(issueSeconds, trueSeconds);
    if (Instant.ofEpochSecond(cellSeconds + maxLagSeconds).isBefore(execution.issueTime())) {
      throw new InvariantViolation(
          getClass(),
          "a relative alarm is due before its delay has passed",
          execution + " issueMillis=" + execution.issueTime().toEpochMilli());
    }
    if (cellSeconds - trueSeconds
        > MAX_CELL_TIME_LEAD_SECONDS + dateErrors.getMaxLeadSeconds(issueSeconds, trueSeconds)) {
      throw new InvariantViolation(getClass(), "a cell's time is far ahead", execution.toString());
    }
  }
}
