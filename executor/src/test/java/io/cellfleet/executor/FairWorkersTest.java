package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.core.spi.ExecutionResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One tenant's commands occupy every worker that their method may use, and hundreds more wait. */
class FairWorkersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int NOISY_CALL_COUNT = 600;
  private static final Semaphore FINISH_PERMITS = new Semaphore(0);
  private static final AtomicInteger STARTED_COUNT = new AtomicInteger();

  @Cell("job")
  public static final class Job {
    record Options(boolean blocks) {}

    Job(CellContext context) {}

    @Command
    public void run(Options options) {
      STARTED_COUNT.incrementAndGet();
      if (options.blocks()) {
        FINISH_PERMITS.acquireUninterruptibly();
      }
    }
  }

  private final TestHost host =
      new TestHost(
          Application.fromClasses(List.of(Job.class)),
          new ExecutionLimits(TIMEOUT, TIMEOUT, TIMEOUT, 256 << 20, 2 * NOISY_CALL_COUNT));

  @AfterEach
  void stopHost() {
    FINISH_PERMITS.release(NOISY_CALL_COUNT);
    host.close();
  }

  @Test
  void startsOtherTenantsCommandBeforeBacklog() {
    for (int index = 0; index < NOISY_CALL_COUNT; index++) {
      var _ = submitCommand("noisy" + index, /* tenantHash= */ 1, /* blocks= */ true);
    }
    await().atMost(TIMEOUT).until(() -> STARTED_COUNT.get() == Bulkhead.MAX_WORKERS_PER_METHOD);

    CompletableFuture<ExecutionResult> quiet =
        submitCommand("quiet", /* tenantHash= */ 2, /* blocks= */ false);
    // Each poll lets one noisy command finish, far fewer than those that arrived first.
    await()
        .atMost(TIMEOUT)
        .until(() -> {
          FINISH_PERMITS.release();
          return quiet.isDone();
        });

    assertThat(TestHost.formatResult(quiet.join())).isEqualTo("{}");
    assertThat(STARTED_COUNT).hasValueLessThan(NOISY_CALL_COUNT);
  }

  private CompletableFuture<ExecutionResult> submitCommand(
      String id, int tenantHash, boolean blocks) {
    return host.submitRequest(
        host
            .createRequest("job/%s/run".formatted(id), "{'blocks':%s}".formatted(blocks))
            .toBuilder()
            .setTenantHash(tenantHash)
            .build());
  }
}
