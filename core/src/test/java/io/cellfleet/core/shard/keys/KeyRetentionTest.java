package io.cellfleet.core.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands are repeated after their idempotency records have expired. */
class KeyRetentionTest {
  private static final long REPLY_EXPIRY_SECONDS = 240;

  /** More than an ownership record keeps inline. */
  private static final int FILE_KEY_COUNT = 1_100;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private TestNode node = fleet.startNode("first");

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void reportsOutcomeOfSuccessRejectionAndFailure() {
    fleet.cellMethod =
        (request, _) ->
            switch (request.getIdempotencyKey()) {
              case "key0" -> TestEnvironment.storeArgument(request);
              case "key1" -> new ExecutionResult.Rejected(ByteString.EMPTY);
              default ->
                  new ExecutionResult.Failed(
                      CellError.newBuilder()
                          .setKind(ErrorKind.CELL_FAILED)
                          .setCode("cell_exception")
                          .build());
            };
    sendCommands(0, 3);
    fleet.cellMethod = (request, _) -> TestEnvironment.storeArgument(request);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertThat(sendCommands(0, 3))
        .extracting(CellResponse::getError)
        .allMatch(error -> error.getKind() == ErrorKind.OUTCOME_EXPIRED && error.getRecorded())
        .extracting(CellError::getApplied)
        .containsExactly(true, false, false);
  }

  @Test
  void refusesKeyWithAnotherArgumentButNotOnAnotherCell() {
    sendCommands(0, FILE_KEY_COUNT);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    CellRequest.Builder otherArgument = buildCommand(0).setArgument(ByteString.copyFromUtf8("x"));
    assertThat(node.sendRequest(otherArgument).getError().getKind())
        .isEqualTo(ErrorKind.KEY_REUSED);
    assertThat(node.sendRequest(buildCommand(0).setId("other")).getReply().getVersion()).isOne();
  }

  @Test
  void mergesFilesAndReadsNoneForNewKeys() {
    writeFiles(0, 9);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertThat(node.getCounter("key_file_merges")).isPositive();
    assertThat(listRuns()).hasSizeLessThan(5);
    assertThat(listKeyFiles()).hasSameSizeAs(listRuns());
    // Each of these keys passes a filter with a probability of 1 in 65,536.
    assertThat(node.getCounter("key_file_lookups")).isLessThan(4);
    assertRemembered(0, 9 * FILE_KEY_COUNT);
  }

  @Test
  void remembersKeysThatOnlyTheLogHadWhenFleetStoppedForHours() {
    sendCommands(0, 10);
    node.kill();
    fleet.runSeconds(Duration.ofHours(20).toSeconds());

    node = fleet.startNode("second");
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertRemembered(0, 10);
  }

  @Test
  void remembersKeysAcrossSplitsHandoffsAndMergesOfOneChild() {
    // These cells are spread over all shards, and the second node splits each of them.
    UnaryOperator<CellRequest.Builder> spread =
        command -> command.setId("cell" + command.getIdempotencyKey().hashCode() % 500);
    for (int start = 0; start < 20_000; start += 2_000) {
      sendCommands(start, start + 2_000, spread);
    }
    fleet.runSeconds(60);
    TestNode second = fleet.startNode("second");
    fleet.runSeconds(60);
    assertThat(listRuns()).anyMatch(run -> run.getFiles(0).getShared());
    writeFiles(20_000, 5);
    node.stop();
    node = second;
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    for (int start = 0; start < 20_000; start += 2_000) {
      assertExpired(sendCommands(start, start + 100, spread));
    }
  }

  @Test
  void countsEachKeyOnceAfterSplitWithoutLoadedFilters() {
    sendCommands(
        0, 20_000, command -> command.setId("cell" + command.getIdempotencyKey().hashCode() % 500));
    fleet.runSeconds(60);
    node.kill();
    node = fleet.createNode("second", 1L << 30);
    node.delayStoreRequests(Duration.ofHours(1), KeyRetentionTest::isKeyFileRead);
    node.start();
    fleet.runSeconds(60);

    fleet.startNode("third");
    fleet.runSeconds(60);

    // Both children count the block at their boundary.
    assertThat(listRuns().stream().mapToLong(LayerRun::getEntryCount).sum()).isLessThan(30_000);
  }

