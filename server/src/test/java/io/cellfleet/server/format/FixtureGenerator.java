package io.cellfleet.server.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.operations.rollout.RolloutObject;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Each test writes one archive that {@link StorageFormatTest} or {@code StorageFormat2Test} opens.
 * It never overwrites an archive, because each stands for buckets that exist. The secrets in the
 * leases belong to no fleet.
 *
 * <pre>
 * ./mvnw -pl server -am test -Dtest='FixtureGenerator#writeFormat2Archive' \
 *   -Dsurefire.failIfNoSpecifiedTests=false -Dfixture.output="$PWD/bucket.zip"
 * </pre>
 */
@EnabledIfSystemProperty(named = "fixture.output", matches = ".+")
final class FixtureGenerator {
  static final Instant START_DATE = Instant.parse("2027-01-01T00:00:00Z");
  static final int SMALL_CELL_COUNT = 16;

  static final List<Class<?>> FORMAT_2_CLASSES = List.of(FixtureCell.class, WorkflowCell.class);
  static final String COMPRESSED_VALUE = "C".repeat(2_400);
  static final String FLEET_ID = "0123456789abcdef";

  /** More than an ownership record keeps inline. */
  static final int KEYED_COMMAND_COUNT = 1_500;

  /** That many checkpoints cause a merge of all layers, which drops the expired responses. */
  static final int KEYED_PADDING_COUNT = 4;

  /** With 20 KB each, they exceed the 1 MiB from which a cell is loaded in pages. */
  static final int PAGED_ENTRY_COUNT = 60;

  static final String ROLLOUT_JSON =
      """
      {"runId":"run","updateTime":"2027-01-01T00:00:00Z","record":{"toVersion":"v2",\
      "fromVersion":"v1","rollback":false,"state":"running","stopReason":null,\
      "nodes":[{"nodeId":"n1","successorId":"n1","phase":"replacing"}],"earlierNodes":[]}}\
      """;

  private static final String[] FORMAT_2_NODE_IDS = {"n1", "n2", "n3", "n4"};

  private static final Tuning TUNING = createTuning(/* largeRecordBytes= */ 2 << 10);

  /** A record that is large enough to be compressed still fits in the log. */
  private static final Tuning FORMAT_2_TUNING = createTuning(/* largeRecordBytes= */ 2_900);

  /** Long enough for balancing, a roll-up and the truncation of the logs. */
  private static final Duration BACKGROUND_WORK_DELAY = Duration.ofSeconds(8);

  private static final String ROW_JSON =
      """
      {"id":%d,"count":-7,"ratio":0.25,"active":true,"text":"é\\"\\n😀","price":9.950,
       "uuid":"00000000-0000-0001-0000-000000000002","time":"2026-12-31T23:59:59.5Z",
       "date":"2026-02-28","duration":"PT1H30M","day":"FRIDAY","present":"yes",
       "list":[{"key":"k","value":"v"}],"map":{"max":9223372036854775807}}
      """;

  @AutoClose private FixtureFleet fleet;
  private int commandCount;

  /**
   * Has an unrecovered shared log and own logs, roll-ups, a large record, split shards, several
   * layers, inline changes, a retired lease, idempotency records, a pending alarm, undelivered
   * messages, deleted cells and a value of every type.
   */
  @Test
  void writeBaseArchive() throws IOException, InterruptedException {
    fleet = new FixtureFleet(START_DATE, TUNING);
    fleet.startNodes("n1", "n2", "n3");
    waitUntil(bucket -> bucket.listLeafRecords().size() == 8);
    Thread.sleep(BACKGROUND_WORK_DELAY);

    appendToSmallCells("first");
    writeLayers();

    appendToSmallCells("inline");
    fleet.stopGracefully(findOwner("small-0"));

    appendToSmallCells("roll-up");
    appendValue("large", "value", "L".repeat(3_000));
    writeUndeliveredMessages();
    runCommand("deleted", "deleteCell", "");
    Thread.sleep(BACKGROUND_WORK_DELAY);

    fleet.stallCreates("records/.*");
    appendToSmallCells("shared-log");
    fleet.stallCreates(BucketSnapshot.SHARED_LOG_KEYS);
    appendToSmallCells("own-log");
    crashAndWriteArchive();
  }

