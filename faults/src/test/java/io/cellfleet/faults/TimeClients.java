package io.cellfleet.faults;

import io.cellfleet.bench.fleet.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Compares the time of cell code, and its alarms, with this process's clock, which the store
 * shares. Unlike {@link AlarmClients}, it relies on no clock of a node.
 */
final class TimeClients implements CheckedClients {
  private static final int ALARM_DELAY_MS = 3_000;

  /** The API promises "usually less than 2 s", and the manual a step back of "a few seconds". */
  private static final int MAX_LEAD_MS = 5_000;

  private static final Duration ALARM_TIMEOUT = Duration.ofMinutes(2);

  private record Reading(long startEpochMs, long cellEpochMs, long endEpochMs) {}

  private final FleetScenario scenario;
  private final Queue<Reading> readings = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> dueEpochMsByName = new ConcurrentHashMap<>();
  private final Set<String> firedNames = ConcurrentHashMap.newKeySet();
  private final Set<String> earlyNames = ConcurrentHashMap.newKeySet();

  TimeClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
    long startEpochMs = System.currentTimeMillis();
    long cellEpochMs =
        scenario.callMethod(getPath(clientIndex, "readTime"), "{}").required("epochMs").asLong();
    readings.add(new Reading(startEpochMs, cellEpochMs, System.currentTimeMillis()));
    String name = clientIndex + "-" + iteration;
    dueEpochMsByName.put(name, System.currentTimeMillis() + ALARM_DELAY_MS);
    scenario.callMethod(
        getPath(clientIndex, "setAlarm"),
        "{\"name\":\"%s\",\"epochMs\":%d}".formatted(name, dueEpochMsByName.get(name)));
    readEvents(clientIndex);
  }

  @Override
  public void checkFinalState() throws Exception {
    Polling.waitUntil(
        "every alarm has fired",
        ALARM_TIMEOUT,
        () -> {
          countEvents();
          return firedNames.equals(dueEpochMsByName.keySet());
        });
    Results results = scenario.results;
    results.recordValue("alarms and readings of the time", readings.size());
    results.expectAtMost("repeated alarms", countEvents() - firedNames.size(), 0);
    results.expectAtMost("early alarms", earlyNames.size(), 0);
    results.expectAtLeast(
        "least ms from a request's start to its time",
        readings.stream()
            .mapToLong(reading -> reading.cellEpochMs() - reading.startEpochMs())
            .min()
            .orElseThrow(),
        0);
    results.expectAtMost(
        "most ms from a request's end to its time",
        readings.stream()
            .mapToLong(reading -> reading.cellEpochMs() - reading.endEpochMs())
            .max()
            .orElseThrow(),
        MAX_LEAD_MS);
  }

  private int countEvents() throws InterruptedException {
    int eventCount = 0;
    for (int index = 0; index < CLIENT_COUNT; index++) {
      eventCount += readEvents(index).size();
    }
    return eventCount;
  }

  private List<String> readEvents(int clientIndex) throws InterruptedException {
    List<String> names =
        scenario.callMethod(getPath(clientIndex, "listEvents"), "").findValuesAsString("name");
    long endEpochMs = System.currentTimeMillis();
    firedNames.addAll(names);
    names.stream()
        .filter(name -> dueEpochMsByName.getOrDefault(name, 0L) > endEpochMs)
        .forEach(earlyNames::add);
    return names;
  }

  private static String getPath(int clientIndex, String method) {
    return "recording/time-" + clientIndex + "/" + method;
  }
}
