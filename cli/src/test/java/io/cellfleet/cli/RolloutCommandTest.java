package io.cellfleet.cli;

import static io.cellfleet.cli.NodeJson.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code rollout} against a stub of a fleet of five nodes. */
@Timeout(120)
class RolloutCommandTest {
  private final Map<String, ObjectNode> nodes = new ConcurrentHashMap<>();
  private final Set<String> gateQueries = ConcurrentHashMap.newKeySet();
  private volatile boolean gateOpen = true;
  private volatile boolean previousRelease;
  private final List<String> actions = new CopyOnWriteArrayList<>();
  @AutoClose private StubServer server;

  @BeforeEach
  void startServer() throws IOException {
    IntStream.range(0, 5).forEach(index -> startNode("n" + index, "v1"));
    server = new StubServer();
    server.addRoute(
        "/v1/fleet", _ -> new StubServer.Response(200, NodeJson.encodeFleet("n0", nodes.values())));
    server.addRoute(
        "/v1/fleet/rollout-gate",
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          gateQueries.add(query);
          if (previousRelease && query.contains("&")) {
            return new StubServer.Response(400, "{}");
          }
          if (query.contains("toVersion=faulty&allowRegressions=false")
              && listVersions().contains("faulty")) {
            return new StubServer.Response(
                503, "{\"reasons\": [\"a.b fails\"], \"regressions\": [\"a.b fails\"]}");
          }
          return gateOpen
              ? new StubServer.Response(200, "{}")
              : new StubServer.Response(503, "{\"reasons\": [\"n9 has a backlog\"]}");
        });
  }

  @Test
  void limitsConcurrentRestartsAlthoughGateStaysOpen() {
    Set<String> started = ConcurrentHashMap.newKeySet();
    var canaryMayFinish = new CompletableFuture<Void>();
    var restartsMayFinish = new CompletableFuture<Void>();
    List<String> command =
        server.createRestartCommand(nodeId -> {
          started.add(nodeId);
          (nodeId.equals("n1") ? canaryMayFinish : restartsMayFinish).join();
          startNode(nodeId, "v2");
        });

    var result = CompletableFuture.supplyAsync(() -> runRollout(command, "--max-unavailable=3"));

    await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .until(() -> started.equals(Set.of("n1")));
    started.clear();
    canaryMayFinish.complete(null);
    await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .until(() -> started.size() == 3);
    assertThat(started).containsExactlyInAnyOrder("n2", "n3", "n4");
    restartsMayFinish.complete(null);
    assertThat(result.join().parseJson().get("restarted")).hasSize(5);
    assertThat(gateQueries)
        .containsExactly(
            "maxUnavailable=3&toVersion=v2&allowRegressions=false&allowDowntime=false");
  }

  @Test
  void restartsOnlyStoppedNodeWhileGateIsClosed() {
    gateOpen = false;
    nodes.remove("n3");

    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> startNode(nodeId, "v2")),
            "--gate-timeout=1s",
            "--node-ids=n2,n3");

    assertThat(result.stdout())
        .contains("\"restarted\":[\"n3\"]", "\"remaining\":[\"n2\"]", "n9 has a backlog");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void passesNodeIdAsTextAndReportsFailedCommand() {
    String nodeId = "a b;$(echo c)";

    CommandResult result =
        runRollout(
            List.of("sh", "-c", "echo \"$ROLLOUT_NODE_ID|$0|$ROLLOUT_VERSION\"; exit 3", "{node}"),
            "--node-ids=" + nodeId);

    assertThat(result.parseJson().get("stopReason").asString())
        .contains("exited with code 3", nodeId + "|" + nodeId + "|v2");
    assertThat(runRollout(List.of("sh", "-c", "echo {node}")).stderr())
        .contains("must be a whole argument");
  }

  @Test
  void stopsWhenNodeDoesNotReturnOrCommandDoesNotExit() {
    assertThat(
            runRollout(server.createRestartCommand(nodes::remove), "--ready-timeout=4s").stderr())
        .contains("n1 is not ready", "has not joined");
    assertThat(nodes).hasSize(4);
    assertThat(runRollout(List.of("sleep", "100"), "--ready-timeout=1s").stderr())
        .contains("has not exited");
  }

  @Test
  void stopsWhenEarlierNodeExitsAfterItsRestart() {
    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> {
              nodes.remove("n1");
              startNode(nodeId, "v2");
            }));

    assertThat(result.stderr()).contains("n1 was ready after its restart, but no longer runs v2");
    assertThat(result.parseJson().get("remaining")).hasSize(3);
  }

  @Test
  void waitsForStartingNodeThatReportsNoVersionYet() {
    List<String> command =
        server.createRestartCommand(
            nodeId -> nodes.put(nodeId, createNode(nodeId, "starting", "")));

    assertThat(runRollout(command, "--ready-timeout=4s").stderr())
        .contains("its state is starting");
  }

  @Test
  void refusesToRestartNodesThatShareAnId() {
    nodes.put("duplicate", createNode("n1", "ready", "v1"));

    CommandResult result =
        runRollout(server.createRestartCommand(nodeId -> startNode(nodeId, "v2")));

    assertThat(result.stderr()).contains("2 ready nodes have the id n1");
    assertThat(result.parseJson().get("restarted")).isEmpty();
  }

  @Test
  void failsIfEarlierIncarnationKeepsOldVersion() {
    startNode("n1", "v2");
    nodes.put("earlier", createNode("n1", "drained", "v1").put("startDateSeconds", 0));

    CommandResult result = runRollout(List.of("true"), "--node-ids=n1", "--ready-timeout=1s");

    assertThat(result.stderr()).contains("is still drained with version 'v1'").doesNotContain("n2");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void failsIfNodeWithOldVersionJoinsMeanwhile() {
    CommandResult result =
        runRollout(
            server.createRestartCommand(nodeId -> {
              startNode("late", "v1");
              startNode(nodeId, "v2");
            }));

    assertThat(result.stdout()).contains("\"remaining\":[\"late\"]");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void rollsBackCanaryThatRegressesUnlessRegressionsAreAllowed() {
    CommandResult result = runRollout(createCommand(), "--to-version=faulty", "--rollback");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).contains("a.b fails", "Rolled back to v1");
    assertThat(actions).containsExactly("restart n1 faulty", "restart n1 v1");
    assertThat(runRollout(createCommand(), "--to-version=faulty", "--allow-regressions").exitCode())
        .isZero();
  }

  @Test
  void surgeStopsEachNodeAfterStartingItsSuccessor() {
    nodes.remove("n4");
    startNode("n4-v1", "v1");

    CommandResult result = runRollout(createCommand(), "--surge=2");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(nodes).containsOnlyKeys("n0-v2", "n1-v2", "n2-v2", "n3-v2", "n4-v2");
    assertThat(actions).startsWith("start n1-v2 v2", "stop n1 v2").endsWith("stop n0 v2");
    int extraNodeCount = 0;
    for (String action : actions) {
      extraNodeCount += action.startsWith("start") ? 1 : -1;
      assertThat(extraNodeCount).as("%s", actions).isBetween(0, 2);
    }
  }

  @Test
  void surgeRollsBackByStoppingCanary() {
    CommandResult result =
        runRollout(createCommand(), "--to-version=faulty", "--rollback", "--surge=3");

    assertThat(result.stdout()).contains("Rolled back to v1");
    assertThat(actions).containsExactly("start n1-faulty faulty", "stop n1-faulty faulty");
  }

  @Test
  void surgeOfFixReplacesCanaryOfStoppedSurge() {
    startNode("n1-faulty", "faulty");

    assertThat(runRollout(createCommand(), "--surge=3").exitCode()).isZero();
    assertThat(listVersions()).containsOnly("v2");
    assertThat(actions).doesNotHaveDuplicates();
  }

  @Test
  void restartsSingleNodeAlsoThroughGateOfPreviousRelease() {
    nodes.keySet().retainAll(Set.of("n0"));
    previousRelease = true;

    assertThat(runRollout(createCommand()).exitCode()).isZero();
    assertThat(gateQueries)
        .contains("maxUnavailable=1")
        .anyMatch(query -> query.endsWith("allowDowntime=true"));
  }

  /** Returns a command that follows {@code ROLLOUT_ACTION} and {@code ROLLOUT_VERSION}. */
  private List<String> createCommand() {
    return server.createActionCommand((action, nodeId, version) -> {
      actions.add(action + " " + nodeId + " " + version);
      if (action.equals("stop")) {
        nodes.remove(nodeId);
      } else {
        startNode(nodeId, version);
      }
    });
  }

  private List<String> listVersions() {
    return nodes.values().stream().map(node -> node.get("appVersion").asString()).toList();
  }

  private void startNode(String nodeId, String version) {
    nodes.put(nodeId, createNode(nodeId, "ready", version));
  }

  private CommandResult runRollout(List<String> command, String... flags) {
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
