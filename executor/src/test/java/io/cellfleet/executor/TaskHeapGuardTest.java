package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs one attempt on a small heap, with the checks that instrumented code has. */
class TaskHeapGuardTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1000, virtual", "1000000, virtual", "1000, pool", "1000000, pool"})
  void stopsAttemptBeforeTheHeapIsFull(String arrayBytes, String threadKind) throws Exception {
    assertThat(
            ChildJvm.runMain(TaskHeapGuardTest.class, directory, arrayBytes, "retain", threadKind))
        .contains("the node's heap is nearly full");
  }

  @Test
  void garbageStopsNoAttempt() throws Exception {
    assertThat(
            ChildJvm.runMain(TaskHeapGuardTest.class, directory, "1000000", "discard", "virtual"))
        .isEqualTo("finished");
  }

  @Test
  void stopsNoPlatformThreadThatAllocatesNothing() throws Exception {
    assertThat(ChildJvm.runMain(TaskHeapGuardTest.class, directory, "1000", "retain", "bystander"))
        .isEqualTo("survived");
  }

  static void main(String[] arguments) throws Exception {
    var attempt =
        new FutureTask<>(
            () -> allocateArrays(Integer.parseInt(arguments[1]), arguments[2].equals("retain")));
    if (arguments[3].equals("bystander")) {
      ChildJvm.writeResult(Path.of(arguments[0]), runBystanderOnFullHeap());
      return;
    }
    if (arguments[3].equals("pool")) {
      ForkJoinPool.commonPool().execute(attempt);
    } else {
      Thread.ofVirtual().start(attempt);
    }
    ChildJvm.writeResult(Path.of(arguments[0]), attempt.get());
  }

  @SuppressWarnings("ModifiedButNotUsed") // The list only retains the arrays.
  private static String allocateArrays(int arrayBytes, boolean retains) {
    List<byte[]> arrays = new ArrayList<>();
    try {
      for (int index = 0; index < (1 << 30) / arrayBytes; index++) {
        if (!retains) {
          arrays.clear();
        }
        arrays.add(new byte[arrayBytes]);
        WorkerThread.checkCancellation();
      }
      return arrays.isEmpty() ? "empty" : "finished";
    } catch (TaskHeapGuard.HeapShortageError error) {
      arrays.clear();
      return error.toString();
    }
  }

  /** Keeps the heap full while a library's thread runs application code. */
  private static String runBystanderOnFullHeap() throws Exception {
    List<byte[]> arrays = new ArrayList<>();
    var filler =
        new FutureTask<>(() -> {
          try {
            while (true) {
              arrays.add(new byte[1000]);
              WorkerThread.checkCancellation();
            }
          } catch (TaskHeapGuard.HeapShortageError _) {
            return arrays.size();
          }
        });
    Thread.ofVirtual().start(filler);
    filler.get();
    var bystander =
        new FutureTask<>(() -> {
          for (int index = 0; index < 1_000; index++) {
            WorkerThread.checkCancellation();
          }
          return "survived";
        });
    Thread.ofPlatform().start(bystander);
    try {
      return bystander.get();
    } catch (ExecutionException failure) {
      return failure.toString();
    } finally {
      arrays.clear();
    }
  }
}
