package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.cellfleet.cli.WarehouseCell.Summary;
import io.cellfleet.core.proto.RestorePhase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/** Restores cells that exchange messages, on node processes. */
@Timeout(300)
class RestoreMessagesIT {
  private static final String COPY_URL = "s3://cellfleet/copy";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @Test
  void restoreOfAllCellsUnderLoadConservesStockAndEndsEveryOrder() throws Exception {
    startFleet(2);
    setClosed("closed", true);
    shipOrder("w0", "closed", 1_000);
    var stopped = new AtomicBoolean();
    var warehouseCount = new AtomicInteger(10);
    List<Thread> clients =
        IntStream.range(0, 8)
            .mapToObj(_ -> Thread.startVirtualThread(() -> shipOrders(warehouseCount, stopped)))
            .toList();
    try {
      runSuccessfully("backup", "--to", COPY_URL);
      warehouseCount.set(20);
      setClosed("closed", false);
      shipOrder("newer", "w0", 7);
      await().atMost(TIMEOUT).until(() -> readSummary("closed").stock() == 1_000);

      runSuccessfully("restore", "--from", COPY_URL, "--all", "--delete-newer");
    } finally {
      stopped.set(true);
      for (Thread client : clients) {
        client.join();
      }
    }

    assertThat(readSummary("newer")).isEqualTo(new Summary(0, 0));
    assertThat(readSummary("closed").stock()).isZero();
    setClosed("closed", false);
    List<String> ids = IntStream.range(0, 20).mapToObj(index -> "w" + index).toList();
    await()
        .atMost(TIMEOUT)
        .until(() -> ids.stream().allMatch(id -> readSummary(id).pendingOrderCount() == 0));
    assertThat(readSummary("closed").stock()).isEqualTo(1_000);
    assertThat(ids.stream().mapToLong(id -> readSummary(id).stock()).sum()).isEqualTo(-1_000);
  }

  @Test
  void refusesMessagesThatCrossSelectionUnlessAllowed() throws IOException {
    startFleet(1);
    setClosed("a", false);
    backUpPendingOrder();

    for (String cell : List.of("warehouse/sender", "warehouse/receiver")) {
      assertThat(runRefusedRestore(cell))
          .contains("from warehouse/sender to warehouse/receiver: receiveOrder", "at the backup");
    }
    shipOrder("a", "receiver", 1);
    assertThat(runRefusedRestore("warehouse/a"))
        .contains("from warehouse/a to warehouse/receiver", "pending now");
    assertThat(fleet.sendRequest("warehouse/a/getSummary", "").body()).contains("-1");

    runSuccessfully("restore", "--from", COPY_URL, "warehouse/a", "--allow-external-effects");
    assertThat(readSummary("a")).isEqualTo(new Summary(0, 0));
  }

  @Test
  void refusesSelectionWithPartThatMatchesNoCell() throws IOException {
    startFleet(1);
    setClosed("a", false);
    runSuccessfully("backup", "--to", COPY_URL);
    shipOrder("newer", "a", 1);
    await().atMost(TIMEOUT).until(() -> readSummary("newer").pendingOrderCount() == 0);

    assertThat(runRefusedRestore("--type=warehouse,warehuose")).contains("--type 'warehuose'");
    assertThat(runRefusedRestore("--type=warehuose", "--delete-newer")).contains("'warehuose'");
    assertThat(runRefusedRestore("warehouse/neewr", "--delete-newer")).contains("warehouse/neewr");
    assertThat(runRefusedRestore("--id-prefix=x", "--delete-newer")).contains("has no cell that");
    assertThat(readSummary("a").stock()).isEqualTo(1);

    assertThat(runRefusedRestore("warehouse/newer", "--delete-newer")).contains("since the backup");
    runSuccessfully(
        "restore", "--from", COPY_URL, "warehouse/newer", "warehouse/a", "--delete-newer");
    assertThat(readSummary("newer")).isEqualTo(new Summary(0, 0));
  }

  @Test
  void interruptedRestoreKeepsCellsLockedAndBlocksBackupsUntilRepeated() throws IOException {
    startFleet(1);
    backUpPendingOrder();
    shipOrder("sender", "receiver", 100);

    AdminProxy.Request replacement = interruptRestore(RestorePhase.RESTORE_REPLACED);
    assertThat(replacement.forwardBatch().hasReply()).isTrue();

    assertThat(fleet.sendRequest("warehouse/sender/getSummary", "").body())
        .contains("cell_restoring");
    assertThat(runSuccessfully("status").stdout()).contains("--from " + COPY_URL + " --all");
    assertThat(fleet.runCommand("backup", "--to", "s3://cellfleet/second").stderr())
        .contains("during a restore");
    assertThat(fleet.runCommand("restore", "--abort").stderr()).contains("only some cells");
    assertThat(runRefusedRestore("warehouse/sender", "--allow-external-effects"))
        .contains("other cells is unfinished");

    runSuccessfully("restore", "--from", COPY_URL, "--all");
    setClosed("receiver", false);
    await().atMost(TIMEOUT).until(() -> readSummary("sender").equals(new Summary(-5, 0)));

    assertThat(replacement.forwardBatch().getError().getCode()).isEqualTo("restore_superseded");
    assertThat(readSummary("receiver")).isEqualTo(new Summary(5, 0));
    runSuccessfully("backup", "--to", "s3://cellfleet/second");
  }

