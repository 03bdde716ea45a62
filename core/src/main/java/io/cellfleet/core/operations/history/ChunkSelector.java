package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.StreamPosition;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.ChunkWriter;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistoryStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists the chunks that the next manifest adds.
 *
 * <p>Invariant: for each stream, either all chunks that its progress counts are selected, or the
 * listing has shown that its next chunk is from a later epoch. So a missing chunk is never skipped.
 */
record ChunkSelector(HistoryStore store, List<StreamPosition> streams) {
  /** Bounds a manifest after a stall, except that it holds whole epochs. */
  private static final int MAX_CHUNK_COUNT = 2_000;

  /** With {@code chunks}, the manifests hold all changes of the streams up to {@code epoch}. */
  record Selection(long epoch, List<ChunkId> chunks) {
    StreamPosition advanceStream(StreamPosition stream) {
      long chunkCount =
          chunks.stream()
              .filter(chunk -> chunk.getIncarnation().equals(stream.getIncarnation()))
              .count();
      return stream.toBuilder()
          .setChunkCount(stream.getChunkCount() + chunkCount)
          .setNextEpoch(Math.max(stream.getNextEpoch(), epoch + 1))
          .build();
    }
  }

  /** Selects the chunks up to {@code watermark}, or up to an earlier epoch if there are many. */
  CompletableFuture<Selection> selectChunks(long watermark) {
    long startEpoch =
        streams.stream()
            .filter(stream -> stream.getChunkCount() < stream.getProgress().getChunkCount())
            .mapToLong(StreamPosition::getNextEpoch)
            .min()
            .orElse(Long.MAX_VALUE);
    if (startEpoch > watermark) {
      return completedFuture(new Selection(watermark, List.of()));
    }
    HistoryKeys keys = store.keys();
    return listPages(
        new StoreRequest.ListKeys(keys.getChunkPrefix(), keys.getChunkBound(startEpoch)),
        watermark,
        new LinkedHashSet<>());
  }

  private CompletableFuture<Selection> listPages(
      StoreRequest.ListKeys request, long watermark, Set<ChunkId> listed) {
    Map<String, StreamPosition> byIncarnation =
        Maps.uniqueIndex(streams, StreamPosition::getIncarnation);
    return store
        .bucket()
        .listPage(request, HistoryStore.PRIORITY)
        .thenCompose(page -> {
          page.keys().stream()
              .flatMap(key -> store.keys().parseChunkKey(key).stream())
              .filter(chunk -> isPending(chunk, byIncarnation.get(chunk.getIncarnation())))
              .forEach(listed::add);
          long epoch =
              listed.size() > MAX_CHUNK_COUNT
                  ? Math.min(watermark, List.copyOf(listed).get(MAX_CHUNK_COUNT).getEpoch())
                  : watermark;
          ListMultimap<String, ChunkId> chunks = Multimaps.index(listed, ChunkId::getIncarnation);
          Optional<CorruptObjectException> missing =
              streams.stream()
                  .flatMap(stream ->
                      findMissingChunk(stream, chunks.get(stream.getIncarnation()), epoch).stream())
                  .findFirst();
          if (missing.isEmpty()) {
            return completedFuture(
                new Selection(
                    epoch,
                    listed.stream()
                        .filter(chunk -> chunk.getEpoch() <= epoch)
                        .sorted(ChunkWriter.ORDER)
                        .toList()));
          }
          return page.isTruncated()
              ? listPages(request.continueAfter(page), watermark, listed)
              : failedFuture(missing.get());
        });
  }

  private static boolean isPending(ChunkId chunk, @Nullable StreamPosition stream) {
    return stream != null
        && chunk.getIndex() >= stream.getChunkCount()
        && chunk.getIndex() < stream.getProgress().getChunkCount();
  }

  private Optional<CorruptObjectException> findMissingChunk(
      StreamPosition stream, List<ChunkId> listed, long epoch) {
    long index = stream.getChunkCount();
    for (ChunkId chunk : listed) {
      if (chunk.getIndex() != index) {
        break;
      }
      if (chunk.getEpoch() > epoch) {
        return Optional.empty();
      }
      index++;
    }
    return index == stream.getProgress().getChunkCount()
        ? Optional.empty()
        : Optional.of(
            new CorruptObjectException(
                "%s*-%s-%012x-*"
                    .formatted(store.keys().getChunkPrefix(), stream.getIncarnation(), index),
                "is missing"));
  }
}
