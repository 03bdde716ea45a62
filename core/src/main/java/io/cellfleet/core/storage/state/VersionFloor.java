package io.cellfleet.core.storage.state;

/**
 * The lower bound for the versions and sequence numbers of a cell that has no stored state. Such a
 * cell may have been lost, so it must not count from 0 again.
 *
 * <p>Invariant: the floor of a generation exceeds every version and sequence number of the
 * generations with a lower floor. {@code accept-loss} raises a shard's generation to the next
 * floor. No field stores the floor, so every release keeps it through moves, splits and backups.
 */
public final class VersionFloor {
  private static final long GENERATIONS_PER_FLOOR = 1_000_000;

  /** A cell needs three years for this at 10,000 writes a second. 9,007 of them are below 2^53. */
  private static final long VERSIONS_PER_FLOOR = 1_000_000_000_000L;

  private VersionFloor() {}

  public static long getFloor(long generation) {
    return generation / GENERATIONS_PER_FLOOR * VERSIONS_PER_FLOOR;
  }

  /**
   * Returns the floor from which a cell has counted up to the version or sequence {@code number}.
   */
  static long roundDown(long number) {
    return number / VERSIONS_PER_FLOOR * VERSIONS_PER_FLOOR;
  }

  /** Returns the first generation with a higher floor than {@code generation}. */
  public static long getNextFloorGeneration(long generation) {
    return (generation / GENERATIONS_PER_FLOOR + 1) * GENERATIONS_PER_FLOOR;
  }

  /**
   * Returns the generation in the keys of the layers into which an owner with {@code generation}
   * dumps its resident cells. No owner sweeps them before {@code accept-loss} has published its own
   * layers, which have the next number.
   */
  public static long getDumpGeneration(long generation) {
    return getNextFloorGeneration(generation) - 2;
  }
}
