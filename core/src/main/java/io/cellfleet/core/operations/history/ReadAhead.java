package io.cellfleet.core.operations.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.HistoryManifest;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.history.HistoryStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads manifests in ascending order, and requests the next ones and their chunks in advance.
 * Otherwise each second of history would take two round trips.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class ReadAhead {
  private final HistoryStore store;
  private final int manifestCount;
  private final NavigableMap<Long, CompletableFuture<HistoryManifest>> manifests = new TreeMap<>();
  private final Map<ChunkId, CompletableFuture<List<LogRecord>>> chunks = new HashMap<>();
  private long spareBytes;

  /** Holds up to {@code manifestCount} manifests, and chunks of {@code maxBytes}. */
  ReadAhead(HistoryStore store, int manifestCount, long maxBytes) {
    this.store = store;
    this.manifestCount = manifestCount;
    this.spareBytes = maxBytes;
  }

  /** {@code number} is at most that of the latest manifest of {@code head}. */
  CompletableFuture<HistoryManifest> readManifest(HistoryHead head, long number) {
    manifests.headMap(number).clear();
    long lastNumber = Math.min(number + manifestCount - 1, head.getLatestManifest().getNumber());
    for (long next = number; next <= lastNumber; next++) {
      if (!manifests.containsKey(next)) {
        manifests.put(next, store.readManifest(head, next).thenApply(this::requestChunks));
      }
    }
    return requireNonNull(manifests.get(number));
  }

  CompletableFuture<List<LogRecord>> readChunk(ChunkId chunk) {
    CompletableFuture<List<LogRecord>> requested = chunks.remove(chunk);
    if (requested == null) {
      return store.readChunk(chunk);
    }
    spareBytes += chunk.getChangeBytes();
    return requested;
  }

  private HistoryManifest requestChunks(HistoryManifest manifest) {
    long bytes = manifest.getChunksList().stream().mapToLong(ChunkId::getChangeBytes).sum();
    if (bytes <= spareBytes) {
      spareBytes -= bytes;
      manifest.getChunksList().forEach(chunk -> chunks.put(chunk, store.readChunk(chunk)));
    }
    return manifest;
  }

  /** Returns the chunks of {@code manifest} by ascending epoch. */
  static ListMultimap<Long, ChunkId> groupByEpoch(HistoryManifest manifest) {
    return Multimaps.index(manifest.getChunksList(), ChunkId::getEpoch);
  }
}
