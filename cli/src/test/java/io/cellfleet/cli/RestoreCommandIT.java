package io.cellfleet.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.main.Main;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.state.CellId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Runs {@code restore} where it must not change a cell. The fleet is not finalized, so no lock
 * rejects a delayed or repeated request.
 */
@Timeout(300)
class RestoreCommandIT {
  private static final String COPY_URL = "s3://cellfleet/copy";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @BeforeEach
  void backUpAndChangeCell() throws IOException {
    fleet = new NotebookFleet(directory, 1, NotebookCell.class, List.of("--postpone-finalization"));
    fleet.setBucketUrl("s3://cellfleet/live");
    fleet.startNodes();
    assertThat(fleet.addNote("a", "original")).isEqualTo(200);
    assertThat(fleet.runCommand("backup", "--to", COPY_URL).exitCode()).isZero();
    assertThat(fleet.addNote("a", "changed")).isEqualTo(200);
  }

  @Test
  void delayedRequestOfFailedRunDoesNotUndoWriteAfterNextRun() throws IOException {
    var delayedRequest = new CompletableFuture<AdminProxy.Request>();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (request.isBatch()) {
                delayedRequest.complete(request);
                return new StubServer.Response(502, "");
              }
              return request.forwardRequest();
            })) {
      assertThat(runRestore(proxy.getAdminFlag()).stderr()).contains("returned 502");
    }
    assertThat(runRestore().exitCode()).isZero();
    assertThat(readLatestNote()).isEqualTo("original");
    assertThat(fleet.addNote("a", "later")).isEqualTo(200);

    CellResponse response = delayedRequest.resultNow().forwardBatch();

    assertThat(readLatestNote()).isEqualTo("later");
    assertThat(response.getError().getCode()).isEqualTo("request_expired");
  }

  @Test
  void repeatsUploadsThatSlowLinkHasEndedAndAppliesThemOnce() throws IOException {
    var attemptCount = new AtomicInteger();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              int attempt = request.isBatch() ? attemptCount.incrementAndGet() : 0;
              if (attempt == 1) {
                return new StubServer.Response(408, "");
              }
              StubServer.Response response = request.forwardRequest();
              if (attempt == 2) {
                fleet.addNote("a", "later");
                throw new IOException("The connection closes without a response");
              }
              return response;
            })) {
      CommandResult result = runRestore(proxy.getAdminFlag());

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(result.stdout()).contains("Restored 1 cells");
    }
    assertThat(attemptCount).hasValueGreaterThan(2);
    assertThat(readLatestNote()).isEqualTo("later");
  }

  /** The first cell's 1.5 MB widen the window for both others, whose 1.2 MB exceed its minimum. */
  @Test
  void shrinksWindowBeforeRepeatingSlowUploads() throws IOException {
    List<String> idsInScanOrder =
        Stream.of("b", "c", "d")
            .map(id -> new CellId(CellId.computeHash("notebook", id), "notebook", id))
            .sorted()
            .map(CellId::id)
            .toList();
    for (String id : idsInScanOrder) {
      for (int count = id.equals(idsInScanOrder.getFirst()) ? 14 : 5; count > 0; count--) {
        assertThat(fleet.addNote(id, "x".repeat(100_000))).isEqualTo(200);
      }
    }
    String backupUrl = "s3://cellfleet/large";
    assertThat(fleet.runCommand("backup", "--to", backupUrl).exitCode()).isZero();
    var attemptCount = new AtomicInteger();
    var slowUploads = new CountDownLatch(2);
    var activeRepeatCount = new AtomicInteger();
    List<Integer> concurrentRepeatCounts = new CopyOnWriteArrayList<>();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (!request.isBatch()) {
                return request.forwardRequest();
              }
              int attempt = attemptCount.incrementAndGet();
              if (attempt == 2 || attempt == 3) {
                slowUploads.countDown();
                checkState(
                    Uninterruptibles.awaitUninterruptibly(slowUploads, Duration.ofSeconds(30)));
                return new StubServer.Response(408, "");
              }
              if (attempt > 3) {
                concurrentRepeatCounts.add(activeRepeatCount.incrementAndGet());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                activeRepeatCount.decrementAndGet();
              }
              return request.forwardRequest();
            })) {
      CommandResult result =
          fleet.runCommand(
              "restore",
              "--from=" + backupUrl,
              proxy.getAdminFlag(),
              "--dry-run",
              "notebook/b",
              "notebook/c",
              "notebook/d");

      assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
    assertThat(concurrentRepeatCounts).containsExactly(1, 1);
  }

  @Test
  void refusesBackupWhoseSchemaApplicationWouldMisread() throws Exception {
    RecordedSchema.Builder schema = RecordedSchema.newBuilder().addFingerprints(1);
    schema
        .addMembersBuilder()
        .getMemberBuilder()
        .setKind(SchemaMember.Kind.STATE)
        .setPath("notebook.formerName");
    fleet
        .getBucket()
        .writeObject("copy/schema", Frames.encode(SchemaStore.KEY, schema.build()).toByteArray());

    CommandResult result = runRestore();

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("cannot read the backup", "notebook.formerName");
    assertThat(runRestore("--dry-run").exitCode()).isEqualTo(1);
    assertThat(readLatestNote()).isEqualTo("changed");
  }

  @Test
  void restoreOfAbsentCellLeavesSchemaUnchanged() throws Exception {
    RecordedSchema liveSchema = readLiveSchema();
    // The application needs no @Replaces for a member whose parent it lacks.
    RecordedSchema.Builder otherSchema =
        liveSchema.toBuilder().clearFingerprints().addFingerprints(1);
    otherSchema
        .addMembersBuilder()
        .mergeFrom(
            liveSchema.getMembersList().stream()
                .filter(entry -> entry.getMember().getPath().equals("notebook.addNote().text"))
                .findFirst()
                .orElseThrow())
        .getMemberBuilder()
        .setPath("notebook.removedCommand().discount");
    RecordedSchema backupSchema = otherSchema.build();
    fleet
        .getBucket()
        .writeObject("copy/schema", Frames.encode(SchemaStore.KEY, backupSchema).toByteArray());

    CommandResult result = fleet.runCommand("restore", "--from", COPY_URL, "notebook/absent");

    checkState(result.stderr().contains("has no cell"), result.stderr());
    assertThat(readLiveSchema()).isEqualTo(liveSchema);
  }

  private RecordedSchema readLiveSchema() throws Exception {
    ByteString frame = ByteString.copyFrom(fleet.getBucket().readObject("live/schema"));
    return Frames.decode(SchemaStore.KEY, frame, RecordedSchema.parser());
  }

  @Test
  void importsSchemaOnlyAfterCellIsFoundAndBeforeItsWrite() throws IOException {
    List<String> writePaths = new CopyOnWriteArrayList<>();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (request.url().toString().contains("dryRun=false") || request.hasCommand()) {
                writePaths.add(request.url().getPath());
              }
              return request.forwardRequest();
            })) {
      String adminFlag = proxy.getAdminFlag();

      CommandResult result =
          fleet.runCommand("restore", "--from", COPY_URL, adminFlag, "notebook/absent");

      assertThat(result.stderr()).contains("has no cell notebook/absent");
      assertThat(runRestore(adminFlag, "--dry-run").exitCode()).isZero();
      assertThat(writePaths).isEmpty();
      assertThat(runRestore(adminFlag).exitCode()).isZero();
      assertThat(writePaths).startsWith("/v1/restore/schema").endsWith("/v1/restore");
    }
  }

  @Test
  void failsIfUploadThreadThrowsError() {
    var error = new InternalError("injected into the upload thread");
    Thread commandThread = Thread.currentThread();
    // The upload thread prints its cell's result.
    var stdout =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            if (!Thread.currentThread().equals(commandThread)) {
              throw error;
            }
          }
        };
    CommandLine command = Main.createCommandLine(fleet.getEnvironment()).setOut(stdout);

    assertThatThrownBy(
            () -> command.execute("restore", "--from", COPY_URL, "--dry-run", "notebook/a"))
        .isSameAs(error);
  }

  private CommandResult runRestore(String... flags) {
    return fleet.runCommand(
        ObjectArrays.concat(
            new String[] {"restore", "--from", COPY_URL, "notebook/a"}, flags, String.class));
  }

  private String readLatestNote() {
    return fleet.runCommand("export").parseJson().requiredAt("/values/latest/text").asString();
  }
}
