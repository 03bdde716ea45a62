package io.cellfleet.server.eventloop;

import static io.cellfleet.server.eventloop.OverloadShedder.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.server.eventloop.OverloadShedder.Permit;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OverloadShedderTest {
  private static final int BURST_SIZE = 10_000;

  private long nowNanos;
  private final OverloadShedder limit = new OverloadShedder(() -> nowNanos);
  private final LongConsumer lagObserver = limit.createLagObserver();

  @Test
  void boundsRequestsInProgressWhileTimersAreLate() {
    runTimers(2, 60);
    List<Permit> admitted = offerBurst();
    assertThat(admitted).hasSize(MIN_LIMIT);

    admitted.subList(0, 100).forEach(Permit::release);

    assertThat(offerBurst()).hasSize(100);
  }

  @Test
  void admitsBurstAfterEachStall() {
    for (int stall = 0; stall < 3; stall++) {
      runTimers(1, 700);
      assertThat(offerBurst()).hasSize(BURST_SIZE);
      runTimers(1, 1);
    }
  }

  @Test
  void admitsBurstAfterStallOfAllLoops() {
    runTimers(1, 700);
    limit.createLagObserver().accept(Duration.ofMillis(700).toNanos());

    assertThat(offerBurst()).hasSize(BURST_SIZE);
  }

  @Test
  void moderateLagContinuesOverloadButDoesNotBeginOne() {
    runTimers(100, 20);
    assertThat(offerBurst()).hasSize(BURST_SIZE);

    runTimers(2, 60);
    runTimers(100, 20);
    assertThat(offerBurst()).hasSize(MIN_LIMIT);
  }

  @Test
  void endsOverloadOneSecondAfterLastLateTimerDespiteRefusals() {
    runTimers(2, 60);
    for (int timer = 0; timer < 20; timer++) {
      assertThat(offerBurst()).hasSizeLessThanOrEqualTo(MIN_LIMIT);
      runTimers(1, 0);
    }
    runTimers(1, 0);

    assertThat(offerBurst()).hasSize(BURST_SIZE);
  }

  @Test
  void limitFollowsThroughput() {
    for (int timer = 0; timer < 20; timer++) {
      Stream.generate(limit::acquirePermit).limit(1_000).forEach(Permit::release);
      runTimers(1, 0);
    }
    runTimers(2, 60);

    // 20,000 requests/s for 400 ms.
    assertThat(offerBurst()).hasSize(8_000);
  }

  @Test
  void requestsThatWaitForTakeoverDoNotExcludeOthers() {
    runTimers(2, 60);
    assertThat(offerBurst()).hasSize(MIN_LIMIT);

    runTimers(10, 60);

    assertThat(offerBurst()).hasSize(MIN_LIMIT);
  }

  private List<Permit> offerBurst() {
    return IntStream.range(0, BURST_SIZE)
        .takeWhile(_ -> !limit.isAtLimit())
        .mapToObj(_ -> limit.acquirePermit())
        .toList();
  }

  private void runTimers(int timerCount, int lagMillis) {
    for (int timer = 0; timer < timerCount; timer++) {
      nowNanos += Duration.ofMillis(50 + lagMillis).toNanos();
      lagObserver.accept(Duration.ofMillis(lagMillis).toNanos());
    }
  }
}
