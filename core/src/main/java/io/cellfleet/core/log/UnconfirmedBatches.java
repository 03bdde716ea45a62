package io.cellfleet.core.log;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Segment;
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
  private record Chunk(long lastIndex, long batchBytes, ByteString encoded) {}

  private final List<ByteString> newBatches = new ArrayList<>();
  private final Queue<Chunk> chunks = new ArrayDeque<>();

  private long appendedIndex;
  private long confirmedIndex;
  private long byteCount;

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

  boolean isEmpty() {
    return newBatches.isEmpty() && chunks.isEmpty();
  }

  /**
   * Returns the batches up to {@code minIndex}, which is the end of an earlier prefix, and as many
   * further ones as keep the total within {@code maxBytes}.
   */
  Prefix encodePrefix(long minIndex, long maxBytes) {
    if (!newBatches.isEmpty()) {
      chunks.add(
          new Chunk(
              appendedIndex,
              newBatches.stream().mapToLong(ByteString::size).sum(),
              Segment.newBuilder().addAllBatches(newBatches).build().toByteString()));
      newBatches.clear();
    }
    List<ByteString> parts = new ArrayList<>(chunks.size());
    long lastIndex = confirmedIndex;
    long prefixBytes = 0;
    for (Chunk chunk : chunks) {
      prefixBytes += chunk.encoded().size();
      if (chunk.lastIndex() > minIndex && prefixBytes > maxBytes) {
        break;
      }
      parts.add(chunk.encoded());
      lastIndex = chunk.lastIndex();
    }
    return new Prefix(lastIndex, parts);
  }

  /** Removes the batches of a prefix that ends at {@code lastIndex}. */
  void confirmPrefix(long lastIndex) {
    confirmedIndex = lastIndex;
    while (!chunks.isEmpty() && chunks.element().lastIndex() <= lastIndex) {
      byteCount -= chunks.remove().batchBytes();
    }
  }

  /** Removes all batches without confirming them. */
  void discardBatches() {
    newBatches.clear();
    chunks.clear();
    byteCount = 0;
  }
}
