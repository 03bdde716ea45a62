package io.cellfleet.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An operator starts an application version that would not find the stored data. */
@Tag("ci")
class SchemaScenarios extends LedgerScenario {
  @Test
  void refusesRenamedCellTypeAndKeepsFleetIntact() throws Exception {
    runFault(
        startLedgerFleet(),
        () -> {
          Host.createJar(directory, DefectiveCell.class, RecordingCell.class, AccountCell.class);
          Process node = startUnmonitoredNode("cellfleet", "renamed", Host.allocatePorts());
          boolean exited = node.waitFor(Duration.ofMinutes(1));
          Host.createJar(directory, LedgerCell.class, RecordingCell.class, AccountCell.class);

          assertThat(exited).isTrue();
          assertThat(node.exitValue()).isEqualTo(1);
          assertThat(directory.resolve(UNMONITORED_LOG)).content().contains("ledger", "@Replaces");
        });
  }
}