  @Test
  void correctsEstimatedKeyCountsOnceFiltersAreLoaded() {
    // One cell has most keys of its file, so an even spread underestimates its shard.
    sendCommands(0, 200, command -> command.setId(command.getIdempotencyKey()));
    sendCommands(0, 4_000);
    fleet.runSeconds(60);
    assertThat(countKeysInShardOfCell()).isGreaterThan(4_000);
    node.kill();
    node = fleet.createNode("second", 1L << 30);
    node.delayStoreRequests(Duration.ofHours(1), KeyRetentionTest::isKeyFileRead);
    node.start();
    for (String nodeId : List.of("third", "fourth", "fifth")) {
      fleet.startNode(nodeId);
    }
    fleet.runSeconds(60);

    node.kill();
    fleet.runSeconds(90);

    assertThat(countKeysInShardOfCell()).isBetween(4_000L, 4_200L);
  }

  @Test
  void targetOfHandoffHasFiltersBeforeItOwnsShard() {
    TestNode second = fleet.startNode("second");
    fleet.runSeconds(60);
    writeFiles(0, 1);
    boolean isFirstOwner =
        node.sendRequest(TestFleet.buildQuery("cell")).getReply().getOwnerNodeId().equals("first");
    TestNode source = isFirstOwner ? node : second;
    node = isFirstOwner ? second : node;
    node.delayStoreRequests(Duration.ofSeconds(2), KeyRetentionTest::isKeyFileRead);

    var drained = source.node.stop();
    long slowestNanos = 0;
    for (int index = FILE_KEY_COUNT; !drained.isDone(); index++) {
      long startNanos = environment.loop.readNanos();
      assertThat(node.sendRequest(buildCommand(index)).hasReply()).isTrue();
      slowestNanos = Math.max(slowestNanos, environment.loop.readNanos() - startNanos);
    }

    // This is virtual time.
    assertThat(Duration.ofNanos(slowestNanos)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void refusesOnlyKeyedCommandsWhileFiltersCannotBeRead() {
    writeFiles(0, 1);
    node.kill();
    node = fleet.createNode("second", 1L << 30);
    node.delayStoreRequests(Duration.ofHours(1), KeyRetentionTest::isKeyFileRead);
    node.start();
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertThat(node.sendRequest(buildCommand(0)).getError().getCode())
        .isEqualTo("idempotency_keys_unavailable");
    assertThat(node.sendRequest(TestFleet.buildCommand("cell")).hasReply()).isTrue();
  }

  @Test
  void missingFileFailsRepeatsUntilItIsRestored() {
    writeFiles(0, 1);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    String key = listKeyFiles().getFirst();
    ByteString body = environment.store.objects.remove(key);

    assertThat(node.sendRequest(buildCommand(0)).getError().getDetail()).contains(key);
    node.kill();
    node = fleet.startNode("second");
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    assertThat(node.sendRequest(buildCommand(0)).getError().getKind())
        .isEqualTo(ErrorKind.DATA_CORRUPT);

    assertThat(node.node.getReport().gauges()).containsEntry("damaged_key_files", 1L);

    environment.store.putObject(key, body);
    fleet.runSeconds(40);
    assertThat(node.node.getReport().gauges()).containsEntry("damaged_key_files", 0L);
    assertRemembered(0, 10);
  }

  @Test
  void forgetsKeysAndDeletesSharedFilesAfterRetention() {
    setRetention(Duration.ofMinutes(20));
    writeFiles(0, 1);
    node.sendRequest(buildCommand(0).setId("other"));
    fleet.startNode("second");
    fleet.runSeconds(Duration.ofMinutes(18).toSeconds());
    assertThat(listRuns()).isNotEmpty().allMatch(run -> run.getFiles(0).getShared());
    assertRemembered(0, 10);

    fleet.runSeconds(Duration.ofMinutes(10).toSeconds());

    assertThat(listRecords()).noneMatch(OwnershipRecord::hasKeys);
    assertThat(listKeyFiles()).isEmpty();
    assertThat(node.sendRequest(buildCommand(0)).getReply().getVersion())
        .isEqualTo(FILE_KEY_COUNT + 1);
  }

  @Test
  void damagedSettingsDoNotShortenRetentionToDefault() {
    setRetention(Duration.ofDays(3));
    writeFiles(0, 1);
    node.kill();
    environment.store.putObject(SettingsStore.KEY, ByteString.copyFromUtf8("damaged"));
    fleet.runSeconds(Duration.ofDays(2).toSeconds());

    node = fleet.startNode("second");
    fleet.runSeconds(2 * REPLY_EXPIRY_SECONDS);

    assertRemembered(0, 10);
  }

  @Test
  void storesNothingForCommandsWithoutKey() {
    sendCommands(0, FILE_KEY_COUNT, CellRequest.Builder::clearIdempotencyKey);
    fleet.runSeconds(60);

    assertThat(listRecords()).noneMatch(OwnershipRecord::hasKeys);
  }

  @Test
  void warnsAndThenRefusesOnlyNewKeysBeyondMemoryBudget() {
    writeFiles(0, 1);
    node.stop();
    // The budget of 16 MiB holds 7.1 million keys. The size of a run is taken from its record.
    node = restartWithEntryCount(1_000_000);
    assertThat(node.node.getReport().gauges().get("key_memory_remaining_seconds"))
        .isBetween(3_000L, 7_200L);
    assertThat(node.sendRequest(buildCommand(-1)).hasReply()).isTrue();
    node.stop();

    node = restartWithEntryCount(8_000_000);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    assertThat(node.sendRequest(buildCommand(-2)).getError().getKind())
        .isEqualTo(ErrorKind.OVERLOADED);
    assertThat(node.sendRequest(TestFleet.buildCommand("cell")).hasReply()).isTrue();
    assertRemembered(0, 10);
    node.stop();

    node = restartWithEntryCount(20_000_000);
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    assertThat(node.sendRequest(buildCommand(0)).getError().getKind())
        .isEqualTo(ErrorKind.OVERLOADED);
    setRetention(Duration.ofMinutes(1));
    assertThat(node.sendRequest(buildCommand(-3)).hasReply()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "KI-59: The filters of all retained keys must fit in memory",
      withExceptions = AssertionError.class)
  void acceptsNewKeyAlthoughFiltersExceedMemoryBudget() {
    try {
      writeFiles(0, 1);
      node.stop();
      node = restartWithEntryCount(8_000_000);
    } catch (AssertionError setUpFailure) {
      throw new IllegalStateException(setUpFailure);
    }
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertThat(node.sendRequest(buildCommand(-1))).matches(CellResponse::hasReply);
  }

  @Test
  void backupHasSettingsAndKeysOfFilesRecordsAndLogs() {
    setRetention(Duration.ofDays(2));
    writeFiles(0, 1);
    sendCommands(FILE_KEY_COUNT, FILE_KEY_COUNT + 10);
    fleet.runSeconds(60);
    sendCommands(FILE_KEY_COUNT + 10, FILE_KEY_COUNT + 20);
    var target = new InMemoryStore(environment.loop, environment.random);
    environment.loop.awaitResult(
        new Backup(
                environment.scope,
                environment.createBucket(),
                new Bucket(
                    environment.scope, target, new StoreClock(environment.scope), new Counters()),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})
            .copyFleet());
    node.kill();
    fleet.runSeconds(Duration.ofHours(30).toSeconds());
    environment.store.objects.clear();
    environment.store.objects.putAll(target.objects);

    node = fleet.startNode("restored");
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);

    assertThat(environment.store.objects).containsKey(SettingsStore.KEY);
    assertRemembered(FILE_KEY_COUNT - 10, FILE_KEY_COUNT + 20);
  }

  @Test
  void backupRenamesKeyFilesThatInterruptedBackupMayStillDelete() {
    writeFiles(0, 1);
    fleet.runSeconds(60);
    List<String> fileKeys =
        environment.store.objects.keySet().stream()
            .filter(key -> KeyFileFormat.parseExpirySeconds(key).isPresent())
            .toList();
    BackupRequest.Builder mark =
        BackupRequest.newBuilder().setIncompleteCopy(true).setIncrementalSource("source");
    fileKeys.forEach(key ->
        mark.addDeletedKeyHashes(
            Hashing.farmHashFingerprint64().hashString(key, StandardCharsets.UTF_8).asLong()));
    var target = new InMemoryStore(environment.loop, environment.random);
    target.putObject("backup-request", Frames.encode("backup-request", mark.build()));

    environment.loop.awaitResult(
        new Backup(
                environment.scope,
                environment.createBucket(),
                new Bucket(
                    environment.scope, target, new StoreClock(environment.scope), new Counters()),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})
            .updateCopy("source"));

    assertThat(target.objects.keySet()).doesNotContainAnyElementsOf(fileKeys);
    node.kill();
    environment.store.objects.clear();
    environment.store.objects.putAll(target.objects);
    node = fleet.startNode("restored");
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    assertRemembered(FILE_KEY_COUNT - 100, FILE_KEY_COUNT);
  }

