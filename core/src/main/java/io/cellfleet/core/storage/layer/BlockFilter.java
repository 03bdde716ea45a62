package io.cellfleet.core.storage.layer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An approximate set of random 64-bit hashes, with 18 bits per hash. It contains every hash that
 * was added, and 1 in 65,536 others. A Bloom filter needs 23 bits for that rate.
 *
 * <p>This is the Elias-Fano code of the reduced hashes. With {@code count} hashes, the upper 32
 * bits of each select one of {@code count} buckets, and the lowest 16 bits are its remainder. A
 * bitmap has, for each bucket, a 1 per hash and then a 0. The remainders follow in that order.
 */
public final class BlockFilter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle REMAINDERS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private BlockFilter() {}

  public static byte[] encodeHashes(long[] hashes) {
    int count = hashes.length;
    long[] reduced = new long[count];
    Arrays.setAll(
        reduced,
        index ->
            (long) computeBucket(hashes[index], count) << Character.SIZE | (char) hashes[index]);
    Arrays.sort(reduced);
    int bitmapBytes = countBitmapBytes(count);
    byte[] filter = new byte[bitmapBytes + count * Character.BYTES];
    for (int index = 0; index < count; index++) {
      int position = (int) (reduced[index] >>> Character.SIZE) + index;
      filter[position / Byte.SIZE] |= (byte) (1 << (position % Byte.SIZE));
      REMAINDERS.set(filter, bitmapBytes + index * Character.BYTES, (char) reduced[index]);
    }
    return filter;
  }

  /** Returns false if {@code hash} is not among the {@code count} hashes of {@code filter}. */
  public static boolean mayContain(byte[] filter, int count, long hash) {
    int bucket = computeBucket(hash, count);
    int bitmapBytes = countBitmapBytes(count);
    for (int position = bucket == 0 ? 0 : findZeroBit(filter, bucket - 1) + 1;
        (filter[position / Byte.SIZE] >> (position % Byte.SIZE) & 1) == 1;
        position++) {
      int offset = bitmapBytes + (position - bucket) * Character.BYTES;
      if ((char) REMAINDERS.get(filter, offset) == (char) hash) {
        return true;
      }
    }
    return false;
  }

  /** Returns the position of the 0 that has {@code rank} other zeros before it. */
  private static int findZeroBit(byte[] filter, int rank) {
    int remainingCount = rank;
    for (int offset = 0; ; offset += Long.BYTES) {
      long zeros = ~(long) WORDS.get(filter, offset);
      if (remainingCount < Long.bitCount(zeros)) {
        return offset * Byte.SIZE
            + Long.numberOfTrailingZeros(Long.expand(1L << remainingCount, zeros));
      }
      remainingCount -= Long.bitCount(zeros);
    }
  }

  private static int computeBucket(long hash, int count) {
    return (int) (((hash >>> Integer.SIZE) * count) >>> Integer.SIZE);
  }

  private static int countBitmapBytes(int count) {
    return Math.ceilDiv(2 * count, Long.SIZE) * Long.BYTES;
  }
}
