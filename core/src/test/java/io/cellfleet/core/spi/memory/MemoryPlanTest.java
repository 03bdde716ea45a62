package io.cellfleet.core.spi.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;
  private static final MemoryShare SHARE = new MemoryShare("events", 0.1, 8 * MIB);

  private static MemoryPlan createPlan(long heapMebibytes, long cellMebibytes) {
    return new MemoryPlan(heapMebibytes * MIB, cellMebibytes * MIB, /* reserveBytes= */ 16 * MIB);
  }

  @Test
  void onlyCellLimitAboveTheDefaultChangesShare() {
    assertThat(createPlan(1000, 100).addShare(SHARE)).isEqualTo(60 * MIB);
    assertThat(createPlan(1000, 400).addShare(SHARE)).isEqualTo(60 * MIB);
    assertThat(createPlan(1000, 700).addShare(SHARE)).isEqualTo(30 * MIB);
  }

  @Test
  void refusesSharesAboveTheHeapAndNamesEverySize() {
    MemoryPlan plan = createPlan(100, 55);
    plan.checkCapacity();
    plan.addShare(SHARE);

    assertThatThrownBy(plan::checkCapacity)
        .hasMessageStartingWith("The memory plan needs 103 MiB, but the heap has 100 MiB")
        .hasMessageContaining(
            "cell state 55 MiB, free reserve 16 MiB, loads and checkpoints 24 MiB, events 8 MiB");
  }

  @Test
  void refusesCellLimitAboveSeventyPercent() {
    assertThatThrownBy(createPlan(1000, 701)::checkCapacity)
        .hasMessageStartingWith(
            "--memory-limit is 701 MiB, expected at most 70% of the 1000 MiB heap");
  }

  @Test
  void eachIncarnationGetsEmptyPoolAndShareIsCountedOnce() {
    MemoryPlan plan = createPlan(100, 50);
    for (int incarnation = 0; incarnation < 3; incarnation++) {
      MemoryPool pool = plan.createPool(SHARE);
      assertThat(pool.getAvailableBytes()).isEqualTo(8 * MIB);
      var _ = pool.forceReserve(MIB);
      plan.checkCapacity();
    }
  }
}