  private TestNode restartWithEntryCount(long entryCount) {
    Map<String, ByteString> objects = environment.store.objects;
    for (String key :
        List.copyOf(environment.store.objects.subMap("shards/", "shards0").keySet())) {
      OwnershipRecord.Builder record =
          Frames.decode(key, objects.get(key), OwnershipRecord.parser()).toBuilder();
      if (record.getKeys().getRunsCount() > 0) {
        record.getKeysBuilder().getRunsBuilder(0).setEntryCount(entryCount);
        objects.put(key, Frames.encode(key, record.build()));
      }
    }
    return fleet.createNode("small", 20 << 20).startFor(Duration.ofSeconds(40));
  }

  private void setRetention(Duration retention) {
    environment.loop.awaitResult(
        new SettingsStore(environment.scope, environment.createBucket())
            .updateSettings(settings -> settings.setKeyRetentionSeconds(retention.toSeconds())));
    fleet.runSeconds(40);
  }

  /** Waits for a checkpoint after each {@link #FILE_KEY_COUNT} commands. */
  private void writeFiles(int startIndex, int fileCount) {
    for (int file = 0; file < fileCount; file++) {
      int start = startIndex + file * FILE_KEY_COUNT;
      assertThat(sendCommands(start, start + FILE_KEY_COUNT)).allMatch(CellResponse::hasReply);
      fleet.runSeconds(40);
    }
    assertThat(listKeyFiles()).isNotEmpty();
  }

