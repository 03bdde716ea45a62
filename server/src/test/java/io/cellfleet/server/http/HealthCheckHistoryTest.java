package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HealthCheckHistoryTest {
  @Test
  void keepsLongestDeclarationForPollWindowAndEstimatesNothingFromIt() {
    var history = new HealthCheckHistory();
    history.recordDeclaration(Duration.ofSeconds(1).toNanos(), Duration.ofSeconds(9));
    history.recordDeclaration(Duration.ofSeconds(2).toNanos(), Duration.ofMillis(500));

    long nowNanos = Duration.ofSeconds(3).toNanos();
    assertThat(history.isPolled(nowNanos)).isTrue();
    assertThat(history.getDeclaredTime(nowNanos)).hasSeconds(9);
    assertThat(history.estimateDetectionTime(nowNanos)).isZero();

    nowNanos = Duration.ofSeconds(70).toNanos();
    assertThat(history.isPolled(nowNanos)).isFalse();
    history.recordDeclaration(nowNanos, Duration.ofMillis(500));
    assertThat(history.getDeclaredTime(nowNanos)).hasMillis(500);
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "0 100, 0", "96 98 100, 6500", "100 100, 6500", "89 90 95 100, 15500"})
  void allowsThreeOfLongestRecentInterval(String checkSeconds, long expectedMillis) {
    var history = new HealthCheckHistory();
    for (String seconds : checkSeconds.split(" ", -1)) {
      history.recordSuccess(Duration.ofSeconds(Long.parseLong(seconds)).toNanos());
    }

    assertThat(history.estimateDetectionTime(Duration.ofSeconds(101).toNanos()))
        .hasMillis(expectedMillis);
  }
}
