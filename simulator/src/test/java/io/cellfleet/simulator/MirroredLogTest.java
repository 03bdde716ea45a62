package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirroredLogTest {

  /** The load of a {@link FleetRun} is enough to mirror a log of this capacity. */
  private static final Tuning TUNING =
      new Tuning(
          Tuning.DEFAULT.shardsPerNode(),
          Tuning.DEFAULT.maxShardCells(),
          Tuning.DEFAULT.maxShardBytes(),
          Tuning.DEFAULT.maxCellBytes(),
          Tuning.DEFAULT.blockBytes(),
          Tuning.DEFAULT.largeRecordBytes(),
          Tuning.DEFAULT.checkpointBytes(),
          Tuning.DEFAULT.checkpointInterval(),
          /* sharedLogBytesPerSecond= */ 10 << 10,
          Tuning.DEFAULT.hotShardRequestRate(),
          Tuning.DEFAULT.messageLimits());

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsBothLogsBusyAndCommitsWithoutEitherWriter(int pausedIndex) {
    var run = new FleetRun(0, FleetNode::new, TUNING);
    var healthy = new ArrayList<>(run.fleet.getProcesses());
    healthy.sort(Comparator.comparing(process -> process.getIncarnation().orElseThrow()));
    assertThat(countSegments(run, healthy.get(1 - pausedIndex)))
        .isGreaterThan(countSegments(run, healthy.get(pausedIndex)) / 2);

    healthy.remove(pausedIndex).getLoop().pause();
    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> healthy);
    int cellCount = pending.size();
    run.queue.runFor(170 * Nanos.MILLISECOND);
    assertThat(pending.size()).isBetween(1, cellCount / 4);
  }

  private static int countSegments(FleetRun run, NodeProcess writer) {
    return run.countSegments(writer.getIncarnation().orElseThrow() + "-1/");
  }
}
