package io.cellfleet.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.cellfleet.bench.Benchmark;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.load.BulkTransfer;
import io.cellfleet.bench.load.ColdWorkload;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.scenario.ScenarioParser;
import io.cellfleet.bench.scenario.Step;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.Termination;
import io.cellfleet.cli.converter.DurationConverter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs the load and fault harness. */
@Command(
    name = "bench",
    description = "Loads a fleet, deploys it, injects faults and checks every response.")
public final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin BenchWorkloadOptions workloadOptions = new BenchWorkloadOptions();
  @Mixin BenchFleetOptions fleetOptions = new BenchFleetOptions();

  @Option(
      names = "--scenario",
      paramLabel = "STEPS",
      description = "Comma-separated steps: " + ScenarioParser.SYNTAX + ".")
  String scenario = "warmup:20s,steady:30s,deploy,kill,pause:8s";

  @Option(
      names = "--partition",
      paramLabel = "INDEX/COUNT",
      description = "This generator's share of the cells of a running fleet. INDEX starts at 0.")
  String partitionText = "0/1";

  @Option(
      names = "--preload-concurrency",
      paramLabel = "COUNT",
      description =
          "This generator's most requests in flight during the preload and the read-back.")
  @Nullable Integer preloadConcurrency;

  // Saves a forward per request; see journal/client-routing.md. Off because the published figures
  // are for clients behind a load balancer. Turn it on to measure what the Java client gets.
  @Option(
      names = "--route-to-owner",
      description =
          "Routes each request to its cell's owner and hedges it, as the Java client does.")
  boolean routeToOwner;

  @Option(
      names = "--checkout-rate",
      paramLabel = "RATE",
      description =
          "Checkouts per second on the example cart, beside the workload. They need a local fleet.")
  double checkoutRate;

  @Option(
      names = "--check-feed",
      description =
          "Turns history on, and checks the change feed against the run. It needs a local fleet.")
  boolean checksFeed;

  @Option(
      names = "--seed",
      paramLabel = "NUMBER",
      description = "Determines the cells and the requests. New for each run by default.")
  @Nullable Long seed;

  @Option(
      names = {"--output-dir", "--output"},
      paramLabel = "DIRECTORY",
      description = "Receives the report, history and logs. results/<time> by default.")
  @Nullable Path outputDirectory;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    CommandLine commandLine = spec.commandLine();
    Benchmark benchmark;
    try {
      benchmark = createBenchmark(commandLine);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandLine, e.getMessage(), e);
    }
    var _ = Termination.interceptSignals().thenRun(Thread.currentThread()::interrupt);
    try {
      Report report = benchmark.runBenchmark();
      commandLine
          .getOut()
          .println((json ? report.formatJson() : report.formatText()).stripTrailing());
      return report.isSuccessful() ? 0 : 1;
    } catch (InterruptedException _) {
      throw new CommandException(
          "interrupted; the history so far is in " + benchmark.outputDirectory());
    }
  }

  private Benchmark createBenchmark(CommandLine commandLine) {
    Workload workload = workloadOptions.createWorkload(fleetOptions.nodeUrls.size());
    FleetOptions fleet = fleetOptions.createOptions(workload);
    checkArgument(
        preloadConcurrency == null || preloadConcurrency > 0,
        "--preload-concurrency=%s must be positive",
        preloadConcurrency);
    ColdWorkload coldWorkload = workloadOptions.createColdWorkload(workload);
    Partition partition = Partition.parsePartition(partitionText);
    checkArgument(
        partition.count() == 1 || (seed != null && fleetOptions.coordinatorUrl != null),
        "--partition needs --node-urls, and the same --seed and --coordinator in every generator");
    checkArgument(
        checkoutRate == 0
            || (checkoutRate > 0
                && fleet instanceof FleetOptions.Local local
                && local.workerdBinary() == null),
        "--checkout-rate=%s must be positive, and needs a local fleet of cellfleet nodes",
        checkoutRate);
    checkArgument(
        !checksFeed || (fleet instanceof FleetOptions.Local local && local.workerdBinary() == null),
        "--check-feed needs a local fleet of cellfleet nodes");
    String startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replace(":", "");
    List<Step> steps =
        ScenarioParser.parseScenario(scenario, new DurationConverter()::convert, fleet);
    if (fleet instanceof FleetOptions.Local local) {
      fleet =
          local.withNetwork(
              steps.stream().anyMatch(Step::needsRelay), steps.stream().anyMatch(Step::needsZones));
    }
    return new Benchmark(
        workload,
        coldWorkload,
        workloadOptions.getSubscriptionCount(workload),
        steps,
        fleet,
        partition,
        requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1L << 48)),
        requireNonNullElse(
            preloadConcurrency,
            BulkTransfer.getDefaultConcurrency(workload.nodeCount(), partition)),
        routeToOwner,
        checkoutRate,
        checksFeed,
        requireNonNullElse(outputDirectory, Path.of("results", startTime)),
        commandLine.getErr()::println);
  }
}
