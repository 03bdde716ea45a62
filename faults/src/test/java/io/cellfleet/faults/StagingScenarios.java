package io.cellfleet.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.FleetUnavailableException;
import io.cellfleet.faults.AccountCell.Account;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Backups and restores run during deploys and faults, and a staging node starts on each copy. */
@Tag("promises")
class StagingScenarios extends BackupScenario {
  private interface FaultRunner {
    void runFault(Fault fault) throws Exception;
  }

  private final AccountClients accounts = new AccountClients(this);

  /** The commands that each complete copy must contain, by its prefix. */
  private final Map<String, List<Long>> minCommandCounts = new LinkedHashMap<>();

  @Test
  void conservesMoneyInBackupsDuringDeploy() throws Exception {
    startLedgerFleet();
    runWithClients(
        List.of(accounts),
        () ->
            repeatDuring(
                () -> copyFleet("copy" + history.getTimeUs()),
                () -> runSteps("deploy:4,deploy:4")));
    checkCopies();
  }

  @Test
  void conservesMoneyInBackupsDuringCrashes() throws Exception {
    settings.nodeCount = 5;
    startLedgerFleet();
    var faults = new LogWriterFaults(this);
    runWithClients(
        List.of(accounts),
        () -> {
          runBackup("owner", () -> crashLargestOwner(fleet.getNodes()));
          List<NodeMonitor> writers = faults.findWriters();
          runBackup("writers", () -> crashNodes(writers));
          runBackup(
              "pause",
              () -> {
                NodeMonitor owner = findLargestOwner(fleet.getNodes());
                permitFencing(List.of(owner));
                pauseNode(owner, 3_000);
              });
          fleet.getProcesses().killNodes(fleet.getNodes());
          // The clients' retry timeout must cover a backup at S3's latency, and the restart.
          accounts.suspendTimeoutDuring(() -> copyFleet("crashed-slow"));
          maxBackupLatencyMs = 150;
          copyFleet("crashed");
          restartFleet();
        });
    checkCopies();
  }

  @Test
  void conservesMoneyInBackupThatWasPaused() throws Exception {
    startLedgerFleet();
    runWithClients(
        List.of(accounts),
        () -> {
          // The nodes revoke the request of this backup, which then continues with an outdated cut.
          List<Long> counts = accounts.listAcknowledgedCounts();
          Process paused = startBackup("paused");
          waitForMessagePause(true);
          Thread.sleep(700);
          Host.runCommand("sh", "-c", "kill -STOP " + paused.pid());
          waitForMessagePause(false);
          Host.runCommand("sh", "-c", "kill -CONT " + paused.pid());
          results.expectAtMost("exit code of the paused backup", paused.waitFor(), 0);
          minCommandCounts.put("paused", counts);
        });
    checkCopies();
  }

  /** The copy returns from the other store, as when an operator starts a staging fleet. */
  @Test
  void conservesMoneyInBackupToFailingStore() throws Exception {
    startLedgerFleet();
    String otherEndpoint = startFailingStore();
    runWithClients(
        List.of(accounts),
        () -> {
          minCommandCounts.put("returned", accounts.listAcknowledgedCounts());
          Process backup = startBackup("remote", "--to-endpoint=" + otherEndpoint);
          waitForMessagePause(true);
          crashLargestOwner(fleet.getNodes());
          results.expectAtMost("exit code of the backup", backup.waitFor(), 0);
        });
    Host.runCommand(
        Host.LAUNCHER.toString(),
        "backup",
        "--bucket=s3://cellfleet/remote",
        "--endpoint=" + otherEndpoint,
        "--to=s3://cellfleet/returned",
        "--to-endpoint=http://127.0.0.1:" + bucket.getPort());
    checkCopies();
  }

  @Test
  void exportsAcknowledgedWritesDuringDeployAndCrashes() throws Exception {
    startLedgerFleet();
    var faults = new LogWriterFaults(this);
    var staleCounts = new ArrayList<Long>();
    // The fleet then rolls up and deletes objects between an export's requests.
    fleet.getStore().setFaults(Map.of("accessKeyId", "export", "maxLatencyMs", 600));
    runWithClients(
        List.of(accounts),
        () ->
            repeatDuring(
                () -> staleCounts.add(countStaleExportedAccounts()),
                () -> {
                  runSteps("deploy");
                  faults.killOwnerDuringHedge();
                  faults.killWriters();
                }));
    results.expectAtLeast("exports", staleCounts.size(), 1);
    results.expectAtMost("stale accounts in an export", Collections.max(staleCounts), 0);
  }

