package io.cellfleet.cli;

import static io.cellfleet.cli.NodeJson.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A stub of a fleet of five nodes, against which tests run {@code rollout}. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
abstract class StubFleetFixture {
  final Map<String, ObjectNode> nodes = new ConcurrentHashMap<>();
  final Set<String> gateQueries = ConcurrentHashMap.newKeySet();
  final AtomicBoolean nextPollFails = new AtomicBoolean();
  volatile boolean gateOpen = true;
  volatile boolean checksLastNode;
  volatile String cellUrl = "";
  volatile String servedBy = "n0";
  volatile Runnable gateListener = () -> {};
  final List<String> actions = new CopyOnWriteArrayList<>();
  volatile Runnable viewListener = () -> {};
  @AutoClose StubServer server;

  /** False for nodes of 0.3.0, which have no route for the record. */
  volatile boolean storesRecord = true;

  /** Runs before each request for the record, with the request's method. */
  volatile Consumer<String> recordListener = _ -> {};

  volatile JsonNode rolloutObject =
      JsonMapper.shared().readTree("{\"etag\": \"\", \"document\": null}");

  @BeforeEach
  void startServer() throws IOException {
    IntStream.range(0, 5).forEach(index -> startNode("n" + index, "v1"));
    server = new StubServer();
    addRoutes();
  }

  private synchronized StubServer.Response serveRolloutObject(HttpExchange exchange) {
    if (!storesRecord || nodes.isEmpty()) {
      return new StubServer.Response(storesRecord ? 503 : 404, "{}");
    }
    if (JsonMapper.shared().readTree(exchange.getRequestBody()) instanceof ObjectNode update
        && update.get("etag").equals(rolloutObject.get("etag"))) {
      rolloutObject = update.put("etag", UUID.randomUUID().toString());
    }
    return new StubServer.Response(200, rolloutObject.toString());
  }

  void addRoutes() {
    for (String path : List.of("/v1/fleet/rollout", "/v1/rollout")) {
      server.addRoute(
          path,
          exchange -> {
            recordListener.accept(exchange.getRequestMethod());
            return serveRolloutObject(exchange);
          });
    }
    server.addRoute(
        "/v1/fleet",
        _ -> {
          var response =
              nodes.isEmpty() || nextPollFails.getAndSet(false)
                  ? new StubServer.Response(503, "{}")
                  : new StubServer.Response(
                      200, NodeJson.encodeFleet(findServingNodeId(), nodes.values()));
          viewListener.run();
          return response;
        });
    server.addRoute(
        "/v1/fleet/rollout-gate",
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          gateQueries.add(query);
          gateListener.run();
          if (query.contains("toVersion=faulty&allowRegressions=false")
              && listVersions().contains("faulty")) {
            return new StubServer.Response(
                503, "{\"reasons\": [\"a.b fails\"], \"regressions\": [\"a.b fails\"]}");
          }
          if (checksLastNode && nodes.size() < 2 && query.endsWith("allowDowntime=false")) {
            return new StubServer.Response(503, "{\"reasons\": [\"the last ready node\"]}");
          }
          return gateOpen
              ? new StubServer.Response(200, "{}")
              : new StubServer.Response(503, "{\"reasons\": [\"n9 has a backlog\"]}");
        });
  }

  /** A null {@code expectedReason} requires a complete rollout. */
  static void assertOutcome(CommandResult result, String expectedReason) {
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedReason == null ? 0 : 1);
    if (expectedReason == null) {
      assertThat(result.parseJson().path("stopReason").isString()).as(result.stdout()).isFalse();
      assertThat(result.parseJson().required("remaining")).isEmpty();
    } else {
      assertThat(result.parseJson().required("stopReason").asString()).contains(expectedReason);
    }
  }

  /** Another {@code --admin} node answers once {@link #servedBy} has stopped. */
  private String findServingNodeId() {
    return nodes.containsKey(servedBy)
        ? servedBy
        : nodes.keySet().stream().findAny().orElse(servedBy);
  }

  /** Returns once a view that was encoded after this call began has been served. */
  void awaitCurrentView() {
    var viewCount = new CountDownLatch(2);
    viewListener = viewCount::countDown;
    Uninterruptibles.awaitUninterruptibly(viewCount);
  }

  /** Fails one poll, late enough for the current command to have exited. */
  void failLaterPoll() {
    var viewCount = new AtomicInteger();
    viewListener = () -> nextPollFails.set(viewCount.incrementAndGet() == 8);
  }

  /** Returns a command that follows {@code ROLLOUT_ACTION} and {@code ROLLOUT_VERSION}. */
  List<String> createCommand() {
    return createCommand("", () -> {});
  }

  /** The command runs {@code handler} instead of the action that equals {@code replacedAction}. */
  List<String> createCommand(String replacedAction, Runnable handler) {
    return server.createActionCommand((action, nodeId, version) -> {
      String description = action + " " + nodeId + " " + version;
      actions.add(description);
      if (description.equals(replacedAction)) {
        handler.run();
      } else if (action.equals("stop")) {
        nodes.remove(nodeId);
      } else {
        startNode(nodeId, version);
      }
    });
  }

  /** The server closes the connection, so that the command exits with an error. */
  static void failCommand() {
    throw new IllegalStateException("The command fails");
  }

  List<String> listVersions() {
    return nodes.values().stream().map(node -> node.get("appVersion").asString()).toList();
  }

  void startNode(String nodeId, String version) {
    ObjectNode node = createNode(nodeId, "ready", version);
    node.put("cellUrl", cellUrl).putObject("counters").put("incarnations_started", 1);
    nodes.put(nodeId, node);
  }

  CommandResult runRollout(List<String> command, String... flags) {
    return CommandResult.runRollout(
        Map.of(
            "CELLFLEET_ADMIN",
            server.getAddress(),
            "CELLFLEET_TO_VERSION",
            "v2",
            "CELLFLEET_OBSERVE",
            "0"),
        command,
        flags);
  }
}