  @Test
  void abortUnlocksCellsAndDelayedStepsChangeNothing() throws IOException {
    startFleet(1);
    backUpPendingOrder();
    shipOrder("sender", "receiver", 100);

    AdminProxy.Request lock = interruptRestore(RestorePhase.RESTORE_LOCKED);
    assertThat(lock.forwardBatch().hasReply()).isTrue();
    assertThat(fleet.sendRequest("warehouse/sender/getSummary", "").statusCode()).isEqualTo(200);

    AdminProxy.Request replacement = interruptRestore(RestorePhase.RESTORE_REPLACED);
    runSuccessfully("restore", "--abort", "--allow-external-effects");
    assertThat(fleet.sendRequest("warehouse/sender/getSummary", "").statusCode()).isEqualTo(200);
    var _ = replacement.forwardBatch();

    assertThat(readSummary("sender")).isEqualTo(new Summary(-105, 2));
    assertThat(runSuccessfully("status").stdout()).doesNotContain("Restore:");
  }

  @Test
  void delayedReplacementDoesNotChangeCellWithoutRequestSinceAbort() throws IOException {
    startFleet(1);
    setClosed("a", false);
    runSuccessfully("backup", "--to", COPY_URL);
    setClosed("a", true);
    AdminProxy.Request replacement = interruptRestore(RestorePhase.RESTORE_REPLACED);
    runSuccessfully("restore", "--abort", "--allow-external-effects");

    assertThat(replacement.forwardBatch().getError().getCode()).isEqualTo("restore_superseded");

    assertThat(runSuccessfully("export").stdout()).contains("\"closed\":true");
  }

  @Test
  void refusesSelectionThatFinishedMessageHasCrossedSinceBackup() throws IOException {
    startFleet(1);
    shipAndAwaitOrder("a", "other", 1);
    shipAndAwaitOrder("b", "other", 1);
    runSuccessfully("backup", "--to", COPY_URL);
    shipAndAwaitOrder("a", "b", 60);

    assertThat(runRefusedRestore("warehouse/a")).contains("unselected ones since the backup");
    assertThat(runRefusedRestore("warehouse/b")).contains("unselected ones since the backup");
    assertThat(readSummary("b").stock()).isEqualTo(59);

    runSuccessfully("restore", "--from", COPY_URL, "warehouse/other");
    runSuccessfully("restore", "--from", COPY_URL, "warehouse/a", "warehouse/b");
    assertThat(readSummary("b").stock()).isEqualTo(-1);
    runSuccessfully("restore", "--from", COPY_URL, "warehouse/a");

    shipAndAwaitOrder("a", "newer", 5);
    assertThat(runRefusedRestore("--all")).contains("unselected ones since the backup");
  }

