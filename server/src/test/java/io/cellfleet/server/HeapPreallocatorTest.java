package io.cellfleet.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapPreallocatorTest {
  /**
   * Prepares for the MiB of state in its first argument, cancelled if the second is true, and
   * prints the committed and the used MiB.
   */
  static final class HeapReporter {
    public static void main(String[] arguments) {
      HeapPreallocator.preallocateHeap().join();
      ManagementFactory.getMemoryMXBean().gc();
      var cancellation = new CompletableFuture<Void>();
      if (Boolean.parseBoolean(arguments[1])) {
        cancellation.complete(null);
      }
      HeapPreallocator.prepareForState(Long.parseLong(arguments[0]) << 20, cancellation).join();
      MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
      System.out.println(heap.getCommitted() >> 20);
      System.out.println(heap.getUsed() >> 20);
    }

    private HeapReporter() {}
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an eighth of the maximum,0,false,128",
    "small state,20,false,128",
    "large state,100,false,250",
    "at most 60%,400,false,614",
    "cancelled,400,true,128"
  })
  @Timeout(60)
  void leavesHeapCommittedAndFree(
      String name, String stateMebibytes, boolean isCancelled, long expectedMebibytes)
      throws Exception {
    List<Long> mebibytes = runReporter("-XX:+UseZGC", "-Xmx1g", stateMebibytes, isCancelled);

    assertThat(mebibytes.getFirst())
        .as("committed MiB for %s", name)
        .isBetween(expectedMebibytes, expectedMebibytes + 64);
    assertThat(mebibytes.getLast()).as("used MiB").isLessThan(64);
  }

  @Test
  @Timeout(60)
  void fitsIntoSmallHeapOfG1WithManyProcessors() throws Exception {
    assertThat(runReporter("-XX:+UseG1GC", "-Xmx256m", "400", /* isCancelled= */ false).getLast())
        .as("used MiB")
        .isLessThan(64);
  }

  /**
   * Omits the libraries that the reporter does not use. The index of a large JAR would take a
   * medium page of ZGC, which is half of the tolerance.
   */
  private static String buildClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .filter(entry -> !entry.endsWith(".jar") || entry.matches(".*(slf4j-api|cellfleet-)[^/]*"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static List<Long> runReporter(
      String collectorFlag, String maxHeapFlag, String stateMebibytes, boolean isCancelled)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                collectorFlag,
                "-XX:ActiveProcessorCount=64",
                "-Xms16m",
                maxHeapFlag,
                "-cp",
                buildClassPath(),
                HeapReporter.class.getName(),
                stateMebibytes,
                Boolean.toString(isCancelled))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<Long> mebibytes = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(process.waitFor()).isZero();
    return mebibytes;
  }
}
