package io.cellfleet.bench.check;

import io.cellfleet.bench.check.CellHistory.Command;

/**
 * Verifies that no replay returns the result of a refused attempt. If no read saw that attempt's
 * write before the retry, the versions alone would attribute it to the retry.
 */
record ReplayChecker(CellHistory history, Findings findings) {
  void checkReplays() {
    for (Observation replay : history.replies()) {
      Command command = history.commands().get(replay.operation().key());
      if (command != null
          && replay.isWrite()
          && replay.reply().replayed()
          && command.firstRefusedStartUs <= replay.getEndUs()) {
        findings.recordCheck(
            Rule.REFUSAL_NOT_APPLIED,
            command.firstReplayableStartUs <= replay.getEndUs(),
            history.cell(),
            () -> "%s is a replay, but its earlier attempts had been refused".formatted(replay));
      }
    }
  }
}
