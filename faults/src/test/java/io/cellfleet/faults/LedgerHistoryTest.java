package io.cellfleet.faults;

import static io.cellfleet.faults.LedgerHistory.NO_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.faults.LedgerCell.Summary;
import io.cellfleet.faults.LedgerHistory.Command;
import io.cellfleet.faults.LedgerHistory.Outcome;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test inserts one violation into a valid history. */
class LedgerHistoryTest {
  private static final List<String> NAMES = List.of("a", "b");

  private final LedgerHistory history = new LedgerHistory();
  private Command rejected;

  @BeforeEach
  void recordValidHistory() {
    history.recordAnswer(history.recordCommand("a", ""), Outcome.APPENDED, 1);
    rejected = history.recordCommand("rejected", "");
    history.recordAnswer(rejected, Outcome.REJECTED, 1);
    history.recordAnswer(history.recordCommand("b", ""), Outcome.APPENDED, 2);
    history.recordAnswer(history.recordCommand("refused", ""), Outcome.REFUSED, NO_VERSION);
    history.recordRead(1, 2, new Summary(2, "b", 0));
    assertThat(history.findViolations(NAMES)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b a", "a b b", "a b unsent", "a b refused", "a b rejected"})
  void detectsWrongFinalState(String names) {
    assertThat(history.findViolations(List.of(names.split(" ", 0)))).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2,1,a,0", "0,2,a,0", "0,2,b,7", "0,3,c,0"})
  void detectsStaleOrWrongRead(long minVersion, long version, String lastName, int hashSum) {
    history.recordRead(minVersion, version, new Summary(version, lastName, hashSum));

    assertThat(history.findViolations(NAMES)).isNotEmpty();
  }

  @Test
  void detectsRejectionThatRanAgainOnlyIfAllAnswersAreRecorded() {
    history.recordAnswer(rejected, Outcome.REJECTED, 2);

    assertThat(history.findViolations(NAMES)).hasSize(1);
  }
}
