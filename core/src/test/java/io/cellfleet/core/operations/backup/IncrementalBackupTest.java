package io.cellfleet.core.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.LargeShard;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
  void refusesCopyThatWasNotIncremental() {
    var _ = createBackup(source.fleet.environment.scope).copyFleet();
    source.fleet.runSeconds(40);

    assertThat(runBackup("source").exceptionNow()).hasMessageContaining("an incremental backup");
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
        Backup.DEFAULT_BYTES_PER_SECOND,
        _ -> {});
  }
}
