package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.cellfleet.bench.history.Json;
import io.cellfleet.faults.LedgerCell.Addition;
import io.cellfleet.faults.LedgerCell.Names;
import io.cellfleet.faults.ProbeClient.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes to one {@link LedgerCell} while it is restored. Every version must be either one
 * acknowledged append or a write of a restore, so a replay of the versions must explain every
 * response.
 */
final class RestoreClients implements CheckedClients {
  static final String CELL = "ledger/restored";

  private record Append(String name, long size) {}

  private final FleetScenario scenario;
  private final int versionsPerRestore;
  private final Map<Long, Append> appendsByVersion = new ConcurrentHashMap<>();

  /** The versions that were written during each fault. */
  private final List<Range<Long>> faultVersions = new ArrayList<>();

  /** The state in the backup. */
  List<String> backupNames = List.of();

  /** The restores that have written to the cell. */
  int restoreCount;

  /** {@code versionsPerRestore} is 3 if a restore also locks and unlocks the cell, and else 1. */
  RestoreClients(FleetScenario scenario, int versionsPerRestore) {
    this.scenario = scenario;
    this.versionsPerRestore = versionsPerRestore;
  }

  List<String> listNames() throws InterruptedException {
    return Json.MAPPER
        .treeToValue(scenario.callMethod(CELL + "/listNames", ""), Names.class)
        .names();
  }

  /** Injects {@code fault}. The final check requires that a restore took effect meanwhile. */
  void expectRestoreDuring(FleetScenario.Fault fault) throws Exception {
    long startVersion = readVersion();
    fault.injectFault();
    faultVersions.add(Range.openClosed(startVersion, readVersion()));
  }

  private long readVersion() throws InterruptedException {
    return scenario.sendRequest(CELL + "/getSummary", "").version();
  }

  /** The last attempt may follow a restore, which must keep the idempotency record. */
  @Override
  public void sendCommands(int clientIndex, int iteration) throws Exception {
    String name = clientIndex + "-" + iteration;
    String body = Json.MAPPER.writeValueAsString(new Addition(name, name));
    var responses =
        new ArrayList<>(
            ProbeClient.runConcurrently(
                2, _ -> scenario.sendRequest(CELL + "/appendName", body, name)));
    responses.add(scenario.sendRequest(CELL + "/appendName", body, name));
    Response first = responses.getFirst();
    checkState(
        List.of(200, 409).contains(first.status())
            && responses.stream()
                .allMatch(other ->
                    other.version() == first.version() && other.body().equals(first.body())),
        "name=%s got %s, expected equal answers",
        name,
        responses);
    if (first.body().path("appended").asBoolean(false)) {
      Append other =
          appendsByVersion.put(
              first.version(), new Append(name, first.body().required("size").asLong()));
      checkState(other == null, "name=%s has the version of %s", name, other);
    }
  }

  @Override
  public void checkFinalState() throws Exception {
    long finalVersion = readVersion();
    var expected = new ArrayList<String>();
    var gapVersions = new ArrayList<Long>();
    int wrongSizeCount = 0;
    for (long version = 1; version <= finalVersion; version++) {
      Append append = appendsByVersion.remove(version);
      if (append == null) {
        gapVersions.add(version);
        expected = new ArrayList<>(backupNames);
      } else {
        expected.add(append.name());
        wrongSizeCount += append.size() == expected.size() ? 0 : 1;
      }
    }
    Results results = scenario.results;
    results.recordCheck(
        "versions without an append",
        "%d of %d, expected %d"
            .formatted(gapVersions.size(), finalVersion, restoreCount * versionsPerRestore),
        gapVersions.size() == restoreCount * versionsPerRestore && restoreCount > 0);
    results.expectAtMost(
        "restores with an append between their lock and their unlock",
        Lists.partition(gapVersions, versionsPerRestore).stream()
            .filter(versions -> versions.getLast() - versions.getFirst() >= versionsPerRestore)
            .count(),
        0);
    for (Range<Long> versions : faultVersions) {
      results.expectAtLeast(
          "restores during the fault of versions " + versions,
          gapVersions.stream().filter(versions).count(),
          versionsPerRestore);
    }
    results.expectAtMost("appends after the final version", appendsByVersion.size(), 0);
    results.expectAtMost("appends with a wrong size", wrongSizeCount, 0);
    results.recordCheck("final names", expected.size(), expected.equals(listNames()));
  }
}
