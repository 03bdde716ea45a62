package io.cellfleet.server.eventloop;

import static io.cellfleet.server.eventloop.OverloadShedder.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.server.eventloop.AdmissionQueue.Source;
import io.cellfleet.server.eventloop.OverloadShedder.Permit;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on simulated time, with an event loop that can start 10 requests per millisecond. */
final class AdmissionQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int NOISY_TENANT = -1;
  private static final long START_COST_NANOS = MILLISECOND / 10;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> startDelaysNanos = new ArrayList<>();
  private final List<Source> refusals = new ArrayList<>();
  private final Set<Integer> refusedTenants = new HashSet<>();
  private final Queue<Permit> permits = new ArrayDeque<>();
  private Runnable noise = () -> {};
  private int tenantCount;
  private long nowNanos;
  private long startCostNanos = START_COST_NANOS;
  private long reportedDelayNanos;
  private boolean checksFullness;
  private int earlyRefusalCount;
  private final AdmissionQueue queue =
      new AdmissionQueue(
          new Scheduler() {
            @Override
            public Timer schedule(Duration delay, Runnable task) {
              tasks.add(task);
              return () -> {};
            }

            @Override
            public <T> CompletableFuture<T> compute(Supplier<T> work) {
              throw new UnsupportedOperationException();
            }
          },
          () -> nowNanos,
          /* shedsLoad= */ true,
          delayNanos -> reportedDelayNanos = delayNanos);

  @Test
  void absorbsBurstAndYieldsToOtherTasks() {
    for (int index = 0; index < 2500; index++) {
      submitRequest(Source.CLIENT);
    }

    tasks.remove().run();
    assertThat(startDelaysNanos).hasSize(10);

    offerLoad(0, 0, 1000);
    assertThat(startDelaysNanos).hasSize(2500);
    assertThat(reportedDelayNanos).isEqualTo(249 * MILLISECOND);
  }

  @Test
  void servesLightLoadOfColdJvmOnBusyMachine() {
    startCostNanos = 5 * MILLISECOND;
    for (int index = 0; index < 40; index++) {
      submitRequest(Source.CLIENT);
    }
    nowNanos += 1_500 * MILLISECOND;

    while (!tasks.isEmpty()) {
      tasks.remove().run();
      nowNanos += 200 * MILLISECOND;
    }

    assertThat(startDelaysNanos).hasSize(40);
  }

  @Test
  void servesShortQueueAfterStallUpToQueueTimeout() {
    submitRequest(Source.CLIENT);
    nowNanos += 200 * MILLISECOND;
    for (int index = 0; index < 400; index++) {
      submitRequest(Source.CLIENT);
    }
    nowNanos += 900 * MILLISECOND;

    offerLoad(0, 0, 1000);
    assertThat(refusals).hasSize(1);
    assertThat(startDelaysNanos).hasSize(400);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 40})
  void servesCapacityWithShortDelayDuringOverloadAndThenRecovers(int requestsPerMillisecond) {
    offerLoad(requestsPerMillisecond, 0, 3000);
    assertThat(startDelaysNanos.size()).isBetween(29_900, 30_000);
    assertThat(startDelaysNanos.getLast())
        .isLessThanOrEqualTo(AdmissionQueue.MAX_STANDING_DELAY.toNanos() + MILLISECOND);

    offerLoad(8, 0, 200);
    refusals.clear();
    offerLoad(8, 0, 1000);
    assertThat(refusals).isEmpty();
    assertThat(startDelaysNanos.getLast()).isLessThan(5 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 40})
  void predictsEveryRefusalOfStandingQueueAndThenRecovers(int requestsPerMillisecond) {
    checksFullness = true;
    offerLoad(requestsPerMillisecond, 0, 2000);
    refusals.clear();
    startDelaysNanos.clear();

    offerLoad(requestsPerMillisecond, 0, 1000);
    assertThat(refusals).isEmpty();
    assertThat(startDelaysNanos).hasSize(10_000);

    offerLoad(8, 0, 500);
    earlyRefusalCount = 0;
    offerLoad(2500, 0, 1);
    offerLoad(0, 0, 1000);
    assertThat(earlyRefusalCount).isZero();
    assertThat(refusals).isEmpty();
  }

  @Test
  void standingQueueRefusesForwardedRequestsOnlyIfTheyAloneExceedCapacity() {
    offerLoad(8, 8, 2000);
    refusals.clear();
    offerLoad(8, 8, 1000);
    assertThat(refusals).isNotEmpty().doesNotContain(Source.PEER);

    offerLoad(0, 20, 1000);
    assertThat(refusals).contains(Source.PEER);
  }

  @ParameterizedTest
  @EnumSource(Source.class)
  void delaysAndRefusesOnlyNoisyTenant(Source source) {
    checksFullness = true;
    noise = () -> IntStream.range(0, 40).forEach(_ -> submitRequest(source, NOISY_TENANT));

    offerLoad(1, 1, 3000);

    assertThat(refusedTenants).containsExactly(NOISY_TENANT);
    assertThat(Collections.max(startDelaysNanos)).isLessThan(10 * MILLISECOND);
    assertThat(queue.isFull(/* tenantHash= */ 0, /* isRetry= */ true)).isFalse();
    assertThat(permits.size()).isBetween(29_900, 30_100);
  }

  @ParameterizedTest
  @EnumSource(Source.class)
  void startsOtherSourceBesideNoisyTenantWithoutDelay(Source noisySource) {
    checksFullness = true;
    noise = () -> IntStream.range(0, 40).forEach(_ -> submitRequest(noisySource, NOISY_TENANT));

    offerLoad(noisySource == Source.PEER ? 1 : 0, noisySource == Source.PEER ? 0 : 1, 3000);

    assertThat(refusedTenants).containsExactly(NOISY_TENANT);
    assertThat(Collections.max(startDelaysNanos)).isLessThan(10 * MILLISECOND);
  }

  /** The I/O loops read 2,000 requests before a late timer shows the overload. */
  @Test
  void startsEveryRequestThatPassedTheSocketWhileTimersAreLate() {
    checksFullness = true;
    startCostNanos = MILLISECOND;
    IntStream.range(0, 2_000).forEach(_ -> submitRequest(Source.CLIENT));
    reportLateTimers();

    for (int index = 0; index < 500; index++) {
      offerLoad(2, 0, 10);
      permits.forEach(Permit::release);
      permits.clear();
    }

    assertThat(refusals).isEmpty();
    assertThat(startDelaysNanos).hasSizeGreaterThan(4_900);
    assertThat(startDelaysNanos.getLast()).isLessThan(600 * MILLISECOND);
  }

  @Test
  void refusesRetriesWhileFirstAttemptsWaitInStandingQueue() {
    offerLoad(11, 0, 500);
    assertThat(queue.isFull(0, /* isRetry= */ true)).isFalse();

    offerLoad(10, 0, 1000);
    offerLoad(8, 0, 100);
    assertThat(queue.isFull(0, /* isRetry= */ true)).isTrue();
    assertThat(queue.isFull(0, /* isRetry= */ false)).isFalse();

    offerLoad(8, 0, 500);
    assertThat(queue.isFull(0, /* isRetry= */ true)).isFalse();
  }

  @Test
  void holdsClientsAtLimitOfRequestsInProgressAndStartsPeers() {
    reportLateTimers();
    IntStream.range(0, MIN_LIMIT + 100).forEach(_ -> submitRequest(Source.CLIENT));
    runTasks(100);
    assertThat(startDelaysNanos).hasSize(MIN_LIMIT);
    assertThat(queue.isFull(0, /* isRetry= */ true)).isTrue();

    submitRequest(Source.PEER);
    runTasks(2);
    assertThat(startDelaysNanos).hasSize(MIN_LIMIT + 1);

    IntStream.range(0, 100).forEach(_ -> permits.remove().release());
    runTasks(100);
    assertThat(startDelaysNanos).hasSize(MIN_LIMIT + 101);
    assertThat(refusals).isEmpty();
  }

  @Test
  void boundsQueueWhileTimersAreLateAndEventLoopGetsNoCpuTime() {
    checksFullness = true;
    reportLateTimers();

    IntStream.range(0, 10_000).forEach(_ -> submitRequest(Source.CLIENT));

    assertThat(earlyRefusalCount).isEqualTo(10_000 - MIN_LIMIT);
  }

  /** The stalls have lasted 240 ms, in which half of the capacity is 1,200 requests. */
  @Test
  void servesBurstAfterTwoConsecutiveStalls() {
    checksFullness = true;
    offerLoad(5, 0, 500);
    permits.forEach(Permit::release);
    permits.clear();
    startDelaysNanos.clear();
    reportLateTimers();
    IntStream.range(0, 1_200).forEach(_ -> submitRequest(Source.CLIENT));

    while (!tasks.isEmpty()) {
      runTasks(100);
      nowNanos += 100 * MILLISECOND;
      permits.forEach(Permit::release);
      permits.clear();
    }

    assertThat(startDelaysNanos).hasSize(1_200);
  }

  private void reportLateTimers() {
    var _ = queue.getShedder().createLagObserver(); // An I/O loop, which is on time.
    LongConsumer lagObserver = queue.getShedder().createLagObserver();
    lagObserver.accept(120 * MILLISECOND);
    lagObserver.accept(120 * MILLISECOND);
  }

  private void runTasks(int maxCount) {
    for (int index = 0; index < maxCount && !tasks.isEmpty(); index++) {
      tasks.remove().run();
    }
  }

  private void offerLoad(int clientsPerMillisecond, int peersPerMillisecond, int durationMillis) {
    long endNanos = nowNanos + durationMillis * MILLISECOND;
    long arrivalNanos = nowNanos;
    while (nowNanos < endNanos) {
      for (; arrivalNanos <= nowNanos; arrivalNanos += MILLISECOND) {
        noise.run();
        for (int index = 0; index < clientsPerMillisecond + peersPerMillisecond; index++) {
          submitRequest(index < clientsPerMillisecond ? Source.CLIENT : Source.PEER);
        }
      }
      if (tasks.isEmpty()) {
        nowNanos = arrivalNanos;
      } else {
        tasks.remove().run();
      }
    }
  }

  /** Submits a request of a new tenant. */
  private void submitRequest(Source source) {
    submitRequest(source, ++tenantCount);
  }

  private void submitRequest(Source source, int tenantHash) {
    if (checksFullness
        && source == Source.CLIENT
        && queue.isFull(tenantHash, /* isRetry= */ false)) {
      earlyRefusalCount++;
      refusedTenants.add(tenantHash);
      return;
    }
    long submitNanos = nowNanos;
    queue.submitRequest(
        source,
        tenantHash,
        new AdmissionQueue.Request() {
          @Override
          public void start(Permit permit) {
            permits.add(permit);
            if (tenantHash != NOISY_TENANT) {
              startDelaysNanos.add(nowNanos - submitNanos);
            }
            nowNanos += startCostNanos;
          }

          @Override
          public void refuse() {
            refusals.add(source);
            refusedTenants.add(tenantHash);
          }
        });
  }
}
