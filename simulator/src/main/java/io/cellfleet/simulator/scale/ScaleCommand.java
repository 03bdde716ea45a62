package io.cellfleet.simulator.scale;

import com.google.common.primitives.Ints;
import io.cellfleet.simulator.environment.Nanos;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code simulator/scale}. */
@Command(
    name = "simulator/scale",
    description =
        "Forms a simulated fleet, takes it through phases and prints the figures of each. Exits with 1 after a wrong reply, a false fence or a timeout.",
    showDefaultValues = true,
    sortOptions = false)
final class ScaleCommand implements Callable<Integer> {
  @Mixin private ScaleOptions options = new ScaleOptions();

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "PHASE",
      defaultValue = "steady,deploy,crash_one,double,halve,crash_all,crash_third,verify",
      description = "The phases after the fleet has formed, in order. verify reads every cell.")
  private List<ScaleRun.Phase> phases = new ArrayList<>();

  @Option(names = "--threads", description = "Affects only the speed of the run.")
  private int threadCount = Math.min(6, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--progress-seconds",
      description = "Print interim figures to stderr at this simulated interval; 0 for none.")
  private int progressSeconds;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this message.")
  boolean helpRequested;

  static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ScaleCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    if (options.nodeCount < 3
        || Ints.min(
                options.requestRate,
                options.cellsPerNode,
                options.maxUnavailable,
                options.steadySeconds,
                options.storePercent,
                threadCount)
            < 1) {
      System.err.println(
          "Expected at least 3 for --nodes, and at least 1 for --rate, --cells, --max-unavailable, --steady-seconds, --store-percent and --threads");
      return CommandLine.ExitCode.USAGE;
    }
    // Parallel streams use the pool of the thread that starts them.
    try (var pool = new ForkJoinPool(threadCount)) {
      return CompletableFuture.supplyAsync(this::runPhases, pool).join() ? 0 : 1;
    }
  }

  private boolean runPhases() {
    var log = new LogSummary();
    log.captureLog();
    var run = new ScaleRun(options);
    if (progressSeconds > 0) {
      run.reportProgress(
          Duration.ofSeconds(progressSeconds),
          interim -> {
            System.err.print("progress\n" + interim.formatReport());
            log.printAndReset(System.err);
          });
    }
    long initialHeapBytes = measureLiveHeapBytes();
    boolean passed = true;
    for (ScaleRun.Phase phase :
        Stream.concat(Stream.of(ScaleRun.Phase.FORM), phases.stream()).toList()) {
      long startNanos = System.nanoTime();
      Measurements result = run.runPhase(phase);
      System.out.printf(
          "%s (simulated in %d s)%n%s",
          phase, (System.nanoTime() - startNanos) / Nanos.SECOND, result.formatReport());
      System.out.printf(
          "  heap/node           %d KB, the bucket's new objects included%n",
          (measureLiveHeapBytes() - initialHeapBytes) / result.nodeCount / 1000);
      log.printAndReset(System.out);
      if (result.timedOut) {
        return false;
      }
      passed &= result.falseFenceCount == 0;
    }
    return passed;
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
