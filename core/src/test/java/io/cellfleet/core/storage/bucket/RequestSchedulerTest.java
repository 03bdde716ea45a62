package io.cellfleet.core.storage.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
  private static final Duration LATENCY = Duration.ofMillis(50);
  private static final int STORE_RATE = 100;

  private final TestEnvironment environment = new TestEnvironment(1);
  private final RequestScheduler scheduler = new RequestScheduler(environment.scope);
  private final Multiset<Priority> successes = EnumMultiset.create(Priority.class);
  private int throttledCount;
  private int storeTokens;
  private long linkFreeNanos;
  private long maxLinkDelayNanos;
  private boolean storeThrottles = true;

  @Test
  void startsLeaseRequestAtOnceUnderThrottling() {
    saturateStore();
    assertThat(
            scheduler.submit(Priority.LEASE, 0, () -> completedFuture(new StoreResult.Stored(""))))
        .isCompleted();
  }

  @Test
  void favorsCommitsAndStarvesNoClassUnderThrottling() {
    saturateStore();
    // Every fourth token goes to the oldest request, and the others to the most urgent class.
    assertThat((double) successes.count(Priority.COMMIT) / successes.size())
        .isBetween(0.745, 0.755);
    assertThat(successes.elementSet()).containsExactlyElementsOf(listRateLimitedPriorities());
  }

  @Test
  void backsOffToTheStoreRateAndRecoversWhenThrottlingEnds() {
    saturateStore();
    assertThat(scheduler.isThrottled()).isTrue();
    assertThat(successes.size()).isGreaterThan(60 * STORE_RATE * 2 / 3);
    assertThat(throttledCount).isLessThan(successes.size() / 10);

    storeThrottles = false;
    environment.loop.runFor(Duration.ofSeconds(30));
    assertThat(scheduler.isThrottled()).isFalse();
  }

  @Test
  void boundsRequestsInFlightPerClass() {
    var response = new CompletableFuture<StoreResult>();
    for (int index = 0; index < Priority.RESTORE.maxInFlight; index++) {
      environment.scope.spawn(scheduler.submit(Priority.RESTORE, 0, () -> response));
    }
    StoreResult result = new StoreResult.NotFound();
    CompletableFuture<StoreResult> queued =
        scheduler.submit(Priority.RESTORE, 0, () -> completedFuture(result));

    assertThat(scheduler.submit(Priority.PREFETCH, 0, () -> completedFuture(result))).isCompleted();
    assertThat(queued).isNotDone();
    response.complete(result);
    assertThat(queued).isCompleted();
  }

  @Test
  void keepsQueueOfSlowLinkBelowTheLeaseTimeout() {
    // Unlimited, these transfers would queue for 6.4 s.
    IntStream.range(0, Priority.COMMIT.maxInFlight).forEach(_ -> transferRepeatedly());
    environment.loop.runFor(Duration.ofSeconds(20));
    maxLinkDelayNanos = 0;
    successes.clear();
    environment.loop.runFor(Duration.ofMinutes(1));

    assertThat(Duration.ofNanos(maxLinkDelayNanos)).isLessThan(Duration.ofSeconds(1));
    assertThat(successes.size()).isGreaterThan(540);
  }

  /** Sends 256 KiB at a time over a link that needs 100 ms for each. */
  private void transferRepeatedly() {
    environment.scope.spawn(
        scheduler
            .submit(
                Priority.COMMIT,
                256 << 10,
                () -> {
                  long nowNanos = environment.scope.readNanos();
                  linkFreeNanos =
                      Math.max(linkFreeNanos, nowNanos) + Duration.ofMillis(100).toNanos();
                  maxLinkDelayNanos = Math.max(maxLinkDelayNanos, linkFreeNanos - nowNanos);
                  return environment
                      .scope
                      .sleep(Duration.ofNanos(linkFreeNanos - nowNanos))
                      .thenApply(_ -> new StoreResult.Stored(""));
                })
            .thenRun(() -> {
              successes.add(Priority.COMMIT);
              transferRepeatedly();
            }));
  }

  /** Offers far more than the store's rate, and counts the results of the second minute. */
  private void saturateStore() {
    environment.scope.repeat(
        Duration.ofSeconds(1).dividedBy(STORE_RATE),
        () -> storeTokens = Math.min(storeTokens + 1, 10));
    for (Priority priority : listRateLimitedPriorities()) {
      IntStream.range(0, 20).forEach(_ -> submitRepeatedly(priority));
    }
    environment.loop.runFor(Duration.ofMinutes(1));
    successes.clear();
    throttledCount = 0;
    environment.loop.runFor(Duration.ofMinutes(1));
  }

  private void submitRepeatedly(Priority priority) {
    environment.scope.spawn(
        scheduler
            .submit(
                priority,
                0,
                () -> environment.scope.sleep(LATENCY).thenApply(_ -> answerRequest(priority)))
            .thenRun(() -> submitRepeatedly(priority)));
  }

  private StoreResult answerRequest(Priority priority) {
    if (storeThrottles && storeTokens == 0) {
      throttledCount++;
      scheduler.recordThrottle();
      return new StoreResult.Throttled();
    }
    storeTokens--;
    successes.add(priority);
    return new StoreResult.Stored("");
  }

  private static List<Priority> listRateLimitedPriorities() {
    return Arrays.stream(Priority.values()).filter(priority -> priority.rateLimited).toList();
  }
}
