package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.faults.ProbeClient.Response;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes get SIGKILL with writes in flight. */
class CrashScenarios extends FleetScenario {
  private static final String ONE_UNIT = "{\"quantity\":1}";

  /** The log's writer dies together with its standby, or with a node that writes no shared log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("ci")
  void recoversFromLossOfOneThirdAndThenAllNodes(boolean killsStandby) throws Exception {
    settings.nodeCount = 6;
    startFleet();
    NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
    NodeMonitor standby = findStandby(writer);
    NodeMonitor owner = listOtherNodes(List.of(writer, standby)).getLast();
    crashNodes(List.of(writer, killsStandby ? standby : owner));
    runSteps("steady:5s");
    fleet.getProcesses().killNodes(fleet.getNodes());
    restartFleet();
  }

  /** The zone of the log's writer stops answering while another node drains or starts. */
  @Test
  void recoversFromLossOfZoneDuringDeploy() throws Exception {
    settings.nodeCount = 6;
    settings.usesZones = true;
    startFleet();
    runSteps("deploy:3+lose-zone:10s@5s");
    expectService("the deploy's end", history.getTimeUs(), fleet.getNodes());
  }

  @Test
  void recoversCellWith100000Writes() throws Exception {
    startFleet();
    runConcurrently(
        500,
        _ -> {
          for (int count = 0; count < 200; count++) {
            sendRequest("inventory/hot/addStock", ONE_UNIT);
          }
          return null;
        });
    assertThat(sendRequest("inventory/hot/getStock", "").version()).isEqualTo(100_000);
    expectRecovery("inventory/hot/getStock");
  }

  @Test
  void recoversCellOf30MibAndRefusesGrowthBeyondLimit() throws Exception {
    startFleet();
    var random = new Random(1);
    var statuses = new ArrayList<Integer>();
    for (int index = 0; index < 33; index++) {
      byte[] note = new byte[3 << 18];
      random.nextBytes(note);
      String item =
          "{\"sku\":\"%d\",\"quantity\":1,\"note\":\"%s\"}"
              .formatted(index, Base64.getEncoder().encodeToString(note));
      statuses.add(sendRequest("cart/large/addItem", item).status());
    }
    assertThat(statuses.subList(0, 31)).containsOnly(200);
    assertThat(statuses.subList(31, 33)).containsOnly(413);
    expectRecovery("cart/large/listItems");
    runSteps("deploy");
    assertThat(sendRequest("cart/large/getItem?sku=32", "").version()).isEqualTo(31);
  }

  @Test
  void deduplicatesForTwoMinutesAcrossDeployAndCrash() throws Exception {
    startFleet();
    long startUs = history.getTimeUs();
    List<Response> expected = sendKeyedCommands(ONE_UNIT);
    runSteps("deploy,kill:all:1s");
    Thread.sleep(Math.max(0, 119_000 - getElapsedMs(startUs)));
    assertThat(sendKeyedCommands(ONE_UNIT))
        .allMatch(
            repeat -> repeat.version() == 1 && repeat.body().equals(expected.getFirst().body()));
    assertThat(sendKeyedCommands("{\"quantity\":2}")).allMatch(reuse -> reuse.status() == 422);
  }

  private List<Response> sendKeyedCommands(String body) throws Exception {
    return runConcurrently(
        128, index -> sendRequest("inventory/keyed-" + index + "/addStock", body, "key"));
  }

  /** Kills the cell's owner, and then every node. */
  private void expectRecovery(String query) throws Exception {
    Response expected = sendRequest(query, "");
    for (List<NodeMonitor> nodes :
        List.of(
            List.of(findNode(status -> status.nodeId().equals(expected.owner()))),
            fleet.getNodes())) {
      fleet.getProcesses().killNodes(nodes);
      long startUs = history.getTimeUs();
      if (nodes.size() > 1) {
        ScenarioRunner.restartNodes(fleet, nodes);
        startUs = findLastJoinTimeUs();
      }
      Response actual = sendRequest(query, "");
      results.expectWithinMs(
          "ms to recover from the loss of %d node(s)".formatted(nodes.size()),
          getElapsedMs(startUs),
          SERVICE_DEADLINE_MS);
      results.recordCheck(
          "recovered version",
          actual.version(),
          actual.version() == expected.version() && actual.body().equals(expected.body()));
    }
  }
}
