package io.cellfleet.simulator;

import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Scenario;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of the simulator. Each worker thread runs one seed at a time. */
@Command(
    name = "simulator/run",
    description = "Runs seeded simulations of a fleet. Exits with 1 if any seed fails.",
    showDefaultValues = true,
    sortOptions = false)
final class SimulatorCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d+)(?:\\.\\.(\\d+))?");
  private static final int PROGRESS_INTERVAL_SECONDS = 15;

  private record SeedRange(long start, long end) {}

  @Option(
      names = "--seeds",
      paramLabel = "N|START..END",
      defaultValue = "0..1000",
      description = "One seed, or a range that excludes END.")
  private SeedRange seeds = new SeedRange(0, 0);

  @Option(
      names = "--mode",
      description =
          "mixed, fencing, ownership, fault_free, subscriptions, corruption, messaging, restore, checkout, history or checkout_history.")
  private Scenario.Mode mode = Scenario.Mode.MIXED;

  @Option(
      names = "--focus",
      split = ",",
      paramLabel = "CHOICE",
      description = "Outcomes to force: ${COMPLETION-CANDIDATES}.")
  private Set<Choice> focus = EnumSet.noneOf(Choice.class);

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every event. Implies one thread.")
  private boolean traceEnabled;

  @Option(names = "--counters", description = "Print how often each fault and core event occurred.")
  private boolean countersEnabled;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this message.")
  boolean helpRequested;

  private final RunSummary summary = new RunSummary();
  private final Set<Long> runningSeeds = new ConcurrentSkipListSet<>();

  static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulatorCommand())
            .registerConverter(SeedRange.class, SimulatorCommand::parseSeedRange)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (threadCount < 1) {
      System.err.println("Invalid --threads=" + threadCount + ", expected at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    long startNanos = System.nanoTime();
    var nextSeed = new AtomicLong(seeds.start());
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      var workers = new ArrayList<Future<?>>();
      for (int index = 0; index < (traceEnabled ? 1 : threadCount); index++) {
        workers.add(executor.submit(() -> runSeeds(nextSeed)));
      }
      for (Future<?> worker : workers) {
        waitWithProgress(worker);
      }
    }
    if (countersEnabled) {
      summary.printCounters(System.out);
    }
    summary.printFailures(System.out);
    System.out.printf(
        "%s elapsed=%.1fs%n",
        summary.describeTotals(), (double) (System.nanoTime() - startNanos) / Nanos.SECOND);
    return summary.hasFailures() ? 1 : 0;
  }

  private void runSeeds(AtomicLong nextSeed) {
    for (long seed = nextSeed.getAndIncrement();
        seed < seeds.end();
        seed = nextSeed.getAndIncrement()) {
      runningSeeds.add(seed);
      summary.addResult(
          Simulation.runSeed(
              seed,
              mode,
              focus,
              NodeFactory.PRODUCTION,
              traceEnabled ? System.out::println : null));
      runningSeeds.remove(seed);
    }
  }

  /** The progress line names the running seeds, which identifies one that never terminates. */
  private void waitWithProgress(Future<?> worker) throws InterruptedException, ExecutionException {
    while (true) {
      try {
        worker.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException _) {
        System.err.println("progress: " + summary.describeTotals() + " running=" + runningSeeds);
      }
    }
  }

  private static SeedRange parseSeedRange(String text) {
    Matcher matcher = SEED_RANGE.matcher(text);
    if (matcher.matches()) {
      long start = Long.parseLong(matcher.group(1));
      long end = matcher.group(2) == null ? start + 1 : Long.parseLong(matcher.group(2));
      if (start < end) {
        return new SeedRange(start, end);
      }
    }
    throw new CommandLine.TypeConversionException(
        "got '" + text + "', expected N or START..END with START < END");
  }
}
