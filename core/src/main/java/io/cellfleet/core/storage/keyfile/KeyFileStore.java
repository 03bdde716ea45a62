package io.cellfleet.core.storage.keyfile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and reads key files. Encoding and decoding run off the event loop.
 *
 * <p>Invariant: a read of a missing or damaged file fails with {@link CorruptObjectException},
 * unless the file's expiry date has passed. An ownership record can list such a file after a sweep
 * has deleted it, and it then has no entries.
 */
public final class KeyFileStore {
  /** A shard's keys with further entries, and the run that was written for them, if any. */
  public record Addition(StoredKeys keys, Optional<IndexedRun> newRun) {}

  /** A transfer keeps this many blocks inline, so that it rarely waits for a further PUT. */
  private static final int TRANSFER_INLINE_BLOCKS = 32;

  private final TaskScope scope;
  private final Bucket bucket;
  private final int blockEntryCount;

  /** With {@code layerBlockBytes} of 64 KiB, a block has 24 KiB and a file at most 6.6 MiB. */
  public KeyFileStore(TaskScope scope, Bucket bucket, int layerBlockBytes) {
    this.scope = scope;
    this.bucket = bucket;
    this.blockEntryCount = Math.max(2, layerBlockBytes / 64);
  }

  /** Returns the encoded entries of {@code changes}, in no order. */
  public static ByteString collectEntries(Iterable<CellChange> changes) {
    ByteString.Output entries = ByteString.newOutput();
    for (CellChange change : changes) {
      entries.write(change.getKeyEntries().toByteArray(), 0, change.getKeyEntries().size());
    }
    return entries.toByteString();
  }

  /** Returns the number of entries above which a checkpoint writes a file. */
  public int getBlockEntryCount() {
    return blockEntryCount;
  }

  public int getMaxFileEntryCount() {
    return blockEntryCount * Math.max(2, blockEntryCount / 4);
  }

  public int getMaxTransferEntryCount() {
    return TRANSFER_INLINE_BLOCKS * blockEntryCount;
  }

  /**
   * Adds {@code entries} to the inline entries of {@code keys}, and moves them all into a new run
   * if they exceed {@code maxInlineCount}.
   */
  public CompletableFuture<Addition> addEntries(
      StoredKeys keys,
      ByteString entries,
      ShardId shard,
      KeyRetention retention,
      int maxInlineCount,
      Priority priority) {
    if (entries.isEmpty() && keys.getInlineEntries().isEmpty()) {
      return completedFuture(new Addition(keys, Optional.empty()));
    }
    Iterable<KeyEntry> unsorted =
        Iterables.concat(KeyEntries.decode(keys.getInlineEntries()), KeyEntries.decode(entries));
    return scope
        .compute(() -> KeyEntries.sortEntries(unsorted, shard, retention))
        .thenCompose(sorted ->
            sorted.size() <= maxInlineCount
                ? completedFuture(
                    new Addition(
                        keys.toBuilder().setInlineEntries(KeyEntries.encode(sorted)).build(),
                        Optional.empty()))
                : writeRun(sorted, retention, priority)
                    .thenApply(written ->
                        new Addition(
                            keys.toBuilder().clearInlineEntries().addRuns(written.run()).build(),
                            Optional.of(written))));
  }

  /** Returns those of the encoded {@code entries} that belong to {@code shard}, in key order. */
  public static ByteString selectEntries(ByteString entries, ShardId shard) {
    return KeyEntries.encode(
        KeyEntries.sortEntries(
            KeyEntries.decode(entries), shard, new KeyRetention(0, /* pastDateSeconds= */ 0)));
  }

  /** Returns the part of {@code keys} for {@code child}. All of its files are marked as shared. */
  public static StoredKeys.Builder selectChild(StoredKeys keys, ShardId parent, ShardId child) {
    StoredKeys.Builder selected =
        StoredKeys.newBuilder().setInlineEntries(selectEntries(keys.getInlineEntries(), child));
    for (LayerRun run : keys.getRunsList()) {
      List<LayerFile> files =
          run.getFilesList().stream()
              .filter(file -> overlapsShard(file, child))
              .map(file -> file.toBuilder().setShared(true).build())
              .toList();
      if (!files.isEmpty()) {
        double share = estimateDataBytes(run, child) / estimateDataBytes(run, parent);
        selected.addRuns(
            run.toBuilder()
                .clearFiles()
                .addAllFiles(files)
                .setEntryCount((long) Math.ceil(share * run.getEntryCount())));
      }
    }
    return selected;
  }

  /** Returns the file of {@code run} whose key range contains {@code key}, if any. */
  public static Optional<LayerFile> findFile(LayerRun run, SortKey key) {
    return run.getFilesList().stream()
        .filter(file ->
            SortKey.decode(file.getFirstSortKey()).compareTo(key) <= 0
                && key.compareTo(SortKey.decode(file.getLastSortKey())) <= 0)
        .findFirst();
  }

  public static boolean hasKeysOfOneCell(LayerFile file) {
    return SortKey.decode(file.getFirstSortKey())
        .sharesCellWith(SortKey.decode(file.getLastSortKey()));
  }

