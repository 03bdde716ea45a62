package io.cellfleet.core.storage.keyfile;

import com.google.protobuf.ByteString;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import java.nio.ByteBuffer;

/**
 * Identifies one idempotency key of one cell: a 0 bit, the upper 31 bits of the cell's hash, and a
 * 96-bit digest. The keys of a shard are therefore a range.
 */
public record SortKey(long high, long low) implements Comparable<SortKey> {
  private static final int OMITTED_HASH_BITS = CellId.HASH_BITS - 31;

  static SortKey create(long cellHash, int digestHigh, long digestLow) {
    return new SortKey(
        (cellHash >>> OMITTED_HASH_BITS) << Integer.SIZE | Integer.toUnsignedLong(digestHigh),
        digestLow);
  }

  public static SortKey getLowest(ShardId shard) {
    return create(shard.getStartHash(), 0, 0);
  }

  public static SortKey getHighest(ShardId shard) {
    return create(shard.getEndHash() - 1, -1, -1);
  }

  static SortKey decode(ByteString bytes) {
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    return new SortKey(buffer.getLong(), buffer.getLong());
  }

  /** Returns whether both keys have the same bits of a cell's hash. */
  boolean sharesCellWith(SortKey other) {
    return high >>> Integer.SIZE == other.high >>> Integer.SIZE;
  }

  ByteString encode() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
  }

  @Override
  public int compareTo(SortKey other) {
    return compareTo(other.high, other.low);
  }

  int compareTo(long otherHigh, long otherLow) {
    return high != otherHigh ? Long.compare(high, otherHigh) : Long.compareUnsigned(low, otherLow);
  }
}
