package io.cellfleet.core.shard.memory;

import com.google.common.primitives.Longs;
import io.cellfleet.core.shard.ownership.ResidentCell;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The heap bytes of cells by their idle time. The target of a handoff compares its own profile with
 * the shard's, to decide which of its cells the incoming ones may displace.
 *
 * <p>Class {@code n} has the cells that have been idle for less than {@code 2^n} seconds and are in
 * no lower class. The last class has the unused cells.
 */
public final class UsageProfile {
  /** A cell is unused after 1,024 s, and until its first request. */
  private static final int UNUSED_CLASS = 11;

  private final long[] bytesByClass = new long[UNUSED_CLASS + 1];

  private UsageProfile() {}

  public static UsageProfile measureCells(Collection<ResidentCell> cells, long nowNanos) {
    var profile = new UsageProfile();
    profile.addCells(cells, nowNanos, 1);
    return profile;
  }

  static UsageProfile estimateFrom(List<CellSample> samples, long nowNanos) {
    var profile = new UsageProfile();
    samples.forEach(sample -> profile.addCells(sample.cells(), nowNanos, sample.weight()));
    return profile;
  }

  public static boolean isInUse(ResidentCell cell, long nowNanos) {
    return classifyCell(cell, nowNanos) < UNUSED_CLASS;
  }

  /** Returns the bytes of each class except the last. */
  public List<Long> listUsedBytes() {
    return Longs.asList(bytesByClass).subList(0, UNUSED_CLASS);
  }

  public long sumUsedBytes() {
    return Arrays.stream(bytesByClass, 0, UNUSED_CLASS).sum();
  }

  /**
   * Returns how many of {@code incomingBytesByClass}, lowest class first, fit into {@code
   * freeBytes} if they displace only this profile's cells of higher classes.
   */
  long computeAdmittedBytes(List<Long> incomingBytesByClass, long freeBytes) {
    long availableBytes = freeBytes + Arrays.stream(bytesByClass).sum();
    long admittedBytes = 0;
    for (int index = 0; index < Math.min(incomingBytesByClass.size(), UNUSED_CLASS); index++) {
      availableBytes -= bytesByClass[index];
      admittedBytes +=
          Math.max(0, Math.min(incomingBytesByClass.get(index), availableBytes - admittedBytes));
    }
    return admittedBytes;
  }

  private void addCells(Collection<ResidentCell> cells, long nowNanos, double weight) {
    for (ResidentCell cell : cells) {
      bytesByClass[classifyCell(cell, nowNanos)] += (long) (weight * cell.getHeapBytes());
    }
  }

  private static int classifyCell(ResidentCell cell, long nowNanos) {
    long idleSeconds = Duration.ofNanos(Math.max(0, cell.getIdleNanos(nowNanos))).toSeconds();
    return Math.min(UNUSED_CLASS, Long.SIZE - Long.numberOfLeadingZeros(idleSeconds));
  }
}
