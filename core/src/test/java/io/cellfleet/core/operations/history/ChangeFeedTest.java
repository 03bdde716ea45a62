package io.cellfleet.core.operations.history;

import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.INSTANT;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The orders of events and the sizes that the simulator's history mode does not reach. */
class ChangeFeedTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final Bucket bucket = environment.createBucket();
  private final ChangeFeed feed =
      new ChangeFeed(environment.scope, bucket, ChangeFeed.MIN_PAGE_BYTES);
  private FeedPosition position = new FeedPosition.Snapshot("", "");
  private int pageCount;

  @BeforeEach
  void setCellMethod() {
    fleet.cellMethod = TestFleet::writeZeros;
  }

  @AfterEach
  void checkNoViolation() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void sendsNoRequestForHistoryWhileItIsOff() {
    List<StoreRequest> requests = new ArrayList<>();
    environment.store.handler =
        request -> {
          requests.add(request);
          return environment.store.applyRequest(request);
        };
    writeCell(fleet.startNode("a"), "cell", 1);
    fleet.runSeconds(150);

    assertThat(requests).noneMatch(request -> request.toString().contains(HistoryKeys.PREFIX));
    assertRefusal(HistoryException.Reason.HISTORY_DISABLED);
  }

  @Test
  void dividesLargeSnapshotAndLargeEpochIntoPages() {
    TestNode node = fleet.startNode("a");
    writeLargeValues(node, 12, 1);
    setRetention(Duration.ofHours(6));
    assertRefusal(HistoryException.Reason.HISTORY_STARTING);
    fleet.runSeconds(90);
    writeLargeValues(node, 4, 3);
    fleet.runSeconds(5);

    List<FeedChange> changes = readChanges();

    assertThat(pageCount).isGreaterThanOrEqualTo(6);
    assertThat(changes.subList(0, 12)).allMatch(FeedChange::reset);
    assertThat(changes).hasSize(24);
    assertThat(changes)
        .filteredOn(change -> change.id().equals("cell2"))
        .extracting(FeedChange::version)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void readsEachChunkOnceIfEpochExceedsPage() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    for (int index = 0; index < 1_000; index++) {
      var _ = node.node.handleClientRequest(buildWrite("cell" + index, 20_000).build());
      environment.loop.runFor(Duration.ofMillis(1));
    }
    fleet.runSeconds(10);
    List<String> readKeys = new ArrayList<>();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Get get && get.key().contains("/chunks/")) {
            readKeys.add(get.key());
          }
          return environment.store.applyRequest(request);
        };

    List<FeedChange> changes = readChanges();

    assertThat(changes).hasSize(1_000);
    assertThat(changes.stream().map(FeedChange::time).distinct().count()).isLessThan(3);
    assertThat(readKeys).containsExactlyInAnyOrderElementsOf(listKeys("/chunks/"));
  }

  @Test
  void ordersChangesOfTwoOwnersInOneEpoch() {
    TestNode source = startWithHistory(Duration.ofHours(6));
    int writeCount = 0;
    // The incarnations are random, so some targets sort before their sources.
    for (int index = 0; index < 8; index++) {
      TestNode target = fleet.startNode("node" + index);
      CompletableFuture<?> drained = source.node.drain();
      while (!drained.isDone()) {
        writeCell(target, "cell", 1);
        writeCount++;
        environment.loop.runFor(Duration.ofMillis(20));
      }
      source.stop();
      source = target;
    }
    fleet.runSeconds(10);

    assertThat(readChanges()).hasSize(writeCount).extracting(FeedChange::version).isSorted();
  }

  @Test
  void returnsOnlyLaterChangesThatMatchFilterFromNow() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    writeCell(node, "m7:early", 1);
    fleet.runSeconds(5);
    position = new FeedPosition.Now("type", "m7:");
    assertThat(readChanges()).isEmpty();

    writeCell(node, "m70:other", 1);
    writeCell(node, "m7:late", 1);
    fleet.runSeconds(5);

    assertThat(readChanges()).extracting(FeedChange::id).containsExactly("m7:late");
  }

  @Test
  void retiresOnlyAfterLastChunkIsWritten() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    delayCreates(node, "/chunks/", Duration.ofSeconds(10));
    writeCell(node, "cell", 1);
    node.stop();

    assertThat(readVersionsAfterNextWrite()).containsExactly(1L, 2L);
  }

  @Test
  void recoversCheckpointedChangeThatIsInNoChunk() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    delayCreates(node, "/chunks/", Duration.ofHours(1));
    writeCell(node, "cell", 1);
    fleet.runSeconds(60);
    node.kill();

    assertThat(readVersionsAfterNextWrite()).containsExactly(1L, 2L);
  }

  @Test
  void datesChangeByItsTimeWhileChunkIsDelayed() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    delayCreates(node, "/chunks/", Duration.ofSeconds(30));
    writeCell(node, "cell", 1);
    fleet.runSeconds(20);
    Instant writeTime = Instant.ofEpochSecond(environment.store.getDateSeconds());

    writeCell(node, "cell", 1);
    fleet.runSeconds(120);

    assertThat(readChanges())
        .hasSize(2)
        .last()
        .extracting(FeedChange::time, INSTANT)
        .isBetween(writeTime.minusSeconds(2), writeTime.plusSeconds(2));
  }

  @Test
  void ignoresDateOfJoiningNodeThatIsAhead() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    fleet.startNode("b");
    fleet.startNode("c");
    TestNode outlier = fleet.createNode("d", 64 << 20);
    outlier.dateOffsetSeconds = Duration.ofDays(1).toSeconds();
    outlier.startFor(Duration.ofSeconds(20));
    Instant writeTime = Instant.ofEpochSecond(environment.store.getDateSeconds());

    writeCell(node, "cell", 1);
    fleet.runSeconds(10);

    assertThat(Iterables.getOnlyElement(readChanges()).time())
        .isBetween(writeTime.minusSeconds(2), writeTime.plusSeconds(2));
  }

  @Test
  void datesChangeByStoreIfWallClockOfSingleNodeIsBehind() {
    setRetention(Duration.ofHours(6));
    TestNode node = fleet.createNode("a", 64 << 20);
    node.wallOffsetSeconds = -1_200;
    node.startFor(Duration.ofSeconds(20));
    Instant writeTime = Instant.ofEpochSecond(environment.store.getDateSeconds());

    writeCell(node, "cell", 1);
    fleet.runSeconds(10);

    assertThat(Iterables.getOnlyElement(readChanges()).time())
        .isBetween(writeTime.minusSeconds(2), writeTime.plusSeconds(2));
  }

  @Test
  void refusesCutFromTimeAtWhichEpochWasAhead() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    Instant before = Instant.ofEpochSecond(environment.store.getDateSeconds() - 4);
    environment.store.dateOffsetSeconds += 600;
    node.wallOffsetSeconds += 600;
    fleet.runSeconds(10);
    environment.store.dateOffsetSeconds -= 600;
    node.wallOffsetSeconds -= 600;
    // A cut from the next minutes would lack this change, whose epoch is ten minutes ahead.
    writeCell(node, "cell", 1);
    fleet.runSeconds(60);
    Instant during = before.plusSeconds(60);

    assertThatThrownBy(() -> readCut(during)).hasStackTraceContaining("clock was ahead");
    fleet.runSeconds(1_200);
    assertThatThrownBy(() -> readCut(during)).hasStackTraceContaining("clock was ahead");
    assertThat(readCut(before)).isNotEmpty();
    assertThat(readCut(before.plusSeconds(1_200))).isNotEmpty();
  }

  @Test
  void releasesNoChangeThatCrashKeepsOutOfLog() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    writeCell(node, "cell", 1);
    node.delayStoreRequests(
        Duration.ofHours(1),
        request -> request.toString().contains("logs/") || request.toString().contains("marks/"));
    var _ = node.node.handleClientRequest(buildWrite("cell", 2).build());
    environment.loop.runFor(Duration.ofMillis(100));
    var _ = node.node.drain();
    fleet.runSeconds(5);
    node.kill();

    assertThat(readVersionsAfterNextWrite()).containsExactly(1L, 2L);
  }

  @Test
  void reportsMissingChunkAndContinuesAfterItsRepair() {
    writeCell(startWithHistory(Duration.ofHours(6)), "cell", 1);
    fleet.runSeconds(5);
    String key = Iterables.getOnlyElement(listKeys("/chunks/"));
    ByteString chunk = environment.store.objects.remove(key);

    assertThatThrownBy(this::readChanges).hasStackTraceContaining(key + " is missing");
    environment.store.putObject(key, chunk);
    assertThat(readChanges()).hasSize(1);
  }

  @Test
  void stallsAtChunkThatIsLostBeforeItsManifest() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          listKeys("/chunks/").stream()
              .filter(key -> key.contains("-000000000000-"))
              .forEach(environment.store.objects::remove);
          return result;
        };
    writeCell(node, "cell", 1);
    fleet.runSeconds(5);
    writeCell(node, "cell", 1);
    fleet.runSeconds(10);

    assertThat(readChanges()).isEmpty();
  }

  private void writeBeforeAndAfterRepairOfSettings() {
    TestNode first = startWithHistory(Duration.ofHours(6));
    ByteString settings = environment.store.objects.get(SettingsStore.KEY);
    environment.store.putObject(SettingsStore.KEY, ByteString.copyFromUtf8("damaged"));
    TestNode second = fleet.startNode("b");
    first.stop();
    writeCell(second, "cell", 1);
    environment.store.putObject(SettingsStore.KEY, settings);
    fleet.runSeconds(60);
    writeCell(second, "cell", 1);
    fleet.runSeconds(10);
  }

  @Test
  @ExpectedToFail(
      value = "KI-96: A node without settings archives no change",
      withExceptions = AssertionError.class)
  void continuesAfterRepairOfSettingsThatNodeLackedAtStart() {
    writeBeforeAndAfterRepairOfSettings();

    assertThat(readChanges()).extracting(FeedChange::version).containsExactly(1L, 2L);
  }

  @Test
  void stallsAfterNodeHasServedWithDamagedSettings() {
    writeBeforeAndAfterRepairOfSettings();

    assertThat(readChanges()).isEmpty();

    setRetention(Duration.ZERO);
    setRetention(Duration.ofHours(6));
    fleet.runSeconds(90);
    assertRefusal(HistoryException.Reason.CURSOR_EXPIRED);
    position = new FeedPosition.Snapshot("", "");
    assertThat(readChanges()).extracting(FeedChange::version).containsExactly(2L);
  }

  @Test
  void expiresCursorAndObjectsAfterRetention() {
    TestNode node = startWithHistory(Duration.ofMinutes(2));
    assertThat(readChanges()).isEmpty();
    writeCell(node, "cell", 1);
    fleet.runSeconds(400);

    assertRefusal(HistoryException.Reason.CURSOR_EXPIRED);
    assertThat(listKeys("/chunks/")).isEmpty();
    position = new FeedPosition.Snapshot("", "");
    assertThat(readChanges()).hasSize(1);

    environment.store.putObject("history/notes.txt", ByteString.EMPTY);
    setRetention(Duration.ZERO);
    fleet.runSeconds(120);
    assertThat(listKeys(HistoryKeys.PREFIX)).containsExactly("history/notes.txt");
  }

  @Test
  void deletesHistoryWhoseSettingsWereDeletedBeforeRestart() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    writeCell(node, "cell", 1);
    node.stop();
    assertThat(listKeys("/chunks/")).isNotEmpty();
    environment.store.objects.remove(SettingsStore.KEY);

    fleet.startNode("b");
    fleet.runSeconds(300);

    assertThat(listKeys(HistoryKeys.PREFIX)).isEmpty();
  }

  @Test
  void deletesExpiredSnapshotBeforeBacklogOfChunks() {
    TestNode node = startWithHistory(Duration.ofMinutes(2));
    List<String> snapshotKeys = listKeys("/snapshots/");
    assertThat(snapshotKeys).isNotEmpty();
    // A snapshot expires only once its successor is old.
    fleet.runSeconds(60);
    node.stop();
    fleet.runSeconds(600);
    String chunkKey = snapshotKeys.getFirst().replaceFirst("snapshots/.*", "chunks/000000000001");
    for (int index = 0; index < 50_000; index++) {
      environment.store.putObject(chunkKey + index, ByteString.EMPTY);
    }

    fleet.startNode("b");
    fleet.runSeconds(100);

    assertThat(listKeys(chunkKey)).isNotEmpty();
    assertThat(listKeys("/snapshots/")).doesNotContainAnyElementsOf(snapshotKeys);
  }

  @Test
  void continuesAfterFleetHasBeenDownForLongerThanRetention() {
    TestNode node = startWithHistory(Duration.ofMinutes(2));
    assertThat(readChanges()).isEmpty();
    writeCell(node, "cell", 1);
    node.kill();
    fleet.runSeconds(3_600);
    fleet.startNode("b");
    fleet.runSeconds(60);

    position = new FeedPosition.Snapshot("", "");
    assertThat(readChanges()).extracting(FeedChange::version).containsExactly(1L);
  }

  @Test
  void keepsTimeBeforeRestartRestorableAfterStopLongerThanRetention() {
    TestNode node = startWithHistory(Duration.ofHours(6));
    writeCell(node, "cell", 1);
    node.stop();
    fleet.runSeconds(7 * 3_600);
    Instant beforeRestart = Instant.ofEpochSecond(environment.store.getDateSeconds() - 5);

    fleet.startNode("b");
    fleet.runSeconds(120);

    assertThat(readCut(beforeRestart)).isNotEmpty();
  }

  @Test
  void refusesCutFromTimeOfRestore() {
    startWithHistory(Duration.ofHours(6));
    Instant before = Instant.ofEpochSecond(environment.store.getDateSeconds() - 4);
    RestoreRecord.Builder restore = RestoreRecord.newBuilder().setNumber(1).setReplacing(true);
    putRestoreRecord(restore);
    fleet.runSeconds(10);
    putRestoreRecord(restore.setEndedNumber(1));
    fleet.runSeconds(20);

    assertThat(readCut(before)).isNotEmpty();
    assertThatThrownBy(() -> readCut(before.plusSeconds(10)))
        .hasStackTraceContaining("A restore was running");
    assertThat(readCut(before.plusSeconds(25))).isNotEmpty();
  }

  private static void delayCreates(TestNode node, String keyPart, Duration delay) {
    node.delayStoreRequests(
        delay,
        request -> request instanceof StoreRequest.Create create && create.key().contains(keyPart));
  }

  /** Writes the only cell again on a new node, and returns the cell's versions in the feed. */
  private List<Long> readVersionsAfterNextWrite() {
    TestNode successor = fleet.startNode("successor");
    fleet.runSeconds(10);
    writeCell(successor, "cell", 1);
    fleet.runSeconds(10);
    return readChanges().stream().map(FeedChange::version).toList();
  }

  private void putRestoreRecord(RestoreRecord.Builder record) {
    environment.store.putObject(
        RestoreRecordStore.KEY, Frames.encode(RestoreRecordStore.KEY, record.build()));
  }

  private List<OwnershipRecord> readCut(Instant time) {
    return environment.loop.awaitResult(
        HistoryCutReader.readCut(
            environment.scope, bucket, time, CompletableFuture::completedFuture));
  }

  private TestNode startWithHistory(Duration retention) {
    setRetention(retention);
    TestNode node = fleet.startNode("a");
    fleet.runSeconds(10);
    return node;
  }

  private void setRetention(Duration retention) {
    environment.loop.awaitResult(
        new SettingsStore(environment.scope, bucket)
            .updateSettings(settings ->
                HistorySettings.setRetention(
                    settings, retention, environment.store.getDateSeconds(), environment.random)));
  }

  private static void writeCell(TestNode node, String id, int byteCount) {
    assertThat(node.sendRequest(buildWrite(id, byteCount)).hasReply()).isTrue();
  }

  /** Three of these writes fill a page. */
  private static void writeLargeValues(TestNode node, int cellCount, int roundCount) {
    for (int index = 0; index < cellCount * roundCount; index++) {
      writeCell(node, "cell" + index % cellCount, 1 << 20);
    }
  }

  /** Follows the feed from {@code position} to the present. */
  private List<FeedChange> readChanges() {
    List<FeedChange> changes = new ArrayList<>();
    while (true) {
      FeedPage page = environment.loop.awaitResult(feed.readPage(position, Duration.ZERO));
      assertThat(page.changes().stream().mapToLong(FeedChange::countBytes).sum())
          .isLessThanOrEqualTo(4 << 20);
      pageCount++;
      changes.addAll(page.changes());
      position = new FeedPosition.Cursor(page.cursor());
      if (page.completeTime().isPresent()) {
        return changes;
      }
    }
  }

  private void assertRefusal(HistoryException.Reason reason) {
    assertThatThrownBy(this::readChanges)
        .extracting(Futures::unwrapFailure)
        .isInstanceOfSatisfying(
            HistoryException.class, refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }

  private List<String> listKeys(String part) {
    return environment.store.objects.keySet().stream().filter(key -> key.contains(part)).toList();
  }
}