  @Test
  void keepsCellThatClientCreatesAfterRestoreHasStarted() throws IOException {
    startFleet(1);
    setClosed("a", false);
    runSuccessfully("backup", "--to", COPY_URL);
    setClosed("newer", true);
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (request.hasStep(RestorePhase.RESTORE_LOCKED)) {
                setClosed("concurrent", true);
              }
              return request.forwardRequest();
            })) {
      CommandResult result =
          runSuccessfully(
              "restore", "--from", COPY_URL, "--all", "--delete-newer", proxy.getAdminFlag());

      assertThat(result.stdout()).contains("warehouse/newer").doesNotContain("concurrent");
    }
    assertThat(runSuccessfully("export", "warehouse/concurrent").stdout())
        .contains("\"closed\":true");
  }

  @Test
  @ExpectedToFail(
      value = "KI-45: the cell's message may be undone at its other end",
      withExceptions = AssertionError.class)
  void keepsCellsThatExchangeMessageAfterRestoreHasStarted() throws IOException {
    startFleet(1);
    setClosed("a", false);
    runSuccessfully("backup", "--to", COPY_URL);
    var isShipped = new AtomicBoolean();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (request.hasStep(RestorePhase.RESTORE_LOCKED) && !isShipped.getAndSet(true)) {
                shipAndAwaitOrder("sender", "receiver", 5);
              }
              return request.forwardRequest();
            })) {
      runSuccessfully(
          "restore", "--from", COPY_URL, "--all", "--delete-newer", proxy.getAdminFlag());
    }

    assertThat(readSummary("receiver").stock()).isEqualTo(5);
  }

  @Test
  void changesNoCellIfIncrementalBackupHasReplacedCopy() throws IOException {
    startFleet(1);
    setClosed("a", false);
    runSuccessfully("backup", "--to", COPY_URL, "--incremental");
    setClosed("a", true);
    var isReplaced = new AtomicBoolean();
    try (var proxy =
        new AdminProxy(
            fleet,
            request -> {
              if (request.url().getPath().endsWith("/record") && !isReplaced.getAndSet(true)) {
                runSuccessfully("backup", "--to", COPY_URL, "--incremental");
              }
              return request.forwardRequest();
            })) {
      assertThat(runRefusedRestore("--all", proxy.getAdminFlag())).contains("backup was replaced");
    }
    assertThat(runSuccessfully("status").stdout()).doesNotContain("Restore:");
  }

  @Test
  void refusesToStrandMessagesBeforeFinalization() throws IOException {
    startFleet(1, "--postpone-finalization");
    backUpPendingOrder();

    assertThat(runRefusedRestore("--all", "--allow-external-effects"))
        .contains("from warehouse/sender to warehouse/receiver", "finalized");
    assertThat(runRefusedRestore("--all", "--delete-newer")).contains("finalized");
  }

  @Test
  void refusesBucketOfAnotherFleetAndSourceThatIsNoBackup() throws IOException {
    startFleet(1);
    backUpPendingOrder();

    assertThat(runRefusedRestore("--all", "--delete-newer", "--bucket", COPY_URL))
        .contains("--bucket is not the bucket");
    assertThat(runRefusedRestore("--all", "--dry-run", "--delete-newer", "--bucket", COPY_URL))
        .contains("--bucket is not the bucket");
    runSuccessfully(
        "restore",
        "--from",
        COPY_URL,
        "--all",
        "--dry-run",
        "--delete-newer",
        "--bucket",
        "s3://cellfleet/live");
    assertThat(fleet.runCommand("restore", "--from", "s3://cellfleet/live", "--all").stderr())
        .contains("nodes have run on --from");
    assertThat(fleet.sendRequest("warehouse/sender/getSummary", "").statusCode()).isEqualTo(200);
  }

  private void startFleet(int nodeCount, String... nodeFlags) throws IOException {
    fleet = new NotebookFleet(directory, nodeCount, WarehouseCell.class, List.of(nodeFlags));
    fleet.setBucketUrl("s3://cellfleet/live");
    fleet.startNodes();
  }

  private void backUpPendingOrder() {
    setClosed("receiver", true);
    shipOrder("sender", "receiver", 5);
    runSuccessfully("backup", "--to", COPY_URL);
  }

  /** Fails a restore of all cells at its first step of {@code phase}, and returns that request. */
  private AdminProxy.Request interruptRestore(RestorePhase phase) throws IOException {
    var droppedRequest = new CompletableFuture<AdminProxy.Request>();
    try (var proxy =
        new AdminProxy(
            fleet,
            request ->
                request.hasStep(phase) && droppedRequest.complete(request)
                    ? new StubServer.Response(502, "")
                    : request.forwardRequest())) {
      assertThat(runRefusedRestore("--all", proxy.getAdminFlag())).contains("returned 502");
    }
    return droppedRequest.resultNow();
  }

  private String runRefusedRestore(String... flags) {
    CommandResult result =
        fleet.runCommand(
            ObjectArrays.concat(new String[] {"restore", "--from", COPY_URL}, flags, String.class));
    assertThat(result.exitCode()).as(result.stdout()).isEqualTo(1);
    return result.stderr();
  }

  private CommandResult runSuccessfully(String... arguments) {
    CommandResult result = fleet.runCommand(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result;
  }

  private void shipOrders(AtomicInteger warehouseCount, AtomicBoolean stopped) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (!stopped.get()) {
      int count = warehouseCount.get();
      shipOrder("w" + random.nextInt(count), "w" + random.nextInt(count), random.nextInt(1, 100));
    }
  }

  private void shipOrder(String sender, String receiver, long quantity) {
    callMethod(
        sender + "/shipOrder",
        "{\"warehouse\": \"%s\", \"quantity\": %d}".formatted(receiver, quantity));
  }

  private void shipAndAwaitOrder(String sender, String receiver, long quantity) {
    shipOrder(sender, receiver, quantity);
    await().atMost(TIMEOUT).until(() -> readSummary(sender).pendingOrderCount() == 0);
  }

  private void setClosed(String id, boolean closed) {
    callMethod(id + "/setClosed", "{\"closed\": %b}".formatted(closed));
  }

  private Summary readSummary(String id) {
    return JsonMapper.shared().readValue(callMethod(id + "/getSummary", ""), Summary.class);
  }

  private String callMethod(String path, String body) {
    var response = fleet.retryRequest("warehouse/" + path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }
}
