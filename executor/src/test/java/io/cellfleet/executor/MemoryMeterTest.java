package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MemoryMeterTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final int ELEMENT_COUNT = 100_000;

  /** A string of one character has a header, an array and a reference. */
  private static final long MIN_ELEMENT_BYTES = 48;

  @Test
  void reservesTheObjectsOfAList() {
    assertThat(reserveForValue("[" + "\"a\",".repeat(ELEMENT_COUNT) + "\"a\"]"))
        .isGreaterThan(ELEMENT_COUNT * MIN_ELEMENT_BYTES);
  }

  @Test
  void reservesTwiceTheBytesOfAString() {
    assertThat(reserveForValue('"' + "x".repeat(400_000) + '"')).isBetween(800_000L, 801_000L);
  }

  private static long reserveForValue(String json) {
    var budget = new ResultBudget(100 << 20);
    MemoryState state =
        MemoryState.EMPTY.applyMutations(Map.of(KEY, Optional.of(ByteString.copyFromUtf8(json))));
    var _ = new MemoryMeter(state, budget).get(KEY);
    return budget.getReservedBytes();
  }
}
