package io.cellfleet.core.storage.keyfile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Merges runs of key files into one, without expired entries and those of other shards. Whatever
 * the size of the runs, memory holds about one file of input and one of output.
 *
 * <p>The node's event loop owns each instance.
 */
public final class RunMerge {
  private static final Priority PRIORITY = Priority.GARBAGE_COLLECTION;

  /** The unmerged part of one input: {@code entries}, and then {@code unreadBlocks}. */
  private static final class Cursor {
    List<KeyEntry> entries = List.of();
    List<RunIndex.Block> unreadBlocks;

    Cursor(IndexedRun input) {
      unreadBlocks = input.index().getBlocks();
    }
  }

  private final TaskScope scope;
  private final KeyFileStore store;
  private final ShardId shard;
  private final KeyRetention retention;
  private final List<Cursor> cursors;
  private final int readBlockCount;
  private final RunWriter writer;

  public RunMerge(
      TaskScope scope,
      KeyFileStore store,
      ShardId shard,
      List<IndexedRun> inputs,
      KeyRetention retention) {
    this.scope = scope;
    this.store = store;
    this.shard = shard;
    this.retention = retention;
    this.cursors = inputs.stream().map(Cursor::new).toList();
    this.readBlockCount =
        Math.max(1, store.getMaxFileEntryCount() / store.getBlockEntryCount() / inputs.size());
    List<LayerRun> runs = inputs.stream().map(IndexedRun::run).toList();
    this.writer =
        store.createWriter(
            runs.stream().mapToLong(LayerRun::getOldestDateSeconds).min().orElseThrow(),
            runs.stream().mapToLong(LayerRun::getNewestDateSeconds).max().orElseThrow(),
            retention,
            PRIORITY);
  }

  /** Returns the merged run, or nothing if {@code isCancelled} became true first. */
  public CompletableFuture<Optional<IndexedRun>> mergeRuns(BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      return completedFuture(Optional.empty());
    }
    if (cursors.stream()
        .allMatch(cursor -> cursor.entries.isEmpty() && cursor.unreadBlocks.isEmpty())) {
      return writer.finishRun().thenApply(Optional::of);
    }
    return Futures.runAll(cursors, this::readAhead)
        .thenCompose(_ -> {
          Iterable<KeyEntry> entries = takeCompleteRange();
          return scope.compute(() -> KeyEntries.sortEntries(entries, shard, retention));
        })
        .thenCompose(writer::appendEntries)
        .thenCompose(_ -> mergeRuns(isCancelled));
  }

  /** Returns the files that have been written, for deletion if no record will list them. */
  public LayerRun getPartialRun() {
    return writer.getPartialRun();
  }

  private CompletableFuture<Void> readAhead(Cursor cursor) {
    if (!cursor.entries.isEmpty() || cursor.unreadBlocks.isEmpty()) {
      return completedFuture(null);
    }
    String fileKey = cursor.unreadBlocks.getFirst().fileKey();
    List<RunIndex.Block> blocks =
        cursor.unreadBlocks.stream()
            .limit(readBlockCount)
            .takeWhile(block -> block.fileKey().equals(fileKey))
            .toList();
    cursor.unreadBlocks = cursor.unreadBlocks.subList(blocks.size(), cursor.unreadBlocks.size());
    // The blocks of an expired file may yield no entry.
    return store
        .readBlocks(blocks, PRIORITY)
        .thenCompose(entries -> {
          cursor.entries = entries;
          return readAhead(cursor);
        });
  }

  /** Removes the entries up to the lowest key after which some input has not been read. */
  private Iterable<KeyEntry> takeCompleteRange() {
    SortKey maxKey =
        cursors.stream()
            .filter(cursor -> !cursor.unreadBlocks.isEmpty())
            .map(cursor -> cursor.entries.getLast().key())
            .min(Comparator.naturalOrder())
            .orElse(SortKey.getHighest(ShardId.ROOT));
    List<List<KeyEntry>> parts = new ArrayList<>();
    for (Cursor cursor : cursors) {
      int count = KeyEntries.countUpTo(cursor.entries, maxKey);
      parts.add(cursor.entries.subList(0, count));
      cursor.entries = cursor.entries.subList(count, cursor.entries.size());
    }
    return Iterables.concat(parts);
  }
}
