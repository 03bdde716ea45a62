package io.cellfleet.simulator.messaging;

import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.history.InvariantViolation;
import org.jspecify.annotations.Nullable;

/** An alarm takes effect only while it is set, and so at most once, and not before its date. */
public final class AlarmDelivery {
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
    long leadSeconds = pending.dateSeconds() - execution.trueDateSeconds();
    if (leadSeconds > dateErrors.getMaxAlarmLeadSeconds(execution.trueDateSeconds())) {
      throw new InvariantViolation(
          getClass(), "an alarm fired early", execution + " leadSeconds=" + leadSeconds);
    }
  }
}
