package io.cellfleet.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.faults.ProbeClient.Response;
import io.cellfleet.faults.RecordingCell.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends each command once, without an idempotency key. Expects its write, alarm and message to take
 * effect together, as its status permits, and each query to have seen a prefix of the final events.
 */
final class TransactionClients implements CheckedClients {
  private static final int CELL_COUNT = 8;
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  private record Attempt(String name, int status) {}

  private record Observation(int cellIndex, List<String> names) {}

  private final FleetScenario scenario;
  private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

  TransactionClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) {
    var random = ThreadLocalRandom.current();
    int cellIndex = random.nextInt(CELL_COUNT);
    String name = clientIndex + "-" + iteration;
    String body =
        "{\"name\":\"%s\",\"receiverId\":\"%s\",\"outcome\":\"%s\"}"
            .formatted(
                name,
                getCellId(random.nextInt(CELL_COUNT)),
                OUTCOMES.get(random.nextInt(OUTCOMES.size())));
    attempts.add(new Attempt(name, sendAttempt(cellIndex, "runTransaction", body).status()));
    Response query = sendAttempt(cellIndex, "listEvents", "");
    if (query.status() == 200) {
      observations.add(new Observation(cellIndex, query.body().findValuesAsString("name")));
    }
  }

  @Override
  public void checkFinalState() throws Exception {
    var namesByCell = new ArrayList<List<String>>();
    Multiset<String> names = HashMultiset.create();
    for (int index = 0; index < CELL_COUNT; index++) {
      namesByCell.add(
          scenario.callMethod(getPath(index, "listEvents"), "").findValuesAsString("name"));
      names.addAll(namesByCell.getLast());
    }
    Multiset<Integer> statuses =
        TreeMultiset.create(attempts.stream().map(Attempt::status).toList());
    List<Attempt> violations =
        attempts.stream().filter(attempt -> !hasPermittedEffects(attempt, names)).toList();
    Results results = scenario.results;
    results.recordCheck(
        "transaction statuses", statuses, statuses.containsAll(List.of(200, 409, 500)));
    results.recordCheck("transactions with wrong effects", violations, violations.isEmpty());
    results.expectAtMost(
        "queries that saw a lost or reordered write",
        observations.stream()
            .filter(seen -> !isPrefix(seen.names(), namesByCell.get(seen.cellIndex())))
            .count(),
        0);
  }

  private static boolean hasPermittedEffects(Attempt attempt, Multiset<String> names) {
    int writeCount = names.count("write:" + attempt.name());
    return writeCount == names.count("alarm:" + attempt.name())
        && writeCount == names.count("message:" + attempt.name())
        && switch (attempt.status()) {
          case 200 -> writeCount == 1;
          case 0, 504 -> writeCount <= 1;
          case 409, 429, 500, 503 -> writeCount == 0;
          default -> false;
        };
  }

  private static boolean isPrefix(List<String> prefix, List<String> names) {
    return prefix.size() <= names.size() && prefix.equals(names.subList(0, prefix.size()));
  }

  private Response sendAttempt(int cellIndex, String method, String body) {
    List<NodeMonitor> nodes = scenario.fleet.getNodes();
    return scenario.probes.sendRequest(
        nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())),
        getPath(cellIndex, method),
        body);
  }

  private static String getPath(int cellIndex, String method) {
    return "recording/" + getCellId(cellIndex) + "/" + method;
  }

  private static String getCellId(int cellIndex) {
    return "transactions-" + cellIndex;
  }
}
