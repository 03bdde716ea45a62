package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.spi.ExecutionResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationTest {
  private static final Duration SHORT = Duration.ofMillis(600);
  private static final Duration LONG = Duration.ofMinutes(5);

  private static Application application;

  @BeforeAll
  static void loadApplication(@TempDir Path directory) throws IOException {
    application =
        Application.load(List.of(TestJars.createJar(directory, FaultyCell.class.getName())));
    // Loads the classes of the request path, so that no short timeout includes that work.
    try (TestHost host = startHost(LONG, LONG)) {
      assertThat(host.callMethod("faulty/1/addEntry", "")).isEqualTo("{}");
    }
  }

  private static TestHost startHost(Duration runTimeout, Duration quarantineDuration) {
    return new TestHost(
        application, new ExecutionLimits(runTimeout, LONG, quarantineDuration, 256 << 20, 1000));
  }

  private static MemoryMeter createMeter() {
    return new MemoryMeter(MemoryState.EMPTY, new ResultBudget(ProcessMemory.createDefaultPlan()));
  }

  private static long countThreadsInCellCode() {
    return Thread.getAllStackTraces().values().stream()
        .filter(frames ->
            Stream.of(frames)
                .anyMatch(frame -> frame.getClassName().equals(FaultyCell.class.getName())))
        .count();
  }

  @AfterEach
  void waitUntilCellCodeStops() {
    await().until(() -> countThreadsInCellCode() == 0);
  }

  private static List<CompletableFuture<ExecutionResult>> submitRequests(
      TestHost host, String path, int count) {
    return Stream.generate(() -> host.submitRequest(path, "")).limit(count).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "throwException, CELL_FAILED cell_exception faulty.throwException threw java.io.IOException",
    "rejectCommand, :409",
    "returnNull, got null",
    "writeUntilRefused, TOO_LARGE cell_too_large",
    "writeInQuery, Only a @Command method can write"
  })
  void rollsBackWithoutQuarantine(String method, String expected) {
    try (TestHost host = startHost(LONG, LONG)) {
      assertThat(host.callMethod("faulty/1/" + method, "")).contains(expected);
      assertThat(host.callMethod("faulty/1/countEntries", "")).isEqualTo("{'count':0}");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "loopForever, cell_timeout",
    "streamForever, cell_timeout",
    "recurseExponentially, cell_timeout",
    "blockForever, cell_timeout",
    "suppressCancellation, cell_timeout",
    "overflowStack, cell_stack_overflow",
    "allocateForever, cell_memory_exceeded"
  })
  void stopsAndQuarantinesOnlyCellThatExceedsLimit(String method, String expectedCode) {
    try (TestHost host = startHost(expectedCode.equals("cell_timeout") ? SHORT : LONG, LONG)) {
      assertThat(host.callMethod("faulty/1/" + method, ""))
          .startsWith("CELL_FAILED " + expectedCode);
      waitUntilCellCodeStops();
      assertThat(host.callMethod("faulty/1/countEntries", ""))
          .startsWith("CELL_FAILED cell_quarantined")
          .contains(method);
      for (int count = 0; count < 10; count++) {
        assertThat(host.callMethod("faulty/2/addEntry", "")).isEqualTo("{}");
      }
    }
  }

  @Test
  void runsWaitingQueriesOfOneCellWhileEventLoopIsBusy() {
    var eventLoopTasks = new ArrayDeque<Runnable>();
    var results = new ConcurrentLinkedQueue<ExecutionResult>();
    var workers =
        new WorkerPool(
            eventLoopTasks::add,
            () ->
                new Bulkhead(
                    Bulkhead.Limits.create(new ResultBudget(1 << 20), ExecutionLimits.DEFAULT)),
            (_, result) -> results.add(result));
    var runner = new TransactionRunner(application, (_, _) -> {});
    CellRequest query =
        CellRequest.newBuilder().setType("faulty").setId("1").setMethod("countEntries").build();
    try {
      for (int count = 0; count < 100; count++) {
        workers.submitInvocation(
            new Invocation(runner::runMeteredTransaction, query, createMeter()));
      }
      eventLoopTasks.remove().run();

      await().until(() -> results.size() == 100);
      assertThat(results).map(TestHost::formatResult).containsOnly("{'count':0}");
    } finally {
      workers.stopWorkers();
    }
  }

  private static String fireAlarm(TestHost host, String path) {
    CellRequest request = host.createRequest(path, "").toBuilder().setAlarmName("alarm").build();
    return TestHost.formatResult(host.submitRequest(request).join());
  }

  private static String deliverMessage(TestHost host, String path) {
    CellRequest request =
        host.createRequest(path, "").toBuilder().setDelivery(Delivery.getDefaultInstance()).build();
    return TestHost.formatResult(host.submitRequest(request).join());
  }

  @ParameterizedTest
  @CsvSource({
    "loopInCommand, cell_timeout",
    "overflowStackInCommand, cell_stack_overflow",
    "allocateForever, cell_memory_exceeded"
  })
  void quarantinesOnlyHandlerThatExceedsLimit(String method, String expectedCode) {
    try (TestHost host = startHost(expectedCode.equals("cell_timeout") ? SHORT : LONG, LONG)) {
      assertThat(deliverMessage(host, "faulty/1/" + method)).contains(expectedCode);
      assertThat(deliverMessage(host, "faulty/1/" + method)).contains("cell_quarantined");
      assertThat(fireAlarm(host, "faulty/1/" + method)).contains("cell_quarantined");

      assertThat(deliverMessage(host, "faulty/1/addEntry")).isEqualTo("{}");
      assertThat(host.callMethod("faulty/1/addEntry", "")).isEqualTo("{}");
      assertThat(host.callMethod("faulty/1/countEntries", "")).isEqualTo("{'count':2}");

      assertThat(fireAlarm(host, "faulty/2/" + method)).contains(expectedCode);
      assertThat(host.callMethod("faulty/2/addEntry", "")).isEqualTo("{}");
    }
  }

  @Test
  void refusesHandlersOfQuarantinedCell() {
    try (TestHost host = startHost(LONG, LONG)) {
      assertThat(host.callMethod("faulty/1/overflowStack", "")).contains("cell_stack_overflow");
      assertThat(fireAlarm(host, "faulty/1/addEntry")).contains("cell_quarantined");
    }
  }

  @Test
  void handlerQuarantineExpiresOnlyAfterHandlerStops() {
    String path = "faulty/1/enterMonitorInCommand";
    try (TestHost host = startHost(SHORT, SHORT)) {
      synchronized (FaultyCell.MONITOR) {
        assertThat(fireAlarm(host, path)).contains("cell_timeout");
        Uninterruptibles.sleepUninterruptibly(SHORT.multipliedBy(2));
        assertThat(fireAlarm(host, path)).contains("cell_quarantined");
        assertThat(host.callMethod("faulty/1/addEntry", "")).isEqualTo("{}");
      }
      await().until(() -> fireAlarm(host, path).equals("{}"));
    }
  }

  @Test
  void servesOtherCellsWhileManyInvocationsHang() {
    List<CompletableFuture<ExecutionResult>> hanging = new ArrayList<>();
    try (TestHost host = startHost(LONG, LONG)) {
      hanging.addAll(submitRequests(host, "faulty/hot/blockForever", 500));
      hanging.addAll(submitRequests(host, "faulty/busy/loopForever", 2));
      for (int id = 0; id < 50; id++) {
        hanging.add(host.submitRequest("faulty/" + id + "/blockForever", ""));
      }
      assertThat(host.callMethod("faulty/other/addEntry", "")).isEqualTo("{}");
      assertThat(hanging).noneMatch(Future::isDone);
    }
    assertThat(hanging)
        .allSatisfy(
            future -> assertThat(TestHost.formatResult(future.join())).startsWith("UNAVAILABLE"));
  }

  @Test
  void answersAllConcurrentQueriesOfOneCell() {
    try (TestHost host = startHost(LONG, LONG)) {
      List<CompletableFuture<ExecutionResult>> queries;
      synchronized (FaultyCell.MONITOR) {
        queries = submitRequests(host, "faulty/1/enterMonitor", 1000);
        assertThat(host.callMethod("faulty/1/countEntries", "")).startsWith("OVERLOADED");
      }
      assertThat(queries)
          .allSatisfy(
              future -> assertThat(future.join()).isInstanceOf(ExecutionResult.Returned.class));
    }
  }

  @Test
  void refusesQueryThatWaitedTooLongWithoutQuarantine() {
    try (TestHost host =
        new TestHost(application, new ExecutionLimits(LONG, SHORT, LONG, 256 << 20, 1000))) {
      var queries = submitRequests(host, "faulty/1/blockForever", 20);
      assertThat(TestHost.formatResult(queries.getLast().join())).startsWith("OVERLOADED");
      assertThat(host.callMethod("faulty/1/addEntry", "")).isEqualTo("{}");
    }
  }

  @Test
  void quarantineExpiresOnlyAfterCellCodeStops() {
    try (TestHost host = startHost(SHORT, SHORT)) {
      synchronized (FaultyCell.MONITOR) {
        assertThat(host.callMethod("faulty/1/enterMonitor", "")).contains("cell_timeout");
        Uninterruptibles.sleepUninterruptibly(SHORT.multipliedBy(2));
        assertThat(host.callMethod("faulty/1/addEntry", "")).contains("cell_quarantined");
      }
      await().until(() -> host.callMethod("faulty/1/addEntry", "").equals("{}"));
    }
  }

  @Test
  void pauseLongerThanTimeoutDoesNotFailRunningInvocation() {
    try (TestHost host = startHost(Duration.ofSeconds(2), LONG)) {
      CompletableFuture<ExecutionResult> query;
      synchronized (FaultyCell.MONITOR) {
        query = host.submitRequest("faulty/1/enterMonitor", "");
        host.runOnEventLoop(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3)));
        Uninterruptibles.sleepUninterruptibly(Watchdog.TICK_INTERVAL.multipliedBy(5));
      }
      assertThat(query.join()).isInstanceOf(ExecutionResult.Returned.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 151", "100, 31", "400, 8", "60000, 151"})
  void countsLateTicksButNotPausesTowardsTimeout(long intervalMillis, int expectedTickCount) {
    CellRequest query =
        CellRequest.newBuilder().setType("faulty").setId("1").setMethod("blockForever").build();
    var invocation =
        new Invocation(
            new TransactionRunner(application, (_, _) -> {})::runMeteredTransaction,
            query,
            createMeter());
    var watchdog = new Watchdog(ExecutionLimits.DEFAULT);
    watchdog.addInvocation(invocation);
    new WorkerThread(invocation::runOnWorker).start();
    try {
      await().until(() -> countThreadsInCellCode() == 1);
      long intervalNanos = Duration.ofMillis(intervalMillis).toNanos();
      for (int index = 0; index < expectedTickCount; index++) {
        assertThat(watchdog.countTick(index * intervalNanos).violations()).isEmpty();
      }
      assertThat(watchdog.countTick(expectedTickCount * intervalNanos).violations())
          .containsOnlyKeys(invocation);
    } finally {
      invocation.cancelExecution();
    }
  }

  @Test
  void blamesOnlyTheCommandOfABatchThatLoops() {
    try (TestHost host = startHost(SHORT, LONG)) {
      CellRequest healthy = host.createRequest("faulty/1/addEntry", "");
      CellRequest looping = host.createRequest("faulty/1/loopInCommand", "");

      assertThat(host.callBatch(List.of(healthy, looping, healthy))).containsExactly("{}");
      waitUntilCellCodeStops();
      assertThat(host.callBatch(List.of(looping, healthy)))
          .singleElement()
          .asString()
          .startsWith("CELL_FAILED cell_timeout faulty.loopInCommand");
    }
  }
}
