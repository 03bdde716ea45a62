package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class CompilerThreadsTest {
  private static final int MAX_NICE_VALUE = 19;

  @Test
  void lowersPriorityOfOnlyCompilerThreadsOnce() throws IOException {
    int processNiceValue = CompilerThreads.readNiceValue(Path.of("/proc/self/stat"));

    CompilerThreads.lowerPriority();
    assertThat(CompilerThreads.lowerPriority()).isPositive();

    assertThat(findNiceValue("C1 Compiler"))
        .isEqualTo(Math.min(MAX_NICE_VALUE, processNiceValue + CompilerThreads.NICE_INCREMENT));
    assertThat(findNiceValue("VM Thread")).isEqualTo(processNiceValue);
  }

  private static int findNiceValue(String threadName) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(CompilerThreads.THREADS_DIRECTORY)) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(threadName)) {
          return CompilerThreads.readNiceValue(thread.resolve("stat"));
        }
      }
    }
    throw new AssertionError("No thread has threadName=" + threadName);
  }
}
