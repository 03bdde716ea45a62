package io.cellfleet.server.warmup;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.TransactionRunner;
import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LatencyDistribution;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

final class WarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration UNLIMITED = Duration.ofDays(1);

  private static final LongAdder APPLICATION_CALLS = new LongAdder();

  @Cell("payment")
  record Payment(CellContext context) {
    record Charge(long cents) {
      Charge {
        APPLICATION_CALLS.increment();
      }
    }

    Payment {
      APPLICATION_CALLS.increment();
    }

    @Command
    public void chargeCard(Charge charge) {
      APPLICATION_CALLS.increment();
    }
  }

  private final Application application = Application.fromClasses(List.of(Payment.class));

  private final CompletableFuture<ThreadGroup> threadGroup = new CompletableFuture<>();

  @Test
  void runsOnlyItsOwnCellCodeUntilClosedAndThenEndsEveryThread() {
    APPLICATION_CALLS.reset();
    WarmUp warmUp = WarmUp.start(this::startStore, UNLIMITED);
    try (warmUp) {
      warmUp.preloadClasses(application);
      await().atMost(TIMEOUT).until(() -> warmUp.getAnswerCount() >= 5000);
      await().atMost(TIMEOUT).until(() -> warmUp.getEventCount() >= 10);
      assertThat(warmUp.getCompletion()).isNotDone();
      assertThat(listThreadNames()).contains("warm-up", "cell-worker");
    }

    assertThat(warmUp.getCompletion()).succeedsWithin(TIMEOUT);
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listThreadNames()).isEmpty());
    assertThat(APPLICATION_CALLS.sum()).isZero();
  }

  @Test
  void noSampleRequestFails() {
    Application samples = Application.fromClasses(List.of(SampleCell.class));
    var runner = new TransactionRunner(samples, (_, _) -> {});

    assertThat(samples.createSampleRequests(new SplittableRandom(1)))
        .map(request -> runner.runTransaction(request, CellState.EMPTY.data()))
        .isNotEmpty()
        .noneMatch(ExecutionResult.Failed.class::isInstance);
  }

  @Test
  void endsAtTimeoutWithoutBeingClosed() {
    WarmUp warmUp = WarmUp.start(this::startStore, Duration.ofMillis(100));

    assertThat(warmUp.getCompletion()).succeedsWithin(TIMEOUT);
  }

  @Test
  void startsNothingWithZeroTimeout() {
    assertThat(WarmUp.start(this::startStore, Duration.ZERO).getCompletion()).isDone();
    assertThat(threadGroup).isNotDone();
  }

  @Test
  void completesNormallyAfterFailure() {
    WarmUp.StoreFactory failingFactory =
        _ -> {
          throw new IOException("injected");
        };

    assertThat(WarmUp.start(failingFactory, UNLIMITED).getCompletion()).succeedsWithin(TIMEOUT);
  }

  private WarmUp.TemporaryStore startStore(String bucketName) throws IOException {
    threadGroup.complete(Thread.currentThread().getThreadGroup());
    LocalStore store =
        LocalStore.start(
            new LocalStoreConfig(
                ANY_PORT,
                bucketName,
                null,
                null,
                FaultSettings.NONE,
                LatencyDistribution.UNIFORM,
                0));
    return new WarmUp.TemporaryStore(store.getEndpoint(), store);
  }

  private List<String> listThreadNames() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> threadGroup.join().equals(thread.getThreadGroup()))
        .map(Thread::getName)
        .toList();
  }
}
