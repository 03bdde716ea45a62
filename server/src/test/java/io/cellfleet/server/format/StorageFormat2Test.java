package io.cellfleet.server.format;

import static io.cellfleet.server.format.BaseCells.assertCellsWithoutAlarm;
import static io.cellfleet.server.format.BucketSnapshot.readArchive;
import static io.cellfleet.server.format.FixtureGenerator.KEYED_COMMAND_COUNT;
import static io.cellfleet.server.format.FixtureGenerator.KEYED_PADDING_COUNT;
import static io.cellfleet.server.format.FixtureGenerator.PAGED_ENTRY_COUNT;
import static io.cellfleet.server.format.FixtureGenerator.SMALL_CELL_COUNT;
import static io.cellfleet.server.format.FixtureGenerator.assertSuccess;
import static io.cellfleet.server.format.FixtureGenerator.findRecord;
import static io.cellfleet.server.format.FixtureGenerator.formatEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Opens the bucket that a crashed fleet of release 0.4.0 left in format version 2, and its backup.
 * A failure means that an upgrade would misread existing buckets: change the code, and never the
 * archive or the expected state.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StorageFormat2Test {
  private static final String BACKUP_ARCHIVE = "format-2-backup.zip";
  private static final int PHASE_COUNT = 4;
  private static final int PHASE_COUNT_AT_CUT = 3;
  private static final String CALLS_EVENT = "calls=[open, rejected, blocked]";

  private FixtureFleet fleet;
  private BucketSnapshot archive;
  private BucketSnapshot liveBucket;

  @BeforeEach
  void loadArchive() throws IOException {
    archive = readArchive("format-2.zip");
    liveBucket = archive.selectPrefix("live/");
  }

  @AfterEach
  void stopFleet() throws IOException {
    if (fleet != null) {
      fleet.close();
    }
  }

  @Test
  void restoresEveryCellAndReplaysOutcomesSoonAfterCrash() throws IOException {
    openBucketAfter(liveBucket, Duration.ofSeconds(10));

    Response failure = fleet.sendCommand("workflow/failed/throwException", "", "failure");
    assertThat(failure.status()).isEqualTo(500);
    assertThat(failure.body()).contains("cell_exception");
    assertThat(failure.headers()).containsEntry("Idempotent-Replayed", "true");
    String entry = formatEntry("phases", "shared-log;");
    assertThat(fleet.sendCommand("small-0", "appendValue", entry, "shared-log").headers())
        .containsEntry("Idempotent-Replayed", "true");

    assertCheckpointedCells(PHASE_COUNT);
    fleet.assertCell("claimed", 2, "owners=predecessor;successor;");
    fleet.assertCell("transferred", 2, "owners=predecessor;successor;");
    fleet.assertCell("compressed", 1, "value=" + FixtureGenerator.COMPRESSED_VALUE);
    fleet.assertCell("marked", 1, "value=only-in-marks");
    assertThat(fleet.sendOnce("GET /v1/cells/fixture/locked/dumpState", "").body())
        .contains("cell_restoring");
  }

  @Test
  void finishesPendingWorkOnceAndRemembersKeysAfterTwoDays() throws IOException {
    openBucketAfter(liveBucket, Duration.ofDays(2));

    assertKeysAreRemembered();
    assertPendingWorkFinishes();
  }

  @Test
  void readsFleetIdSettingsAndRolloutRecord() throws IOException {
    openBucketAfter(liveBucket, Duration.ofHours(1));

    assertThat(fleet.callBucket((_, bucket) -> new FleetIdStore(bucket).findId()).join())
        .contains(FixtureGenerator.FLEET_ID);
    FleetSettings settings =
        fleet.callBucket((scope, bucket) -> new SettingsStore(scope, bucket).readSettings()).join();
    assertThat(SettingsStore.getKeyRetention(settings)).hasDays(3);
    assertThat(SettingsStore.getErasurePeriod(settings)).hasDays(1);
    assertThat(settings.getTaskBucket()).isNotEmpty();
    assertThat(fleet.callNode("n5", FleetNode::readRolloutObject).join().orElseThrow().json())
        .isEqualTo(FixtureGenerator.ROLLOUT_JSON);
  }

  @Test
  void feedContinuesFromSnapshotAndFromCursorThroughUnarchivedChanges() throws IOException {
    openBucketAfter(liveBucket, Duration.ofHours(1));

    List<FeedChange> all = readFeed(new FeedPosition.Snapshot("", ""));
    List<FeedChange> later =
        readFeed(new FeedPosition.Cursor(archive.objects().get("cursor").toStringUtf8()));

    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      assertThat(listVersions(all, "small-" + index)).containsExactly(1L, 2L, 3L, 4L);
      assertThat(listVersions(later, "small-" + index)).containsExactly(4L);
    }
    assertThat(listVersions(all, "paged")).containsExactly((long) PAGED_ENTRY_COUNT);
    assertThat(listVersions(later, "claimed")).containsExactly(1L, 2L);
    assertThat(listVersions(later, "transferred")).containsExactly(1L, 2L);
    assertThat(listVersions(later, "marked")).containsExactly(1L);
  }

  @Test
  void historyGivesStateOfPastTime() throws IOException {
    createFleetAfter(liveBucket, Duration.ofHours(1));
    Optional<Instant> time = Optional.of(archive.parseTime("cut-time"));
    fleet.startBackup("copy", backup -> backup.copyFleet(time)).join();
    BucketSnapshot copy = fleet.downloadBucket().selectPrefix("copy/");
    fleet.close();

    openBucketAfter(copy, Duration.ofHours(2));

    assertCheckpointedCells(PHASE_COUNT_AT_CUT);
    fleet.assertCell("claimed", 0);
  }

  @Test
  void backupHasEveryCellKeysAndPendingWork() throws IOException {
    BucketSnapshot backup = readArchive(BACKUP_ARCHIVE);
    assertThat(backup.decodeObjects("backup-request", BackupRequest.parser()))
        .singleElement()
        .matches(request -> !request.getIncrementalSource().isEmpty());
    createFleetAfter(backup, Duration.ofDays(2));
    assertThat(backup.decodeObjects("settings", FleetSettings.parser()))
        .singleElement()
        .matches(FleetSettings::getTasksPaused);
    fleet.updateSettings(FleetSettings.Builder::clearTasksPaused);
    fleet.startNodes("n5", "n6");

    assertCheckpointedCells(PHASE_COUNT_AT_CUT);
    assertKeysAreRemembered();
    assertPendingWorkFinishes();
  }

  @Test
  void archiveHasEveryKindOfObjectInFormat2() {
    for (String keyRegex :
        List.of(
            "fleet",
            "schema",
            "settings",
            "restore",
            "rollout",
            "members/.*",
            "versions/leases/.*",
            "versions/shards/.*",
            "keys/.*",
            "records/.*",
            "sweeps/.*",
            "history/\\w+/head",
            "history/\\w+/chunks/.*",
            "history/\\w+/manifests/.*",
            "history/\\w+/snapshots/.*/index",
            "history/\\w+/snapshots/.*/files")) {
      assertThat(liveBucket.objects().keySet()).as(keyRegex).anyMatch(key -> key.matches(keyRegex));
    }
    assertThat(liveBucket.objects().get("schema").byteAt(3)).isEqualTo((byte) 2);
    assertThat(liveBucket.listLeases(LeaseState.RETIRED)).isNotEmpty();
    assertThat(liveBucket.listLeases(LeaseState.RECOVERED)).isNotEmpty();
    assertThat(liveBucket.listLeases(LeaseState.LIVE))
        .allMatch(lease -> lease.getFormatVersion() == 2 && lease.hasArchive())
        .anyMatch(lease -> lease.getRollUpsCount() > 0);
  }

  @Test
  void archiveHasCellFilesKeysAndUnfinishedOwnerChanges() {
    assertThat(liveBucket.listLeafRecords())
        .allMatch(record -> record.getFormatVersion() == 2)
        .anyMatch(record -> Layers.listRuns(record.getLayersList()).size() > 1)
        .anyMatch(record -> record.getInlineChangesCount() > 0)
        .anyMatch(record -> record.getCellPurgesCount() > 0)
        .anyMatch(record -> record.getKeys().getRunsCount() > 0)
        .anyMatch(record -> !record.getKeys().getInlineEntries().isEmpty());
    assertThat(FixtureGenerator.listLayers(liveBucket, "paged"))
        .flatExtracting(layer -> decodeIndex(layer).getBlocksList())
        .allMatch(block -> !block.getFilter().isEmpty())
        .anyMatch(block -> block.getFirstSortKey().size() > Long.BYTES);
    assertThat(findRecord(liveBucket, "claimed").getSuccessorClaims()).isTrue();
    OwnershipRecord transferred = findRecord(liveBucket, "transferred");
    assertThat(transferred.getSuccessor()).isNotEmpty();
    assertThat(transferred.getSuccessorClaims()).isFalse();
  }

  @Test
  void archiveHasWritesThatAreOnlyInMarksOrCompressed() {
    assertThat(liveBucket.listKeysContaining("only-in-marks"))
        .isNotEmpty()
        .allMatch(key -> key.startsWith("marks/"));
    assertThat(liveBucket.listKeysContaining(FixtureGenerator.COMPRESSED_VALUE)).isEmpty();
    assertThat(liveBucket.decodeObjects("logs/.*", Segment.parser()))
        .anyMatch(segment -> segment.getCompressedBatchesCount() > 0);
    assertThat(liveBucket.decodeObjects("marks/.*", LogMark.parser()))
        .anyMatch(mark -> mark.getCompressedBatchesCount() > 0);
  }

  private void assertCheckpointedCells(int phaseCount) {
    assertCellsWithoutAlarm(fleet, phaseCount);
    fleet.assertCell(
        "paged",
        PAGED_ENTRY_COUNT,
        IntStream.range(0, PAGED_ENTRY_COUNT)
            .mapToObj(index -> "key-%02d=%s".formatted(index, "P".repeat(20_000)))
            .toArray(String[]::new));
  }

  private void assertKeysAreRemembered() {
    for (int index = 0; index < KEYED_COMMAND_COUNT; index += 50) {
      String key = "key-" + index;
      Response repeat = fleet.sendCommand("keyed", "appendValue", formatEntry("count", ""), key);
      assertThat(repeat.status()).as(key).isEqualTo(410);
      assertThat(repeat.parseJson().get("applied").asBoolean()).isTrue();
      assertThat(fleet.sendCommand("keyed", "deleteCell", "", key).status()).isEqualTo(422);
    }
    Response rejection =
        fleet.sendCommand("keyed", "requireEntry", FixtureGenerator.formatKey("count"), "rejected");
    assertThat(rejection.status()).isEqualTo(410);
    assertThat(rejection.parseJson().get("applied").asBoolean()).isFalse();
    fleet.assertCell(
        "keyed",
        KEYED_COMMAND_COUNT + KEYED_PADDING_COUNT,
        "count=",
        "padding=" + "K".repeat(40_000 * KEYED_PADDING_COUNT));
  }

  private void assertPendingWorkFinishes() {
    assertSuccess(fleet.sendCommand("receiver", "unblockMessages", "", "unblock"));
    assertSuccess(fleet.sendCommand("workflow/blocked/unblockWork", "", "unblock"));

    assertThat(fleet.sendCommand("workflow/caller/callCells", "", "calls").body())
        .contains(CALLS_EVENT);
    await()
        .atMost(FixtureFleet.TIMEOUT)
        .untilAsserted(() -> {
          assertThat(readEvents("caller")).containsExactly(CALLS_EVENT);
          assertThat(readEvents("open")).containsExactly("call", "call");
          assertThat(readEvents("blocked")).containsExactlyInAnyOrder("call", "handler=open");
          assertThat(readEvents("task")).containsExactly("task=argument in attempt 2");
          assertThat(fleet.readLines("receiver")).containsExactly("received=1;2;");
          fleet.assertCell("alarm", 3, "fired=once", "padding=" + "A".repeat(40_000));
        });
  }

  private List<String> readEvents(String cellId) {
    return FixtureFleet.parseLines(fleet.sendQuery("workflow/" + cellId + "/dumpState"));
  }

  /** Returns once the feed has every change from before the crash. */
  private List<FeedChange> readFeed(FeedPosition start) {
    Instant endTime = archive.parseTime("crash-time").plusSeconds(5);
    List<FeedPage> pages = new ArrayList<>(List.of(fleet.readFeedPage(start)));
    await()
        .atMost(FixtureFleet.TIMEOUT)
        .until(() -> {
          pages.add(fleet.readFeedPage(new FeedPosition.Cursor(pages.getLast().cursor())));
          return pages.getLast().completeTime().filter(endTime::isBefore).isPresent();
        });
    return pages.stream().flatMap(page -> page.changes().stream()).toList();
  }

  private static List<Long> listVersions(List<FeedChange> changes, String cellId) {
    return changes.stream()
        .filter(change -> change.id().equals(cellId))
        .map(FeedChange::version)
        .toList();
  }

  private LayerIndex decodeIndex(Layer layer) {
    ByteString file = liveBucket.objects().get(layer.getKey());
    return Frames.decode(
        layer.getKey(), file.substring(file.size() - layer.getIndexLength()), LayerIndex.parser());
  }

  private void openBucketAfter(BucketSnapshot bucket, Duration age) throws IOException {
    createFleetAfter(bucket, age);
    fleet.startNodes("n5", "n6");
  }

  /** {@code age} counts from the crash. */
  private void createFleetAfter(BucketSnapshot bucket, Duration age) throws IOException {
    fleet =
        new FixtureFleet(
            archive.parseTime("crash-time").plus(age),
            Tuning.DEFAULT,
            FixtureGenerator.FORMAT_2_CLASSES);
    fleet.uploadBucket(bucket);
  }
}
