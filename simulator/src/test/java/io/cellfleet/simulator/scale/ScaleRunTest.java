package io.cellfleet.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ScaleRunTest {
  @BeforeAll
  static void captureCoreLog() {
    new LogSummary().captureLog();
  }

  @Test
  void keepsRequestsPerNodeFlatWhenTheFleetIsSixTimesLarger() {
    Measurements small = runAfterFormation(20, ScaleRun.Phase.STEADY);
    Measurements large = runAfterFormation(120, ScaleRun.Phase.STEADY);

    assertThat(large.storeWrites.getSum() / 6.0).isBetween(1.0, 1.1 * small.storeWrites.getSum());
    assertThat(large.storeReads.getSum() / 6.0).isBetween(1.0, 1.1 * small.storeReads.getSum());
    assertThat(large.peerCalls.getSum() / 6.0).isBetween(1.0, 1.1 * small.peerCalls.getSum());
  }

  /** A cost that is quadratic for the fleet would be four times as high per node. */
  @Test
  void keepsCostOfCrashesPerNodeFlatWhenTheFleetIsFourTimesLarger() {
    Map<String, Double> small = measureCrashCostsPerNode(30, /* shardDepth= */ 9);
    Map<String, Double> large = measureCrashCostsPerNode(120, /* shardDepth= */ 11);

    small.forEach((name, cost) -> assertThat(large.get(name)).as(name).isBetween(0.1, 1.6 * cost));
  }

  @Test
  void givesEqualFiguresWithAnyNumberOfThreads() {
    assertThat(deployWithThreads(3)).isEqualTo(deployWithThreads(1));
  }

  @Test
  void rejectsLostInventedAndDuplicateIncrements() {
    var counter = new CounterLoad.Counter();
    Consumer<Integer> concurrentIncrement = counter.startRequest(0, true);
    counter.startRequest(0, true).accept(1);
    Consumer<Integer> query = counter.startRequest(0, false);

    assertThatIllegalStateException().isThrownBy(() -> query.accept(0));
    assertThatIllegalStateException().isThrownBy(() -> query.accept(3));
    assertThatIllegalStateException().isThrownBy(() -> concurrentIncrement.accept(1));
  }

  private static Map<String, Double> measureCrashCostsPerNode(int nodeCount, int shardDepth) {
    var options = new ScaleOptions();
    options.nodeCount = nodeCount;
    options.shardDepth = shardDepth;
    options.requestRate = 5;
    options.quietSeconds = 1;
    var run = new ScaleRun(options);
    Measurements start = runPhase(run, ScaleRun.Phase.FORM);
    Measurements restart = runPhase(run, ScaleRun.Phase.CRASH_ALL);
    Measurements crash = runPhase(run, ScaleRun.Phase.CRASH_THIRD);
    return Maps.transformValues(
        Map.of(
            "lease reads of a start", start.storeReads.getSum("GET:leases"),
            "shard listings of a start", start.storeWrites.getSum("LIST:shards") + nodeCount,
            "lease reads of a restart", restart.storeReads.getSum("GET:leases"),
            "record reads of a restart", restart.storeReads.getSum("GET:shards"),
            "reads of a crash", crash.storeReads.getSum(),
            "statuses of a crash", crash.peerCalls.getSum("STATUS")),
        total -> (double) total / nodeCount);
  }

  private static Measurements runPhase(ScaleRun run, ScaleRun.Phase phase) {
    Measurements result = run.runPhase(phase);
    assertThat(result.timedOut).isFalse();
    assertThat(result.falseFenceCount).isZero();
    return result;
  }

  private static String deployWithThreads(int threadCount) {
    try (var pool = new ForkJoinPool(threadCount)) {
      return CompletableFuture.supplyAsync(() -> runAfterFormation(40, ScaleRun.Phase.DEPLOY), pool)
          .join()
          .formatReport();
    }
  }

  private static Measurements runAfterFormation(int nodeCount, ScaleRun.Phase phase) {
    var options = new ScaleOptions();
    options.nodeCount = nodeCount;
    options.requestRate = 10;
    options.steadySeconds = 45;
    options.maxUnavailable = 8;
    var run = new ScaleRun(options);
    runPhase(run, ScaleRun.Phase.FORM);
    Measurements result = runPhase(run, phase);
    assertThat(result.clientErrors.getSum()).isZero();
    return result;
  }
}
