package io.cellfleet.faults;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.cellfleet.bench.history.Json;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Expects each receiver to have recorded exactly the messages of each sender, in the order sent.
 * Each client has one sender cell, which it sometimes deletes with messages in flight.
 */
final class MessageClients implements CheckedClients {
  private static final int RECEIVER_COUNT = 8;
  private static final int MAX_BATCH_SIZE = 4;

  private record Route(String senderId, String receiverId) {}

  private final FleetScenario scenario;
  private final ListMultimap<Route, String> sentNames =
      Multimaps.synchronizedListMultimap(ArrayListMultimap.create());

  MessageClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
    // Consecutive commands share a receiver, so that their messages can be reordered.
    var route =
        new Route(
            "sender-" + clientIndex, "receiver-" + (clientIndex + iteration / 8) % RECEIVER_COUNT);
    List<String> names =
        IntStream.rangeClosed(0, ThreadLocalRandom.current().nextInt(MAX_BATCH_SIZE))
            .mapToObj(index -> "%s:%d.%d".formatted(route.senderId(), iteration, index))
            .toList();
    scenario.callMethod(
        "recording/" + route.senderId() + "/sendMessages",
        Json.MAPPER.writeValueAsString(new RecordingCell.Batch(route.receiverId(), names)));
    sentNames.putAll(route, names);
    if (iteration % 5 == 0) {
      scenario.callMethod("recording/" + route.senderId() + "/deleteCell", "{}");
    }
  }

  @Override
  public void checkFinalState() throws Exception {
    ListMultimap<Route, String> receivedNames = ArrayListMultimap.create();
    for (int index = 0; index < RECEIVER_COUNT; index++) {
      String receiverId = "receiver-" + index;
      for (JsonNode event :
          scenario.callMethod("recording/" + receiverId + "/listEvents", "").required("events")) {
        String name = event.required("name").asString();
        receivedNames.put(new Route(name.substring(0, name.indexOf(':')), receiverId), name);
      }
    }
    List<String> differences =
        Sets.union(sentNames.keySet(), receivedNames.keySet()).stream()
            .filter(route -> !sentNames.get(route).equals(receivedNames.get(route)))
            .map(route ->
                "%s has %s, expected %s"
                    .formatted(route, receivedNames.get(route), sentNames.get(route)))
            .toList();
    scenario.results.expectAtLeast("messages", sentNames.size(), CLIENT_COUNT);
    scenario.results.expectAtMost(
        "routes with a lost, repeated or reordered message", differences.size(), 0);
    if (!differences.isEmpty()) {
      scenario.results.recordValue("first such route", differences.getFirst());
    }
  }
}
