package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.faults.ProbeClient.retryRequest;

import com.google.common.io.Closer;
import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.check.HistoryChecker;
import io.cellfleet.bench.check.Rule;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.fleet.LaunchPlan;
import io.cellfleet.bench.fleet.LocalProcesses;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryReader;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.load.BulkTransfer;
import io.cellfleet.bench.load.CellPopulation;
import io.cellfleet.bench.load.LoadGenerator;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.RecordingClient;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.bench.network.Cut;
import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.report.RunStatistics;
import io.cellfleet.bench.report.RunSummary;
import io.cellfleet.bench.scenario.ScenarioParser;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.bench.scenario.Step;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.faults.ProbeClient.Response;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import tools.jackson.databind.JsonNode;

/**
 * The fixture of every scenario: a store and node processes under recorded load.
 *
 * <p>After the scenario, whether it passed or not, all nodes are killed and every cell is read back
 * from new ones. The history must then keep all five promises, and only the nodes given to {@link
 * #permitFencing} may have lost a lease. The test's thread owns each instance.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
abstract class FleetScenario {
  static final long SERVICE_DEADLINE_MS = 10_000;

  /** Applies on a loaded machine too. */
  static final long DRAIN_DEADLINE_MS = 40_000;

  interface Fault {
    void injectFault() throws Exception;
  }

  final FleetSettings settings = new FleetSettings();
  final Closer resources = Closer.create();
  Path directory;
  Results results;
  HistoryWriter history;
  Fleet fleet;
  LoadGenerator load;
  ProbeClient probes;
  NodeInspector inspector;
  BucketClient bucket;

  private final FileDescriptorMonitor descriptors = resources.register(new FileDescriptorMonitor());
  private final long seed =
      Long.getLong("faults.seed", ThreadLocalRandom.current().nextLong(1L << 48));
  private final Set<NodeMonitor> faultyNodes = new HashSet<>();
  private final Set<String> fencedIncarnations = new HashSet<>();
  private final Partition partition = new Partition(0, 1);
  private final Instant startTime = Instant.now();
  private Workload workload;
  private FleetOptions.Local options;
  private BulkTransfer bulkTransfer;
  private ScenarioRunner runner;

  @RegisterExtension
  final TestExecutionExceptionHandler failureRecorder =
      (_, failure) -> {
        results.recordCheck("scenario", failure, false);
        throw failure;
      };

  @BeforeEach
  void createOutputDirectory(TestInfo test) throws IOException {
    Method method = test.getTestMethod().orElseThrow();
    String arguments = method.getParameterCount() == 0 ? "" : test.getDisplayName();
    directory =
        Host.createOutputDirectory(
            String.join("-", (method.getName() + arguments).split("\\W+", 0)));
    results = new Results(directory);
  }

  /** Returns the checkout whose examples {@link #addCellTypes} has the nodes load. */
  Path getExamplesCheckout() {
    return Host.CHECKOUT;
  }

  /** Has the nodes load {@code types} in addition to the examples. */
  void addCellTypes(Class<?>... types) throws IOException {
    settings.nodeArguments.add(
        "--app=%s,%s"
            .formatted(
                getExamplesCheckout().resolve("examples/target/cellfleet-examples.jar"),
                Host.createJar(directory, types)));
  }

  /** Starts the fleet that {@link #settings} describes, and the load. */
  void startFleet() throws Exception {
    var random = new SplittableRandom(seed);
    workload = settings.toWorkload(directory.getFileName().toString());
    options =
        settings.toOptions(Host.installLauncher(directory), Host.allocatePorts(settings.nodeCount));
    var population = new CellPopulation(workload, random.nextLong());
    var plan =
        new LaunchPlan(
            options, settings.nodeCount, population.getTotalBytes(), 0, directory.resolve("logs"));
    history = new HistoryWriter(directory.resolve("history"));
    resources.register(history::close);
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    resources.register(http::shutdownNow);
    probes = new ProbeClient(http, history);
    inspector = new NodeInspector(http, directory);
    bucket = new BucketClient(http, options.basePort());
    fleet = Fleet.startLocal(new LocalProcesses(plan, history), "", history);
    resources.register(fleet::close);
    var client = new RecordingClient(workload, population, fleet, history, "");
    resources.register(client::close);

    fleet.waitUntilReady(fleet.getNodes());
    bulkTransfer = new BulkTransfer(population, client, settings.nodeCount, partition);
    bulkTransfer.preloadCells(random.split());
    load = new LoadGenerator(workload, population, client, history, partition, random.nextLong());
    resources.register(load::stopSchedule);
    Polling.waitUntil(
        "every node owns half of an equal share",
        Duration.ofMinutes(2),
        () ->
            fleet.getNodes().stream()
                .allMatch(node -> node.getStatus().getOwnedShare() >= 0.5 / settings.nodeCount));
    probes.writeAllCells(fleet.getNodes());
    runner = new ScenarioRunner(fleet, load, history);
    runSteps("warmup:3s");
  }

  /** Runs steps in the syntax of {@code bench --scenario}, with times in seconds. */
  void runSteps(String steps) throws Exception {
    for (Step step :
        ScenarioParser.parseScenario(steps, time -> Duration.parse("PT" + time), options)) {
      runner.runStep(step);
    }
  }

  void cutFromPeers(List<NodeMonitor> nodes, Cut cut) {
    fleet
        .getProcesses()
        .getNetwork()
        .cutNodes(nodes.stream().map(NodeMonitor::getNodeId).toList(), cut);
  }

  void permitFencing(List<NodeMonitor> nodes) {
    faultyNodes.addAll(nodes);
  }

  /** Unlike {@link #permitFencing}, this does not cover a later lease of the same node. */
  void permitFencingOfIncarnations(List<String> incarnations) {
    fencedIncarnations.addAll(incarnations);
  }

  List<NodeMonitor> listOtherNodes(List<NodeMonitor> excluded) {
    return fleet.getNodes().stream().filter(node -> !excluded.contains(node)).toList();
  }

  NodeMonitor findNode(Predicate<NodeStatus> condition) {
    return fleet.getNodes().stream()
        .filter(node -> condition.test(node.getStatus()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the owner of most shards among the writers of shared logs other than {@code writer}.
   */
  NodeMonitor findStandby(NodeMonitor writer) throws InterruptedException {
    var standbys = new ArrayList<NodeMonitor>();
    Polling.waitUntil(
        "a lease names the shared log of a standby",
        Duration.ofMinutes(1),
        () -> standbys.addAll(listStandbys(writer)));
    return findLargestOwner(standbys);
  }

  private List<NodeMonitor> listStandbys(NodeMonitor writer)
      throws IOException, InterruptedException {
    Set<String> sharedLogWriters = new HashSet<>();
    for (NodeMonitor node : fleet.getNodes()) {
      bucket.readLease(node.getStatus().incarnation()).getLogsList().stream()
          .filter(log -> log.getNumber() > 0)
          .map(LogDescriptor::getWriter)
          .forEach(sharedLogWriters::add);
    }
    return listOtherNodes(List.of(writer)).stream()
        .filter(node -> sharedLogWriters.contains(node.getStatus().incarnation()))
        .toList();
  }

  /** Returns the final response to a request that does not enter the history. */
  Response sendRequest(String path, String body, String idempotencyKey)
      throws InterruptedException {
    return retryRequest(
        fleet.getNodes(),
        node -> probes.sendRequest(node, path, body, "Idempotency-Key", idempotencyKey));
  }

  Response sendRequest(String path, String body) throws InterruptedException {
    return sendRequest(path, body, UUID.randomUUID().toString());
  }

  /** Returns the result of a request that must succeed. */
  JsonNode callMethod(String path, String body) throws InterruptedException {
    Response response = sendRequest(path, body);
    checkState(response.status() == 200, "Request to path=%s got %s, expected 200", path, response);
    return response.body();
  }

  long getElapsedMs(long startUs) {
    return (history.getTimeUs() - startUs) / 1_000;
  }

  /** Expects a write to every probe cell to succeed within 10 s of {@code startUs}. */
  long expectService(String cause, long startUs, List<NodeMonitor> entryNodes) throws Exception {
    probes.writeAllCells(entryNodes);
    long elapsedMs = getElapsedMs(startUs);
    results.expectWithinMs("ms from " + cause + " to service", elapsedMs, SERVICE_DEADLINE_MS);
    return elapsedMs;
  }

  /** Kills and restarts {@code nodes}, and returns the milliseconds that their failover took. */
  long crashNodes(List<NodeMonitor> nodes) throws Exception {
    long failoverMs = killNodesAndAwaitFailover(nodes);
    ScenarioRunner.restartNodes(fleet, nodes);
    return failoverMs;
  }

  /** Returns the milliseconds until the other nodes serve every probe cell. */
  long killNodesAndAwaitFailover(List<NodeMonitor> nodes) throws Exception {
    long startUs = history.getTimeUs();
    fleet.getProcesses().killNodes(nodes);
    return expectService("SIGKILL", startUs, listOtherNodes(nodes));
  }

  /** After a deploy, a node chosen by index or by role may own nothing. */
  NodeMonitor findLargestOwner(List<NodeMonitor> candidates) {
    return Collections.max(
        candidates, Comparator.comparingDouble(node -> node.getStatus().getOwnedShare()));
  }

  long crashLargestOwner(List<NodeMonitor> candidates) throws Exception {
    return crashNodes(List.of(findLargestOwner(candidates)));
  }

  /** Sends requests straight to {@code node} during its pause and for one second afterwards. */
  void pauseNode(NodeMonitor node, int pauseMs) throws Exception {
    load.setDirectTarget(node.getAddress());
    fleet
        .getProcesses()
        .pauseNodes(List.of(node.getNodeId()), Duration.ofMillis(pauseMs), () -> {});
    Thread.sleep(1_000);
    load.setDirectTarget(null);
    fleet.waitUntilReady(List.of(node));
  }

  /** Runs {@code groups} from before {@code fault} until after it, and checks them in order. */
  void runWithClients(List<CheckedClients> groups, Fault fault) throws Exception {
    var stopped = new AtomicBoolean();
    int groupSize = CheckedClients.CLIENT_COUNT;
    var clients =
        new FutureTask<>(() ->
            ProbeClient.runConcurrently(
                groups.size() * groupSize,
                index -> {
                  for (int iteration = 0; !stopped.get(); iteration++) {
                    groups.get(index / groupSize).sendCommands(index % groupSize, iteration);
                    Thread.sleep(CheckedClients.ITERATION_INTERVAL);
                  }
                  return null;
                }));
    Thread.startVirtualThread(clients);
    try {
      runSteps("steady:5s");
      fault.injectFault();
      fleet.waitUntilReady(fleet.getNodes());
      runSteps("steady:5s");
    } finally {
      stopped.set(true);
    }
    clients.get();
    for (CheckedClients group : groups) {
      group.checkFinalState();
    }
  }

  /** Starts all nodes, which must have stopped, and expects service within 10 s of joining. */
  void restartFleet() throws Exception {
    long startUs = history.getTimeUs();
    ScenarioRunner.restartNodes(fleet, fleet.getNodes());
    results.recordValue("ms from start to readiness", getElapsedMs(startUs));
    expectService("joining", findLastJoinTimeUs(), fleet.getNodes());
  }

  /** Readiness would be too late a start for a deadline, because it waits for the restore. */
  long findLastJoinTimeUs() throws IOException {
    var lines = new ArrayList<String>();
    for (NodeMonitor node : fleet.getNodes()) {
      lines.addAll(Files.readAllLines(directory.resolve("logs/" + node.getNodeId() + ".log")));
    }
    Instant joinTime =
        lines.stream()
            .filter(line -> line.contains("Joined as"))
            .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return history.getTimeUs() - TimeUnit.MICROSECONDS.convert(joinTime.until(Instant.now()));
  }

  /** Adds checks of the finished run. */
  void checkReport(Report report) throws IOException {}

  @AfterEach
  void verifyHistory() throws Exception {
    try (resources) {
      if (runner == null) {
        return;
      }
      readBackCells();
    } catch (IllegalStateException | ExecutionException e) {
      results.recordCheck("read-back", e, false);
    }
    descriptors.recordCounts(results);
    EventLog events = new HistoryReader(directory.resolve("history")).readEvents();
    var statistics = new RunStatistics(events);
    CheckResult check =
        HistoryChecker.checkHistory(directory.resolve("history"), statistics::addCell);
    Report report =
        new RunSummary(
                workload,
                seed,
                partition,
                startTime,
                null,
                check,
                events,
                statistics.getMeasurements())
            .writeReport(directory);
    List<CheckResult.Violation> missedDeadlines =
        check.violations().stream()
            .filter(violation ->
                Set.of(Rule.RESPONSE_DEADLINE, Rule.UNREADY_DEADLINE).contains(violation.rule()))
            // A slow machine does not explain why a running node drops a connection.
            .filter(violation -> !violation.message().contains("connection_lost"))
            .toList();
    boolean isSafe = check.undecidedCells().isEmpty() && check.violations().equals(missedDeadlines);
    results.recordCheck(
        "history of seed " + seed,
        isSafe ? check.operationCount() + " operations" : check.formatText(),
        isSafe);
    results.recordTimingCheck(
        "deadline violations in the history", missedDeadlines, missedDeadlines.isEmpty());
    long lostLeaseCount = countLostLeases(events);
    results.recordTimingCheck("leases lost by healthy nodes", lostLeaseCount, lostLeaseCount == 0);
    checkReport(report);
    results.assertPassed();
  }

  private void readBackCells() throws Exception {
    load.waitForEarlierRequests();
    load.stopSchedule();
    fleet.getProcesses().killNodes(fleet.getNodes());
    fleet.getStore().resetFaults();
    ScenarioRunner.restartNodes(fleet, fleet.getNodes());
    load.close();
    bulkTransfer.readBackCells();
    probes.readBackCells(fleet.getNodes());
    history.recordEvent(EventType.READ_BACK_COMPLETED, "");
  }

  /** Counts the incarnations of healthy nodes that are not the first of their process. */
  private long countLostLeases(EventLog events) {
    return events.findAll(EventType.INCARNATION).stream()
        .filter(
            event -> faultyNodes.stream().noneMatch(node -> node.getNodeId().equals(event.node())))
        .flatMap(event ->
            events
                .findLatest(
                    event.node(), event.timeUs() - 1, EventType.STARTED, EventType.INCARNATION)
                .stream())
        .filter(previous -> previous.type() == EventType.INCARNATION)
        .filter(previous -> !fencedIncarnations.contains(previous.detail()))
        .count();
  }
}