  /**
   * Has the schema, records of rejections and of commands without a write, an unclaimed recovery
   * result with a reference, a spilled layer, an erased slot and a sweep marker.
   */
  @Test
  void writeRevisionOneArchive() throws IOException, InterruptedException {
    fleet = new FixtureFleet(START_DATE, TUNING);
    fleet.startNodes("n1", "n2", "n3");
    waitUntil(bucket -> bucket.listLeafRecords().size() == 8);
    appendToSmallCells("first");
    await()
        .atMost(Bucket.MAX_WRITE_DELAY.plus(FixtureFleet.TIMEOUT))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> fleet.downloadBucket().hasErasedSlot());

    // Without a checkpoint, the change is too large for the claim to inline.
    recordOutcomes("claimed");
    String owner = findOwner("spilled");
    fleet.stallRequests((nodeId, request) ->
        nodeId.equals(owner)
            && request instanceof StoreRequest.Create create
            && create.key().startsWith("layers/"));
    appendValue("spilled", "value", "S".repeat(200_000));
    fleet.crashNode(owner);
    waitUntil(bucket -> !bucket.listLeases(LeaseState.RETIRED).isEmpty());
    Thread.sleep(BACKGROUND_WORK_DELAY);

    // One node's records end in an unclaimed recovery result, and the other's in its logs.
    recordOutcomes("unclaimed");
    fleet.stallRequests((_, request) ->
        request instanceof StoreRequest.Replace replace && replace.key().startsWith("shards/"));
    appendValue("large", "value", "L".repeat(3_000));
    fleet.crashNode(findOwner("large"));
    waitUntil(bucket -> !bucket.listLeases(LeaseState.RECOVERED).isEmpty());
    crashAndWriteArchive();
  }

  /** Backs up the base archive, and adds the target and the source's request during the pause. */
  @Test
  void writeBackupArchive() throws IOException {
    fleet = new FixtureFleet(START_DATE, TUNING);
    fleet.uploadBucket(BucketSnapshot.readArchive("format-1.zip"));
    CompletableFuture<?> backup = fleet.startBackup("copy", Backup::copyFleet);
    waitUntil(bucket ->
        bucket.decodeObjects("backup-request", BackupRequest.parser()).stream()
            .anyMatch(BackupRequest::getMessagesPaused));
    BucketSnapshot paused = fleet.downloadBucket();
    backup.join();

    SortedMap<String, ByteString> objects = new TreeMap<>();
    objects.put("source/backup-request", paused.objects().get("backup-request"));
    paused
        .selectPrefix("copy/")
        .objects()
        .forEach((key, body) -> objects.put("incomplete/" + key, body));
    fleet
        .downloadBucket()
        .selectPrefix("copy/")
        .objects()
        .forEach((key, body) -> objects.put("complete/" + key, body));
    writeArchive(new BucketSnapshot(objects));
  }

  /**
   * Has the cells of the base archive, and everything that format 2 adds. The bucket is under
   * {@code live/}. The other entries are a cursor of its change feed, the time of that cursor, and
   * the time of the crash.
   */
  @Test
  void writeFormat2Archive() throws IOException, InterruptedException {
    fleet = new FixtureFleet(START_DATE, FORMAT_2_TUNING, FORMAT_2_CLASSES);
    fleet.callBucket((_, bucket) -> new FleetIdStore(bucket).createIfAbsent(FLEET_ID)).join();
    fleet.updateSettings(settings ->
        settings
            .setKeyRetentionSeconds(Duration.ofDays(3).toSeconds())
            .setErasurePeriodSeconds(Duration.ofDays(1).toSeconds()));
    fleet.startNodes(FORMAT_2_NODE_IDS);
    waitUntil(bucket -> bucket.listLeafRecords().size() == 8);
    Thread.sleep(BACKGROUND_WORK_DELAY);

    appendToSmallCells("first");
    writeKeyFile();
    for (int index = 0; index < PAGED_ENTRY_COUNT; index++) {
      appendValue("paged", "key-%02d".formatted(index), "P".repeat(20_000));
    }
    writeLayers();
    startHistory();

    appendToSmallCells("inline");
    fleet.stopGracefully("n4");
    appendToSmallCells("roll-up");
    appendValue("large", "value", "L".repeat(3_000));
    writeUndeliveredMessages();
    writePendingWork();
    runCommand("deleted", "deleteCell", "");
    Instant cutTime = fleet.getStoreDate().plusSeconds(3);
    Thread.sleep(BACKGROUND_WORK_DELAY);
    String cursor = fleet.readFeedPage(new FeedPosition.Now("", "")).cursor();
    fleet
        .callNode("n1", node -> node.writeRolloutObject(new RolloutObject("", ROLLOUT_JSON)))
        .join();
    lockCellForRestore("locked");

    stallOwnerChange("claimed");
    fleet.crashNode(findOwner("claimed"));
    appendValue("claimed", "owners", "successor;");
    Thread.sleep(BACKGROUND_WORK_DELAY);
    fleet.stallCreates("(records|history)/.*");
    stallOwnerChange("transferred");
    String source = findOwner("transferred");
    CompletableFuture<?> _ = fleet.callNode(source, FleetNode::drain);
    await().atMost(FixtureFleet.TIMEOUT).until(() -> !findOwner("transferred").equals(source));
    appendValue("transferred", "owners", "successor;");

    appendToSmallCells("shared-log");
    assertThat(fleet.sendCommand("workflow/failed/throwException", "", "failure").status())
        .isEqualTo(500);
    writeCompressedBatch();
    fleet.stallCreates("logs/.*");
    // Without a segment the write is not acknowledged, but a recovery reads it from the marks.
    String entry = formatEntry("value", "only-in-marks");
    assertThat(fleet.sendOnce("POST /v1/cells/fixture/marked/appendValue", entry).status())
        .isEqualTo(504);
    fleet.crashNodes();

    SortedMap<String, ByteString> objects = new TreeMap<>();
    fleet.downloadBucket().objects().forEach((key, body) -> objects.put("live/" + key, body));
    objects.put("cursor", ByteString.copyFromUtf8(cursor));
    objects.put("cut-time", ByteString.copyFromUtf8(cutTime.toString()));
    objects.put("crash-time", ByteString.copyFromUtf8(fleet.getStoreDate().toString()));
    writeArchive(new BucketSnapshot(objects));
  }

  /** An incremental backup of the format 2 archive, as of its {@code cut-time}. */
  @Test
  void writeFormat2BackupArchive() throws IOException {
    BucketSnapshot archive = BucketSnapshot.readArchive("format-2.zip");
    fleet =
        new FixtureFleet(START_DATE.plus(Duration.ofHours(1)), FORMAT_2_TUNING, FORMAT_2_CLASSES);
    fleet.uploadBucket(archive.selectPrefix("live/"));
    Optional<Instant> time = Optional.of(archive.parseTime("cut-time"));
    fleet.startBackup("copy", backup -> backup.updateCopy("s3://cellfleet/fixture", time)).join();
    writeArchive(fleet.downloadBucket().selectPrefix("copy/"));
  }

  /** Returns once the responses have expired, so that only key files remember the keys. */
  private void writeKeyFile() throws InterruptedException {
    assertThat(fleet.sendCommand("keyed", "requireEntry", formatKey("count"), "rejected").status())
        .isEqualTo(409);
    IntStream.range(0, KEYED_COMMAND_COUNT)
        .parallel()
        .forEach(index ->
            assertSuccess(
                fleet.sendCommand(
                    "keyed", "appendValue", formatEntry("count", ""), "key-" + index)));
    Thread.sleep(ExpiryHorizon.RETENTION.plusSeconds(45));
    for (int index = 0; index < KEYED_PADDING_COUNT; index++) {
      appendAndCheckpoint("keyed", "padding", "K".repeat(40_000));
    }
  }

  /** Returns once the first snapshot is complete. Without a restart, that awaits a checkpoint. */
  private void startHistory() throws IOException {
    long dateSeconds = fleet.getStoreDate().getEpochSecond();
    fleet.updateSettings(settings ->
        HistorySettings.setRetention(
            settings, Duration.ofDays(7), dateSeconds, new SecureRandom()));
    List.of(FORMAT_2_NODE_IDS).forEach(fleet::stopGracefully);
    fleet.startNodes(FORMAT_2_NODE_IDS);
    await()
        .atMost(FixtureFleet.TIMEOUT)
        .until(
            () -> fleet.callBucket(HistoryStatus::readStatus).join().restorableTimes().isPresent());
  }

  /**
   * Leaves a deferred reply that has two of its three outcomes, a handler that has all its outcomes
   * and fails, and a task whose first attempt is running.
   */
  private void writePendingWork() throws IOException {
    for (String path : List.of("blocked/blockWork", "blocked/callOpenCell", "task/startTask")) {
      assertSuccess(fleet.sendCommand("workflow/" + path, "", path));
    }
    assertThat(
            fleet
                .sendOnce("POST /v1/cells/workflow/caller/callCells", "", "Idempotency-Key: calls")
                .body())
        .contains("reply_pending");
  }

  /** Leaves an unfinished restore that has locked {@code cellId}. */
  private void lockCellForRestore(String cellId) {
    appendValue(cellId, "value", "unchanged");
    var update =
        RestoreRecordUpdate.newBuilder()
            .setRecord(
                RestoreRecord.newBuilder()
                    .setWriteId(1)
                    .setNumber(1)
                    .setSelectionHash(1)
                    .setDescription("fixture/" + cellId))
            .build();
    var lock =
        CellRequest.newBuilder()
            .setType("fixture")
            .setId(cellId)
            .setCommand(true)
            .setRestoreStep(
                RestoreStep.newBuilder().setNumber(1).setPhase(RestorePhase.RESTORE_LOCKED))
            .build();
    fleet
        .callNode(
            "n1",
            node ->
                node.getRestoreRecords()
                    .updateRecord(update)
                    .thenCompose(_ ->
                        node.handleClientRequest(ClientRequest.of(lock), /* waitedNanos= */ 0)))
        .join();
  }

  /** Lets the record of the shard of {@code cellId} name a successor, but not a new owner. */
  private void stallOwnerChange(String cellId) {
    appendValue(cellId, "owners", "predecessor;");
    OwnershipRecord current = findRecord(fleet.downloadBucket(), cellId);
    fleet.stallRequests((_, request) -> {
      if (!(request instanceof StoreRequest.Replace replace
          && replace.key().startsWith("shards/"))) {
        return false;
      }
      OwnershipRecord next = Frames.decode(replace.key(), replace.body(), OwnershipRecord.parser());
      return next.getShard() == current.getShard()
          && next.getGeneration() > current.getGeneration();
    });
  }

  /** Stalls each PUT that has the value uncompressed, so that only a later PUT can commit it. */
  private void writeCompressedBatch() {
    fleet.stallRequests((_, request) ->
        switch (request) {
          case StoreRequest.Create create ->
              create.body().toStringUtf8().contains(COMPRESSED_VALUE);
          case StoreRequest.Replace replace ->
              replace.body().toStringUtf8().contains(COMPRESSED_VALUE);
          default -> false;
        });
    appendValue("compressed", "value", COMPRESSED_VALUE);
  }

  /** Records a rejection and a reply without a write, neither of which a new execution repeats. */
  private void recordOutcomes(String key) {
    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      String cellId = "small-" + index;
      assertThat(
              fleet.sendCommand(cellId, "requireEntry", formatKey(key), "absent-" + key).status())
          .isEqualTo(409);
      appendValue(cellId, key, "1");
      assertSuccess(fleet.sendCommand(cellId, "requireEntry", formatKey(key), "present-" + key));
      appendValue(cellId, key, "2");
    }
  }

  private String findOwner(String cellId) {
    return fleet.dumpState(cellId).headers().get("Cell-Owner");
  }

  private void crashAndWriteArchive() throws IOException {
    fleet.crashNodes();
    writeArchive(fleet.downloadBucket());
  }

  private static void writeArchive(BucketSnapshot bucket) throws IOException {
    Path outputFile = Path.of(System.getProperty("fixture.output"));
    bucket.writeArchive(Files.newOutputStream(outputFile, CREATE_NEW));
  }

  /** A layer of 200 KB is too large to be merged with a later one of 40 KB. */
  private void writeLayers() {
    runCommand("typed", "putRow", ROW_JSON.formatted(1));
    runCommand("typed", "putRow", ROW_JSON.formatted(-1));
    runCommand(
        "alarm",
        "setAlarm",
        "{\"time\":\"2027-01-02T00:00:00Z\",\"entry\":%s}".formatted(formatEntry("fired", "once")));
    appendAndCheckpoint("alarm", "padding", "A".repeat(40_000));
    appendAndCheckpoint("deleted", "old", "D".repeat(40_000));

    appendValue("layered", "removed", "value");
    appendAndCheckpoint("layered", "old", "O".repeat(200_000));
    appendAndCheckpoint("recreated", "old", "D".repeat(200_000));
    runCommand("layered", "removeEntry", formatKey("removed"));
    appendAndCheckpoint("layered", "new", "N".repeat(40_000));
    runCommand("recreated", "deleteCell", "");
    appendAndCheckpoint("recreated", "new", "R".repeat(40_000));
  }

  private void writeUndeliveredMessages() {
    runCommand("receiver", "blockMessages", "");
    for (String value : List.of("1;", "2;")) {
      runCommand("sender", "sendMessage", formatMessage(value));
    }
  }

  /** The idempotency key of each command is {@code phase}. */
  private void appendToSmallCells(String phase) {
    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      assertSuccess(
          fleet.sendCommand(
              "small-" + index, "appendValue", formatEntry("phases", phase + ";"), phase));
    }
  }

  private void appendAndCheckpoint(String cellId, String key, String value) {
    List<Layer> previousLayers = listLayers(fleet.downloadBucket(), cellId);
    appendValue(cellId, key, value);
    waitUntil(bucket -> !listLayers(bucket, cellId).equals(previousLayers));
  }

  private void appendValue(String cellId, String key, String value) {
    runCommand(cellId, "appendValue", formatEntry(key, value));
  }

  private void runCommand(String cellId, String method, String body) {
    assertSuccess(fleet.sendCommand(cellId, method, body, "command-" + ++commandCount));
  }

  private void waitUntil(Predicate<BucketSnapshot> condition) {
    await().atMost(FixtureFleet.TIMEOUT).until(() -> condition.test(fleet.downloadBucket()));
  }

  /** Gives three nodes 8 shards, each checkpointed only when it has 32 KiB of changes. */
  private static Tuning createTuning(int largeRecordBytes) {
    return new Tuning(
        /* shardsPerNode= */ 2,
        Tuning.DEFAULT.maxShardCells(),
        Tuning.DEFAULT.maxShardBytes(),
        Tuning.DEFAULT.maxCellBytes(),
        /* blockBytes= */ 4 << 10,
        largeRecordBytes,
        /* checkpointBytes= */ 32 << 10,
        /* checkpointInterval= */ Duration.ofHours(1),
        Tuning.DEFAULT.sharedLogBytesPerSecond(),
        Tuning.DEFAULT.hotShardRequestRate(),
        Tuning.DEFAULT.maxSmallFleetSize(),
        Tuning.DEFAULT.minBacklogBytes(),
        Tuning.DEFAULT.messageLimits());
  }

  static List<Layer> listLayers(BucketSnapshot bucket, String cellId) {
    return findRecord(bucket, cellId).getLayersList();
  }

  static OwnershipRecord findRecord(BucketSnapshot bucket, String cellId) {
    long hash = CellId.computeHash("fixture", cellId);
    return bucket.listLeafRecords().stream()
        .filter(record -> ShardId.of(record).containsHash(hash))
        .findFirst()
        .orElseThrow();
  }

  static void assertSuccess(Response response) {
    assertThat(response.status()).as(response.body()).isBetween(200, 204);
  }

  static String formatKey(String key) {
    return "{\"key\":\"%s\"}".formatted(key);
  }

  static String formatEntry(String key, String value) {
    return "{\"key\":\"%s\",\"value\":\"%s\"}".formatted(key, value);
  }

  static String formatMessage(String value) {
    return "{\"receiverId\":\"receiver\",\"entry\":%s}".formatted(formatEntry("received", value));
  }
}
