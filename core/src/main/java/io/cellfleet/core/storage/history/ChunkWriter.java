package io.cellfleet.core.storage.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.ArchiveProgress;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Copies an incarnation's committed changes into chunks.
 *
 * <p>Invariant: the keys and contents of the chunks depend only on the incarnation's records. A
 * fenced node that resumes therefore writes the same chunks as the node that archives its recovered
 * records.
 */
public record ChunkWriter(HistoryStore store, LayerStore layers, String incarnation) {
  /**
   * Puts each cell's changes in version order. Two incarnations never change one cell with the same
   * epoch and rank.
   */
  public static final Comparator<ChunkId> ORDER =
      Comparator.comparingLong(ChunkId::getEpoch)
          .thenComparingLong(ChunkId::getRank)
          .thenComparing(ChunkId::getIncarnation)
          .thenComparingLong(ChunkId::getIndex);

  private static final long CHUNK_BYTES = 2 << 20;
  private static final long MAX_BUFFERED_BYTES = 8 << 20;

  /**
   * Returns {@code progress} with the chunks of {@code records}, which are the next changes in
   * sequence order. They must include every change of their epochs.
   */
  public CompletableFuture<ArchiveProgress> writeChunks(
      ArchiveProgress progress, List<LogRecord> records) {
    if (records.isEmpty()) {
      return completedFuture(progress);
    }
    var limiter = new WeightedSemaphore(MAX_BUFFERED_BYTES);
    return store
        .scope()
        .compute(() -> partitionRecords(progress.getChunkCount(), records))
        .thenCompose(chunks ->
            Futures.runAll(
                    chunks,
                    chunk -> limiter.submit(chunk.id().getChangeBytes(), () -> writeChunk(chunk)))
                .thenApply(_ ->
                    progress.toBuilder()
                        .setChunkCount(progress.getChunkCount() + chunks.size())
                        .setArchivedSequence(records.getLast().getSequence())
                        .build()));
  }

  private record Chunk(ChunkId id, List<LogRecord> records) {}

  private List<Chunk> partitionRecords(long firstIndex, List<LogRecord> records) {
    List<Chunk> chunks = new ArrayList<>();
    Map<ChunkId, List<LogRecord>> groups = new TreeMap<>(ORDER);
    for (LogRecord record : records) {
      groups
          .computeIfAbsent(
              ChunkId.newBuilder().setEpoch(record.getEpoch()).setRank(record.getRank()).build(),
              _ -> new ArrayList<>())
          .add(record);
    }
    groups.forEach((group, groupRecords) -> {
      for (List<LogRecord> batch :
          Batches.partitionByBytes(groupRecords, LogRecords::getChangeBytes, CHUNK_BYTES)) {
        ChunkId id =
            group.toBuilder()
                .setIncarnation(incarnation)
                .setIndex(firstIndex + chunks.size())
                .setChangeBytes(Math.toIntExact(LogRecords.sumChangeBytes(batch)))
                .build();
        chunks.add(new Chunk(id, batch));
      }
    });
    return chunks;
  }

  /** A large change is copied, because its own object is deleted after the next checkpoint. */
  private CompletableFuture<Void> writeChunk(Chunk chunk) {
    return layers
        .resolveReferences(chunk.records(), Priority.CHECKPOINT)
        .thenCompose(resolved ->
            store.writeObject(
                store.keys().getChunkKey(chunk.id()),
                RecordBlock.newBuilder().addAllRecords(resolved).build()));
  }
}
