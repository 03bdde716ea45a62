package io.cellfleet.bench.check;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that no former owner served a cell.
 *
 * <p>The generation of a replay is only an upper bound on the generation that ran the command: the
 * entry node may have forwarded it twice, and received the replay from the next owner. Nodes of
 * protocol revision 0 replay writes without marking them. Along the version order only reads that
 * were not replayed therefore raise the minimum; in real time every reply does.
 */
record GenerationChecker(CellHistory history, Findings findings) {
  void checkGenerations() {
    checkSingleOwner();
    checkVersionOrder();
    checkRealTimeOrder();
  }

  private void checkSingleOwner() {
    var firstByGeneration = new HashMap<Long, Observation>();
    for (Observation current : history.replies()) {
      Observation first = firstByGeneration.putIfAbsent(current.reply().generation(), current);
      if (first != null) {
        findings.recordCheck(
            Rule.SINGLE_OWNER,
            first.reply().owner().equals(current.reply().owner()),
            history.cell(),
            () -> "%s and %s have one generation and two owners".formatted(first, current));
      }
    }
  }

  private void checkVersionOrder() {
    Observation newestRead = null;
    Observation newestReadOfLowerVersion = null;
    long version = -1;
    for (Observation current : history.order()) {
      if (current.getVersion() != version) {
        version = current.getVersion();
        newestReadOfLowerVersion = newestRead;
      }
      compareGenerations(Rule.GENERATION_ORDER, newestReadOfLowerVersion, current);
      if (!current.isWrite() && !current.reply().replayed()) {
        newestRead = selectNewer(newestRead, current);
      }
    }
  }

  private void checkRealTimeOrder() {
    List<Observation> byStart =
        history.replies().stream().sorted(Comparator.comparingLong(Observation::startUs)).toList();
    List<Observation> byEnd =
        history.replies().stream().sorted(Comparator.comparingLong(Observation::getEndUs)).toList();
    Observation newest = null;
    int endedCount = 0;
    for (Observation current : byStart) {
      while (byEnd.get(endedCount).getEndUs() < current.startUs()) {
        newest = selectNewer(newest, byEnd.get(endedCount++));
      }
      compareGenerations(
          current.isWrite() ? Rule.GENERATION_ORDER : Rule.CURRENT_OWNER_READ, newest, current);
    }
  }

  private void compareGenerations(Rule rule, @Nullable Observation earlier, Observation later) {
    if (earlier != null) {
      findings.recordCheck(
          rule,
          later.reply().generation() >= earlier.reply().generation(),
          history.cell(),
          () -> "%s follows %s but has a lower generation".formatted(later, earlier));
    }
  }

  private static Observation selectNewer(@Nullable Observation first, Observation second) {
    return first == null || second.reply().generation() > first.reply().generation()
        ? second
        : first;
  }
}