  /** Each fault begins once the restore has locked the cell. */
  @Test
  void restoresCellOnceUnderWritesAndCrashes() throws Exception {
    RestoreClients clients = backUpRestoredCell(/* versionsPerRestore= */ 3);
    NodeMonitor entryNode = listOtherNodes(List.of(findOwner())).getFirst();
    runWithClients(
        List.of(clients),
        () ->
            crashOwners(
                entryNode,
                fault ->
                    clients.expectRestoreDuring(() -> {
                      FutureTask<Integer> restore = startRestore(entryNode);
                      fault.injectFault();
                      restore.get();
                      clients.restoreCount++;
                    })));
  }

  @Test
  void restoresCellOnceUnderWritesAndCrashesBeforeFinalization() throws Exception {
    settings.nodeArguments.add("--postpone-finalization");
    RestoreClients clients = backUpRestoredCell(/* versionsPerRestore= */ 1);
    NodeMonitor entryNode = listOtherNodes(List.of(findOwner())).getFirst();
    runWithClients(
        List.of(clients),
        () ->
            restoreDuring(
                entryNode, clients, () -> crashOwners(entryNode, clients::expectRestoreDuring)));
  }

  private RestoreClients backUpRestoredCell(int versionsPerRestore) throws Exception {
    startLedgerFleet();
    var clients = new RestoreClients(this, versionsPerRestore);
    for (int iteration = 0; iteration < 20; iteration++) {
      clients.sendCommands(CheckedClients.CLIENT_COUNT, iteration);
    }
    clients.backupNames = clients.listNames();
    copyFleet("copy");
    permitFencing(fleet.getNodes());
    return clients;
  }

  /** Pauses and kills the restored cell's owner three times, or else the largest other owner. */
  private void crashOwners(NodeMonitor entryNode, FaultRunner runner) throws Exception {
    for (int round = 0; round < 3; round++) {
      NodeMonitor owner = findOwner();
      NodeMonitor target =
          owner.equals(entryNode) ? findLargestOwner(listOtherNodes(List.of(owner))) : owner;
      runner.runFault(() -> {
        pauseNode(target, 2_000);
        killNodesAndAwaitFailover(List.of(target));
      });
      ScenarioRunner.restartNodes(fleet, List.of(target));
      runSteps("steady:3s");
    }
  }

