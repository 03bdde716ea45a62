package io.cellfleet.core.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WallClockVoteTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** The nodes of one faulty rack or deploy can all answer after the others. */
  @Test
  void ignoresWrongThirdOfLargeFleetThatAnswersLast() {
    var vote = new WallClockVote();
    var random = new SplittableRandom(1);
    var reading = new ClockReading(1, 0, 0);
    for (int index = 0; index < 600; index++) {
      boolean wrong = index >= 400;
      vote.recordSample(
          HexFormat.of().toHexDigits(random.nextLong()),
          wrong ? HOUR_MILLIS : 0,
          /* dateDisputed= */ wrong,
          reading,
          reading);
    }

    assertThat(vote.computeMedianOffset(reading, new TimeInterval(0, 0), /* hasFullVote= */ false))
        .satisfies(offset -> assertThat(offset.minMicros()).isZero());
    assertThat(vote.hasUndisputedMajority()).isTrue();
  }
}
