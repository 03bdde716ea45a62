package io.cellfleet.faults;

import static io.cellfleet.faults.FleetScenario.SERVICE_DEADLINE_MS;
import static io.cellfleet.faults.ProbeClient.runConcurrently;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;

/**
 * Expects each alarm to take effect once, not early, and without a request to its cell, unless its
 * cancellation succeeded.
 */
final class AlarmClients implements CheckedClients {
  private static final int MAX_DELAY_MS = 8_000;
  private static final int CELLS_PER_CLIENT = 8;

  private final FleetScenario scenario;
  private final Set<String> cellIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> dueEpochMsByName = new ConcurrentHashMap<>();

  AlarmClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    String cellId = "alarms-" + random.nextInt(CLIENT_COUNT * CELLS_PER_CLIENT);
    String name = clientIndex + "-" + iteration;
    if (iteration % 4 > 0) {
      setAlarm(cellId, name, System.currentTimeMillis() + random.nextInt(MAX_DELAY_MS));
      return;
    }
    // The alarm is already due, so its cancellation races with it.
    setAlarm(cellId, name, System.currentTimeMillis() - 2_000);
    JsonNode result =
        scenario.callMethod(
            "recording/" + cellId + "/cancelAlarm", "{\"name\":\"%s\"}".formatted(name));
    if (result.required("cancelled").asBoolean()) {
      dueEpochMsByName.remove(name);
    }
  }

  /** {@code name} must be unique among all cells. */
  void setAlarm(String cellId, String name, long epochMs) throws InterruptedException {
    scenario.callMethod(
        "recording/" + cellId + "/setAlarm",
        "{\"name\":\"%s\",\"epochMs\":%d}".formatted(name, epochMs));
    cellIds.add(cellId);
    dueEpochMsByName.put(name, epochMs);
  }

  @Override
  public void checkFinalState() throws Exception {
    long remainingMs = Collections.max(dueEpochMsByName.values()) - System.currentTimeMillis();
    Thread.sleep(Math.max(0, remainingMs) + SERVICE_DEADLINE_MS);
    long firstReadEpochMs = System.currentTimeMillis();
    List<JsonNode> events = readEvents();
    var names = new HashSet<String>();
    var delaysMs = new LongSummaryStatistics();
    int lateCount = 0;
    for (JsonNode event : events) {
      String name = event.required("name").asString();
      long epochMs = event.required("epochMs").asLong();
      names.add(name);
      delaysMs.accept(epochMs - dueEpochMsByName.getOrDefault(name, epochMs));
      lateCount += epochMs >= firstReadEpochMs ? 1 : 0;
    }
    Set<String> expected = dueEpochMsByName.keySet();
    Results results = scenario.results;
    results.recordValue("alarms", expected.size());
    results.expectAtMost("lost alarms", Sets.difference(expected, names).size(), 0);
    results.expectAtMost("cancelled alarms that fired", Sets.difference(names, expected).size(), 0);
    results.expectAtMost("repeated alarms", events.size() - names.size(), 0);
    results.expectAtMost("alarms that fired only after a read", lateCount, 0);
    results.expectAtLeast("shortest alarm delay, ms", delaysMs.getMin(), 0);
    results.recordValue("longest alarm delay, ms", delaysMs.getMax());
  }

  private List<JsonNode> readEvents() throws Exception {
    List<String> ids = List.copyOf(cellIds);
    return runConcurrently(
            ids.size(),
            index -> scenario.callMethod("recording/" + ids.get(index) + "/listEvents", ""))
        .stream()
        .flatMap(result -> result.required("events").valueStream())
        .toList();
  }
}
