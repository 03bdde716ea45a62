package io.cellfleet.server.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Each test writes one archive that {@link StorageFormatTest} opens. It never overwrites an
 * archive, because each stands for buckets that exist. The secrets in the leases belong to no
 * fleet.
 *
 * <pre>
 * ./mvnw -pl server -am test -Dtest='FixtureGenerator#writeRevisionOneArchive' \
 *   -Dsurefire.failIfNoSpecifiedTests=false -Dfixture.output="$PWD/bucket.zip"
 * </pre>
 */
@EnabledIfSystemProperty(named = "fixture.output", matches = ".+")
final class FixtureGenerator {
  static final Instant START_DATE = Instant.parse("2027-01-01T00:00:00Z");
  static final int SMALL_CELL_COUNT = 16;

  /** Gives three nodes 8 shards, each checkpointed only when it has 32 KiB of changes. */
  private static final Tuning TUNING =
      new Tuning(
          /* shardsPerNode= */ 2,
          Tuning.DEFAULT.maxShardCells(),
          Tuning.DEFAULT.maxShardBytes(),
          Tuning.DEFAULT.maxCellBytes(),
          /* blockBytes= */ 4 << 10,
          /* largeRecordBytes= */ 2 << 10,
          /* checkpointBytes= */ 32 << 10,
          /* checkpointInterval= */ Duration.ofHours(1),
          Tuning.DEFAULT.sharedLogBytesPerSecond(),
          Tuning.DEFAULT.hotShardRequestRate(),
          Tuning.DEFAULT.maxSmallFleetSize(),
          Tuning.DEFAULT.messageLimits());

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
    fleet.uploadBucket(
        BucketSnapshot.readArchive(getClass().getResourceAsStream("/buckets/format-1.zip")));
    CompletableFuture<?> backup = fleet.startBackup("copy");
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

  static List<Layer> listLayers(BucketSnapshot bucket, String cellId) {
    long hash = CellId.computeHash("fixture", cellId);
    return bucket.listLeafRecords().stream()
        .filter(record -> ShardId.of(record).containsHash(hash))
        .flatMap(record -> record.getLayersList().stream())
        .toList();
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
