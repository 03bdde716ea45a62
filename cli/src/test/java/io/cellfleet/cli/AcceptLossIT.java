package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.cli.main.Main;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyEntries;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.storage.state.VersionFloor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code accept-loss} beside a node on a copy of one backup, whose cells have one note. */
@Timeout(300)
class AcceptLossIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> CELL_IDS =
      IntStream.range(0, 24).mapToObj(index -> "c" + index).toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static NotebookFleet fleet;
  private static LocalBucket bucket;
  private static int copyCount;

  private final Map<String, List<String>> notesByCell = new ConcurrentHashMap<>();
  private String prefix = "";

  /** A cell's first write on the copy adds this to its version. */
  private long backupFloor;

  /** The version floor of a shard after its first loss on the copy. */
  private long lossFloor;

  @BeforeAll
  static void writeBackup() throws IOException {
    fleet = new NotebookFleet(directory, 1);
    bucket = fleet.getBucket();
    fleet.setBucketUrl("s3://cellfleet/original");
    fleet.startNodes();
    // A split would write further layers, or replace the one that a test has damaged.
    await()
        .atMost(TIMEOUT)
        .until(() ->
            bucket.listKeys().stream()
                    .filter(key -> key.matches("original/shards/s[01]{4}"))
                    .count()
                == 16);
    CELL_IDS.forEach(id -> assertThat(fleet.addNote(id, "stored")).isEqualTo(200));
    assertThat(fleet.runCommand("backup", "--to=s3://cellfleet/backup").exitCode()).isZero();
    fleet.killNodes();
  }

  @AfterAll
  static void closeFleet() throws IOException {
    fleet.close();
  }

  @BeforeEach
  void startOnCopy() throws Exception {
    prefix = "copy" + copyCount++ + "/";
    for (String key : bucket.listKeys()) {
      if (key.startsWith("backup/")) {
        bucket.writeObject(key.replace("backup/", prefix), bucket.readObject(key));
      }
    }
    long generation = readLeaf("c0").getGeneration();
    backupFloor = VersionFloor.getFloor(generation);
    lossFloor = VersionFloor.getFloor(VersionFloor.getNextFloorGeneration(generation));
    fleet.setBucketUrl("s3://cellfleet/" + prefix);
    fleet.startNodes();
    CELL_IDS.forEach(id -> notesByCell.put(id, new ArrayList<>(List.of("stored"))));
    checkCells(Map.of());
  }

  @AfterEach
  void killNode() {
    fleet.killNodes();
  }

  @Test
  void keepsResidentCellsOfLostLayer() throws Exception {
    OwnershipRecord record = readLeaf("c0");
    String key = Iterables.getOnlyElement(record.getLayersList()).getKey();
    bucket.writeObject(prefix + key, new byte[0]);
    addNotes(List.of("c0"), "later");

    var affected = CompletableFuture.supplyAsync(() -> acceptLoss(List.of(key)));
    do {
      addNotes(listCells(record), "concurrent");
    } while (!affected.isDone());

    assertThat(affected.get()).isEmpty();
    checkCells(Map.of());
    checkRepairedBucket();
  }

  @Test
  void finishesInterruptedRunWithSameKeysAndReusesNoVersion() throws Exception {
    List<String> firstIds = listCells(readLeaf("c0"));
    String otherId = Iterables.find(CELL_IDS, id -> !firstIds.contains(id));
    List<String> keys =
        List.of(readLeaf("c0").getLayers(0).getKey(), readLeaf(otherId).getLayers(0).getKey());
    fleet.stopNode("n0", Process::destroy);
    for (String key : keys) {
      bucket.writeObject(prefix + key, new byte[0]);
    }
    interruptBeforeSecondShard(keys);
    assertThat(List.of(readLeaf("c0"), readLeaf(otherId)))
        .filteredOn(record -> VersionFloor.getFloor(record.getGeneration()) == lossFloor)
        .hasSize(1);
    assertThat(listKeys("losses/"))
        .containsExactlyInAnyOrderElementsOf(Iterables.transform(keys, "losses/"::concat));

    acceptLoss(keys);

    assertThat(listKeys("losses/")).isEmpty();
    assertThat(fleet.runCommand("accept-loss", keys.getFirst()).exitCode()).isOne();
    fleet.startNodes();
    for (String id : List.of("c0", otherId)) {
      assertThat(fleet.addNote(id, "new")).isEqualTo(200);
      assertThat(readNotes(id).body()).doesNotContain("stored");
      assertThat(readNotes(id).headers().firstValueAsLong("Cell-Version")).hasValue(lossFloor + 1);
    }
  }

  @Test
  void keepsIntactBlocksOfLostKeyFile() throws Exception {
    fleet.stopNode("n0", Process::destroy);
    OwnershipRecord record = readLeaf("c0");
    List<KeyEntry> entries = createKeyEntries(4);
    KeyFileFormat.EncodedFile file = writeKeyFile(entries);
    String recordKey = OwnershipStore.getKey(ShardId.of(record));
    StoredKeys keys =
        record.getKeys().toBuilder().addRuns(LayerRun.newBuilder().addFiles(file.file())).build();
    bucket.writeObject(
        prefix + recordKey,
        Frames.encode(recordKey, record.toBuilder().setKeys(keys).build()).toByteArray());
    assertThat(fleet.runCommand("accept-loss", file.file().getKey()).stderr())
        .contains("is intact");
    corruptObject(file.file().getKey());

    assertThat(acceptLoss(List.of(file.file().getKey()))).isEmpty();

    assertThat(readLeaf("c0").getKeys().getRunsList()).isEmpty();
    assertThat(listInlineKeys(readLeaf("c0")))
        .containsExactlyInAnyOrderElementsOf(
            Iterables.concat(listInlineKeys(record), entries.subList(2, 4)));
    fleet.startNodes();
    checkCells(Map.of());
  }

  @Test
  void givesUpLayerOfRunningOwnerAndKeepsEveryOtherWrite() throws Exception {
    OwnershipRecord record = readLeaf("c0");
    String key = Iterables.getOnlyElement(record.getLayersList()).getKey();
    List<String> lostIds = listCells(record);
    assertThat(fleet.runCommand("accept-loss", key).stderr()).contains(key + " is intact");
    corruptObject(key);
    addNotes(CELL_IDS, "later");
    // The next owner cannot load the layer's cells.
    fleet.stopNode("n0", Process::destroy);
    fleet.startNodes();
    await().atMost(TIMEOUT).until(() -> readNotes("c0").body().contains("data_corrupt"));
    String incarnation = readLeaf("c0").getOwner();

    assertThat(acceptLoss(List.of(key, "--dry-run"))).containsOnlyKeys(lostIds);
    assertThat(readLeaf("c0").getLostKey()).isEmpty();
    assertThat(fleet.runCommand("accept-loss", "records/" + incarnation + "/1").exitCode()).isOne();
    var affected = CompletableFuture.supplyAsync(() -> acceptLoss(List.of(key)));
    List<String> otherIds = CELL_IDS.stream().filter(id -> !lostIds.contains(id)).toList();
    do {
      addNotes(otherIds.subList(0, 3), "concurrent");
    } while (!affected.isDone());

    assertThat(affected.get()).containsOnlyKeys(lostIds);
    assertThat(affected.get().get("c0").path("loss").asString()).isEqualTo("certain");
    assertThat(affected.get().get("c0").path("retainedVersion").asInt()).isZero();
    checkCells(affected.get());
    checkRepairedBucket();
  }

  @Test
  void givesUpRollUpsAndLogsOfCrashedNode() throws Exception {
    String incarnation = crashWithUncheckpointedNotes();
    List<String> keys = new ArrayList<>();
    Lease lease = readMessage("leases/" + incarnation, Lease.parser());
    lease.getRollUpsList().forEach(rollUp -> keys.add(rollUp.getLayer().getKey()));
    for (var log : lease.getLogsList()) {
      keys.addAll(listKeys("logs/%s-%d/".formatted(incarnation, log.getNumber())));
      keys.addAll(listKeys("marks/%s-%d/".formatted(incarnation, log.getNumber())));
    }
    for (String key : keys) {
      corruptObject(key);
    }
    assertThat(fleet.runCommand("accept-loss", keys.getFirst()).stderr()).contains("lease is live");
    fleet.restartNode("n0", "v1");
    await().atMost(TIMEOUT).until(() -> readNotes("c0").body().contains("data_corrupt"));
    await()
        .atMost(TIMEOUT)
        .until(() ->
            readMessage("leases/" + incarnation, Lease.parser()).getState() == LeaseState.FENCED);

    assertThat(fleet.runCommand("accept-loss", keys.getFirst()).stderr())
        .contains("give its key too");
    Map<String, JsonNode> affected = acceptLoss(keys);

    assertThat(affected).containsOnlyKeys(CELL_IDS);
    assertThat(countRetainedNotes(affected.get("c0")))
        .isBetween(1, notesByCell.get("c0").size() - 1);
    checkCells(affected);
    checkRepairedBucket();
  }

  /** Normally a mark holds the records of the newest segment, so its log can be repaired. */
  @Test
  void givesUpRollUpsBesideDamagedSegment() throws Exception {
    String incarnation = crashWithUncheckpointedNotes();
    for (var rollUp : readOwnerLease().getRollUpsList()) {
      corruptObject(rollUp.getLayer().getKey());
    }
    corruptObject(listKeys("logs/" + incarnation).getLast());
    fleet.restartNode("n0", "v1");
    await().atMost(TIMEOUT).until(() -> readOwnerLease().getState() == LeaseState.FENCED);
    JsonNode damage = fleet.runCommand("doctor", "--json").parseJson().path("damagedObjects");

    checkCells(acceptLoss(List.copyOf(damage.propertyNames())));

    checkRepairedBucket();
  }

  /** The second object is damaged only after its shard has been claimed, and so is not needed. */
  @Test
  void takesEveryLargeChangeThatDoctorNames() throws Exception {
    List<String> lostIds = listCells(readLeaf("c0"));
    String claimedId = Iterables.find(CELL_IDS, id -> !lostIds.contains(id));
    String incarnation = readLeaf("c0").getOwner();
    addNotes(List.of("c0"), "lost".repeat(10_000));
    addNotes(List.of(claimedId), "kept".repeat(10_000));
    fleet.killNodes();
    String neededKey = findLargeChange(incarnation, "lostlost");
    String unneededKey = findLargeChange(incarnation, "keptkept");
    corruptObject(neededKey);
    fleet.restartNode("n0", "v1");
    await().atMost(TIMEOUT).until(() -> readNotes(claimedId).statusCode() == 200);
    corruptObject(unneededKey);
    assertThat(fleet.runCommand("doctor").stdout()).contains(neededKey, unneededKey);

    Map<String, JsonNode> affected = acceptLoss(List.of(neededKey, unneededKey));

    assertThat(affected).containsOnlyKeys("c0");
    checkCells(affected);
  }

  @Test
  void rebuildsOwnershipRecordsAndDeletesVersionMarkOfRunningFleet() throws Exception {
    addNotes(CELL_IDS, "later");
    OwnershipRecord record = readLeaf("c0");
    String key = OwnershipStore.getKey(ShardId.of(record));
    assertThat(fleet.runCommand("accept-loss", "versions/" + key).stderr()).contains("is intact");
    assertThat(fleet.runCommand("accept-loss", key + "0").stderr()).contains("no cell depends");
    assertThat(fleet.runCommand("accept-loss", "schema").stderr()).contains("is not under");
    List<KeyEntry> fileEntries = createKeyEntries(3);
    writeKeyFile(fileEntries);
    corruptObject("shards/s");
    corruptObject(key);
    bucket.writeObject(prefix + "versions/shards/s", new byte[] {1});

    Map<String, JsonNode> affected = acceptLoss(List.of(key, "shards/s", "versions/shards/s"));

    assertThat(affected).containsOnlyKeys(listCells(record));
    assertThat(affected.values())
        .allMatch(cell -> cell.path("retainedVersion").asLong() == backupFloor + 2);
    assertThat(readLeaf("c0").getGeneration()).isGreaterThan(record.getGeneration());
    assertThat(listInlineKeys(record)).isNotEmpty();
    assertThat(listInlineKeys(readLeaf("c0")))
        .containsAll(fileEntries)
        .containsAll(listInlineKeys(record));
    checkCells(affected);
    checkRepairedBucket();
  }

  @Test
  void schedulesPurgeOfDeletedCellInRebuiltRecord() throws Exception {
    fleet.stopNode("n0", Process::destroy);
    var cell = new CellId(CellId.computeHash("notebook", "deleted"), "notebook", "deleted");
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    transaction.deleteCell();
    CellChange deletion =
        CellState.EMPTY.createChange(
            cell,
            CellRequest.newBuilder().setIdempotencyKey("key").build(),
            new ExecutionResult.Returned(
                ByteString.copyFromUtf8("secret"), transaction.takeMutations()),
            Instant.now().getEpochSecond());
    String layerKey = LayerKeys.formatKey(cell.hash(), 1, "0".repeat(16));
    RecordBlock block =
        RecordBlock.newBuilder().addRecords(LogRecords.wrapChange(deletion)).build();
    bucket.writeObject(prefix + layerKey, Frames.encode(layerKey, block).toByteArray());
    String key = OwnershipStore.getKey(ShardId.of(readLeaf(cell.id())));
    corruptObject(key);

    assertThat(acceptLoss(List.of(key))).containsKey(cell.id());

    assertThat(readLeaf(cell.id()).getCellPurgesList())
        .anyMatch(
            purge -> purge.getDateSeconds() > 1_000 && purge.getHashesList().contains(cell.hash()));
  }

  /** Returns entries of the cell c0, in key order. */
  private static List<KeyEntry> createKeyEntries(int count) {
    var cell = new CellId(CellId.computeHash("notebook", "c0"), "notebook", "c0");
    long dateSeconds = Instant.now().getEpochSecond();
    return IntStream.range(0, count)
        .mapToObj(index -> CellRequest.newBuilder().setIdempotencyKey("key" + index).build())
        .map(command -> KeyEntry.create(cell, command, dateSeconds, /* applied= */ true))
        .sorted(Comparator.comparing(KeyEntry::key))
        .toList();
  }

  /** Each block has two entries. */
  private KeyFileFormat.EncodedFile writeKeyFile(List<KeyEntry> entries) throws Exception {
    String key = KeyFileFormat.formatKey(Instant.now().getEpochSecond() + 86_400, "0".repeat(16));
    KeyFileFormat.EncodedFile file = KeyFileFormat.encodeFile(key, entries, 2);
    bucket.writeObject(prefix + key, file.body().toByteArray());
    return file;
  }

  private static List<KeyEntry> listInlineKeys(OwnershipRecord record) {
    return KeyEntries.decode(record.getKeys().getInlineEntries());
  }

  /** Returns the killed incarnation, whose lease has a roll-up, and of which c0 needs a record. */
  private String crashWithUncheckpointedNotes() throws Exception {
    while (true) {
      do {
        addNotes(CELL_IDS, "later");
      } while (readOwnerLease().getRollUpsCount() == 0);
      addNotes(List.of("c0"), "last");
      fleet.killNodes();
      // On a slow machine, a checkpoint may have covered these notes.
      Lease lease = readOwnerLease();
      if (lease.getRollUpsCount() > 0 && readLeaf("c0").getCheckpointSequence() == 0) {
        return lease.getIncarnation();
      }
      fleet.startNodes();
    }
  }

  private String findLargeChange(String incarnation, String text) throws Exception {
    for (String key : listKeys("records/" + incarnation)) {
      if (ByteString.copyFrom(bucket.readObject(prefix + key)).toStringUtf8().contains(text)) {
        return key;
      }
    }
    throw new AssertionError("No object of incarnation=%s has %s".formatted(incarnation, text));
  }

  private Lease readOwnerLease() throws Exception {
    return readMessage("leases/" + readLeaf("c0").getOwner(), Lease.parser());
  }

  /** Runs the command until it reports its second shard, which precedes that shard's release. */
  private static void interruptBeforeSecondShard(List<String> keys) {
    var stderr =
        new StringWriter() {
          private int shardCount;

          @Override
          public void write(String text, int offset, int length) {
            if (text.startsWith("Shard ", offset) && ++shardCount == 2) {
              throw new CommandException("interrupted by the test");
            }
            super.write(text, offset, length);
          }
        };
    int exitCode =
        Main.createCommandLine(fleet.getEnvironment())
            .setOut(new PrintWriter(new StringWriter()))
            .setErr(new PrintWriter(stderr))
            .execute(
                Stream.concat(Stream.of("accept-loss", "--json"), keys.stream())
                    .toArray(String[]::new));
    assertThat(exitCode).isOne();
    assertThat(stderr.toString()).contains("interrupted by the test");
  }

  /** Returns the affected cells by id. */
  private Map<String, JsonNode> acceptLoss(List<String> arguments) {
    CommandResult result =
        fleet.runCommand(
            Stream.concat(Stream.of("accept-loss", "--json"), arguments.stream())
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result
        .stdout()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .collect(Collectors.toMap(cell -> cell.path("id").asString(), cell -> cell));
  }

  /** An affected cell has the notes of its retained version, and every other cell has all. */
  private void checkCells(Map<String, JsonNode> affected) {
    for (String id : CELL_IDS) {
      List<String> notes = notesByCell.get(id);
      HttpResponse<String> response =
          await()
              .atMost(TIMEOUT)
              .pollDelay(Duration.ZERO)
              .until(() -> readNotes(id), read -> read.statusCode() == 200);
      long version = response.headers().firstValueAsLong("Cell-Version").orElseThrow();
      if (affected.containsKey(id)) {
        notes.subList(countRetainedNotes(affected.get(id)), notes.size()).clear();
        assertThat(version).isGreaterThanOrEqualTo(lossFloor);
      } else {
        assertThat(version).isEqualTo(notes.size() == 1 ? 1 : backupFloor + notes.size());
      }
      assertThat(JsonMapper.shared().readTree(response.body()).path("texts"))
          .extracting(JsonNode::asString)
          .as(id)
          .isEqualTo(notes);
    }
  }

  private int countRetainedNotes(JsonNode affectedCell) {
    return Math.toIntExact(affectedCell.path("retainedVersion").asLong() % backupFloor);
  }

  private void checkRepairedBucket() {
    addNotes(CELL_IDS, "repaired");
    assertThat(fleet.runCommand("export").stdout().lines())
        .hasSameSizeAs(CELL_IDS)
        .allMatch(line -> line.contains("repaired"));
    assertThat(fleet.runCommand("doctor", "--json").parseJson().path("damagedObjects")).isEmpty();
  }

  private static HttpResponse<String> readNotes(String id) {
    return fleet.retryRequest("notebook/" + id + "/listNotes", "");
  }

  private void addNotes(List<String> ids, String text) {
    assertThat(
            ids.stream().gather(Gatherers.mapConcurrent(8, (String id) -> fleet.addNote(id, text))))
        .containsOnly(200);
    ids.forEach(id -> notesByCell.get(id).add(text));
  }

  private static List<String> listCells(OwnershipRecord record) {
    return CELL_IDS.stream()
        .filter(id -> ShardId.of(record).containsHash(CellId.computeHash("notebook", id)))
        .toList();
  }

  private OwnershipRecord readLeaf(String id) throws Exception {
    long hash = CellId.computeHash("notebook", id);
    for (ShardId shard = ShardId.ROOT; ; shard = shard.getChildContaining(hash)) {
      OwnershipRecord record = readMessage(OwnershipStore.getKey(shard), OwnershipRecord.parser());
      if (!OwnershipStore.isSplit(record)) {
        return record;
      }
    }
  }

  private <T> T readMessage(String key, Parser<T> parser) throws Exception {
    return Frames.decode(key, ByteString.copyFrom(bucket.readObject(prefix + key)), parser);
  }

  private List<String> listKeys(String keyPrefix) throws Exception {
    return bucket.listKeys().stream()
        .filter(key -> key.startsWith(prefix + keyPrefix))
        .map(key -> key.substring(prefix.length()))
        .toList();
  }

  private void corruptObject(String key) throws Exception {
    byte[] body = bucket.readObject(prefix + key);
    body[Frames.HEADER_BYTES - 1] ^= 1;
    bucket.writeObject(prefix + key, body);
  }
}
