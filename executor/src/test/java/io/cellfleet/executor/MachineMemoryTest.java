package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MachineMemoryTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"512, 4, 272", "512, 13, 232", "1024, 4, 712", "1024, 64, 672", "4096, 64, 2867"})
  void defaultHeapIsSeventyPercentUnlessThatLeavesTooLittle(
      long totalMebibytes, int coreCount, long expectedHeapMebibytes) {
    double percent = new MachineMemory(totalMebibytes * MIB, coreCount).computeDefaultHeapPercent();

    assertThat(Math.round(totalMebibytes * percent / 100)).isEqualTo(expectedHeapMebibytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 17, 256})
  void acceptsItsDefaultHeapAfterTheJvmHasRoundedItUp(int coreCount) {
    for (long totalMebibytes = 392; totalMebibytes < 8192; totalMebibytes++) {
      var machine = new MachineMemory(totalMebibytes * MIB, coreCount);
      long heapBytes = (long) (machine.totalBytes() * machine.computeDefaultHeapPercent() / 100);

      machine.checkHeap(Math.ceilDiv(heapBytes, 2 * MIB) * 2 * MIB);
    }
  }

  @Test
  void refusesHeapThatLeavesTooLittleAndNamesOneThatFits() {
    assertThatThrownBy(() -> new MachineMemory(512 * MIB, 4).checkHeap(360 * MIB))
        .hasMessageContainingAll("heap of 360 MiB", "252 MiB", "512 MiB of memory", "-Xmx272m");
  }

  @Test
  void namesTheMinimumIfNoHeapFits() {
    assertThatThrownBy(() -> new MachineMemory(256 * MIB, 4).checkHeap(128 * MIB))
        .hasMessageEndingWith("a node needs at least 342 MiB of memory");
  }
}
