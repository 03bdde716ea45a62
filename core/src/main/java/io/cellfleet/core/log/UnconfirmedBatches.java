package io.cellfleet.core.log;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.segment.BatchCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The batches of one log that no confirmed segment holds yet. Batches have indexes from 1, and are
 * encoded once for all the segments and marks that repeat them.
 */
final class UnconfirmedBatches {
  /**
   * The oldest unconfirmed batches, up to {@code lastIndex}. Concatenated, {@code parts} parse as
   * the {@code batches} of a {@link Segment} or a {@link LogMark}.
   */
  record Prefix(long lastIndex, List<ByteString> parts) {}

  /** The batches that arrived between two calls of {@link #encodePrefix}. */
  private static final class Chunk {
    final long lastIndex;
    final long batchBytes;
    ByteString encoded;

    Chunk(long lastIndex, long batchBytes, ByteString encoded) {
      this.lastIndex = lastIndex;
      this.batchBytes = batchBytes;
      this.encoded = encoded;
    }
  }

  /** A smaller chunk has too few records to share much, and its log needs little bandwidth. */
  private static final int MIN_COMPRESSED_BYTES = 2 << 10;

  /** Bounds the bytes that are being compressed to what one core finishes within a commit. */
  private static final int MAX_COMPRESSING_BYTES = 256 << 10;

  private final TaskScope scope;
  private final boolean compresses;

  private final List<ByteString> newBatches = new ArrayList<>();
  private final Queue<Chunk> chunks = new ArrayDeque<>();

  private long appendedIndex;
  private long confirmedIndex;
  private long byteCount;
  private long savedBytes;
  private long compressingBytes;

  /**
   * If {@code compresses} is true, later prefixes have a chunk compressed, so no PUT waits for
   * that.
   */
  UnconfirmedBatches(TaskScope scope, boolean compresses) {
    this.scope = scope;
    this.compresses = compresses;
  }

  /** Returns the index of the serialized {@code batch}. */
  long appendBatch(ByteString batch) {
    newBatches.add(batch);
    byteCount += batch.size();
    return ++appendedIndex;
  }

  long getAppendedIndex() {
    return appendedIndex;
  }

  long getConfirmedIndex() {
    return confirmedIndex;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns about how many bytes a prefix of all batches has. */
  long getEncodedBytes() {
    return byteCount - savedBytes;
  }

  boolean isEmpty() {
    return newBatches.isEmpty() && chunks.isEmpty();
  }

  /**
   * Returns the batches up to {@code minIndex}, which is the end of an earlier prefix, and as many
   * further ones as keep the total within {@code maxBytes}.
   */
  Prefix encodePrefix(long minIndex, long maxBytes) {
    if (!newBatches.isEmpty()) {
      var chunk =
          new Chunk(
              appendedIndex,
              newBatches.stream().mapToLong(ByteString::size).sum(),
              BatchCodec.encodeBatches(newBatches));
      chunks.add(chunk);
      newBatches.clear();
      compressChunk(chunk);
    }
    List<ByteString> parts = new ArrayList<>(chunks.size());
    long lastIndex = confirmedIndex;
    long prefixBytes = 0;
    for (Chunk chunk : chunks) {
      prefixBytes += chunk.encoded.size();
      if (chunk.lastIndex > minIndex && prefixBytes > maxBytes) {
        break;
      }
      parts.add(chunk.encoded);
      lastIndex = chunk.lastIndex;
    }
    return new Prefix(lastIndex, parts);
  }

  private void compressChunk(Chunk chunk) {
    ByteString encoded = chunk.encoded;
    if (!compresses
        || encoded.size() < MIN_COMPRESSED_BYTES
        || compressingBytes + encoded.size() > MAX_COMPRESSING_BYTES) {
      return;
    }
    compressingBytes += encoded.size();
    scope.spawn(
        scope
            .compute(() -> BatchCodec.compressBatches(encoded))
            .thenAccept(compressed -> {
              compressingBytes -= encoded.size();
              if (compressed.size() < chunk.batchBytes
                  && chunk.lastIndex > confirmedIndex
                  && !chunks.isEmpty()) {
                chunk.encoded = compressed;
                savedBytes += chunk.batchBytes - compressed.size();
              }
            }));
  }

  /** Removes the batches of a prefix that ends at {@code lastIndex}. */
  void confirmPrefix(long lastIndex) {
    confirmedIndex = lastIndex;
    while (!chunks.isEmpty() && chunks.element().lastIndex <= lastIndex) {
      Chunk chunk = chunks.remove();
      byteCount -= chunk.batchBytes;
      savedBytes -= Math.max(0, chunk.batchBytes - chunk.encoded.size());
    }
  }

  /** Removes all batches without confirming them. */
  void discardBatches() {
    newBatches.clear();
    chunks.clear();
    byteCount = 0;
    savedBytes = 0;
  }
}
