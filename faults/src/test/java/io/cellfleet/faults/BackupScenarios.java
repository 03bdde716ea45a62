package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Backups run while nodes fail and cells exchange messages. A node then starts on each copy. */
@Tag("ci")
class BackupScenarios extends BackupScenario {
  private static final int CELL_COUNT = 32;

  private final Set<String> acknowledgedNames = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> requiredNamesByCopy = new LinkedHashMap<>();

  @Test
  void copiesEveryWriteAndMessageOnceThroughFaults() throws Exception {
    addCellTypes(RecordingCell.class);
    startFleet();
    runWithClients(
        List.of(new TransactionSender()),
        () -> {
          backUpDuring("deploy", () -> runSteps("deploy"));
          backUpDuring(
              "crash",
              () -> {
                waitForMessagePause(true);
                crashLargestOwner(fleet.getNodes());
              });
          backUpDuring(
              "pause",
              () -> {
                NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
                permitFencing(List.of(writer));
                pauseNode(writer, 9_000);
              });
          interruptBackup();
        });
    for (Map.Entry<String, Set<String>> copy : requiredNamesByCopy.entrySet()) {
      Process node =
          startUnmonitoredNode("cellfleet/" + copy.getKey(), "copy", Host.allocatePorts());
      checkEvents("cellfleet/" + copy.getKey(), copy.getValue());
      node.destroyForcibly().waitFor();
    }
  }

  private void backUpDuring(String name, Fault fault) throws Exception {
    requiredNamesByCopy.put(name, Set.copyOf(acknowledgedNames));
    long startUs = history.getTimeUs();
    Process backup = startBackup(name);
    CompletableFuture<Long> durationMs = backup.onExit().thenApply(_ -> getElapsedMs(startUs));
    fault.injectFault();
    checkState(backup.waitFor() == 0, "The backup during %s failed; see its log", name);
    results.recordValue("ms of the backup during " + name, durationMs.get());
  }

  /** The final check of the original fleet shows that its messages have resumed. */
  private void interruptBackup() throws Exception {
    Process backup = startBackup("interrupted");
    waitForMessagePause(true);
    backup.destroyForcibly().waitFor();
    Process node = startUnmonitoredNode("cellfleet/interrupted", "copy", Host.allocatePorts());
    boolean failed = node.waitFor(TIMEOUT) && node.exitValue() == 1;
    String output = Files.readString(directory.resolve(UNMONITORED_LOG));
    results.recordCheck(
        "refusal of the interrupted copy", failed, failed && output.contains("incomplete backup"));
  }

  private void checkEvents(String bucketPath, Set<String> requiredNames) throws Exception {
    Polling.waitUntil(
        bucketPath + " has no pending alarm or message",
        TIMEOUT,
        () ->
            exportCells(bucketPath, "recording").stream()
                .allMatch(cell ->
                    cell.at("/outbox/size").asInt() + cell.at("/alarms/size").asInt() == 0));
    Multiset<String> events = HashMultiset.create();
    exportCells(bucketPath, "recording")
        .forEach(cell -> events.addAll(cell.at("/maps/events").findValuesAsString("name")));
    Set<String> names = new TreeSet<>(requiredNames);
    events.forEach(event -> names.add(event.substring(event.indexOf(':') + 1)));
    List<String> violations =
        names.stream()
            .flatMap(name -> Stream.of("write:" + name, "alarm:" + name, "message:" + name))
            .filter(event -> events.count(event) != 1)
            .toList();
    results.expectAtLeast(
        "acknowledged transactions for " + bucketPath, requiredNames.size(), CELL_COUNT);
    results.recordCheck(
        "lost or repeated events in " + bucketPath, violations, violations.isEmpty());
  }

  /** Each transaction records an event, and causes one by an alarm and one by a message. */
  private final class TransactionSender implements CheckedClients {
    @Override
    public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
      String name = clientIndex + "-" + iteration;
      callMethod(
          "recording/" + selectCellId() + "/runTransaction",
          "{\"name\":\"%s\",\"receiverId\":\"%s\",\"outcome\":\"RETURN\"}"
              .formatted(name, selectCellId()));
      acknowledgedNames.add(name);
    }

    @Override
    public void checkFinalState() throws Exception {
      checkEvents("cellfleet", acknowledgedNames);
    }

    private static String selectCellId() {
      return "cell-" + ThreadLocalRandom.current().nextInt(CELL_COUNT);
    }
  }
}
