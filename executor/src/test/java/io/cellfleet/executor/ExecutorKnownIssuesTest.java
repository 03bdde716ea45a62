package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.Query;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.ExecutionResult;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The executor's entries in docs/known-issues.md. A failed precondition is never an {@link
 * AssertionError}.
 */
@Isolated("One test occupies every carrier of the JVM's virtual threads")
@Timeout(180)
class ExecutorKnownIssuesTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final ExecutionLimits LONG_LIMITS =
      new ExecutionLimits(LONG, LONG, LONG, 256 << 20, 1_000);

  private static final AtomicInteger COMPUTING_TASK_COUNT = new AtomicInteger();
  private static final AtomicBoolean TASKS_MAY_END = new AtomicBoolean();
  private static final AtomicInteger SLOW_RUN_COUNT = new AtomicInteger();
  private static final AtomicInteger ACTIVE_SLOW_RUN_COUNT = new AtomicInteger();
  private static final CountDownLatch SLOW_RUN_MAY_END = new CountDownLatch(1);

  @Cell("worker")
  public record Worker(CellContext context) {
    public record Text(String text) {}

    public record Booking(long number, Instant start, Instant end) {}

    public record Bookings(List<Booking> bookings) {}

    @Command
    public void doNothing() {}

    @Command
    public void runSlowly() throws InterruptedException {
      ACTIVE_SLOW_RUN_COUNT.incrementAndGet();
      SLOW_RUN_COUNT.incrementAndGet();
      try {
        SLOW_RUN_MAY_END.await();
      } finally {
        ACTIVE_SLOW_RUN_COUNT.decrementAndGet();
      }
    }

    @Command
    public void logAndFail() {
      context.getLogger().log(Level.INFO, "event");
      throw new InvalidArgumentException("invalid");
    }

    @Query
    public Bookings listBookings() {
      Instant start = Instant.parse("2030-01-01T00:00:00Z");
      return new Bookings(
          IntStream.range(0, 10_000)
              .mapToObj(
                  index -> new Booking(index, start.plusSeconds(index), start.plusSeconds(index)))
              .toList());
    }

    @Query
    public Text countBookings() {
      return new Text(Integer.toString(listBookings().bookings().size()));
    }

    @Task
    public static Text computeUntilReleased(Text argument, TaskContext task) {
      COMPUTING_TASK_COUNT.incrementAndGet();
      while (!TASKS_MAY_END.get()) {
        Thread.onSpinWait();
      }
      return argument;
    }

    @Task
    public static Text returnArgument(Text argument, TaskContext task) {
      return argument;
    }
  }

  private final Application application = Application.fromClasses(List.of(Worker.class));
  private final ResultBudget budget = new ResultBudget(100 << 20);

  @Test
  @ExpectedToFail(
      value = "KI-54: A task's NoClassDefFoundError does not reload the application",
      withExceptions = AssertionError.class)
  void runsTaskAfterAttemptHasTimedOutInInitializer(@TempDir Path directory)
      throws IOException, InterruptedException {
    Application loaded =
        Application.load(
            List.of(TestJars.createJar(directory, SlowInitializerCell.class.getName())));
    loaded.preloadClasses(() -> false);
    try (var host = new TestHost(loaded, LONG_LIMITS)) {
      System.setProperty(SlowInitializerCell.BLOCKING_PROPERTY, "true");
      TaskResult result =
          startAttempt(host, "slow-initializer", "getToken", Duration.ofMillis(100)).join();
      checkState(result.getError().contains("timed out"), result);
      await()
          .atMost(LONG)
          .until(() -> System.getProperty(SlowInitializerCell.BLOCKING_PROPERTY) == null);

      for (int retryCount = 0; retryCount < 10 && result.hasError(); retryCount++) {
        Thread.sleep(100);
        result = startAttempt(host, "slow-initializer", "getToken", LONG).join();
      }

      assertThat(result.getError()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "KI-55: The watchdog counts elapsed time, not the CPU time of a runnable call",
      withExceptions = AssertionError.class)
  void chargesNoTimeoutToCallThatWaitsForProcessor() throws InterruptedException {
    var isStarted = new CountDownLatch(1);
    var mayEnd = new AtomicBoolean();
    var invocation =
        new Invocation(
            (_, _) -> {
              isStarted.countDown();
              while (!mayEnd.get()) {
                Thread.onSpinWait();
              }
              return new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
            },
            createRequest("doNothing", /* isCommand= */ true),
            new MemoryMeter(MemoryState.EMPTY, budget));
    var watchdog = new Watchdog(ExecutionLimits.DEFAULT);
    watchdog.addInvocation(invocation);
    new WorkerThread(invocation::runOnWorker).start();
    isStarted.await();

    // The ticks span 4 s of virtual time, in which the runnable worker gets almost no CPU time.
    List<ExecutionResult> violations = new ArrayList<>();
    try {
      for (int index = 0; index < 200; index++) {
        long nowNanos = index * Watchdog.TICK_INTERVAL.toNanos();
        violations.addAll(watchdog.countTick(nowNanos).violations().values());
      }
    } finally {
      mayEnd.set(true);
    }

    assertThat(violations.stream().map(TestHost::formatResult).distinct())
        .noneMatch(result -> result.contains("cell_timeout"));
  }

  @Test
  @ExpectedToFail(
      value = "KI-55: An attempt's timeout starts before its virtual thread has a carrier",
      withExceptions = AssertionError.class)
  void runsShortTaskWhileOtherTasksComputeOnEveryProcessor() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    // The surplus tasks take any carrier that the scheduler has added for an earlier test.
    int taskCount = processorCount + 8;
    // The executor grants no second permit while garbage fills the heap.
    System.gc();
    try (var host = new TestHost(application.withTaskConcurrency(2 * taskCount), LONG_LIMITS)) {
      List<CompletableFuture<TaskResult>> computations =
          IntStream.range(0, taskCount)
              .mapToObj(_ -> startAttempt(host, "worker", "computeUntilReleased", LONG))
              .toList();
      try {
        await().atMost(LONG).until(() -> COMPUTING_TASK_COUNT.get() >= processorCount);

        TaskResult result =
            startAttempt(host, "worker", "returnArgument", Duration.ofMillis(200)).join();

        assertThat(result.getError()).isEmpty();
      } finally {
        TASKS_MAY_END.set(true);
        computations.forEach(CompletableFuture::join);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "KI-55: The watchdog answers a batch while its slow command continues",
      withExceptions = AssertionError.class)
  void runsSlowCommandOfBatchOnlyOnceAtATime() {
    try (var host = new TestHost(application, LONG_LIMITS)) {
      CellRequest slowCommand = createRequest("runSlowly", /* isCommand= */ true);
      try {
        List<String> results =
            host.callBatch(List.of(createRequest("doNothing", /* isCommand= */ true), slowCommand));
        checkState(results.size() == 1, results);

        // The core starts a command for which the batch has no result again.
        var _ = host.submitRequest(slowCommand);
        await().atMost(LONG).until(() -> SLOW_RUN_COUNT.get() > 1);

        assertThat(ACTIVE_SLOW_RUN_COUNT).hasValue(1);
      } finally {
        SLOW_RUN_MAY_END.countDown();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "KI-56: A result is encoded outside the meter that exempts the runtime's garbage",
      withExceptions = AssertionError.class)
  void countsNoGarbageOfResultEncodingAgainstAllocationLimit() {
    // The result has under 1 MB.
    long limitBytes = 8 << 20;
    // The first call also loads classes.
    measureCountedBytes("countBookings");
    checkState(measureCountedBytes("countBookings") < limitBytes, "The method exceeds the limit");

    assertThat(measureCountedBytes("listBookings")).isLessThan(limitBytes);
  }

  @Test
  @ExpectedToFail(
      value = "KI-67: A batch writes the events of a failed command that it then runs again",
      withExceptions = AssertionError.class)
  void logsOnceForCommandThatFailsBehindAnother() {
    List<String> messages = new ArrayList<>();
    TransactionRunner runner =
        createRunner(
            application.withLogSink(
                new CellLogSink() {
                  @Override
                  public boolean isLoggable(Level level) {
                    return true;
                  }

                  @Override
                  public void writeEvent(Event event) {
                    messages.add(event.message());
                  }
                }));
    List<CellRequest> commands =
        List.of(
            createRequest("doNothing", /* isCommand= */ true),
            createRequest("logAndFail", /* isCommand= */ true));

    // As the core does, start a new batch with the commands that have no result.
    while (!commands.isEmpty()) {
      var sequence = new RecordingSequence(commands);
      var batch = new CommandBatch(runner, sequence, budget);
      ExecutionResult firstResult =
          batch.runMethod(commands.getFirst(), new MemoryMeter(sequence.getState(), budget));
      batch.runContinuation(firstResult);
      commands = commands.subList(sequence.listResults(firstResult).size(), commands.size());
    }

    checkState(!messages.isEmpty(), "The command has logged nothing");
    assertThat(messages).containsExactly("event");
  }

  /** Returns what the watchdog would compare with the allocation limit at the end of a query. */
  private long measureCountedBytes(String method) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    TransactionRunner runner = createRunner(application);
    var meter = new MemoryMeter(MemoryState.EMPTY, budget);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    ExecutionResult result =
        runner.runMeteredTransaction(createRequest(method, /* isCommand= */ false), meter);
    checkState(result instanceof ExecutionResult.Returned, result);
    return meter
        .getAccessMeter()
        .computeCountedBytes(threads.getCurrentThreadAllocatedBytes(), initialBytes);
  }

  private static TransactionRunner createRunner(Application application) {
    return new TransactionRunner(application, new SchemaGuard(), (_, _) -> {});
  }

  private static CellRequest createRequest(String method, boolean isCommand) {
    return CellRequest.newBuilder()
        .setType("worker")
        .setId("id")
        .setMethod(method)
        .setCommand(isCommand)
        .build();
  }

  private static CompletableFuture<TaskResult> startAttempt(
      TestHost host, String type, String method, Duration timeout) {
    StoredTask task =
        StoredTask.newBuilder()
            .setMethod(method)
            .setArgument(ByteString.copyFromUtf8("{\"text\":\"\"}"))
            .build();
    var result = new AtomicReference<CompletableFuture<TaskResult>>();
    host.runOnEventLoop(() ->
        result.set(
            host.executor
                .getTaskExecutor()
                .tryAcquirePermit(type, method)
                .orElseThrow()
                .runAttempt("id", task, timeout)));
    return result.get();
  }
}
