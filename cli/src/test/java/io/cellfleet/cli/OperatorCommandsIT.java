package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the operator commands against real node processes. */
@Timeout(300)
class OperatorCommandsIT {
  private static final int CELL_COUNT = 60;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @Test
  void rolloutStopsAtWrongVersionAndResumesThroughOneAdminAddress() throws IOException {
    startFleet(3);

    CommandResult stopped =
        runRollout("v2", nodeId -> fleet.restartNode(nodeId, nodeId.equals("n2") ? "v1" : "v2"));
    String stoppedStatus = fleet.runCommand("status").stdout();
    CommandResult resumed = runRollout("v2", nodeId -> fleet.restartNode(nodeId, "v2"));

    assertThat(stopped.stderr()).contains("n2 runs version 'v1', expected 'v2'");
    assertThat(stopped.exitCode()).isEqualTo(1);
    assertThat(stoppedStatus).contains("Rollout to v2: stopped, 1 of 3 nodes replaced, at n2");
    assertThat(resumed.exitCode()).as(resumed.stderr()).isZero();
    assertThat(resumed.stdout()).contains("\"restarted\":[\"n2\",\"n0\"]", "\"skipped\":[\"n1\"]");
    assertThat(fleet.runCommand("status").stdout())
        .contains("Nodes: 3 on v2")
        .doesNotContain("Rollout to");
  }

  @Test
  void rolloutNamesFailingMethodAndRollsBack() throws Exception {
    startFleet(3);
    writeCells();
    try (var server = new StubServer()) {
      var command =
          server.createActionCommand((_, nodeId, version) -> fleet.restartNode(nodeId, version));
      var rollout =
          CompletableFuture.supplyAsync(() ->
              CommandResult.runRollout(
                  fleet.getEnvironment(),
                  command,
                  "--to-version=faulty",
                  "--observe=1s",
                  "--rollback"));
      for (int index = 0; !rollout.isDone(); index++) {
        fleet.addNote("c" + index, "text");
      }

      assertThat(rollout.join().stderr())
          .contains("stopped: In version faulty, notebook.addNote fails", "Rolled back to v1")
          .doesNotContain("n0: restarting");
      assertThat(rollout.join().exitCode()).isEqualTo(1);
    }
    assertThat(fleet.runCommand("status").stdout()).contains("Nodes: 3 on v1");
  }

  @Test
  void gateIsClosedForOnlyNodeButRolloutWithDowntimeRestartsIt() throws Exception {
    startFleet(1);
    assertThat(fleet.runCommand("status").stdout()).contains("n0 is the last ready node");

    CommandResult result =
        runRollout("v2", nodeId -> fleet.restartNode(nodeId, "v2"), "--allow-downtime");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(fleet.addNote("c0", "text")).isEqualTo(200);
    assertThat(fleet.scrapeMetrics())
        .contains(
            "cellfleet_method_responses_total{method=\"addNote\",outcome=\"success\",type=\"notebook\"} 1");
  }

  @Test
  void inspectFindsEveryAcknowledgedWriteOfRunningAndCrashedFleetAndWritesNothing()
      throws Exception {
    startFleet(2);
    writeCells();
    fleet.addNote("c7", "x".repeat(40_000));
    fleet.addNote("c7", "last");
    fleet.addNote("a%2Fb%1B%5B2J", "text");
    assertThat(fleet.runCommand("inspect", "notebook/c7").stdout())
        .containsPattern("Owner +n[01] \\(lease live\\)")
        .contains("latest = {\"text\":\"last\"}", "Map notes (3)", "2 = \"last\"");

    fleet.killNodes();
    Map<String, ByteString> objects = readObjects();

    JsonNode details =
        fleet.runCommand("inspect", "--json", "--limit=2", "notebook/c7").parseJson();
    assertThat(details.at("/cell/version").asInt()).isEqualTo(3);
    assertThat(details.at("/maps/notes/entries")).hasSize(2);
    assertThat(details.at("/maps/notes/entries/1/value").asString()).hasSize(40_000);
    assertThat(fleet.runCommand("inspect", "--json").stdout()).hasLineCount(CELL_COUNT + 1);
    assertThat(fleet.runCommand("inspect", "--json", "--id-prefix=c1").stdout()).hasLineCount(11);
    assertThat(fleet.runCommand("inspect", "--json", "--limit=5").stdout()).hasLineCount(5);
    assertThat(fleet.runCommand("inspect", "--json", "--min-size=30kb").stdout())
        .hasLineCount(1)
        .contains("c7");
    CommandResult unknownType = fleet.runCommand("inspect", "--type=cart");
    assertThat(unknownType.exitCode()).isEqualTo(1);
    assertThat(unknownType.stdout()).isEmpty();
    assertThat(unknownType.stderr()).contains("the bucket has no cell of --type 'cart'");
    assertThat(fleet.runCommand("inspect", "--id-prefix=a/").stdout())
        .contains("notebook/\"a/b\\u001B[2J\"");
    assertThat(fleet.runCommand("inspect", "notebook/absent").stderr()).contains("does not exist");
    assertThat(fleet.runCommand("doctor").stdout()).contains("61 cells", "0 objects are damaged");
    assertThat(readObjects()).isEqualTo(objects);
  }

