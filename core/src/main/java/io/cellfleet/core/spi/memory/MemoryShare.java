package io.cellfleet.core.spi.memory;

/**
 * A budget's claim on the working memory, which is the heap beside the limit of cell state. A
 * feature declares one as a constant, and passes it to {@link MemoryPlan#addShare}.
 *
 * @param name says in error messages what the bytes are for, and identifies the share
 * @param fraction the part of the working memory, before {@code minBytes} and {@code maxBytes}
 *     apply
 * @param excludedBytes the working memory that {@code fraction} does not apply to. It lets an
 *     optional feature fit the smallest heap, which the other shares almost fill.
 */
public record MemoryShare(
    String name, double fraction, long minBytes, long maxBytes, long excludedBytes) {
  private static final long OPTIONAL_EXCLUDED_BYTES = 56L << 20;

  public MemoryShare(String name, double fraction, long minBytes, long maxBytes) {
    this(name, fraction, minBytes, maxBytes, /* excludedBytes= */ 0);
  }

  /** Creates the share of a feature that a node with the smallest heap needs little of. */
  public static MemoryShare createOptional(String name, double fraction) {
    return new MemoryShare(
        name, fraction, /* minBytes= */ 0, Long.MAX_VALUE, OPTIONAL_EXCLUDED_BYTES);
  }

  /** Creates a share that grows with the working memory without a bound. */
  public MemoryShare(String name, double fraction, long minBytes) {
    this(name, fraction, minBytes, Long.MAX_VALUE);
  }

  long computeBytes(long workingBytes) {
    return Math.clamp(Math.round((workingBytes - excludedBytes) * fraction), minBytes, maxBytes);
  }
}
