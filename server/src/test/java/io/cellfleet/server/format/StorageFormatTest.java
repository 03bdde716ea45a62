package io.cellfleet.server.format;

import static io.cellfleet.server.format.BaseCells.PHASES;
import static io.cellfleet.server.format.BaseCells.assertCellsWithoutAlarm;
import static io.cellfleet.server.format.BucketSnapshot.readArchive;
import static io.cellfleet.server.format.FixtureGenerator.SMALL_CELL_COUNT;
import static io.cellfleet.server.format.FixtureGenerator.assertSuccess;
import static io.cellfleet.server.format.FixtureGenerator.formatEntry;
import static io.cellfleet.server.format.FixtureGenerator.formatMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the buckets that crashed fleets left in format version 1. A failure means that an upgrade
 * would misread existing buckets: change the code, and never the archive or the expected state. An
 * archive whose name has a version number was written by that release.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StorageFormatTest {
  private static final String BASE_ARCHIVE = "format-1.zip";
  private static final String REVISION_ONE_ARCHIVE = "format-1-revision-1.zip";
  private static final String BASE_ARCHIVE_0_2_0 = "format-1-0.2.0.zip";
  private static final String REVISION_ONE_ARCHIVE_0_2_0 = "format-1-revision-1-0.2.0.zip";
  private static final String BASE_ARCHIVE_WITH_MARKS = "format-1-marks.zip";
  private static final String BASE_ARCHIVE_WITH_VERSIONS = "format-1-versions.zip";
  private static final String BACKUP_ARCHIVE = "format-1-backup.zip";
  private FixtureFleet fleet;

  @AfterEach
  void stopFleet() throws IOException {
    if (fleet != null) {
      fleet.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BASE_ARCHIVE,
        BASE_ARCHIVE_0_2_0,
        BASE_ARCHIVE_WITH_MARKS,
        BASE_ARCHIVE_WITH_VERSIONS
      })
  void restoresEveryCellAndReplaysRepliesAfterOneMinute(String archive) throws IOException {
    openBucketAfter(readArchive(archive), Duration.ofMinutes(1));

    fleet.assertCell("alarm", 2, "padding=" + "A".repeat(40_000), "alarm at 2027-01-02T00:00:00Z");
    assertCellsWithoutAlarm(fleet, PHASES.size());
    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      assertStoredReplies("small-" + index);
    }
    assertCellsWithoutAlarm(fleet, PHASES.size());
  }

  @ParameterizedTest
  @CsvSource({BASE_ARCHIVE + ",''", BASE_ARCHIVE_0_2_0 + ",''", BACKUP_ARCHIVE + ",complete/"})
  void firesAlarmAndDeliversMessagesOnceAfterTwoDays(String archive, String prefix)
      throws IOException {
    openBucketAfter(readArchive(archive).selectPrefix(prefix), Duration.ofDays(2));

    await()
        .atMost(FixtureFleet.TIMEOUT)
        .untilAsserted(
            () -> fleet.assertCell("alarm", 3, "fired=once", "padding=" + "A".repeat(40_000)));
    assertCellsWithoutAlarm(fleet, PHASES.size());

    assertSuccess(fleet.sendCommand("receiver", "unblockMessages", "", "unblock"));
    assertSuccess(fleet.sendCommand("sender", "sendMessage", formatMessage("3;"), "send"));
    await()
        .atMost(FixtureFleet.TIMEOUT)
        .untilAsserted(
            () -> assertThat(fleet.readLines("receiver")).containsExactly("received=1;2;3;"));
  }

  @Test
  void marksRevealDeletedSegments() throws IOException {
    var objects = new TreeMap<>(readArchive(BASE_ARCHIVE_WITH_MARKS).objects());
    objects.subMap("logs/", "logs0").clear();

    openBucketAfter(new BucketSnapshot(objects), Duration.ofMinutes(1));

    assertThat(fleet.dumpState("small-0").toString()).contains("data_corrupt", "key=logs/");
  }

  @Test
  void versionMarksRevealEarlierOwnershipRecords() throws IOException {
    var objects = new TreeMap<>(readArchive(BASE_ARCHIVE_WITH_VERSIONS).objects());
    objects
        .subMap("shards/", "shards0")
        .replaceAll((key, body) -> {
          OwnershipRecord record = Frames.decode(key, body, OwnershipRecord.parser());
          return Frames.encode(
              key, record.toBuilder().setGeneration(record.getGeneration() - 1).build());
        });

    openBucketAfter(new BucketSnapshot(objects), Duration.ofMinutes(1));

    assertThat(fleet.dumpState("small-0").toString()).contains("data_corrupt", "earlier version");
  }

  @Test
  void refusesIncompleteBackupAndDecodesItsRequest() throws IOException {
    BucketSnapshot archive = readArchive(BACKUP_ARCHIVE);

    assertThatThrownBy(() -> openBucketAfter(archive.selectPrefix("incomplete/"), Duration.ZERO))
        .hasMessageContaining("incomplete backup");
    assertThat(
            archive.selectPrefix("source/").decodeObjects("backup-request", BackupRequest.parser()))
        .singleElement()
        .matches(request -> request.getMessagesPaused() && request.getStepId() != 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {BASE_ARCHIVE, BASE_ARCHIVE_0_2_0})
  void archiveHasSplitsLayersAndInlineChanges(String archive) throws IOException {
    assertThat(readArchive(archive).listLeafRecords())
        .hasSize(8)
        .anyMatch(record -> record.getLayersCount() > 1)
        .anyMatch(record -> record.getInlineChangesCount() > 0)
        .anyMatch(record -> record.getPurgeDatesSecondsCount() > 0)
        .flatExtracting(OwnershipRecord::getLayersList)
        .anyMatch(layer -> layer.getBlocksCount() > 1)
        .flatExtracting(Layer::getBlocksList)
        .anyMatch(block -> block.getWakeupDateSeconds() > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {BASE_ARCHIVE, BASE_ARCHIVE_0_2_0})
  void archiveHasRetiredLeaseAndUnrecoveredRecordsOfEveryKind(String archive) throws IOException {
    BucketSnapshot bucket = readArchive(archive);

    assertThat(bucket.listLeases(LeaseState.RETIRED)).hasSize(1);
    assertThat(bucket.listLeases(LeaseState.LIVE))
        .hasSize(2)
        .anyMatch(lease -> hasUncheckpointedLargeRecord(bucket, lease))
        .anySatisfy(lease -> {
          assertThat(lease.getRollUpsList()).isNotEmpty();
          List<Long> shared =
              listSequencesAfterRollUps(bucket, lease, BucketSnapshot.SHARED_LOG_KEYS);
          List<Long> own = listSequencesAfterRollUps(bucket, lease, BucketSnapshot.OWN_LOG_KEYS);
          assertThat(shared).anyMatch(sequence -> !own.contains(sequence));
          assertThat(own).anyMatch(sequence -> !shared.contains(sequence));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {REVISION_ONE_ARCHIVE, REVISION_ONE_ARCHIVE_0_2_0})
  void restoresRevisionOneAndReplaysOutcomesWithoutWrite(String archive) throws IOException {
    BucketSnapshot bucket = readArchive(archive);
    openBucketAfter(bucket, Duration.ofMinutes(2));

    fleet.assertCell("spilled", 1, "value=" + "S".repeat(200_000));
    fleet.assertCell("large", 1, "value=" + "L".repeat(3_000));
    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      String cellId = "small-" + index;
      for (String key : List.of("claimed", "unclaimed")) {
        String body = FixtureGenerator.formatKey(key);
        Response rejection = fleet.sendCommand(cellId, "requireEntry", body, "absent-" + key);
        assertThat(rejection.status()).isEqualTo(409);
        assertThat(rejection.body()).contains("no_entry", "No entry has key=" + key);
        assertThat(fleet.sendCommand(cellId, "requireEntry", body, "present-" + key).body())
            .isEqualTo("{\"length\":1}");
      }
      fleet.assertCell(cellId, 5, "claimed=12", "phases=first;", "unclaimed=12");
    }
    // A node adds its own fields, and must derive the members and fingerprint that the release did.
    RecordedSchema.Builder upgraded = decodeSchema(fleet.downloadBucket()).toBuilder();
    assertThat(upgraded.getClassesList()).isNotEmpty();
    assertThat(upgraded.getMembersList())
        .filteredOn(entry -> entry.getMember().getTriggerTarget())
        .extracting(entry -> entry.getMember().getPath())
        .containsExactly("fixture.receiveEntry()");
    upgraded
        .getMembersBuilderList()
        .forEach(entry -> entry.getMemberBuilder().clearTriggerTarget());
    assertThat(
            upgraded
                .clearClasses()
                .clearClassFingerprints()
                .clearFingerprintsWithClasses()
                .clearMethods()
                .clearMethodFingerprints()
                .clearFingerprintsWithMethods()
                .clearStartedVersions()
                .build())
        .isEqualTo(decodeSchema(bucket));
  }

  private static RecordedSchema decodeSchema(BucketSnapshot bucket) {
    return Frames.decode(
        SchemaStore.KEY, bucket.objects().get(SchemaStore.KEY), RecordedSchema.parser());
  }

  @ParameterizedTest
  @ValueSource(strings = {REVISION_ONE_ARCHIVE, REVISION_ONE_ARCHIVE_0_2_0})
  void revisionOneArchiveHasEveryAddition(String archive) throws IOException {
    BucketSnapshot bucket = readArchive(archive);
    Lease recovered = bucket.listLeases(LeaseState.RECOVERED).getFirst();

    assertThat(bucket.objects()).containsKey("schema");
    assertThat(bucket.listLeases(LeaseState.RETIRED)).isNotEmpty();
    assertThat(bucket.hasErasedSlot()).isTrue();
    assertThat(recovered.getProtocolRevision()).isEqualTo(1);
    assertThat(bucket.objects().get(recovered.getRecoveredRecords().getKey()).toStringUtf8())
        .contains("REFSCLF");
    assertThat(FixtureGenerator.listLayers(bucket, "spilled")).hasSize(1);
  }

  @Test
  void revisionOneArchiveHasSweepMarker() throws IOException {
    BucketSnapshot bucket = readArchive(REVISION_ONE_ARCHIVE);
    Lease retired = bucket.listLeases(LeaseState.RETIRED).getFirst();

    assertThat(bucket.objects()).containsKey("sweeps/" + retired.getIncarnation());
  }

  private void openBucketAfter(BucketSnapshot bucket, Duration age) throws IOException {
    fleet = new FixtureFleet(FixtureGenerator.START_DATE.plus(age), Tuning.DEFAULT);
    fleet.uploadBucket(bucket);
    fleet.startNodes("n4", "n5");
  }

  private void assertStoredReplies(String cellId) {
    int expectedLength = 0;
    for (String phase : PHASES) {
      expectedLength += phase.length() + 1;
      Response reply =
          fleet.sendCommand(cellId, "appendValue", formatEntry("phases", phase + ";"), phase);
      assertThat(reply.body()).isEqualTo("{\"length\":" + expectedLength + "}");
      assertThat(reply.headers())
          .containsEntry("Cell-Version", Integer.toString(PHASES.indexOf(phase) + 1));
    }
    assertThat(fleet.sendCommand(cellId, "deleteCell", "", "first").status()).isEqualTo(422);
  }

  private static boolean hasUncheckpointedLargeRecord(BucketSnapshot bucket, Lease lease) {
    return lease.getRollUpsList().stream()
        .flatMap(rollUp ->
            bucket.decodeObjects(rollUp.getLayer().getKey(), RecordBlock.parser()).stream())
        .flatMap(block -> block.getRecordsList().stream())
        .anyMatch(
            record -> record.hasReference() && record.getSequence() > lease.getBaseSequence());
  }

  private static List<Long> listSequencesAfterRollUps(
      BucketSnapshot bucket, Lease lease, String keyRegex) {
    return bucket.decodeObjects(keyRegex, Segment.parser()).stream()
        .flatMap(segment -> segment.getBatchesList().stream())
        .map(batch -> Frames.parsePayload(keyRegex, batch, LogBatch.parser()))
        .filter(batch -> batch.getIncarnation().equals(lease.getIncarnation()))
        .flatMap(batch -> batch.getRecordsList().stream())
        .map(LogRecord::getSequence)
        .filter(sequence -> sequence > lease.getRollUpsList().getLast().getLastSequence())
        .toList();
  }
}