  private void assertRemembered(int startIndex, int endIndex) {
    for (int start = startIndex; start < endIndex; start += 500) {
      assertExpired(sendCommands(start, Math.min(endIndex, start + 500)));
    }
  }

  private static void assertExpired(List<CellResponse> responses) {
    assertThat(responses)
        .extracting(CellResponse::getError)
        .allMatch(error -> error.getKind() == ErrorKind.OUTCOME_EXPIRED && error.getApplied());
  }

  private List<CellResponse> sendCommands(int startIndex, int endIndex) {
    return sendCommands(startIndex, endIndex, command -> command);
  }

  private List<CellResponse> sendCommands(
      int startIndex, int endIndex, UnaryOperator<CellRequest.Builder> editor) {
    return environment.loop.awaitResult(
        Futures.mapAll(
            IntStream.range(startIndex, endIndex).boxed().toList(),
            index -> node.node.handleClientRequest(editor.apply(buildCommand(index)).build())));
  }

  private static CellRequest.Builder buildCommand(int index) {
    return TestFleet.buildCommand("cell").setIdempotencyKey("key" + index);
  }

  private List<OwnershipRecord> listRecords() {
    return environment.store.objects.subMap("shards/", "shards0").entrySet().stream()
        .map(object -> Frames.decode(object.getKey(), object.getValue(), OwnershipRecord.parser()))
        .toList();
  }

  private long countKeysInShardOfCell() {
    return listRecords().stream()
        .filter(record -> ShardId.of(record).containsHash(CellId.computeHash("type", "cell")))
        .flatMap(record -> record.getKeys().getRunsList().stream())
        .mapToLong(LayerRun::getEntryCount)
        .sum();
  }

  private List<LayerRun> listRuns() {
    return listRecords().stream()
        .flatMap(record -> record.getKeys().getRunsList().stream())
        .toList();
  }

  private List<String> listKeyFiles() {
    return environment.store.objects.keySet().stream()
        .filter(key -> key.startsWith(KeyFileFormat.PREFIX))
        .toList();
  }

  private static boolean isKeyFileRead(StoreRequest request) {
    return request instanceof StoreRequest.GetRange read
        && read.key().startsWith(KeyFileFormat.PREFIX);
  }
}
