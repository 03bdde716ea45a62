package io.cellfleet.core.storage.ownership;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.state.CellId;
import java.util.List;

/**
 * A range of cell hashes: those that start with a given prefix.
 *
 * @param bits a 1 bit followed by the prefix, so the root is 1 and the children of n are 2n and
 *     2n+1
 */
public record ShardId(long bits) {
  public static final ShardId ROOT = new ShardId(1);

  public ShardId {
    checkArgument(bits > 0, "Shard has bits=%s, expected a positive number", bits);
  }

  public static ShardId of(Route route) {
    return new ShardId(route.getShard());
  }

  public static ShardId of(OwnershipRecord record) {
    return new ShardId(record.getShard());
  }

  /** Returns the range that has only {@code hash}. */
  public static ShardId ofHash(long hash) {
    return new ShardId((1L << CellId.HASH_BITS) | hash);
  }

  /** The inverse of {@link #toString}. */
  static ShardId parse(String name) {
    return new ShardId(Long.parseLong("1" + name.substring(1), 2));
  }

  public int getDepth() {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
  }

  public long getStartHash() {
    return (bits - Long.highestOneBit(bits)) << (CellId.HASH_BITS - getDepth());
  }

  /** Returns the exclusive upper bound. */
  public long getEndHash() {
    return getStartHash() + (1L << (CellId.HASH_BITS - getDepth()));
  }

  public Range<Long> getHashRange() {
    return Range.closedOpen(getStartHash(), getEndHash());
  }

  public boolean containsHash(long hash) {
    return hash >= getStartHash() && hash < getEndHash();
  }

  /** Returns this shard's fraction of all hashes, and so its expected fraction of all cells. */
  public double getShare() {
    return Math.scalb(1.0, -getDepth());
  }

  public boolean isSplittable() {
    return getDepth() < CellId.HASH_BITS;
  }

  public ShardId getParent() {
    return new ShardId(bits / 2);
  }

  public List<ShardId> getChildren() {
    return List.of(new ShardId(2 * bits), new ShardId(2 * bits + 1));
  }

  public ShardId getChildContaining(long hash) {
    return new ShardId(2 * bits + ((hash >>> (CellId.HASH_BITS - 1 - getDepth())) & 1));
  }

  @Override
  public String toString() {
    return "s" + Long.toBinaryString(bits).substring(1);
  }
}
