package io.cellfleet.server.eventloop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the JVM's compiler threads, on Linux.
 *
 * <p>At the event loop's priority, they take up to half of a saturated core when an overload makes
 * new code hot. Even refusals then queue, and clients open a connection for each further request.
 * At a lower priority the same work is spread over a longer time, and it is not delayed while a
 * core is idle. The collector's threads keep their priority; journal/overload.md has the reason.
 */
public final class CompilerThreads {
  /** Leaves a thread about a sixth of its scheduling weight. */
  static final int NICE_INCREMENT = 8;

  static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  private static final Logger LOG = LoggerFactory.getLogger(CompilerThreads.class);

  /** Includes C1, because its threads start further C2 threads, which inherit their priority. */
  private static final Pattern COMPILER_THREAD_NAME = Pattern.compile("C[12] Compiler");

  private static final int PRIO_PROCESS = 0;

  /** In a {@code stat} file, counted from the field after the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  private CompilerThreads() {}

  /**
   * Blocks. Idempotent, and permanent, because raising a priority again needs a privilege. Only
   * logs a failure.
   *
   * @return the number of threads whose priority was set
   */
  @SuppressWarnings("restricted") // The jar's manifest enables native access.
  public static int lowerPriority() {
    int threadCount = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      int niceValue = readNiceValue(THREADS_DIRECTORY.resolveSibling("stat")) + NICE_INCREMENT;
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      for (Path thread : threads) {
        int threadId = Integer.parseInt(thread.getFileName().toString());
        if (isCompilerThread(thread)
            && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue) == 0) {
          threadCount++;
        }
      }
    } catch (Throwable failure) {
      FatalErrors.escalateIfFatal(failure);
      LOG.debug("Cannot lower the priority of the compiler threads", failure);
    }
    return threadCount;
  }

  static int readNiceValue(Path statFile) throws IOException {
    String stat = Files.readString(statFile, ISO_8859_1);
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return COMPILER_THREAD_NAME
          .matcher(Files.readString(thread.resolve("comm"), ISO_8859_1))
          .lookingAt();
    } catch (IOException e) {
      return false; // The thread has ended.
    }
  }
}
