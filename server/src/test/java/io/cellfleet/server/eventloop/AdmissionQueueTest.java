package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.server.eventloop.AdmissionQueue.Source;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on simulated time, with an event loop that can start 10 requests per millisecond. */
final class AdmissionQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long START_COST_NANOS = MILLISECOND / 10;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> startDelaysNanos = new ArrayList<>();
  private final List<Source> refusals = new ArrayList<>();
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

  private void offerLoad(int clientsPerMillisecond, int peersPerMillisecond, int durationMillis) {
    long endNanos = nowNanos + durationMillis * MILLISECOND;
    long arrivalNanos = nowNanos;
    while (nowNanos < endNanos) {
      for (; arrivalNanos <= nowNanos; arrivalNanos += MILLISECOND) {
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

  private void submitRequest(Source source) {
    if (checksFullness && source == Source.CLIENT && queue.isFull()) {
      earlyRefusalCount++;
      return;
    }
    long submitNanos = nowNanos;
    queue.submitRequest(
        source,
        new AdmissionQueue.Request() {
          @Override
          public void start() {
            startDelaysNanos.add(nowNanos - submitNanos);
            nowNanos += startCostNanos;
          }

          @Override
          public void refuse() {
            refusals.add(source);
          }
        });
  }
}