  @Test
  void doctorNamesEveryDamagedObjectAndInspectShowsNoStaleCell() throws Exception {
    startFleet(1);
    writeCells();
    fleet.addNote("c1", "x".repeat(40_000));
    fleet.addNote("c2", "x".repeat(40_000));
    fleet.killNodes();
    Set<String> damagedKeys = new TreeSet<>(Set.of("shards/s"));
    fleet.getBucket().deleteObject("shards/s");
    for (var object : readObjects().entrySet()) {
      // A checkpoint may have copied a note to a layer, and the kill may precede its publication.
      if (object.getValue().size() > 80_000 && isReferenced(object.getKey())) {
        byte[] body = object.getValue().toByteArray();
        body[body.length / 2] ^= 1;
        fleet.getBucket().writeObject(object.getKey(), body);
        damagedKeys.add(object.getKey());
      }
    }

    CommandResult result = fleet.runCommand("doctor", "--json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().get("damagedObjects").propertyNames())
        .hasSizeGreaterThanOrEqualTo(3)
        .containsExactlyInAnyOrderElementsOf(damagedKeys);
    CommandResult inspection = fleet.runCommand("inspect", "notebook/c1");
    assertThat(inspection.stdout()).isEmpty();
    assertThat(inspection.stderr()).contains("damaged", "checksum");
  }

  @Test
  void exportsEveryMetricOfAlertRulesAndHelpTextAndBaseUnitForAll() throws Exception {
    startFleet(1);
    String metrics = fleet.scrapeMetrics();
    String rules =
        Files.readString(
            Path.of(System.getProperty("cellfleet.launcher"))
                .resolveSibling("../deploy/prometheus/alerts.yml"));

    assertThat(Pattern.compile("cellfleet_\\w+").matcher(rules).results().map(MatchResult::group))
        .isNotEmpty()
        .isSubsetOf(metrics.lines().map(line -> line.replaceFirst("[ {].*", "")).toList());
    assertThat(
            metrics
                .lines()
                .filter(line -> line.startsWith("# TYPE cellfleet_"))
                .map(line -> line.split(" ", -1)[2]))
        .isNotEmpty()
        .noneMatch(name -> name.matches(".*_(milli|micro|nano)seconds.*"))
        .allMatch(
            name -> Pattern.compile("# HELP " + name + " \\w").matcher(metrics).find(),
            "has a text in help.properties");
  }

  private void startFleet(int nodeCount) throws IOException {
    fleet = new NotebookFleet(directory, nodeCount);
    fleet.startNodes();
  }

  private void writeCells() {
    for (int index = 0; index < CELL_COUNT; index++) {
      assertThat(fleet.addNote("c" + index, "first")).isEqualTo(200);
    }
  }

  private boolean isReferenced(String key) throws Exception {
    return !fleet.getBucket().findKeysContaining(key).isEmpty();
  }

  private Map<String, ByteString> readObjects() throws Exception {
    Map<String, ByteString> objects = new TreeMap<>();
    for (String key : fleet.getBucket().listKeys()) {
      objects.put(key, ByteString.copyFrom(fleet.getBucket().readObject(key)));
    }
    return objects;
  }

  private CommandResult runRollout(
      String version, Consumer<String> restartHandler, String... flags) {
    try (var server = new StubServer()) {
      return CommandResult.runRollout(
          fleet.getEnvironment(),
          server.createRestartCommand(restartHandler),
          ObjectArrays.concat(
              new String[] {"--to-version=" + version, "--observe=1s"}, flags, String.class));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
