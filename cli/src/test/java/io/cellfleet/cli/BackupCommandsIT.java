package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code backup} and the commands that read its result against real node processes. */
@Timeout(300)
class BackupCommandsIT {
  private static final String COPY_URL = "s3://cellfleet/copy";
  private static final String LARGE_TEXT = "x".repeat(900_000);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new NotebookFleet(directory, 2);
    fleet.setBucketUrl("s3://cellfleet/live");
    fleet.startNodes();
    List.of("a1", "a2", "b1").forEach(id -> addNote(id, "original"));
    IntStream.range(0, 12).forEach(_ -> addNote("large", LARGE_TEXT));
  }

  @Test
  void nodesStartOnBackupOfCrashedFleetWithEveryAcknowledgedWrite() throws Exception {
    fleet.killNodes();

    runSuccessfully("backup", "--to", COPY_URL);

    assertThat(fleet.runCommand("backup", "--to", COPY_URL).stderr())
        .contains("expected an empty one");
    assertThat(fleet.runCommand("backup", "--to", "s3://cellfleet/live/logs/a").stderr())
        .contains("choose another prefix");
    assertThat(fleet.getBucket().readObject("copy/schema"))
        .isEqualTo(fleet.getBucket().readObject("live/schema"));
    fleet.setBucketUrl(COPY_URL);
    runSuccessfully("doctor");
    fleet.startNodes();
    addNote("large", "later");
    assertThat(countNotes("large")).isEqualTo(13);
    assertThat(countNotes("b1")).isEqualTo(1);
    fleet.setBucketUrl("s3://cellfleet/live");
    assertThat(countNotes("large")).isEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresOnlyChosenCellsFromBackupOfRunningFleet(boolean isIncremental) {
    if (isIncremental) {
      runSuccessfully("backup", "--incremental", "--to", COPY_URL);
      addNote("a2", "updated");
      runSuccessfully("backup", "--incremental", "--to", COPY_URL);
    } else {
      runSuccessfully("backup", "--to", COPY_URL);
    }
    List.of("a1", "b1", "large").forEach(id -> addNote(id, "wrong"));

    assertThat(
            runSuccessfully("restore", "--from", COPY_URL, "--type=notebook", "--dry-run").stdout())
        .contains("Would restore 3 cells; 1 already");
    assertThat(exportLatestNotes()).containsEntry("a1", "wrong");
    runSuccessfully("restore", "--from", COPY_URL, "--id-prefix=a");
    runSuccessfully("restore", "--from", COPY_URL, "notebook/large");

    assertThat(exportLatestNotes())
        .isEqualTo(
            Map.of(
                "a1",
                "original",
                "a2",
                isIncremental ? "updated" : "original",
                "b1",
                "wrong",
                "large",
                LARGE_TEXT));
    assertThat(countNotes("large")).isEqualTo(12);
    assertThat(fleet.runCommand("restore", "--from", COPY_URL, "notebook/absent").stderr())
        .contains("has no cell notebook/absent");
    assertThat(fleet.runCommand("restore", "--from", COPY_URL).exitCode()).isEqualTo(2);
  }

  private Map<String, String> exportLatestNotes() {
    return runSuccessfully("export")
        .stdout()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .collect(
            Collectors.toMap(
                cell -> cell.at("/cell/id").asString(),
                cell -> cell.at("/values/latest/text").asString()));
  }

  private void addNote(String id, String text) {
    assertThat(fleet.addNote(id, text)).isEqualTo(200);
  }

  private int countNotes(String id) {
    return runSuccessfully("inspect", "notebook/" + id, "--limit=1", "--json")
        .parseJson()
        .at("/maps/notes/size")
        .asInt();
  }

  private CommandResult runSuccessfully(String... arguments) {
    CommandResult result = fleet.runCommand(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result;
  }
}
