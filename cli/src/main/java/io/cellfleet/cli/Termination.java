package io.cellfleet.cli;

import io.cellfleet.cli.logging.Logging;
import io.cellfleet.server.eventloop.FatalErrors;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/**
 * Lets a long-running command shut down on its main thread after SIGTERM, SIGINT or SIGHUP.
 *
 * <p>Invariant: once a command has called {@link #interceptSignals}, a signal does not end the
 * process before the command returns, and the exit code is the command's, not 128 + the signal.
 */
public final class Termination {
  /**
   * If this variable is 1, the process halts at the end of stdin. A parent that holds the other end
   * of the pipe then leaves no orphan, however it exits.
   */
  public static final String EXIT_ON_STDIN_EOF = "CELLFLEET_EXIT_ON_STDIN_EOF";

  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

  private Termination() {}

  /** Returns a future that completes on the first signal. The caller bounds its own shutdown. */
  public static CompletableFuture<Void> interceptSignals() {
    CompletableFuture<Void> signal = new CompletableFuture<>();
    Runnable hook =
        () -> {
          if (!EXIT_CODE.isDone()) {
            signal.complete(null);
            Runtime.getRuntime().halt(EXIT_CODE.join());
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "termination"));
    return signal;
  }

  /** Makes a fatal error in any thread end the process as a crash does, without a drain. */
  public static void haltOnFatalError() {
    Logger log = LoggerFactory.getLogger(Termination.class);
    // With a full heap, the handler could neither encode the message nor load a class.
    byte[] message =
        "cellfleet: exiting after an OutOfMemoryError outside cell code\n"
            .getBytes(StandardCharsets.UTF_8);
    FatalErrors.escalateIfFatal(null);
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      if (FatalErrors.isFatal(failure)) {
        try {
          System.err.write(message, 0, message.length);
        } finally {
          Runtime.getRuntime().halt(ExitCode.SOFTWARE);
        }
      }
      log.error("Thread {} failed", thread.getName(), failure);
    });
  }

  /** Runs {@code command}, flushes the log and exits with the code that it returned. */
  public static void runAndExit(IntSupplier command) {
    Thread stdinMonitor =
        Thread.ofPlatform().daemon().name("stdin-monitor").unstarted(Termination::haltAtStdinEof);
    if ("1".equals(System.getenv(EXIT_ON_STDIN_EOF))) {
      stdinMonitor.start();
    }
    int exitCode = ExitCode.SOFTWARE;
    try {
      exitCode = command.getAsInt();
    } catch (RuntimeException | Error failure) {
      LoggerFactory.getLogger(Termination.class).error("Internal error", failure);
    } finally {
      // An exiting JVM waits 300 ms for a thread that is in a system call.
      stdinMonitor.interrupt();
      Logging.stopLogging();
      EXIT_CODE.complete(exitCode);
    }
    System.exit(exitCode);
  }

  private static void haltAtStdinEof() {
    try {
      Channels.newInputStream(new FileInputStream(FileDescriptor.in).getChannel())
          .transferTo(OutputStream.nullOutputStream());
    } catch (ClosedByInterruptException _) {
      return;
    } catch (IOException _) {
      // A broken pipe is equivalent to its end.
    }
    Runtime.getRuntime().halt(ExitCode.SOFTWARE);
  }
}
