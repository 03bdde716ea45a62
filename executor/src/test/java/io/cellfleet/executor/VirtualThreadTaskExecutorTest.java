package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.TaskExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class VirtualThreadTaskExecutorTest {
  private static final Semaphore STUCK_TASKS = new Semaphore(0);

  @Cell("worker")
  record Worker(CellContext context) {
    @Command
    public void doNothing() {}

    @Task
    public static Empty sleepForever(Empty argument, TaskContext task) throws InterruptedException {
      Thread.sleep(Long.MAX_VALUE);
      return argument;
    }

    @Task
    public static Empty ignoreInterrupts(Empty argument, TaskContext task) {
      STUCK_TASKS.acquireUninterruptibly();
      return argument;
    }

    @Task
    public static Empty returnArgument(Empty argument, TaskContext task) {
      return argument;
    }
  }

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();

  private final Application application =
      Application.fromClasses(List.of(Worker.class)).withTaskConcurrency(2);
  private final TaskExecutor executor =
      new VirtualThreadTaskExecutor(() -> application, loop, loop);

  @Test
  void limitsMethodToHalfOfPermitsAndRevokesUnusedOnes() {
    assertThat(tryAcquirePermit("sleepForever")).isPresent();
    assertThat(tryAcquirePermit("sleepForever")).isEmpty();
    assertThat(tryAcquirePermit("ignoreInterrupts")).isPresent();
    assertThat(tryAcquirePermit("returnArgument")).isEmpty();

    CompletableFuture.runAsync(executor::interruptAttempts, loop).join();

    assertThat(tryAcquirePermit("sleepForever")).isPresent();
  }

  @Test
  void interruptsAttemptAtItsTimeout() {
    assertThat(runAttempt("sleepForever").getError())
        .isEqualTo("worker.sleepForever timed out after 1 ms");
    await().atMost(Duration.ofMinutes(1)).until(() -> tryAcquirePermit("sleepForever").isPresent());
  }

  @Test
  void keepsPermitOfAttemptThatIgnoresItsInterrupt() {
    assertThat(runAttempt("ignoreInterrupts").getError()).contains("timed out");
    assertThat(tryAcquirePermit("ignoreInterrupts")).isEmpty();

    STUCK_TASKS.release();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> tryAcquirePermit("ignoreInterrupts").isPresent());
  }

  private Optional<TaskExecutor.Permit> tryAcquirePermit(String method) {
    return CompletableFuture.supplyAsync(() -> executor.tryAcquirePermit("worker", method), loop)
        .join();
  }

  private TaskResult runAttempt(String method) {
    TaskExecutor.Permit permit = tryAcquirePermit(method).orElseThrow();
    return CompletableFuture.completedFuture(StoredTask.getDefaultInstance())
        .thenComposeAsync(task -> permit.runAttempt("id", task, Duration.ofMillis(1)), loop)
        .join();
  }
}