  /** Reads the index of the part of {@code run} in {@code shard}, with one GET per file. */
  public CompletableFuture<RunIndex> readIndex(
      LayerRun run, ShardId shard, WeightedSemaphore readBytes, Priority priority) {
    return Futures.flatMapAll(
            run.getFilesList(),
            file ->
                readBytes.submit(file.getIndexLength(), () -> readFileIndex(file, shard, priority)))
        .thenApply(RunIndex::new);
  }

  /** Reads the index of the part of one {@code file} in {@code shard}. */
  public CompletableFuture<RunIndex> readIndex(LayerFile file, ShardId shard, Priority priority) {
    return readFileIndex(file, shard, priority).thenApply(RunIndex::new);
  }

  /** Reads adjacent {@code blocks} of one file with one GET, and returns their sorted entries. */
  public CompletableFuture<List<KeyEntry>> readBlocks(
      List<RunIndex.Block> blocks, Priority priority) {
    RunIndex.Block first = blocks.getFirst();
    int length = blocks.getLast().offset() + blocks.getLast().length() - first.offset();
    return ignoreIfExpired(
        bucket
            .readRange(first.fileKey(), first.offset(), length, priority)
            .thenCompose(bytes -> scope.compute(() -> KeyFileFormat.decodeBlocks(blocks, bytes))),
        List.of());
  }

  /** Returns the sorted entries of {@code shard} in {@code file}. */
  public CompletableFuture<List<KeyEntry>> readEntries(
      LayerFile file, ShardId shard, Priority priority) {
    return readFileIndex(file, shard, priority)
        .thenCompose(
            blocks -> blocks.isEmpty() ? completedFuture(List.of()) : readBlocks(blocks, priority))
        .thenApply(entries ->
            KeyEntries.sortEntries(entries, shard, new KeyRetention(0, /* pastDateSeconds= */ 0)));
  }

  /** Returns all bytes of {@code file} after checking them, or nothing if it has been swept. */
  public CompletableFuture<Optional<ByteString>> readVerifiedFile(
      LayerFile file, Priority priority) {
    return ignoreIfExpired(
        bucket
            .readRange(file.getKey(), 0, file.getIndexOffset() + file.getIndexLength(), priority)
            .thenCompose(body ->
                scope.compute(() -> {
                  var _ =
                      KeyFileFormat.decodeBlocks(
                          KeyFileFormat.decodeIndex(file, body.substring(file.getIndexOffset())),
                          body);
                  return Optional.of(body);
                })),
        Optional.empty());
  }

  public RunWriter createWriter(
      long oldestDateSeconds, long newestDateSeconds, KeyRetention retention, Priority priority) {
    LayerRun.Builder run =
        LayerRun.newBuilder()
            .setId(scope.getRandom().nextLong())
            .setOldestDateSeconds(oldestDateSeconds)
            .setNewestDateSeconds(newestDateSeconds)
            .setExpiryDateSeconds(newestDateSeconds + retention.seconds());
    return new RunWriter(scope, bucket, run, blockEntryCount, getMaxFileEntryCount(), priority);
  }

  private CompletableFuture<IndexedRun> writeRun(
      List<KeyEntry> sorted, KeyRetention retention, Priority priority) {
    LongSummaryStatistics dates =
        sorted.stream().mapToLong(KeyEntry::dateSeconds).summaryStatistics();
    RunWriter writer = createWriter(dates.getMin(), dates.getMax(), retention, priority);
    return writer.appendEntries(sorted).thenCompose(_ -> writer.finishRun());
  }

  private CompletableFuture<List<RunIndex.Block>> readFileIndex(
      LayerFile file, ShardId shard, Priority priority) {
    return ignoreIfExpired(
        bucket
            .readRange(file.getKey(), file.getIndexOffset(), file.getIndexLength(), priority)
            .thenCompose(frame ->
                scope.compute(() ->
                    new RunIndex(KeyFileFormat.decodeIndex(file, frame))
                        .selectShard(shard)
                        .getBlocks())),
        List.of());
  }

  private <T> CompletableFuture<T> ignoreIfExpired(CompletableFuture<T> read, T emptyResult) {
    return CorruptObjectException.recoverWith(
        read,
        corruption ->
            KeyFileFormat.parseExpirySeconds(corruption.getKey()).orElse(Long.MAX_VALUE)
                    < bucket.getEarliestSeconds()
                ? completedFuture(emptyResult)
                : CompletableFuture.failedFuture(corruption));
  }

  /**
   * Assumes that each file's entries are evenly spread over its keys. So the error is at most the
   * two files at the bounds of {@code shard}, even if one cell has all entries.
   */
  private static double estimateDataBytes(LayerRun run, ShardId shard) {
    double bytes = 0;
    for (LayerFile file : run.getFilesList()) {
      long first = SortKey.decode(file.getFirstSortKey()).high();
      long last = SortKey.decode(file.getLastSortKey()).high();
      long overlap =
          Math.min(last, SortKey.getHighest(shard).high())
              - Math.max(first, SortKey.getLowest(shard).high());
      bytes += overlap < 0 ? 0 : file.getIndexOffset() * (overlap + 1.0) / (last - first + 1.0);
    }
    return bytes;
  }

  private static boolean overlapsShard(LayerFile file, ShardId shard) {
    return SortKey.decode(file.getFirstSortKey()).compareTo(SortKey.getHighest(shard)) <= 0
        && SortKey.decode(file.getLastSortKey()).compareTo(SortKey.getLowest(shard)) >= 0;
  }
}
