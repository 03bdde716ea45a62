package io.cellfleet.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ScaleRunTest {
  @BeforeAll
  static void captureCoreLog() {
    new LogSummary().captureLog();
  }

  /** A cost that is quadratic for the fleet would be four times as high per node. */
  @Test
  void keepsCostsPerNodeFlatWhenTheFleetIsFourTimesLarger() {
    Map<String, Double> small = measureCostsPerNode(16, /* shardDepth= */ 8);
    Map<String, Double> large = measureCostsPerNode(64, /* shardDepth= */ 10);

    small.forEach((name, cost) ->
        assertThat(large.get(name))
            .as(name)
            .isBetween(0.1, (name.startsWith("steady") ? 1.1 : 1.6) * cost));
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

  private static Map<String, Double> measureCostsPerNode(int nodeCount, int shardDepth) {
    ScaleOptions options = createOptions(nodeCount, shardDepth);
    options.deployNodeCount = nodeCount / 8;
    options.maxUnavailable = nodeCount / 8;
    var run = new ScaleRun(options);
    Measurements start = runPhase(run, ScaleRun.Phase.FORM);
    Measurements deploy = runPhase(run, ScaleRun.Phase.DEPLOY);
    Measurements steady = runPhase(run, ScaleRun.Phase.STEADY);
    Measurements restart = runPhase(run, ScaleRun.Phase.CRASH_ALL);
    Measurements crash = runPhase(run, ScaleRun.Phase.CRASH_THIRD);
    assertThat(deploy.clientErrors.getSum() + steady.clientErrors.getSum()).isZero();
    // The requests of the shared logs do not depend on the fleet's size, and would hide the others.
    long logWriteCount =
        Stream.of("PUT:logs", "PUT:marks", "DELETE:logs")
            .mapToLong(steady.storeWrites::getSum)
            .sum();
    return Maps.transformValues(
        ImmutableMap.<String, Number>builder()
            .put("steady writes", (steady.storeWrites.getSum() - logWriteCount) / steady.seconds)
            .put("steady log writes", logWriteCount / steady.seconds)
            .put("steady reads", steady.storeReads.getSum() / steady.seconds)
            .put("steady calls", steady.peerCalls.getSum() / steady.seconds)
            .put("lease reads of a start", start.storeReads.getSum("GET:leases"))
            .put("shard listings of a start", start.storeWrites.getSum("LIST:shards") + nodeCount)
            .put("lease reads of a deploy", deploy.storeReads.getSum("GET:leases"))
            .put("lease reads of a restart", restart.storeReads.getSum("GET:leases"))
            .put("record reads of a restart", restart.storeReads.getSum("GET:shards"))
            .put("reads of a crash", crash.storeReads.getSum())
            .put("statuses of a crash", crash.peerCalls.getSum("STATUS"))
            .buildOrThrow(),
        total -> total.doubleValue() / nodeCount);
  }

  private static ScaleOptions createOptions(int nodeCount, int shardDepth) {
    var options = new ScaleOptions();
    options.nodeCount = nodeCount;
    options.shardDepth = shardDepth;
    options.requestRate = 5;
    options.steadySeconds = 8;
    options.quietSeconds = 1;
    return options;
  }

  private static Measurements runPhase(ScaleRun run, ScaleRun.Phase phase) {
    Measurements result = run.runPhase(phase);
    assertThat(result.timedOut).isFalse();
    assertThat(result.falseFenceCount).isZero();
    return result;
  }

  /** A broadcast to this many nodes runs them in parallel. */
  private static String deployWithThreads(int threadCount) {
    ScaleOptions options = createOptions(40, /* shardDepth= */ 9);
    options.deployNodeCount = 4;
    options.maxUnavailable = 4;
    var run = new ScaleRun(options);
    try (var pool = new ForkJoinPool(threadCount)) {
      return CompletableFuture.supplyAsync(
              () ->
                  runPhase(run, ScaleRun.Phase.FORM).formatReport()
                      + runPhase(run, ScaleRun.Phase.DEPLOY).formatReport(),
              pool)
          .join();
    }
  }
}
