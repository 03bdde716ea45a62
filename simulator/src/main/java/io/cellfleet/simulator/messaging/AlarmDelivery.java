package io.cellfleet.simulator.messaging;

import io.cellfleet.simulator.history.InvariantViolation;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An alarm takes effect only while it is set, and so at most once, and not before its date. */
public final class AlarmDelivery {
  /** A {@code Date} that is ahead for a minute advances the cells' clock by less than this. */
  private static final long MAX_CLOCK_LEAD_SECONDS = 300;

  private final LongSupplier maxDateLeadSeconds;
  private final LongSupplier maxInitialLeadSeconds;

  /**
   * The parameters return how far the store's {@code Date} has been ahead at any time, and at the
   * start of a process.
   */
  public AlarmDelivery(LongSupplier maxDateLeadSeconds, LongSupplier maxInitialLeadSeconds) {
    this.maxDateLeadSeconds = maxDateLeadSeconds;
    this.maxInitialLeadSeconds = maxInitialLeadSeconds;
  }

  void checkAlarm(Execution execution, CellContent.@Nullable PendingAlarm pending) {
    if (pending == null || pending.scriptId() != execution.script().id()) {
      throw new InvariantViolation(
          getClass(),
          "an alarm fired that was consumed, cancelled or replaced",
          execution + " pending=" + pending);
    }
    long leadSeconds = pending.dateSeconds() - execution.trueDateSeconds();
    if (leadSeconds > Math.min(MAX_CLOCK_LEAD_SECONDS, maxDateLeadSeconds.getAsLong())
        && leadSeconds > maxInitialLeadSeconds.getAsLong()) {
      throw new InvariantViolation(
          getClass(), "an alarm fired early", execution + " leadSeconds=" + leadSeconds);
    }
  }
}
