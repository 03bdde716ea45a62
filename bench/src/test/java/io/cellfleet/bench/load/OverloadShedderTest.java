package io.cellfleet.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadShedderTest {
  @Test
  void growsToMaximumAndShrinksOncePerSecond() {
    var limit = new OverloadShedder(100);
    IntStream.range(0, 10_000).forEach(timeUs -> limit.recordAnswer(false, timeUs));
    assertThat(limit.getLimit()).isEqualTo(100);

    limit.recordAnswer(true, 1_000_000);
    limit.recordAnswer(true, 1_500_000);
    assertThat(limit.getLimit()).isEqualTo(60);

    limit.recordAnswer(true, 2_000_000);
    assertThat(limit.getLimit()).isEqualTo(36);
  }
}
