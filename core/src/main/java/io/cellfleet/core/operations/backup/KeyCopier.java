package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunWriter;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Copies the idempotency keys of a cut. Key files keep their names and their bytes, unless an
 * interrupted backup may still delete them.
 */
final class KeyCopier {
  private static final Priority PRIORITY = Priority.RESTORE;

  private final FileCopier fileCopier;
  private final KeyFileStore sourceFiles;
  private final KeyFileStore targetFiles;
  private final Consumer<String> writeListener;

  /** Several shards list a file that a split has shared. */
  private final Set<String> copiedKeys = new HashSet<>();

  KeyCopier(Backup backup, FileCopier fileCopier, Consumer<String> writeListener) {
    this.fileCopier = fileCopier;
    this.sourceFiles =
        new KeyFileStore(backup.scope(), backup.source(), Tuning.DEFAULT.blockBytes());
    this.targetFiles =
        new KeyFileStore(backup.scope(), backup.target(), Tuning.DEFAULT.blockBytes());
    this.writeListener = writeListener;
  }

  static long countBytes(StoredKeys keys) {
    return listFiles(keys.getRunsList()).stream().mapToLong(KeyCopier::countBytes).sum();
  }

  /** Returns the keys of {@code shard} in the copy: {@code keys}, and then {@code laterEntries}. */
  CompletableFuture<StoredKeys> copyKeys(ShardId shard, StoredKeys keys, ByteString laterEntries) {
    // The copy's owners apply the retention of its settings, which is at most this.
    var retention =
        new KeyRetention(SettingsStore.MAX_KEY_RETENTION.toSeconds(), /* pastDateSeconds= */ 0);
    return Futures.flatMapAll(keys.getRunsList(), run -> copyRun(run, shard))
        .thenCompose(runs ->
            targetFiles.addEntries(
                keys.toBuilder().clearRuns().addAllRuns(runs).build(),
                laterEntries,
                shard,
                retention,
                targetFiles.getMaxTransferEntryCount(),
                PRIORITY))
        .thenApply(addition -> {
          addition
              .newRun()
              .ifPresent(run ->
                  run.run().getFilesList().forEach(file -> writeListener.accept(file.getKey())));
          return addition.keys();
        });
  }

  private CompletableFuture<List<LayerRun>> copyRun(LayerRun run, ShardId shard) {
    return run.getFilesList().stream()
            .anyMatch(file -> fileCopier.target().mayBeDeleted(file.getKey()))
        ? rewriteRun(run, shard)
        : Futures.runAll(run.getFilesList(), this::copyFile).thenApply(_ -> List.of(run));
  }

  /** Writes the entries of {@code shard} in {@code run} to new files. Omits an empty run. */
  private CompletableFuture<List<LayerRun>> rewriteRun(LayerRun run, ShardId shard) {
    var retention =
        new KeyRetention(
            run.getExpiryDateSeconds() - run.getNewestDateSeconds(), /* pastDateSeconds= */ 0);
    RunWriter writer =
        targetFiles.createWriter(
            run.getOldestDateSeconds(), run.getNewestDateSeconds(), retention, PRIORITY);
    CompletableFuture<Void> written = completedFuture(null);
    for (LayerFile file : run.getFilesList()) {
      Supplier<CompletableFuture<Void>> rewrite =
          () -> sourceFiles.readEntries(file, shard, PRIORITY).thenCompose(writer::appendEntries);
      written = written.thenCompose(_ -> fileCopier.limiter().runStep(countBytes(file), rewrite));
    }
    return written
        .thenCompose(_ -> writer.finishRun())
        .thenApply(result -> {
          result.run().getFilesList().forEach(file -> writeListener.accept(file.getKey()));
          return result.run().getFilesCount() == 0 ? List.of() : List.of(result.run());
        });
  }

  private CompletableFuture<Void> copyFile(LayerFile file) {
    return copiedKeys.add(file.getKey())
        ? fileCopier.copyFile(
            new FileCopier.SourceFile(
                file.getKey(),
                countBytes(file),
                () -> sourceFiles.readVerifiedFile(file, PRIORITY),
                () -> targetFiles.readVerifiedFile(file, PRIORITY)))
        : completedFuture(null);
  }

  static List<LayerFile> listFiles(List<LayerRun> runs) {
    return runs.stream().flatMap(run -> run.getFilesList().stream()).toList();
  }

  private static long countBytes(LayerFile file) {
    return (long) file.getIndexOffset() + file.getIndexLength();
  }
}
