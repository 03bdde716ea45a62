package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.core.spi.ExecutionResult;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the values that methods build before they can reserve memory for them. */
class LargeValueTest {
  private static final int VALUE_BYTES = 2 << 20;
  private static final int CALL_COUNT = 12;
  private static final AtomicLong HELD_BYTES = new AtomicLong();
  private static final AtomicLong PEAK_BYTES = new AtomicLong();
  private static final CyclicBarrier ALL_CALLS = new CyclicBarrier(CALL_COUNT);

  private static final Semaphore RELEASES = new Semaphore(0);

  @Cell("report")
  record Report(CellContext context) {
    record Text(String text) {}

    record Options(boolean waits) {}

    @Command
    public Text returnText() throws InterruptedException {
      return buildText();
    }

    @Query
    public Text queryText() throws InterruptedException {
      return buildText();
    }

    @Query
    public Text queryTextAfterRelease(Options options) throws InterruptedException {
      if (options.waits()) {
        RELEASES.acquire();
      }
      return new Text("x".repeat(VALUE_BYTES));
    }

    @Command
    public void storeText() throws InterruptedException {
      context.openValue("text", String.class, "").set(buildText().text());
    }

    @Query
    public Text readText(Options options) throws Exception {
      if (options.waits()) {
        ALL_CALLS.await();
      }
      return new Text(context.openValue("text", String.class, "").get());
    }

    /** Takes several ticks, as on a node that is short of memory, so the pool adds workers. */
    private static Text buildText() throws InterruptedException {
      var text = new Text("x".repeat(VALUE_BYTES));
      PEAK_BYTES.accumulateAndGet(HELD_BYTES.addAndGet(VALUE_BYTES), Math::max);
      try {
        Thread.sleep(100);
      } finally {
        HELD_BYTES.addAndGet(-VALUE_BYTES);
      }
      return text;
    }
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private TestHost host = createHost(TIMEOUT);

  @BeforeEach
  void resetPeak() {
    await().until(() -> HELD_BYTES.get() == 0);
    PEAK_BYTES.set(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"returnText", "queryText", "storeText"})
  void buildsTwoLargeValuesAtATime(String method) {
    host.callMethod("report/first/" + method, "");

    expectResults(submitCalls(method, ""));

    assertThat(PEAK_BYTES.get()).isBetween(1L * VALUE_BYTES, 2L * VALUE_BYTES);
  }

  @Test
  void limitsMethodWhoseResultWasRefusedAtItsFirstBytes() {
    host.close();
    host = createHost(Duration.ofMillis(700));
    var _ =
        IntStream.of(1 << 20, 1 << 10)
            .boxed()
            .flatMap(bytes ->
                Stream.generate(() -> host.budget.tryReserve(bytes)).takeWhile(Objects::nonNull))
            .toList();
    assertThat(host.callMethod("report/first/returnText", "")).startsWith("OVERLOADED");

    submitCalls("returnText", "").forEach(CompletableFuture::join);

    assertThat(PEAK_BYTES.get()).isBetween(1L * VALUE_BYTES, 2L * VALUE_BYTES);
  }

  @Test
  void slowCellDoesNotExcludeOtherCells() {
    host.callMethod("report/first/queryTextAfterRelease", "waits=false");
    List<CompletableFuture<ExecutionResult>> slowCalls =
        Stream.generate(() -> host.submitRequest("report/slow/queryTextAfterRelease", "waits=true"))
            .limit(4)
            .toList();
    try {
      await().until(() -> RELEASES.getQueueLength() == slowCalls.size());

      assertThat(host.callMethod("report/other/queryTextAfterRelease", "waits=false"))
          .hasSizeGreaterThan(VALUE_BYTES);
    } finally {
      RELEASES.release(slowCalls.size());
    }
    expectResults(slowCalls);
  }

  @Test
  void twoSlowCellsDoNotExcludeOtherCells() {
    host.close();
    host = createHost(Duration.ofSeconds(3));
    String firstResult = host.callMethod("report/first/queryTextAfterRelease", "waits=false");
    checkState(firstResult.length() > VALUE_BYTES, "The first call returned %s", firstResult);
    List<CompletableFuture<ExecutionResult>> slowCalls =
        Stream.of("slow1", "slow2")
            .map(id -> host.submitRequest("report/" + id + "/queryTextAfterRelease", "waits=true"))
            .toList();
    try {
      await().until(() -> RELEASES.getQueueLength() == slowCalls.size());

      assertThat(host.callMethod("report/other/queryTextAfterRelease", "waits=false"))
          .doesNotStartWith("OVERLOADED");
    } finally {
      releaseCalls(slowCalls);
    }
  }

  @Test
  void doesNotLimitMethodThatReturnsStoredState() {
    host.callMethod("report/first/storeText", "");
    assertThat(host.callMethod("report/first/readText", "waits=false"))
        .hasSizeGreaterThan(VALUE_BYTES);

    expectResults(submitCalls("readText", "waits=true"));
  }

  @Test
  void recordedResultKeepsItsCopiesReservedUntilItIsAnswered() {
    ExecutionResult result = host.submitRequest("report/first/returnText", "").join();
    await().until(() -> host.budget.getReservedBytes() == 0);
    var response = new CompletableFuture<Void>();

    host.runOnEventLoop(() -> host.executor.retainRecordedResult(result, response));

    assertThat(host.budget.getReservedBytes()).isGreaterThan(3L * VALUE_BYTES);
    response.complete(null);
    await().until(() -> host.budget.getReservedBytes() == 0);
  }

  @Test
  void retainedResultIncludesItsWrites() {
    ExecutionResult result = host.submitRequest("report/first/storeText", "").join();
    await().until(() -> host.budget.getReservedBytes() == 0);

    host.runOnEventLoop(() -> host.executor.retainResult(result, new CompletableFuture<>()));

    assertThat(host.budget.getReservedBytes()).isGreaterThan(VALUE_BYTES);
  }

  private static TestHost createHost(Duration queueTimeout) {
    return new TestHost(
        Application.fromClasses(List.of(Report.class)),
        new ExecutionLimits(TIMEOUT, queueTimeout, TIMEOUT, Long.MAX_VALUE, 1_000));
  }

  private List<CompletableFuture<ExecutionResult>> submitCalls(String method, String argument) {
    return IntStream.range(0, CALL_COUNT)
        .mapToObj(index -> host.submitRequest("report/" + index + "/" + method, argument))
        .toList();
  }

  /** A call that is still queued, or that the budget repeats, needs a permit too. */
  private static void releaseCalls(List<CompletableFuture<ExecutionResult>> calls) {
    RELEASES.release(1_000);
    calls.forEach(CompletableFuture::join);
    RELEASES.drainPermits();
  }

  private static void expectResults(List<CompletableFuture<ExecutionResult>> calls) {
    assertThat(calls).allMatch(call -> call.join() instanceof ExecutionResult.Returned);
  }
}
