package io.cellfleet.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.check.HistoryChecker;
import io.cellfleet.bench.checkout.CheckoutLoad;
import io.cellfleet.bench.checkout.CheckoutReport;
import io.cellfleet.bench.checkout.MockPaymentProvider;
import io.cellfleet.bench.coordination.Barrier;
import io.cellfleet.bench.coordination.Coordinator;
import io.cellfleet.bench.coordination.Follower;
import io.cellfleet.bench.feed.FeedChecker;
import io.cellfleet.bench.feed.FeedFollower;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.fleet.LaunchPlan;
import io.cellfleet.bench.fleet.LocalProcesses;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.StoreControl;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryReader;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.BulkTransfer;
import io.cellfleet.bench.load.CellPopulation;
import io.cellfleet.bench.load.ColdLoad;
import io.cellfleet.bench.load.ColdWorkload;
import io.cellfleet.bench.load.LoadGenerator;
import io.cellfleet.bench.load.NetworkProbe;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.RecordingClient;
import io.cellfleet.bench.load.SubscriptionLoad;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.report.RunStatistics;
import io.cellfleet.bench.report.RunSummary;
import io.cellfleet.bench.scenario.ExternalFault;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.bench.scenario.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run: start or connect to a fleet, preload it, run the steps under load, read every cell back
 * from fresh processes, and derive the verdict and all figures from the recorded history.
 *
 * @param preloadConcurrency the most requests in flight during the preload and the read-back
 * @param checkoutRate the checkouts per second beside the workload, which need a local fleet
 * @param checksFeed whether history is on and its change feed is checked, which needs a local fleet
 * @param progress receives one line at the start of each phase
 */
