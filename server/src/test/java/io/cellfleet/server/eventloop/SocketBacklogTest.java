package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SocketBacklogTest {

  private final SocketBacklog backlog = new SocketBacklog(/* ioLoopCount= */ 4);

  @Test
  void refusesWhileQueueStandsAndThenRecovers() {
    assertThat(countRefusals(500, 200)).isZero();
    assertThat(countRefusals(500, 200)).isZero();
    assertThat(countRefusals(500, 200)).isEqualTo(500);
    assertThat(countRefusals(500, 10)).isEqualTo(500);
    assertThat(countRefusals(500, 10)).isZero();
  }

  @Test
  void admitsBurstAfterEachStall() {
    for (int stall = 0; stall < 3; stall++) {
      assertThat(countRefusals(5_000, 700)).isZero();
      assertThat(countRefusals(500, 1)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 700", "5000, 40"})
  void admitsShortOrFastQueueForAnyDuration(int requestCount, int lagMillis) {
    for (int period = 0; period < 100; period++) {
      assertThat(countRefusals(requestCount, lagMillis)).isZero();
    }
  }

  /**
   * Submits {@code requestCount} requests, and then runs a timer that is {@code lagMillis} late.
   */
  private long countRefusals(int requestCount, int lagMillis) {
    long refusalCount =
        IntStream.range(0, requestCount).filter(_ -> !backlog.admitRequest()).count();
    backlog.recordTimerLag(Duration.ofMillis(lagMillis).toNanos());
    return refusalCount;
  }
}
