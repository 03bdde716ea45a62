package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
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

  private static final int SEED_COUNT = Integer.getInteger("takeover.seeds", 4);

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE", "ISOLATION"})
  void servesEveryCellLongBeforeLeaseExpires(FaultKind kind) {
    List<Long> durationsMillis = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new FleetRun(seed);
      var healthy = new ArrayList<>(run.fleet.getProcesses());
      NodeProcess failed = healthy.remove(seed % FleetRun.FLEET_SIZE);
      if (kind == FaultKind.CRASH) {
        run.fleet.endProcess(failed, /* silent= */ false);
      } else if (kind == FaultKind.PAUSE) {
        failed.getLoop().pause();
      } else {
        run.cutNodes(List.of(failed), healthy);
      }
      long startNanos = run.queue.getNowNanos();
      Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> healthy);
      run.queue.runUntil(pending::isEmpty, 10 * Nanos.SECOND);
      durationsMillis.add((run.queue.getNowNanos() - startNanos) / Nanos.MILLISECOND);
    }
    assertThat(durationsMillis).allMatch(millis -> millis < 2_000);
  }

  @Test
  void servesEveryCellWithinOneSecondThroughBrokenLink() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new FleetRun(seed);
      List<Optional<String>> incarnations = run.listIncarnations();
      List<NodeProcess> entry = List.of(run.fleet.getProcesses().getFirst());
      run.cutNodes(entry, List.of(run.fleet.getProcesses().getLast()));

      for (int round = 0; round < 3; round++) {
        Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> entry);
        run.queue.runFor(Nanos.SECOND);
        assertThat(pending).as("seed=%d round=%d", seed, round).isEmpty();
      }
      assertThat(run.listIncarnations()).isEqualTo(incarnations);
    }
  }

  /** The lost third of the fleet has the log's writer and standby, and targets of the drain. */
  @ParameterizedTest
  @ValueSource(longs = {20, 150, 400})
  void finishesDrainAndServesEveryCellAfterLossOfZone(long delayMillis) {
    var run = new FleetRun(delayMillis);
    var processes = new ArrayList<>(run.fleet.getProcesses());
    processes.sort(Comparator.comparing(process -> process.getIncarnation().orElseThrow()));
    NodeProcess draining = processes.removeLast();
    List<NodeProcess> survivors = processes.subList(2, processes.size());
    List<Optional<String>> incarnations =
        survivors.stream().map(NodeProcess::getIncarnation).toList();

    draining
        .getLoop()
        .submit(() -> draining.getLoop().observeFuture(draining.getNode().drain(), _ -> {}));
    run.queue.runFor(delayMillis * Nanos.MILLISECOND);
    processes.subList(0, 2).forEach(process -> run.fleet.endProcess(process, /* silent= */ true));
    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> survivors);
    run.queue.runFor(4 * Nanos.SECOND);

    assertThat(pending).isEmpty();
    assertThat(draining.getNode().getReport().ownedShards()).isEmpty();
    assertThat(survivors).map(NodeProcess::getIncarnation).isEqualTo(incarnations);
  }

  @Test
  void commitsInStandbyLogWhileWriterIsPaused() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertCommitsInStandbyLog(new FleetRun(seed));
    }
  }

  private static void assertCommitsInStandbyLog(FleetRun run) {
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
    run.queue.runFor(400 * Nanos.MILLISECOND);
    assertThat(run.countSegments(standby + "-1/")).isGreaterThan(standbyCount);
    // The first of several marks suffices. No takeover has finished by then, so the writer's own
    // cells remain.
    run.queue.runFor(100 * Nanos.MILLISECOND);
    assertThat(pending.size()).isBetween(1, cellCount / 4);
  }

  @Test
  void keepsFencedNodeUnreadyWhileItStutters() {
    var run = new FleetRun(0);
    NodeProcess stuttering = run.fleet.getProcesses().getFirst();
    for (int cycle = 0; cycle < 20; cycle++) {
      Runnable resume = stuttering.getLoop().pause();
      run.queue.runFor(700 * Nanos.MILLISECOND);
      resume.run();
      run.queue.runFor(300 * Nanos.MILLISECOND);
      if (cycle > 0) {
        assertThat(stuttering.isReady()).as("ready in cycle %d", cycle).isFalse();
      }
    }
    run.queue.runFor(3 * Nanos.SECOND);
    assertThat(stuttering.isReady()).isTrue();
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
}
