package io.cellfleet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShutdownDelayTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # case,                     elapsed, configured, detection, ceased, left, polled as ready, expected
          clients have left,          PT0.7S,  ,           PT0S,      false,  true,  false, true
          no check has failed yet,    PT0.7S,  ,           PT0S,      false,  true,  true,  false
          detection time not over,    PT6S,    ,           PT6.5S,    true,   true,  false, false
          configured delay not over,  PT1.9S,  PT2S,       PT0S,      true,   true,  false, false
          idle before default delay,  PT1.9S,  ,           PT0S,      true,   false, false, false
          idle after default delay,   PT2S,    ,           PT0S,      true,   false, true,  true
          traffic continues,          PT9S,    ,           PT0S,      false,  false, false, false
          delay of zero,              PT0S,    PT0S,       PT6.5S,    false,  false, true,  true
          """)
  void endsOnlyOnceNoFurtherRequestIsExpected(
      String description,
      Duration elapsed,
      @Nullable Duration configuredDelay,
      Duration detectionTime,
      boolean hasCeased,
      boolean haveClientsLeft,
      boolean isPolledAsReady,
      boolean expected) {
    var traffic = new ShutdownDelay.Traffic(hasCeased, haveClientsLeft, isPolledAsReady);

    assertThat(ShutdownDelay.hasEnded(elapsed, configuredDelay, detectionTime, traffic))
        .as(description)
        .isEqualTo(expected);
  }
}