public record Benchmark(
    Workload workload,
    ColdWorkload coldWorkload,
    int subscriptionCount,
    List<Step> steps,
    FleetOptions fleetOptions,
    Partition partition,
    long seed,
    int preloadConcurrency,
    boolean routeToOwner,
    double checkoutRate,
    boolean checksFeed,
    Path outputDirectory,
    Consumer<String> progress) {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONVERGENCE_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** Runs the benchmark and writes its history, logs and report to the output directory. */
  public Report runBenchmark() throws IOException, InterruptedException {
    Path historyDirectory = outputDirectory.resolve("history");
    checkArgument(
        !Files.exists(historyDirectory),
        "Output directory %s holds an earlier run",
        outputDirectory);
    var random = new SplittableRandom(seed);
    var cells = new CellPopulation(workload, random.nextLong());
    CellPopulation population =
        subscriptionCount > 0 || workload.isSale() ? cells.withHotInventory() : cells;
    String failure = null;
    var probeSamples = new ArrayList<NetworkProbe.Sample>();
    var feedChecker = new FeedChecker();
    Instant historyStartTime = Instant.now();
    try (var history = new HistoryWriter(historyDirectory);
        var provider = checkoutRate > 0 ? new MockPaymentProvider() : null;
        Fleet fleet = openFleet(population, history, provider);
        Barrier barrier = openBarrier(fleet, history);
        var client =
            new RecordingClient(
                getPeakRate(),
                population,
                fleet,
                history,
                getToken("CELLFLEET_API_TOKEN"),
                routeToOwner);
        var subscriptions = new SubscriptionLoad(fleet, history);
        var feed = new FeedFollower(fleet, history, feedChecker, getToken("CELLFLEET_API_TOKEN"));
        var coldLoad = new ColdLoad(coldWorkload, fleet, partition, seed)) {
      if (fleetOptions instanceof FleetOptions.Local) {
        fleet.waitUntilReady(fleet.getNodes());
      } else if (partition.isPrimary()) {
        fleet.waitForReadyCount(workload.nodeCount(), message -> reportProgress(history, message));
      }
      barrier.waitForPartitions(Barrier.Phase.FLEET_READY);
      try {
        if (checksFeed) {
          reportProgress(history, "Turning history on");
          feed.startFeed(outputDirectory.resolve("logs/history.log"));
        }
        runPhases(
            population,
            fleet,
            barrier,
            client,
            coldLoad,
            subscriptions,
            history,
            random,
            provider,
            probeSamples);
        if (checksFeed) {
          feed.finishFeed();
        }
      } catch (IOException | IllegalStateException e) {
        // The history up to a failure is the best evidence of its cause, so it is still checked.
        failure =
            Throwables.getCausalChain(e).stream()
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(": "));
        reportProgress(history, failure);
      }
      reportProgress(history, "Checking the history");
    }
    EventLog events = new HistoryReader(historyDirectory).readEvents();
    var statistics = new RunStatistics(events);
    probeSamples.forEach(statistics::addProbeSample);
    Consumer<List<Operation>> cellVisitor = statistics::addCell;
    boolean hasFeed = checksFeed && failure == null;
    feedChecker.addSteps(events);
    CheckResult check =
        HistoryChecker.checkHistory(
            historyDirectory, hasFeed ? cellVisitor.andThen(feedChecker::checkCell) : cellVisitor);
    if (hasFeed) {
      Files.writeString(outputDirectory.resolve("feed.txt"), feedChecker.formatReport());
      progress.accept(feedChecker.formatReport());
      failure = Strings.emptyToNull(String.join("; ", feedChecker.listViolations()));
    }
    if (partition.count() > 1) {
      statistics.mergeMinorTailGroups();
    }
    var summary =
        new RunSummary(
            workload,
            seed,
            partition,
            historyStartTime.plusMillis(events.findOriginUs() / 1_000),
            failure,
            check,
            events,
            statistics.getMeasurements());
    summary.writeFile(outputDirectory);
    return summary.writeReport(outputDirectory);
  }

  private Fleet openFleet(
      CellPopulation population, HistoryWriter history, @Nullable MockPaymentProvider provider)
      throws IOException, InterruptedException {
    reportProgress(
        history,
        "Waiting for %d nodes; seed %d, output in %s"
            .formatted(workload.nodeCount(), seed, outputDirectory));
    String adminToken = getToken("CELLFLEET_ADMIN_TOKEN");
    return switch (fleetOptions) {
      case FleetOptions.Remote remote ->
          Fleet.connectRemote(remote, adminToken, history, partition.isPrimary());
      case FleetOptions.Local local -> {
        if (local.workerdBinary() != null) {
          history.recordEvent(EventType.WORKERD_SELECTED, "");
        }
        var plan =
            new LaunchPlan(
                provider == null ? local : local.withNodeArgument(provider.getNodeArgument()),
                workload.nodeCount(),
                population.getTotalBytes(),
                workload.memoryFill(),
                outputDirectory.resolve("logs"));
        yield Fleet.startLocal(
            new LocalProcesses(plan, history),
            adminToken,
            history,
            store -> seedBucket(store, history));
      }
    };
  }

  private void seedBucket(StoreControl store, HistoryWriter history)
      throws IOException, InterruptedException {
    if (coldWorkload.isEnabled()) {
      reportProgress(
          history, "Seeding %,d dormant cells".formatted(coldWorkload.dormantCellCount()));
      store.runSeeder(
          coldWorkload.listSeedArguments(workload), outputDirectory.resolve("logs/seed.log"));
    }
  }

  private Barrier openBarrier(Fleet fleet, HistoryWriter history) throws IOException {
    if (!(fleetOptions instanceof FleetOptions.Remote remote) || remote.coordinatorUrl() == null) {
      return Barrier.NONE;
    }
    String token = getToken("CELLFLEET_ADMIN_TOKEN");
    String settings =
        "partitions=%d seed=%d urlHash=%08x %s %s"
            .formatted(
                partition.count(),
                seed,
                List.of(remote.nodeUrls(), remote.adminUrls()).toString().hashCode(),
                workload,
                steps.stream().map(Step::text).toList());
    return partition.isPrimary()
        ? new Coordinator(
            remote.coordinatorUrl(),
            token,
            partition.count(),
            settings,
            history,
            message -> reportProgress(history, message))
        : new Follower(remote.coordinatorUrl(), token, partition.index(), settings, history, fleet);
  }

  private double getPeakRate() {
    return workload.sumRates()
        / partition.countSenders()
        * steps.stream().mapToDouble(Step::getMaxRateMultiplier).max().orElse(1);
  }

  private void runPhases(
      CellPopulation population,
      Fleet fleet,
      Barrier barrier,
      RecordingClient client,
      ColdLoad coldLoad,
      SubscriptionLoad subscriptions,
      HistoryWriter history,
      SplittableRandom random,
      @Nullable MockPaymentProvider provider,
      List<NetworkProbe.Sample> probeSamples)
      throws IOException, InterruptedException {
    var bulkTransfer =
        new BulkTransfer(
            population,
            client,
            partition,
            preloadConcurrency,
            message -> reportProgress(history, message));
    reportProgress(
        history,
        "Preloading %,d cells, %,d MB"
            .formatted(workload.cellCount(), population.getTotalBytes() / 1_000_000));
    bulkTransfer.preloadCells(new SplittableRandom(random.nextLong() + partition.index()));
    barrier.waitForPartitions(Barrier.Phase.PRELOADED);
    reportProgress(history, "Waiting until ownership is stable");
    if (partition.isPrimary() && !waitForStableOwnership(fleet)) {
      reportProgress(history, "Ownership is still changing; starting the load regardless");
    }
    subscriptions.startSubscriptions(
        subscriptionCount, workload, population, partition, getToken("CELLFLEET_API_TOKEN"));

    barrier.waitForPartitions(Barrier.Phase.LOAD_STARTED);
    List<String> stepFailures;
    try (var checkouts =
            provider == null
                ? null
                : new CheckoutLoad(
                    checkoutRate, seed, fleet, provider, getToken("CELLFLEET_API_TOKEN"));
        var load =
            new LoadGenerator(workload, population, client, history, partition, random.nextLong());
        var probe = new NetworkProbe(workload, partition, client, history)) {
      load.setHotCellWriteFraction(workload.computeHotCellWriteFraction());
      var runner = new ScenarioRunner(fleet, load, history, outputDirectory);
      for (Step step : steps) {
        reportProgress(history, "Step " + step.text());
        if (checkouts != null) {
          checkouts.startStep(step.text());
        }
        coldLoad.beginStep(step.text());
        if (barrier instanceof Follower follower) {
          runner.followStep(step, follower);
        } else {
          runner.runStep(step);
        }
      }
      coldLoad.stopLoad();
      stepFailures = new ArrayList<>(runner.getFailures());
      probeSamples.addAll(probe.listSamples());
      subscriptions.close();
      if (fleetOptions instanceof FleetOptions.Local) {
        // Writes are still in flight, so an acknowledgement that precedes durability is exposed.
        reportProgress(history, "Killing and restarting every node");
        if (checkouts != null) {
          checkouts.startStep("restart");
        }
        load.waitForEarlierRequests();
        load.stopSchedule();
        if (checkouts != null) {
          checkouts.stopSchedule();
        }
        fleet.getProcesses().killNodes(fleet.getNodes());
        ScenarioRunner.restartNodes(fleet, fleet.getNodes());
      }
      if (checkouts != null) {
        stepFailures.addAll(reportCheckouts(checkouts.checkOrders(), history));
      }
    }
    // The read-back must not delay the last measured requests of another partition.
    barrier.waitForPartitions(Barrier.Phase.LOAD_ENDED);
    reportProgress(history, "Reading back every cell");
    bulkTransfer.readBackCells();
    stepFailures.addAll(coldLoad.readBackCells());
    if (coldWorkload.isEnabled()) {
      Files.writeString(outputDirectory.resolve("cold-cells.txt"), coldLoad.formatReport());
      progress.accept(coldLoad.formatReport());
    }
    history.recordEvent(EventType.READ_BACK_COMPLETED, "");
    ExternalFault.recordFaults(
        outputDirectory, fleet.getNodes().stream().map(NodeMonitor::getNodeId).toList(), history);
    checkState(stepFailures.isEmpty(), "%s", String.join("; ", stepFailures));
  }

  /** Returns the first violations, which fail the run. */
  private List<String> reportCheckouts(CheckoutReport report, HistoryWriter history) {
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(outputDirectory.resolve("checkouts.json"), report);
    reportProgress(history, report.formatText());
    return report.violations().stream().limit(3).toList();
  }

  private static boolean waitForStableOwnership(Fleet fleet) throws InterruptedException {
    if (!fleet.getNodes().getFirst().getAddress().target().hasAdminApi()) {
      return true;
    }
    List<List<String>> previous = List.of();
    for (long round = 0;
        round < CONVERGENCE_TIMEOUT.dividedBy(CONVERGENCE_CHECK_INTERVAL);
        round++) {
      List<List<String>> current =
          fleet.getNodes().stream()
              .filter(NodeMonitor::isReady)
              .map(node -> node.getStatus().ownedShards())
              .toList();
      if (current.equals(previous) && current.stream().noneMatch(List::isEmpty)) {
        return true;
      }
      previous = current;
      Thread.sleep(CONVERGENCE_CHECK_INTERVAL);
    }
    return false;
  }

  private void reportProgress(HistoryWriter history, String message) {
    progress.accept("[%6.1f s] %s".formatted(history.getTimeUs() / 1e6, message));
  }

  private static String getToken(String variableName) {
    return System.getenv().getOrDefault(variableName, "").strip();
  }
}
