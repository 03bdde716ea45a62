package io.cellfleet.core.base.tenant;

/**
 * The amount of one resource that each tenant uses, in a count-min sketch of constant size.
 *
 * <p>Invariant: an estimate is at least the tenant's amount. It includes a larger tenant's amount
 * only if both of their counters collide, which happens to one pair in a million.
 *
 * <p>Not thread-safe.
 */
public final class TenantUsage {
  /** One tenant alone can use three quarters of a resource. */
  private static final int MAX_USED_PER_FREE = 3;

  private static final int INDEX_BITS = 10;
  private static final int ROW_LENGTH = 1 << INDEX_BITS;

  private final long[] counters = new long[2 * ROW_LENGTH];
  private long totalAmount;

  /**
   * Returns whether a tenant that uses {@code tenantAmount} of a resource must leave the remaining
   * {@code freeAmount} to smaller ones. As in Choudhury and Hahne's dynamic thresholds, the limit
   * falls as the resource fills, so the largest tenant reaches it first.
   */
  public static boolean exceedsFairShare(long tenantAmount, long freeAmount) {
    return tenantAmount > MAX_USED_PER_FREE * freeAmount;
  }

  /** A negative {@code amount} releases what the tenant has added. */
  public void addAmount(int tenantHash, long amount) {
    counters[computeIndex(tenantHash, 0)] += amount;
    counters[computeIndex(tenantHash, 1)] += amount;
    totalAmount += amount;
  }

  public long estimateAmount(int tenantHash) {
    return Math.min(counters[computeIndex(tenantHash, 0)], counters[computeIndex(tenantHash, 1)]);
  }

  public long getTotalAmount() {
    return totalAmount;
  }

  /** Ages amounts that are never released, by halving them {@code halvingCount} times. */
  public void halveAmounts(long halvingCount) {
    long shift = Math.min(halvingCount, Long.SIZE - 1);
    for (int index = 0; index < counters.length; index++) {
      counters[index] >>= shift;
    }
    totalAmount >>= shift;
  }

  private static int computeIndex(int tenantHash, int row) {
    return row * ROW_LENGTH + ((tenantHash >>> (row * INDEX_BITS)) & (ROW_LENGTH - 1));
  }
}