  /** Returns the endpoint of a second store, which fails requests and drops responses. */
  private String startFailingStore() throws IOException, InterruptedException {
    int port = Host.allocatePorts();
    var builder =
        new ProcessBuilder(Host.LAUNCHER.toString(), "store", "--listen=127.0.0.1:" + port)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("logs/other-store.log").toFile());
    builder.environment().put("JAVA_OPTS", "-Xmx1g");
    builder.environment().put("CELLFLEET_EXIT_ON_STDIN_EOF", "1");
    Process store = builder.start();
    resources.register(store::destroyForcibly);
    Polling.waitUntil(
        "the second store answers",
        TIMEOUT,
        () -> {
          new BucketClient(bucket.getHttpClient(), port)
              .setFaults(Map.of("errorRate", 0.1, "lostResponseRate", 0.1));
          return true;
        });
    return "http://127.0.0.1:" + port;
  }

  /** Counts the accounts that lack a command which was acknowledged before the export began. */
  private long countStaleExportedAccounts() throws IOException, InterruptedException {
    List<Long> minCounts = accounts.listAcknowledgedCounts();
    Map<Integer, Long> counts =
        exportCells("cellfleet", "account").stream()
            .collect(
                Collectors.toMap(
                    cell -> Integer.valueOf(cell.requiredAt("/cell/id").asString()),
                    cell -> cell.requiredAt("/values/account/commandCount").asLong()));
    return IntStream.range(0, minCounts.size())
        .filter(index -> counts.getOrDefault(index, 0L) < minCounts.get(index))
        .count();
  }

  private NodeMonitor findOwner() throws InterruptedException {
    String nodeId = sendRequest(RestoreClients.CELL + "/getSummary", "").owner();
    return fleet.getNodes().stream()
        .filter(node -> node.getNodeId().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Before finalization, a restore waits for 20 s before its write. Each run starts once the
   * previous one has begun to wait, so their writes are at least as frequent as those of
   * consecutive runs without a wait.
   */
  private void restoreDuring(NodeMonitor entryNode, RestoreClients clients, Fault fault)
      throws Exception {
    var restores = new LinkedBlockingQueue<FutureTask<Integer>>();
    repeatDuring(
        () -> restores.add(startRestore(entryNode)),
        () -> {
          clients.restoreCount += restores.take().get();
          fault.injectFault();
        });
    for (FutureTask<Integer> restore : restores) {
      clients.restoreCount += restore.get();
    }
  }

  /** Returns after the first line of output. The result is 1 if the cell changed, otherwise 0. */
  private FutureTask<Integer> startRestore(NodeMonitor entryNode) throws IOException {
    Process process =
        new ProcessBuilder(
                Host.LAUNCHER.toString(),
                "restore",
                "--from=s3://cellfleet/copy",
                "--endpoint=http://127.0.0.1:" + bucket.getPort(),
                "--admin=" + entryNode.getAddress().adminUrl(),
                RestoreClients.CELL)
            .redirectErrorStream(true)
            .start();
    BufferedReader reader = process.inputReader();
    String firstLine = reader.readLine();
    var restore =
        new FutureTask<>(() -> {
          String output = firstLine + "\n" + reader.readAllAsString();
          assertThat(process.waitFor()).as("exit code of restore: %s", output).isZero();
          return output.contains(RestoreClients.CELL + ": ") ? 1 : 0;
        });
    Thread.startVirtualThread(restore);
    return restore;
  }

  private static void repeatDuring(Callable<?> action, Fault fault) throws Exception {
    var stopped = new AtomicBoolean();
    var repetition =
        new FutureTask<>(() -> {
          while (!stopped.get()) {
            action.call();
          }
          return null;
        });
    Thread.startVirtualThread(repetition);
    try {
      fault.injectFault();
    } finally {
      stopped.set(true);
    }
    repetition.get();
  }

  /** Injects {@code fault} while the backup determines its cut. */
  private void runBackup(String prefix, Fault fault) throws Exception {
    var backup = new FutureTask<>(() -> copyFleet(prefix));
    Thread.startVirtualThread(backup);
    waitForMessagePause(true);
    fault.injectFault();
    backup.get();
  }

  /** Returns the commands that the copy must contain. */
  private List<Long> copyFleet(String prefix) throws IOException, InterruptedException {
    List<Long> counts = accounts.listAcknowledgedCounts();
    assertThat(startBackup(prefix).waitFor()).as("exit code of the backup to %s", prefix).isZero();
    minCommandCounts.put(prefix, counts);
    return counts;
  }

  private void checkCopies() throws Exception {
    results.expectAtLeast("complete copies", minCommandCounts.size(), 1);
    int port = Host.allocatePorts();
    for (Map.Entry<String, List<Long>> copy : minCommandCounts.entrySet()) {
      Process node = startUnmonitoredNode("cellfleet/" + copy.getKey(), "staging", port);
      try (FleetClient client = FleetClient.builder("http://127.0.0.1:" + port).build()) {
        Polling.waitUntil("the staging node serves", TIMEOUT, () -> isServing(client));
        accounts.checkAccounts(copy.getKey(), copy.getValue(), index -> readAccount(client, index));
      }
      node.destroyForcibly().waitFor();
    }
  }

  private static boolean isServing(FleetClient client) {
    try {
      readAccount(client, 0);
      return true;
    } catch (FleetUnavailableException _) {
      return false;
    }
  }

  private static Account readAccount(FleetClient client, int index) {
    return client
        .getCell("account", Integer.toString(index))
        .sendQuery("getAccount", Account.class)
        .value();
  }
}
