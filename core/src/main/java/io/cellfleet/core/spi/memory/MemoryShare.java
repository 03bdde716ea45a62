package io.cellfleet.core.spi.memory;

/**
 * A budget's claim on the working memory, which is the heap beside the limit of cell state. A
 * feature declares one as a constant, and passes it to {@link MemoryPlan#addShare}.
 *
 * @param name says in error messages what the bytes are for, and identifies the share
 * @param fraction the part of the working memory, before {@code minBytes} and {@code maxBytes}
 *     apply
 */
public record MemoryShare(String name, double fraction, long minBytes, long maxBytes) {
  /** Creates a share that grows with the working memory without a bound. */
  public MemoryShare(String name, double fraction, long minBytes) {
    this(name, fraction, minBytes, Long.MAX_VALUE);
  }

  long computeBytes(long workingBytes) {
    return Math.clamp(Math.round(workingBytes * fraction), minBytes, maxBytes);
  }
}
