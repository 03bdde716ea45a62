package io.cellfleet.simulator.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateErrorsTest {
  private final DateErrors errors = new DateErrors();

  @ParameterizedTest
  @CsvSource({
    "1010, true, 999, 0",
    "1010, true, 1040, 5000",
    "1010, true, 1041, 0",
    "1010, false, 1040, 0",
    "1200, false, 1090, 0",
    "1200, false, 1091, 5000"
  })
  void permitsEarlyAlarmOnlyDuringFault(
      long endSeconds, boolean hasUnverifiedDate, long dateSeconds, long expectedSeconds) {
    errors.setOffset(1000, 5000);
    if (hasUnverifiedDate) {
      errors.recordUnverifiedDate();
    }
    errors.setOffset(endSeconds, 0);
    assertThat(errors.getMaxLeadSeconds(dateSeconds, dateSeconds)).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"999, 0", "1000, 10", "1060, 10", "1061, 0"})
  void permitsLagOnlyWhileDateIsBehind(long dateSeconds, long expectedSeconds) {
    errors.setOffset(1000, -10);
    errors.setOffset(1060, 0);
    assertThat(errors.getMaxLagSeconds(dateSeconds, dateSeconds)).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"0, 999, 0", "0, 1000, 5000", "1220, 2000, 5000", "1221, 2000, 0"})
  void permitsLatePurgeOnlyOfBytesThatOverlapFault(
      long writeSeconds, long dueSeconds, long expectedSeconds) {
    errors.setOffset(1000, 5000);
    errors.setOffset(1010, 0);
    assertThat(errors.getMaxPurgeDelaySeconds(writeSeconds, dueSeconds)).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({
    "1100, 3100, 3220, 3000",
    "1100, 3100, 3221, 0",
    "1100, 7100, 7100, 0",
    "1221, 3221, 3221, 0",
    "1300, 3300, 1221, 0"
  })
  void excludesFleetPauseFromStampWindowAndFromDelay(
      long pauseSeconds, long resumeSeconds, long writeSeconds, long expectedSeconds) {
    errors.setOffset(1000, 5000);
    errors.setOffset(1010, 0);
    errors.recordFleetPause(0, 990);
    errors.recordFleetPause(pauseSeconds, resumeSeconds);
    assertThat(errors.getMaxPurgeDelaySeconds(writeSeconds, 9000)).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({
    "1100, 1400, 1200, 5000",
    "1100, 1400, 1399, 0",
    "1100, 1400, 1520, 4700",
    "1100, 1400, 1521, 0",
    "1221, 1521, 1521, 0"
  })
  void excludesProcessPauseOnlyAfterItsEnd(
      long pauseSeconds, long resumeSeconds, long writeSeconds, long expectedSeconds) {
    errors.setOffset(1000, 5000);
    errors.setOffset(1010, 0);
    errors.recordProcessPause(pauseSeconds, resumeSeconds);
    assertThat(errors.getMaxPurgeDelaySeconds(writeSeconds, 9000)).isEqualTo(expectedSeconds);
  }
}
