package io.cellfleet.simulator.scale;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.simulator.environment.Nanos;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code simulator/sale}. The calling thread is the controller. */
@Command(
    name = "simulator/sale",
    description =
        "Runs the warm, dormant and new cells of the workload sale on a simulated fleet, through a deploy and crashes. Fails after a wrong reply, a false fence or a timeout.",
    showDefaultValues = true,
    sortOptions = false)
final class SaleCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(20);

  /** A node reads about 50 indexes per second, and has 2,300. */
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(50);

  private static final Duration CRASH_DURATION = Duration.ofSeconds(15);

  @Option(names = "--nodes", description = "The number of nodes.")
  private int nodeCount = 60;

  @Option(
      names = "--shard-depth",
      paramLabel = "DEPTH",
      description = "The bucket has 2^DEPTH shards of 1 GB.")
  private int shardDepth = 10;

  @Option(names = "--warm-cells", description = "Warm cells per node.")
  private int warmCellsPerNode = 1_000;

  @Option(names = "--warm-rate", description = "Requests/s to warm cells, per node.")
  private double warmRate = 100;

  @Option(names = "--dormant-rate", description = "First requests/s to dormant cells, per node.")
  private double dormantRate = 2_000.0 / 60;

  @Option(names = "--new-cell-rate", description = "New cells/s, per node.")
  private double newCellRate = 500.0 / 60;

  @Option(names = "--used-cells", description = "The stored cells per node that clients may use.")
  private int usedCellsPerNode = 25_000;

  @Option(names = "--steady-seconds", description = "The simulated duration of the steady phase.")
  private int steadySeconds = 30;

  @Option(names = "--deploy-nodes", description = "The deploy ends after this many nodes.")
  private int deployNodeCount = 60;

  @Option(names = "--crashes", description = "The number of nodes that crash, one after another.")
  private int crashCount = 2;

  @Option(names = "--seed", description = "Determines every event of the run.")
  private long seed;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this message.")
  boolean helpRequested;

  private final ActorSystem system = new ActorSystem();
  private final Actor controller = system.getController();
  private Measurements measurements = new Measurements();
  private Totals layerTraffic = new Totals();

  static void main(String[] arguments) {
    System.exit(new CommandLine(new SaleCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    var log = new LogSummary();
    log.captureLog();
    var options = new ScaleOptions();
    options.requestRate = ScaleOptions.FULL_REQUEST_RATE;
    options.memoryLimitBytes = 2L << 30;
    options.deployNodeCount = deployNodeCount;
    var random = new SplittableRandom(seed);
    var ownership = new OwnershipObserver(controller, () -> measurements);
    var store = new ThrottledStore(100, controller, random.split(), () -> measurements, ownership);
    var _ = new SaleBucket(store, shardDepth, usedCellsPerNode * nodeCount, () -> layerTraffic);
    var fleet = new MeteredFleet(options, system, random.split(), store, () -> measurements);
    var load =
        new SaleLoad(
            controller,
            random.split(),
            fleet,
            warmCellsPerNode * nodeCount,
            usedCellsPerNode * nodeCount);

    fleet.addNodes(nodeCount);
    runUntil(fleet::isIdle);
    system.runFor(WARM_UP_DURATION);
    runUntil(() -> controller.readNanos() - ownership.getLastChangeNanos() > 20 * Nanos.SECOND);
    load.startTraffic(
        /* preloadRate= */ 40.0 * nodeCount,
        warmRate * nodeCount,
        dormantRate * nodeCount,
        newCellRate * nodeCount);
    runUntil(load::isPreloaded);
    system.runFor(Duration.ofSeconds(10));
    runPhase("steady", fleet, load, () -> system.runFor(Duration.ofSeconds(steadySeconds)));
    runPhase("deploy", fleet, load, () -> runDeploy(fleet));
    for (int index = 0; index < crashCount; index++) {
      runPhase(
          "crash",
          fleet,
          load,
          () -> {
            fleet.crashNodes(1);
            system.runFor(CRASH_DURATION);
          });
    }
    log.printAndReset(System.out);
    return 0;
  }

  private void runPhase(String name, MeteredFleet fleet, SaleLoad load, Runnable action) {
    fleet.getProcesses().forEach(process -> process.transferCounts(measurements));
    measurements = new Measurements();
    layerTraffic = new Totals();
    SaleLoad.Figures figures = load.startPhase();
    long startNanos = controller.readNanos();
    action.run();
    double seconds = (double) (controller.readNanos() - startNanos) / Nanos.SECOND;
    fleet.getProcesses().forEach(process -> process.transferCounts(measurements));
    String storeReport =
        """
          store writes/s      %.0f: %s
          store reads/s       %.0f: %s
          throttled           %d
          layers, per second  %s
          moves per cell      %.3f
        """
            .formatted(
                measurements.storeWrites.getSum() / seconds,
                measurements.storeWrites.formatSums("%.0f", seconds),
                measurements.storeReads.getSum() / seconds,
                measurements.storeReads.formatSums("%.0f", seconds),
                measurements.throttledRequests.getSum(),
                layerTraffic.formatSums("%.1f", seconds),
                measurements.movesPerCell);
    var _ = load.startPhase();
    runUntil(() -> figures.pendingCount == 0);
    System.out.printf("%s: %.1f s%n%s%s", name, seconds, figures.formatReport(), storeReport);
    checkState(measurements.falseFenceCount == 0, "A healthy node was fenced in phase=%s", name);
  }

  private void runDeploy(MeteredFleet fleet) {
    Set<MeteredProcess> running = new HashSet<>(fleet.getProcesses());
    Map<MeteredProcess, Long> stopNanos = new HashMap<>();
    long[] longestNanos = new long[1];
    fleet.startDeploy();
    runUntil(() -> {
      running.retainAll(fleet.getProcesses());
      for (MeteredProcess process : running) {
        if (!process.isReady()) {
          long nowNanos = controller.readNanos();
          longestNanos[0] =
              Math.max(
                  longestNanos[0], nowNanos - stopNanos.computeIfAbsent(process, _ -> nowNanos));
        }
      }
      return fleet.isIdle();
    });
    System.out.printf(
        "The longest time from SIGTERM to exit was %.1f s%n",
        (double) longestNanos[0] / Nanos.SECOND);
  }

  private void runUntil(BooleanSupplier condition) {
    checkState(system.runUntil(condition, TIMEOUT), "A phase has not ended after %s", TIMEOUT);
  }
}
