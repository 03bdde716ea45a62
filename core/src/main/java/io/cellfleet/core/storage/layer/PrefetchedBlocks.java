package io.cellfleet.core.storage.layer;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Holds blocks of layers for a few seconds, from before they are needed. Layers are immutable, so
 * none is stale.
 */
final class PrefetchedBlocks {
  private static final Duration RETENTION = Duration.ofSeconds(4);

  /** Requests of this size run in parallel, because each connection has limited bandwidth. */
  private static final long REQUEST_BYTES = 2 << 20;

  /** The length distinguishes the summary handle of a cell file from its first block. */
  private record BlockId(String key, long offset, int length) {
    BlockId(String key, BlockHandle block) {
      this(key, block.getOffset(), block.getLength());
    }
  }

  private final TaskScope scope;
  private final Bucket bucket;
  private final Map<BlockId, CompletableFuture<ByteString>> contents = new HashMap<>();
  private long retainedBytes;

  PrefetchedBlocks(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.bucket = bucket;
  }

  /**
   * Starts to read those of the consecutive {@code blocks} that fit within {@code maxBytes} in all.
   */
  void prefetchBlocks(String key, List<BlockHandle> blocks, long maxBytes) {
    for (List<BlockHandle> batch :
        Batches.partitionByBytes(blocks, BlockHandle::getLength, REQUEST_BYTES)) {
      long offset = batch.getFirst().getOffset();
      int length = batch.stream().mapToInt(BlockHandle::getLength).sum();
      if (retainedBytes + length > maxBytes
          || contents.containsKey(new BlockId(key, batch.getFirst()))) {
        continue;
      }
      retainedBytes += length;
      CompletableFuture<ByteString> read = bucket.readRange(key, offset, length, Priority.RECOVERY);
      for (BlockHandle block : batch) {
        int start = (int) (block.getOffset() - offset);
        contents.put(
            new BlockId(key, block),
            read.thenApply(body -> body.substring(start, start + block.getLength())));
      }
      var _ =
          read.whenComplete((_, _) ->
              scope.schedule(
                  RETENTION,
                  () -> {
                    retainedBytes -= length;
                    batch.forEach(block -> contents.keySet().remove(new BlockId(key, block)));
                  }));
    }
  }

  /** Returns the bytes of {@code blocks}, if all of them have been requested. */
  Optional<CompletableFuture<ByteString>> findBlocks(String key, List<BlockHandle> blocks) {
    List<CompletableFuture<ByteString>> found =
        blocks.stream()
            .map(block -> contents.get(new BlockId(key, block)))
            .takeWhile(Objects::nonNull)
            .toList();
    return found.size() < blocks.size()
        ? Optional.empty()
        : Optional.of(Futures.mapAll(found, read -> read).thenApply(ByteString::copyFrom));
  }
}
