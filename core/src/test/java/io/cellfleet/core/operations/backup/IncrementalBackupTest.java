package io.cellfleet.core.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetRecord;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.LargeShard;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalBackupTest {
  private final LargeShard source = new LargeShard(/* postponesFinalization= */ false);
  private final TestFleet copyFleet = new TestFleet();
  private final InMemoryStore target = copyFleet.environment.store;

  @Test
  void copiesOnlyChangedFilesAndErasesDeletedCell() {
    Backup.Progress first = runBackup("source").resultNow();
    String id = source.ids.getFirst();
    assertThat(LargeShard.containsSecret(target, id)).isTrue();
    source.writeCells(source.ids.subList(1, 3));
    source.deleteCell(id);

    Backup.Progress second = runBackup("source").resultNow();

    assertThat(second.transferredBytes()).isPositive().isLessThan(first.transferredBytes() / 4);
    assertThat(LargeShard.containsSecret(target, id)).isFalse();
    source.checkCells(copyFleet, copyFleet.startNode("reader"), List.of(id));
  }

  @Test
  void keepsEarlierCopyIfInterruptedWhileCopyingFiles() {
    var _ = runBackup("source").resultNow();
    source.deleteCell(source.ids.getFirst());

    interruptBackupAt("layers/");

    source.checkCells(copyFleet, copyFleet.startNode("reader"), List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"settings", "schema"})
  void keepsEarlierCopyIfObjectOfSourceIsDamaged(String key) {
    var _ = runBackup("source").resultNow();
    var before = Map.copyOf(target.objects);
    source.store.putObject(key, ByteString.copyFromUtf8("damaged"));

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining(key);

    assertThat(target.objects).isEqualTo(before);
  }

  @Test
  void completesCopyWhoseReplacementWasInterrupted() {
    var _ = runBackup("source").resultNow();
    String id = source.ids.getFirst();
    source.deleteCell(id);
    interruptBackupAt("shards/");
    var requests =
        new BackupRequestStore(copyFleet.environment.scope, copyFleet.environment.createBucket());
    assertThatThrownBy(() -> copyFleet.environment.loop.awaitResult(requests.checkCopyComplete()))
        .hasMessageContaining("incomplete");

    var _ = runBackup("source").resultNow();

    assertThat(LargeShard.containsSecret(target, id)).isFalse();
    source.checkCells(copyFleet, copyFleet.startNode("reader"), List.of(id));
  }

  @Test
  void refusesCopyOfAnotherFleetAndCopyOnWhichNodeHasStarted() {
    var _ = runBackup("source").resultNow();

    assertThat(runBackup("other").exceptionNow())
        .hasMessageContaining("backup of source, expected one of other");

    copyFleet.startNode("node").stop();
    var before = Map.copyOf(target.objects);
    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("A node has started");
    assertThat(target.objects).isEqualTo(before);
  }

  @Test
  void refusesCopyOfFleetWithSameNameAndOtherId() {
    putFleetId("production");
    var _ = runBackup("source").resultNow();
    var before = Map.copyOf(target.objects);

    putFleetId("staging");
    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("id='production'");
    source.store.objects.remove(FleetIdStore.KEY);
    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("id='production'");

    assertThat(target.objects).isEqualTo(before);
  }

  @Test
  void refusesPlainCopyOfFleetAsSource() {
    putFleetId("production");
    var _ = runBackup("source").resultNow();
    FleetRecord copiedRecord =
        FleetRecord.newBuilder()
            .setId("production")
            .setOrigin(BucketOrigin.newBuilder().setDateSeconds(1))
            .build();

    source.store.putObject(FleetIdStore.KEY, Frames.encode(FleetIdStore.KEY, copiedRecord));

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("id='production'");
  }

  private void putFleetId(String id) {
    source.store.putObject(
        FleetIdStore.KEY,
        Frames.encode(FleetIdStore.KEY, FleetRecord.newBuilder().setId(id).build()));
  }

  @Test
  void refusesCopyThatWasNotIncremental() {
    var _ = createBackup(source.fleet.environment.scope).copyFleet();
    source.fleet.runSeconds(40);

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("an incremental backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesDamagedFileOfEarlierCopyAgain(boolean isTruncated) {
    var _ = runBackup("source").resultNow();
    String key = source.listLayers().getFirst().getKey();
    ByteString intact = target.objects.get(key);
    byte[] damaged = intact.toByteArray();
    damaged[damaged.length / 2] ^= 1;
    target.putObject(key, isTruncated ? ByteString.EMPTY : ByteString.copyFrom(damaged));

    var _ = runBackup("source").resultNow();

    assertThat(target.objects.get(key)).isEqualTo(intact);
  }

  @Test
  void refusesSecondBackupWithoutDisturbingRunningOne() {
    TaskScope scope = source.fleet.environment.scope;
    CompletableFuture<Backup.Progress> first =
        createBackup(scope, /* maxBytesPerSecond= */ 256 << 10).updateCopy("source");
    source.fleet.runSeconds(10);

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("Another backup");

    source.fleet.runSeconds(120);
    assertThat(first).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEarlierCopyIfRestoreHasBegunAfterCut(boolean beginsAtMark) {
    var _ = runBackup("source").resultNow();
    CopyIdentity identity = readIdentity();
    source.deleteCell(source.ids.getFirst());
    target.handler =
        request -> {
          if (beginsAtMark ? isIncompleteMark(request) : request instanceof StoreRequest.Create) {
            source.store.putObject(
                RestoreRecordStore.KEY,
                Frames.encode(
                    RestoreRecordStore.KEY, RestoreRecord.newBuilder().setNumber(1).build()));
          }
          return target.applyRequest(request);
        };

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("during a restore");

    target.handler = target::applyRequest;
    assertThat(readIdentity()).isEqualTo(identity);
    source.checkCells(copyFleet, copyFleet.startNode("reader"), List.of());
  }

  @Test
  void readerDetectsReplacementOfCopy() {
    var _ = runBackup("source").resultNow();
    CopyIdentity identity = readIdentity();
    TestEnvironment environment = copyFleet.environment;
    Runnable check =
        () ->
            environment.loop.awaitResult(
                identity.checkUnchanged(environment.scope, environment.createBucket()));
    check.run();

    var _ = runBackup("source").resultNow();

    assertThatThrownBy(check::run).hasMessageContaining("replaced");
  }

  @Test
  void usesNoFileThatInterruptedBackupMayStillDelete() {
    var _ = runBackup("source").resultNow();
    var earlierObjects = Map.copyOf(source.store.objects);
    source.deleteCell(source.ids.getFirst());
    List<String> earlierKeys = List.copyOf(target.objects.keySet());
    interruptBackupAt("shards/");
    var _ = runBackup("source").resultNow();
    List<String> droppedKeys =
        earlierKeys.stream()
            .filter(key -> earlierObjects.containsKey(key) && !target.objects.containsKey(key))
            .toList();
    assertThat(droppedKeys).isNotEmpty();
    // Like a cut of a past time, this state lists the file that the interrupted backup has dropped.
    source.owner.kill();
    source.store.objects.clear();
    source.store.objects.putAll(earlierObjects);

    CompletableFuture<Backup.Progress> backup = runBackup("source");
    source.fleet.runSeconds(60);

    assertThat(backup).isCompleted();
    droppedKeys.forEach(target.objects::remove);
    source.checkCells(copyFleet, copyFleet.startNode("reader"), List.of());
  }

  private static boolean isIncompleteMark(StoreRequest request) {
    return request instanceof StoreRequest.Replace write
        && write.key().equals(BackupRequestStore.KEY)
        && Frames.decode(write.key(), write.body(), BackupRequest.parser()).getIncompleteCopy();
  }

  private CopyIdentity readIdentity() {
    TestEnvironment environment = copyFleet.environment;
    return environment.loop.awaitResult(
        CopyIdentity.readIdentity(environment.scope, environment.createBucket()));
  }

  /** Crashes a backup after its first write of a key with {@code prefix}. */
  private void interruptBackupAt(String prefix) {
    TestEnvironment environment = source.fleet.environment;
    var scope = new TaskScope(environment.services, environment.invariantViolations::add);
    target.handler =
        request -> {
          if ((request instanceof StoreRequest.Create create && create.key().startsWith(prefix))
              || (request instanceof StoreRequest.Replace write
                  && write.key().startsWith(prefix))) {
            scope.close();
          }
          return target.applyRequest(request);
        };
    CompletableFuture<Backup.Progress> backup = createBackup(scope).updateCopy("source");
    source.fleet.runSeconds(60);
    assertThat(backup).isNotDone();
    target.handler = target::applyRequest;
  }

  private CompletableFuture<Backup.Progress> runBackup(String sourceName) {
    var backup = createBackup(source.fleet.environment.scope).updateCopy(sourceName);
    source.fleet.runSeconds(40);
    return backup;
  }

  private Backup createBackup(TaskScope scope) {
    return createBackup(scope, Backup.DEFAULT_BYTES_PER_SECOND);
  }

  private Backup createBackup(TaskScope scope, long maxBytesPerSecond) {
    ObjectStore targetStore =
        (request, _, _) ->
            scope
                .sleep(Duration.ofMillis(50))
                .thenApply(_ ->
                    new StoreResponse(
                        target.handler.apply(request), source.store.getDateSeconds()));
    return new Backup(
        scope,
        new Bucket(scope, source.store, new StoreClock(scope), new Counters()),
        new Bucket(scope, targetStore, new StoreClock(scope), new Counters()),
        maxBytesPerSecond,
        _ -> {});
  }
}
