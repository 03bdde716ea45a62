package io.cellfleet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapPreallocatorTest {
  /** Prepares for the MiB of state in its argument, and prints the committed and the used MiB. */
  static final class HeapReporter {
    public static void main(String[] arguments) {
      HeapPreallocator.preallocateHeap().join();
      ManagementFactory.getMemoryMXBean().gc();
      HeapPreallocator.prepareForState(Long.parseLong(arguments[0]) << 20).join();
      MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
      System.out.println(heap.getCommitted() >> 20);
      System.out.println(heap.getUsed() >> 20);
    }

    private HeapReporter() {}
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an eighth of the maximum,0,128",
    "small state,20,128",
    "large state,100,250",
    "at most 60%,400,614"
  })
  @Timeout(60)
  void leavesHeapCommittedAndFree(String name, String stateMebibytes, long expectedMebibytes)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:ActiveProcessorCount=64",
                "-Xms16m",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                HeapReporter.class.getName(),
                stateMebibytes)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<Long> mebibytes = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(process.waitFor()).isZero();
    assertThat(mebibytes.getFirst())
        .as("committed MiB for %s", name)
        .isBetween(expectedMebibytes, expectedMebibytes + 64);
    assertThat(mebibytes.getLast()).as("used MiB").isLessThan(64);
  }
}
