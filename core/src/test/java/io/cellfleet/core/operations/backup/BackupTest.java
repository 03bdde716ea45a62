package io.cellfleet.core.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private final TestEnvironment source = new TestEnvironment(1);
  private final TestEnvironment target = new TestEnvironment(2);

  private FleetNode node;

  @BeforeEach
  void startFleet() {
    node = source.startNode(1L << 30, source.services.executor());
    writeCell();
    source.loop.runFor(Duration.ofSeconds(5));
  }

  @Test
  void failsWhileNodeCommitsWithoutConfirmingPause() {
    source.store.handler =
        request ->
            request.equals(new StoreRequest.Get(BackupRequestStore.KEY))
                ? new StoreResult.Indeterminate("lost")
                : source.store.applyRequest(request);
    source.scope.repeat(Duration.ofMillis(20), this::writeCell);

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(2));

    assertThat(backup.exceptionNow()).hasMessageContaining("did not confirm");
  }

  @Test
  void failsIfRestoreBeginsDuringCut() {
    var backup = startBackup(source.scope);
    source.scope.spawn(
        source.scope.waitUntil(this::isPauseRequested).thenRun(() -> storeRestoreRecord(7, 0)));
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(backup.exceptionNow()).hasMessageContaining("during a restore");
  }

  /** A fleet on the copy must remove the stale locks, and number its restores above the cells'. */
  @Test
  void copiesNumberOfEndedRestore() {
    storeRestoreRecord(7, 7);

    backUpAndReadCopy();

    ByteString frame = target.store.objects.get(RestoreRecordStore.KEY);
    assertThat(Frames.decode(RestoreRecordStore.KEY, frame, RestoreRecord.parser()))
        .returns(7L, RestoreRecord::getNumber)
        .returns(7L, RestoreRecord::getEndedNumber);
  }

  @Test
  void nodeRefusesCopyThatLacksOnlyItsLastWrite() {
    target.store.handler =
        request ->
            request instanceof StoreRequest.Replace
                ? new StoreResult.Indeterminate("lost")
                : target.store.applyRequest(request);
    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));
    assertThat(backup).isNotDone();
    assertThat(target.store.objects).containsKey("shards/s");
    target.store.handler = target.store::applyRequest;

    var started = new FleetNode(TestEnvironment.createConfig(), target.services).start();
    target.loop.runFor(Duration.ofSeconds(10));

    assertThat(started.exceptionNow()).hasMessageContaining("incomplete backup");
  }

  @Test
  void failsInsteadOfOmittingWritesOfOwnerWithoutMarker() {
    source.store.objects.keySet().removeIf(key -> key.startsWith("members/"));

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(backup.exceptionNow()).hasMessageContaining("members/");
  }

  /** The missing mark may have been the only evidence of segments that were deleted with it. */
  @Test
  void failsForDeletedMarkOfIdleLogUntilItsNodeHasStopped() {
    source.cellMethod =
        _ ->
            new ExecutionResult.Returned(
                ByteString.EMPTY,
                Map.of(
                    ByteString.copyFromUtf8("key"),
                    Optional.of(ByteString.copyFromUtf8("acknowledged value"))));
    writeCell("bob");
    source.loop.runFor(Duration.ofSeconds(1));
    // The last mark holds no batch, so the idle writer does not replace it.
    String markKey = source.store.objects.lowerKey("marks0");
    source.store.objects.remove(markKey);

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(backup.exceptionNow()).hasMessageContaining("key=" + markKey + " is missing");
    target.store.objects.clear();
    source.scope.spawn(node.stop());
    source.loop.runFor(Duration.ofSeconds(10));
    assertThat(backUpAndReadCopy()).contains("acknowledged value");
  }

  @Test
  void nodeRevokesPauseOfCrashedBackup() {
    var scope = new TaskScope(source.services, source.invariantViolations::add);
    scope.spawn(startBackup(scope));
    scope.spawn(scope.waitUntil(this::isPauseRequested).thenRun(scope::close));
    source.loop.runFor(Duration.ofSeconds(12));
    assertThat(isPauseRequested()).isTrue();

    source.loop.runFor(BackupRequestStore.TTL);

    assertThat(isPauseRequested()).isFalse();
  }

  @Test
  void refusesToRunBesideAnotherBackup() {
    source.scope.spawn(new BackupRequester(source.scope, source.createBucket()).announceBackup());
    source.loop.runFor(Duration.ofSeconds(1));

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(backup.exceptionNow()).hasMessageContaining("Another backup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shards/s", "schema"})
  void failsIfAnotherProcessCreatesObjectOfCopyFirst(String key) {
    source.store.objects.put(
        "schema", Frames.encode("schema", RecordedSchema.newBuilder().addFingerprints(1).build()));
    target.store.handler =
        request -> {
          if (request instanceof StoreRequest.Create create && create.key().equals(key)) {
            target.store.applyRequest(
                new StoreRequest.Create(key, Frames.encode(key, Empty.getDefaultInstance())));
          }
          return target.store.applyRequest(request);
        };

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(backup).isCompletedExceptionally();
    assertThat(backup.exceptionNow()).hasMessageContaining("has written key=" + key);
  }

  @Test
  void writesNoOwnershipRecordAfterItsCopyWasDeleted() {
    target.store.handler =
        request -> {
          if (request instanceof StoreRequest.Create create && create.key().startsWith("layers/")) {
            target.store.objects.clear();
          }
          return target.store.applyRequest(request);
        };

    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofMinutes(1));

    assertThat(target.store.objects).isEmpty();
    assertThat(backup.exceptionNow()).hasMessageContaining("deleted or replaced");
  }

  @Test
  void omitsStateOfCellThatWasDeletedAfterItsCheckpoint() {
    writeAndDeleteCell(/* result= */ "");

    assertThat(backUpAndReadCopy()).doesNotContain("secret");
  }

  @Test
  void omitsExpiredResultOfDeletedCell() {
    writeAndDeleteCell("secret result");
    source.scope.spawn(node.stop());
    source.loop.runFor(Duration.ofMinutes(4));

    assertThat(backUpAndReadCopy()).doesNotContain("secret");
  }

  /** Without the record, a repeat that reached a fleet on the copy would create the cell again. */
  @Test
  void omitsRecentResultOfDeletedCell() {
    writeAndDeleteCell("secret result");

    var backup = startBackup(source.scope);
    // The result is then 2 minutes and 45 s old.
    source.loop.runFor(Duration.ofSeconds(104));

    assertThat(readCopy()).doesNotContain("secret");
    assertThat(readRequest(source).getMessagesPaused()).isFalse();
    assertThat(readRequest(target).getIncompleteCopy()).isTrue();

    source.loop.runFor(Duration.ofSeconds(50));

    assertThat(backup).isCompleted();
    assertThat(readRequest(target).getIncompleteCopy()).isFalse();
    assertThat(readCopy()).doesNotContain("secret");
  }

  @Test
  void omitsResultOfCellWhoseCreationAndDeletionWereMergedInPastCut() {
    source.loop.awaitResult(
        new SettingsStore(source.scope, source.createBucket())
            .updateSettings(settings ->
                HistorySettings.setRetention(
                    settings, Duration.ofHours(6), source.store.getDateSeconds(), source.random)));
    source.loop.runFor(Duration.ofMinutes(2));
    writeAndDeleteCell("bob", "secret result");
    // These changes are large enough to cause a merge in every shard.
    source.cellMethod =
        _ ->
            new ExecutionResult.Returned(
                ByteString.EMPTY,
                Map.of(
                    ByteString.copyFromUtf8("key"),
                    Optional.of(ByteString.copyFrom(new byte[300 << 10]))));
    for (int index = 0; index < 64; index++) {
      writeCell("large" + index);
    }
    source.loop.runFor(Duration.ofSeconds(5));
    Instant time = Instant.ofEpochSecond(source.store.getDateSeconds());
    source.loop.runFor(Duration.ofMinutes(4));

    source.loop.awaitResult(createBackup(source.scope).copyFleet(Optional.of(time)));

    assertThat(readCopy().contains("secret")).isFalse();
  }

  @Test
  void keepsRecentResultOfCellThatWasNotDeleted() {
    source.cellMethod =
        _ ->
            new ExecutionResult.Returned(
                ByteString.copyFromUtf8("recent result"),
                Map.of(ByteString.copyFromUtf8("key"), Optional.of(ByteString.EMPTY)));
    writeCell("bob");
    source.loop.runFor(Duration.ofSeconds(1));
    writeAndDeleteCell(/* result= */ "{}");

    assertThat(backUpAndReadCopy()).contains("recent result");
  }

  private void writeAndDeleteCell(String result) {
    writeAndDeleteCell("alice", result);
  }

  private void writeAndDeleteCell(String id, String result) {
    source.cellMethod =
        _ ->
            new ExecutionResult.Returned(
                ByteString.copyFromUtf8(result),
                Map.of(
                    ByteString.copyFromUtf8("key"),
                    Optional.of(ByteString.copyFromUtf8("secret state"))));
    writeCell(id);
    source.loop.runFor(Duration.ofMinutes(1));
    var deletion = new Transaction(CellState.EMPTY.data());
    deletion.allowWrites();
    deletion.deleteCell();
    var deleted = new ExecutionResult.Returned(ByteString.EMPTY, deletion.takeMutations());
    source.cellMethod = _ -> deleted;
    writeCell(id);
    source.loop.runFor(Duration.ofSeconds(1));
  }

  /** Returns the bodies of all objects of a new copy. */
  private String backUpAndReadCopy() {
    var backup = startBackup(source.scope);
    source.loop.runFor(Duration.ofSeconds(15));
    var _ = backup.resultNow();
    return readCopy();
  }

  private void storeRestoreRecord(long number, long endedNumber) {
    var record = RestoreRecord.newBuilder().setNumber(number).setEndedNumber(endedNumber).build();
    source.store.applyRequest(
        new StoreRequest.Create(
            RestoreRecordStore.KEY, Frames.encode(RestoreRecordStore.KEY, record)));
  }

  private String readCopy() {
    return ByteString.copyFrom(target.store.objects.values()).toStringUtf8();
  }

  private boolean isPauseRequested() {
    return readRequest(source).getMessagesPaused();
  }

  private static BackupRequest readRequest(TestEnvironment environment) {
    ByteString frame = environment.store.objects.get(BackupRequestStore.KEY);
    return frame == null
        ? BackupRequest.getDefaultInstance()
        : Frames.decode(BackupRequestStore.KEY, frame, BackupRequest.parser());
  }

  private void writeCell() {
    writeCell("alice");
  }

  private void writeCell(String id) {
    source.scope.spawn(
        node.handleClientRequest(
            CellRequest.newBuilder()
                .setType("cart")
                .setId(id)
                .setMethod("set")
                .setCommand(true)
                .build()));
  }

  private CompletableFuture<Backup.Progress> startBackup(TaskScope scope) {
    return createBackup(scope).copyFleet();
  }

  /** The handler of the source store applies only to the node. */
  private Backup createBackup(TaskScope scope) {
    return new Backup(
        scope,
        createBucket(scope, source.store::applyRequest),
        createBucket(scope, request -> target.store.handler.apply(request)),
        Backup.DEFAULT_BYTES_PER_SECOND,
        _ -> {});
  }

  private Bucket createBucket(TaskScope scope, Function<StoreRequest, StoreResult> handler) {
    ObjectStore store =
        (request, _, _) ->
            scope
                .sleep(Duration.ofMillis(50))
                .thenApply(
                    _ -> new StoreResponse(handler.apply(request), source.store.getDateSeconds()));
    return new Bucket(scope, store, new StoreClock(scope), new Counters());
  }
}
