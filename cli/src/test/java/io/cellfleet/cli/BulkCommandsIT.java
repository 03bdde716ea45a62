package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.cellfleet.cli.NotebookCell.Notes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code import} and {@code call} against a node process. */
@Timeout(300)
class BulkCommandsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new NotebookFleet(directory, 1);
    fleet.startNodes();
    assertThat(fleet.addNote("old-a", "thé")).isEqualTo(200);
    assertThat(fleet.addNote("old-b", "coffee")).isEqualTo(200);
  }

  @Test
  void repeatedImportAndItsDelayedRequestUndoNoLaterWrite() throws IOException {
    String file = writeFile(runSuccessfully("export").stdout().replace("old-", "new-"));
    var droppedRequest = new CompletableFuture<AdminProxy.Request>();
    try (var proxy =
        new AdminProxy(
            fleet,
            request ->
                request.isBatch() && droppedRequest.complete(request)
                    ? new StubServer.Response(502, "")
                    : request.forwardRequest())) {
      assertThat(fleet.runCommand("import", file, proxy.getAdminFlag()).exitCode()).isEqualTo(1);
    }

    assertThat(runSuccessfully("import", file).stdout()).contains("Imported 2 cells; 0 already");
    assertThat(runSuccessfully("import", file).stdout()).contains("Imported 0 cells; 2 already");
    assertThat(fleet.addNote("new-a", "later")).isEqualTo(200);
    var _ = droppedRequest.resultNow().forwardBatch();
    CommandResult conflict = fleet.runCommand("import", file);

    assertThat(conflict.exitCode()).isEqualTo(1);
    assertThat(conflict.stdout()).contains("notebook/new-a: The cell exists");
    assertThat(listNotes("new-a")).containsExactly("thé", "later");
    assertThat(listNotes("new-b")).containsExactly("coffee");
  }

  @Test
  void updatesOnlyCellsThatAreUnchangedSinceExport() throws IOException {
    String file = writeFile(runSuccessfully("export").stdout().replace("coffee", "edited"));
    assertThat(fleet.addNote("old-a", "later")).isEqualTo(200);

    CommandResult result = fleet.runCommand("import", file, "--update");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).contains("notebook/old-a: ");
    assertThat(listNotes("old-a")).containsExactly("thé", "later");
    assertThat(listNotes("old-b")).containsExactly("edited");
  }

  @Test
  void importsNothingFromFileWithInvalidLine() throws IOException {
    String lines = runSuccessfully("export").stdout().replace("old-", "new-");
    String file =
        writeFile(lines + lines.replace("new-", "other-").replace("\"text\"", "\"txet\""));

    assertThat(fleet.runCommand("import", file).stderr())
        .contains("line 3", "notebook.latest.txet");
    assertThat(fleet.runCommand("import", writeFile(lines + lines)).stderr()).contains("same cell");
    assertThat(fleet.runCommand("import", writeFile("\n")).stderr()).contains("has no cell");
    Path latin1File = directory.resolve("latin1.jsonl");
    Files.writeString(latin1File, "\n\n{\"cell\": \"é\"}", StandardCharsets.ISO_8859_1);
    assertThat(fleet.runCommand("import", latin1File.toString()).stderr())
        .contains("line 3", "not UTF-8");
    assertThat(listNotes("new-a")).isEmpty();
  }

  @Test
  void importsThroughFirstAdminAddressThatAnswers() throws IOException {
    String file = writeFile(runSuccessfully("export").stdout().replace("old-", "new-"));
    try (var server = new StubServer()) {
      String addresses = server.getAddress() + "," + fleet.getEnvironment().get("CELLFLEET_ADMIN");

      runSuccessfully("import", file, "--admin=" + addresses);
    }

    assertThat(listNotes("new-b")).containsExactly("coffee");
  }

  @Test
  void callsEachChosenCellOncePerKey() {
    assertThat(fleet.addNote("unchosen", "milk")).isEqualTo(200);

    assertThat(runCall("addNote", "--id-prefix=old-a").stdout()).contains("Called 1 cells; 0");
    assertThat(runCall("addNote", "--id-prefix=old-").stdout()).contains("Called 1 cells; 1");
    assertThat(runCall("addNote", "notebook/old-b", "--key=again").exitCode()).isZero();
    CommandResult mistyped = runCall("addNotes", "--type=notebook");

    assertThat(mistyped.exitCode()).isEqualTo(1);
    assertThat(mistyped.stdout().lines().filter(line -> line.startsWith("notebook/"))).hasSize(1);
    assertThat(listNotes("old-a")).containsExactly("thé", "migrated");
    assertThat(listNotes("old-b")).containsExactly("coffee", "migrated", "migrated");
    assertThat(listNotes("unchosen")).containsExactly("milk");
  }

  @Test
  void reportsCallThatRestoreHasUndoneAndRepeatsLaterCall() {
    runSuccessfully("backup", "--to=s3://cellfleet/copy");
    assertThat(runCall("addNote", "--type=notebook").exitCode()).isZero();
    runSuccessfully("restore", "--from=s3://cellfleet/copy", "notebook/old-a");

    CommandResult repeat = runCall("addNote", "--type=notebook");

    assertThat(repeat.exitCode()).isEqualTo(1);
    assertThat(repeat.stdout()).contains("old-a: A restore has replaced", "Called 0 cells; 1");
    assertThat(runCall("addNote", "notebook/old-a", "--key=again").exitCode()).isZero();
    assertThat(runCall("addNote", "notebook/old-a", "--key=again").exitCode()).isZero();
    assertThat(listNotes("old-a")).containsExactly("thé", "migrated");
  }

  @Test
  void callsNoCellIfOneTypeIsMistyped() {
    CommandResult result = runCall("addNote", "--type=notebook,notebok");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("no cell of --type 'notebok'");
    assertThat(listNotes("old-a")).containsExactly("thé");
  }

  @Test
  void refusesCallBeforeFinalization() throws IOException {
    fleet.close();
    fleet =
        new NotebookFleet(
            Files.createDirectory(directory.resolve("postponed")),
            1,
            NotebookCell.class,
            List.of("--postpone-finalization"));
    fleet.startNodes();
    assertThat(fleet.addNote("a", "tea")).isEqualTo(200);

    assertThat(runCall("addNote", "--type=notebook").stderr()).contains("upgrade is finalized");
    assertThat(listNotes("a")).containsExactly("tea");
  }

  @ParameterizedTest
  @CsvSource({"true, 0, Called 0 cells; 2 more", "false, 1, Called 0 cells; 0 more"})
  void repeatedCallReachesEveryCellAfterResponsesHaveExpired(
      boolean applied, int expectedExitCode, String expectedSummary) throws IOException {
    Set<String> paths = ConcurrentHashMap.newKeySet();
    try (var server = startFinalizedStub()) {
      server.addRoute(
          "/v1/cells/notebook/",
          exchange -> {
            paths.add(exchange.getRequestURI().getPath());
            return new StubServer.Response(
                410,
                "{\"code\": \"outcome_expired\", \"retryable\": false, \"applied\": %s}"
                    .formatted(applied));
          });

      CommandResult result =
          fleet.runCommand(
              "call", "--url=" + server.getAddress(), "--method=addNote", "--type=notebook");

      assertThat(result.exitCode()).as(result.stdout()).isEqualTo(expectedExitCode);
      assertThat(result.stdout()).contains(expectedSummary);
    }
    assertThat(paths).hasSize(2);
  }

  @Test
  void skipsCellThatIsDeletedAfterScan() throws IOException {
    try (var server = startFinalizedStub()) {
      server.addRoute(
          "/v1/cells/notebook/",
          exchange -> {
            exchange.getResponseHeaders().set("Cell-Outcome-Recorded", "true");
            return "*".equals(exchange.getRequestHeaders().getFirst("If-Match"))
                ? new StubServer.Response(
                    412, "{\"code\": \"precondition_failed\", \"retryable\": false}")
                : new StubServer.Response(200, "{}");
          });

      CommandResult result =
          runSuccessfully(
              "call", "--url=" + server.getAddress(), "--method=addNote", "--type=notebook");

      assertThat(result.stdout()).contains("Called 0 cells", "Skipped 2 cells");
    }
  }

  private static StubServer startFinalizedStub() throws IOException {
    var server = new StubServer();
    server.addRoute(
        "/v1/routes",
        _ ->
            new StubServer.Response(200, "{\"isFinalized\": true, \"nodes\": [], \"shards\": []}"));
    return server;
  }

  private CommandResult runCall(String method, String... flags) {
    return fleet.runCommand(
        ObjectArrays.concat(
            new String[] {
              "call",
              "--url=" + fleet.getCellPort(0),
              "--method=" + method,
              "--argument={\"text\": \"migrated\"}"
            },
            flags,
            String.class));
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("cells.jsonl"), text).toString();
  }

  private List<String> listNotes(String id) {
    String body = fleet.retryRequest("notebook/" + id + "/listNotes", "").body();
    return JsonMapper.shared().readValue(body, Notes.class).texts();
  }

  private CommandResult runSuccessfully(String... arguments) {
    CommandResult result = fleet.runCommand(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result;
  }
}
