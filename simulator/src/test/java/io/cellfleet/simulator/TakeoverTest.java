package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.Trace;
import io.cellfleet.simulator.environment.TraceAppender;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import io.cellfleet.simulator.history.TestCell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the serial steps of a takeover, in simulated time, with a store of up to 150 ms. */
class TakeoverTest {
  private static final int FLEET_SIZE = 6;
  private static final int SEED_COUNT = Integer.getInteger("takeover.seeds", 4);

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE"})
  void servesEveryCellLongBeforeLeaseExpires(FaultKind kind) {
    List<Long> durationsMillis = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new FleetRun(seed);
      var healthy = new ArrayList<>(run.fleet.getProcesses());
      NodeProcess failed = healthy.remove(seed % FLEET_SIZE);
      if (kind == FaultKind.CRASH) {
        run.fleet.endProcess(failed, /* silent= */ false);
      } else {
        failed.getLoop().pause();
      }
      long startNanos = run.queue.getNowNanos();
      Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> healthy);
      run.queue.runUntil(pending::isEmpty, 10 * Nanos.SECOND);
      durationsMillis.add((run.queue.getNowNanos() - startNanos) / Nanos.MILLISECOND);
    }
    assertThat(durationsMillis).allMatch(millis -> millis < 2_000);
  }

  @Test
  void commitsInStandbyLogWhileWriterIsPaused() {
    var run = new FleetRun(0);
    var healthy = new ArrayList<>(run.fleet.getProcesses());
    healthy.sort(Comparator.comparing(process -> process.getIncarnation().orElseThrow()));
    NodeProcess writer = healthy.removeFirst();
    String standby = healthy.getFirst().getIncarnation().orElseThrow();
    int writerCount = run.countSegments(writer.getIncarnation().orElseThrow() + "-1/");
    int standbyCount = run.countSegments(standby + "-1/");
    assertThat(standbyCount).isLessThan(writerCount / 10);

    writer.getLoop().pause();
    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> healthy);
    int cellCount = pending.size();
    // No takeover has finished by then, so the writer's own cells remain.
    run.queue.runFor(400 * Nanos.MILLISECOND);
    assertThat(pending.size()).isBetween(1, cellCount / 4);
    assertThat(run.countSegments(standby + "-1/")).isGreaterThan(standbyCount);
  }

  @Test
  void fencesNodeThatAloneLosesStore() {
    var run = new FleetRun(0);
    NodeProcess failed = run.fleet.getProcesses().getFirst();
    failed.getFaults().startFault(FaultKind.STORE_OUTAGE, 1);
    Optional<String> incarnation = failed.getIncarnation();
    run.queue.runFor(2 * Nanos.SECOND);
    assertThat(failed.getIncarnation()).isNotEqualTo(incarnation);
    assertThat(failed.isReady()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 450, 600, 1_000, 10_000})
  void fencesNobodyWhenStoreIsDownForAll(long outageMillis) {
    var run = new FleetRun(outageMillis);
    List<Optional<String>> incarnations = run.listIncarnations();
    Runnable endOutage = run.world.faults().startFault(FaultKind.STORE_OUTAGE, 1);
    run.queue.runFor(outageMillis * Nanos.MILLISECOND);
    endOutage.run();
    run.queue.runFor(10 * Nanos.SECOND);
    assertThat(run.listIncarnations()).isEqualTo(incarnations);
  }

  /** A balanced fleet under load. */
  private static final class FleetRun {
    final EventQueue queue;
    final World world;
    final Fleet fleet;
    final Clients clients;

    FleetRun(long seed) {
      TraceAppender.disableLogging();
      var load = new Scenario.Load(400, 4, 64, 20 * Nanos.MILLISECOND, 4, 0.5, 0);
      var scenario =
          new Scenario(
              FLEET_SIZE,
              FLEET_SIZE,
              Tuning.DEFAULT,
              256 << 20,
              Duration.ofMillis(2),
              false,
              1_000,
              150 * Nanos.MILLISECOND,
              load,
              Set.of(),
              0,
              0,
              false);
      queue = new EventQueue(seed);
      world =
          World.create(
              queue,
              new Trace(queue, null),
              scenario.listPageSize(),
              scenario.maxStoreLatencyNanos());
      var cell = new TestCell();
      fleet = new Fleet(world, scenario, FleetNode::new, cell::execute, List.of());
      clients = new Clients(world, scenario, fleet, cell, List.of());
      for (int index = 0; index < FLEET_SIZE; index++) {
        fleet.addNode();
      }
      queue.runFor(20 * Nanos.SECOND);
      clients.startTraffic();
      queue.runFor(15 * Nanos.SECOND);
    }

    int countSegments(String logPrefix) {
      return world.bucket().getObjects("logs/" + logPrefix).size();
    }

    List<Optional<String>> listIncarnations() {
      return fleet.getProcesses().stream().map(NodeProcess::getIncarnation).toList();
    }
  }
}
