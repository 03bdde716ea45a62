package io.cellfleet.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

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
    assertThat(run.runPhase(ScaleRun.Phase.FORM).timedOut).isFalse();
    Measurements result = run.runPhase(phase);
    assertThat(result.timedOut).isFalse();
    assertThat(result.clientErrors.getSum()).isZero();
    assertThat(result.falseFenceCount).isZero();
    return result;
  }
}
