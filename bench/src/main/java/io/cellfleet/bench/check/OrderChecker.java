package io.cellfleet.bench.check;

import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.check.CellHistory.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the order given by {@code Cell-Version} is one that real time allows. Together with
 * {@link ModelChecker} this proves linearizability, with a sort in place of a search.
 */
record OrderChecker(CellHistory history, Findings findings) {
  void checkOrder() {
    List<Observation> order = history.order();
    Observation[] earliestSuccessors = history.findEarliestSuccessors();
    int nextVersionIndex = 0;
    for (int index = 0; index < order.size(); index++) {
      Observation current = order.get(index);
      while (nextVersionIndex < order.size()
          && order.get(nextVersionIndex).getVersion() <= current.getVersion()) {
        nextVersionIndex++;
      }
      if (current.isWrite()) {
        checkUniqueVersion(current, index == 0 ? null : order.get(index - 1));
        checkWrite(current, earliestSuccessors[index]);
      } else {
        checkRead(
            current,
            nextVersionIndex == order.size() ? null : earliestSuccessors[nextVersionIndex]);
      }
    }
    history.replies().forEach(this::checkRepeat);
    history.replies().forEach(this::checkRecordedRejection);
  }

  private void checkUniqueVersion(Observation write, @Nullable Observation previous) {
    findings.recordCheck(
        Rule.UNIQUE_VERSION,
        write.getVersion() > (previous == null ? 0 : previous.getVersion()),
        history.cell(),
        () ->
            "%s has the same version as %s"
                .formatted(write, previous == null ? "the empty cell" : previous));
  }

  private void checkWrite(Observation write, Observation successor) {
    Command command = requireNonNull(history.commands().get(write.operation().key()));
    boolean isOrdered = write.startUs() <= successor.getEndUs();
    boolean refusalApplied = !isOrdered && command.firstRefusedStartUs <= successor.getEndUs();
    if (command.firstRefusedStartUs != Long.MAX_VALUE) {
      findings.recordCheck(
          Rule.REFUSAL_NOT_APPLIED,
          !refusalApplied,
          history.cell(),
          () ->
              "%s was visible to %s when all its attempts had been refused"
                  .formatted(write, successor));
    }
    findings.recordCheck(
        Rule.WRITE_ORDER,
        isOrdered || refusalApplied,
        history.cell(),
        () -> "%s is ordered before %s, which ended before it began".formatted(write, successor));
  }

  private void checkRead(Observation read, @Nullable Observation newer) {
    findings.recordCheck(
        read.isReadBack() ? Rule.READ_BACK_STATE : Rule.READ_ORDER,
        newer == null || read.startUs() <= newer.getEndUs(),
        history.cell(),
        () -> "%s does not reflect %s, which ended before it began".formatted(read, newer));
  }

  /** A command whose rejection was recorded never succeeds, and has no other recorded rejection. */
  private void checkRecordedRejection(Observation other) {
    Command command = history.commands().get(other.operation().key());
    Observation rejection = command == null ? null : command.recordedRejection;
    if (rejection != null
        && !rejection.equals(other)
        && (other.isWrite() || other.reply().rejectionRecorded())) {
      recordRepeat(other, rejection, !other.isWrite() && other.hasSameResult(rejection));
    }
  }

  private void checkRepeat(Observation repeat) {
    Command command = history.commands().get(repeat.operation().key());
    Observation first = command == null ? null : command.firstAcknowledgement;
    if (first == null || first.attempt().equals(repeat.attempt())) {
      return;
    }
    // A rejection that was not recorded is legal until the command has taken effect.
    boolean isConsistent =
        repeat.isWrite() ? repeat.hasSameResult(first) : repeat.getVersion() < first.getVersion();
    recordRepeat(repeat, first, isConsistent);
  }

  private void recordRepeat(Observation repeat, Observation first, boolean isConsistent) {
    findings.recordCheck(
        Rule.EXACTLY_ONCE,
        isConsistent,
        history.cell(),
        () ->
            "%s returned %s, but %s returned %s"
                .formatted(repeat, repeat.getOutput(), first, first.getOutput()));
  }
}
