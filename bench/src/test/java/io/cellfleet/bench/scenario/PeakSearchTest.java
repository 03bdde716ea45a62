package io.cellfleet.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeakSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 1.5, 90})
  void findsCapacityWithinTenPercent(double capacity) {
    var search = new PeakSearch(1);
    double highestSustained = 0;
    while (!search.isFinished()) {
      boolean isSustained = search.getMultiplier() <= capacity;
      if (isSustained) {
        highestSustained = search.getMultiplier();
      }
      search.recordResult(isSustained);
    }
    assertThat(highestSustained).isBetween(capacity / 1.1, capacity);
  }
}
