package io.cellfleet.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class HeapPreallocatorTest {
  /** Prints the committed and the used heap in MiB, after a preallocation and a collection. */
  static final class HeapReporter {
    public static void main(String[] arguments) {
      HeapPreallocator.preallocateHeap().join();
      ManagementFactory.getMemoryMXBean().gc();
      MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
      System.out.println(heap.getCommitted() >> 20);
      System.out.println(heap.getUsed() >> 20);
    }

    private HeapReporter() {}
  }

  @Test
  @Timeout(60)
  void leavesOneEighthOfMaximumHeapCommittedAndFree() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms16m",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                HeapReporter.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<Long> mebibytes = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(process.waitFor()).isZero();
    assertThat(mebibytes.getFirst()).as("committed MiB").isBetween(128L, 192L);
    assertThat(mebibytes.getLast()).as("used MiB").isLessThan(64);
  }
}
