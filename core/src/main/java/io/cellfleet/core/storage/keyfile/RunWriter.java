package io.cellfleet.core.storage.keyfile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes ascending entries as the files of one run, and buffers about one file. The caller awaits
 * each call before the next. The node's event loop owns each instance.
 */
public final class RunWriter {
  private final TaskScope scope;
  private final Bucket bucket;
  private final LayerRun.Builder run;
  private final int blockEntryCount;
  private final int maxFileEntryCount;
  private final Priority priority;
  private final List<RunIndex.Block> blocks = new ArrayList<>();
  private List<KeyEntry> buffer = new ArrayList<>();

  RunWriter(
      TaskScope scope,
      Bucket bucket,
      LayerRun.Builder run,
      int blockEntryCount,
      int maxFileEntryCount,
      Priority priority) {
    this.scope = scope;
    this.bucket = bucket;
    this.run = run;
    this.blockEntryCount = blockEntryCount;
    this.maxFileEntryCount = maxFileEntryCount;
    this.priority = priority;
  }

  public CompletableFuture<Void> appendEntries(List<KeyEntry> sorted) {
    buffer.addAll(sorted);
    return writeFiles(maxFileEntryCount);
  }

  /** The run has no file if no entry was appended. */
  public CompletableFuture<IndexedRun> finishRun() {
    return writeFiles(1).thenApply(_ -> new IndexedRun(run.build(), new RunIndex(blocks)));
  }

  /** Returns the run with the files that have been written so far. */
  LayerRun getPartialRun() {
    return run.build();
  }

  private CompletableFuture<Void> writeFiles(int minEntryCount) {
    if (buffer.size() < minEntryCount) {
      return completedFuture(null);
    }
    List<KeyEntry> entries = buffer.subList(0, Math.min(buffer.size(), maxFileEntryCount));
    buffer = new ArrayList<>(buffer.subList(entries.size(), buffer.size()));
    String key = KeyFileFormat.formatKey(run.getExpiryDateSeconds(), scope.generateId());
    run.setEntryCount(run.getEntryCount() + entries.size());
    return scope
        .compute(() -> KeyFileFormat.encodeFile(key, entries, blockEntryCount))
        .thenCompose(encoded -> {
          run.addFiles(encoded.file());
          blocks.addAll(encoded.blocks());
          return bucket.createUnique(key, encoded.body(), priority);
        })
        .thenCompose(_ -> writeFiles(minEntryCount));
  }
}
