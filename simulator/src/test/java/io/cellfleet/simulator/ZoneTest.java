package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A surge deploy of six nodes in three zones. One successor has started in each zone. */
class ZoneTest {
  private static final int ZONE_COUNT = 3;

  private final VersionedFleet fleet = new VersionedFleet(ZONE_COUNT);
  private final FleetRun run = fleet.run;
  private final List<NodeProcess> successors =
      IntStream.range(0, ZONE_COUNT).mapToObj(_ -> fleet.addNode("v2", null)).toList();

  /** The oldest successor is in zone 0. */
  @Test
  void drainsToSuccessorInSameZone() {
    for (int zoneIndex : List.of(2, 1)) {
      NodeProcess source = fleet.initialNodes.get(zoneIndex);
      var shards = source.getNode().getReport().ownedShards();

      fleet.callNode(source, node -> node.drain());

      // The successor already has the few shards of a canary, and is not filled above the source.
      assertThat(successors.get(zoneIndex).getNode().getReport().ownedShards())
          .filteredOn(shards::contains)
          .hasSizeGreaterThan(shards.size() * 3 / 4);
    }
  }

  /** The nodes of zones 0 and 1 drain, so the lost zone has a source and its target, or neither. */
  @ParameterizedTest
  @CsvSource({"0,150", "1,400", "2,250"})
  void finishesDrainsAndKeepsEveryWriteAfterLossOfZone(int lostZoneIndex, long delayMillis) {
    List<NodeProcess> survivors =
        run.fleet.getProcesses().stream()
            .filter(process -> fleet.getZoneIndex(process.getConfig()) != lostZoneIndex)
            .toList();
    List<Optional<String>> incarnations =
        survivors.stream().map(NodeProcess::getIncarnation).toList();
    List<NodeProcess> sources = fleet.initialNodes.subList(0, 2);
    List<NodeProcess> entryNodes =
        survivors.stream().filter(process -> !sources.contains(process)).toList();
    run.clients.probeCells(Operation.Kind.WRITE, () -> entryNodes);
    sources.forEach(source ->
        source
            .getLoop()
            .submit(() -> source.getLoop().observeFuture(source.getNode().drain(), _ -> {})));
    run.queue.runFor(delayMillis * Nanos.MILLISECOND);

    run.fleet.getProcesses().stream()
        .filter(process -> !survivors.contains(process))
        .forEach(process -> run.fleet.endProcess(process, /* silent= */ true));
    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> entryNodes);
    fleet.runSeconds(4);

    assertThat(pending).isEmpty();
    assertThat(sources)
        .filteredOn(survivors::contains)
        .allMatch(source -> source.getNode().getReport().ownedShards().isEmpty());
    assertThat(survivors).map(NodeProcess::getIncarnation).isEqualTo(incarnations);
  }
}
