package io.cellfleet.core.activity;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.time.StoreClock;

/** What a node remembers for operators and for the rollout gate across all of its incarnations. */
public record ProcessHistory(
    StartDates startDates, MethodStatistics methods, FailureHistory failures) {
  public static ProcessHistory createEmpty(TaskScope scope, StoreClock clock) {
    return new ProcessHistory(
        new StartDates(),
        new MethodStatistics(scope::readNanos),
        new FailureHistory(clock::getDateSeconds));
  }
}
