package io.cellfleet.core.storage.state;

/**
 * The lower bound for the versions and sequence numbers of a cell that has no stored state. Such a
 * cell may have been lost, so it must not count from 0 again. In a backup, any cell may have had
 * later versions, so the floors of backups also bound the versions of written cells.
 *
 * <p>Invariant: the floor of a generation exceeds every version and sequence number of the
 * generations with a lower floor. {@code accept-loss} raises a shard's generation to the next
 * floor, and a backup raises it further. No field stores the floor, so every release keeps it
 * through moves, splits and backups.
 */
public final class VersionFloor {
  private static final long GENERATIONS_PER_FLOOR = 1_000_000;

  /** A cell needs three years for this at 10,000 writes a second. 9,007 of them are below 2^53. */
  private static final long VERSIONS_PER_FLOOR = 1_000_000_000_000L;

  /** The floor of a backup is a multiple of this many floors. */
  private static final long FLOORS_PER_BACKUP = 16;

  private VersionFloor() {}

  /** Returns the version after one more write, on a shard with {@code floor}. */
  static long getNextVersion(long version, long floor) {
    long backupFloor = floor - floor % (FLOORS_PER_BACKUP * VERSIONS_PER_FLOOR);
    long offset =
        version == 0 ? floor : version < backupFloor ? backupFloor - roundDown(version) : 0;
    return offset + version + 1;
  }

  /**
   * Returns the generation that a shard with {@code generation} gets in a backup. It skips at least
   * {@link #FLOORS_PER_BACKUP} floors, which the source can still use for {@code accept-loss}.
   */
  public static long getBackupGeneration(long generation) {
    long step = FLOORS_PER_BACKUP * GENERATIONS_PER_FLOOR;
    return (generation / step + 2) * step;
  }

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
   * dumps its resident cells. While the shard is damaged, no owner sweeps them. The layers that
   * {@code accept-loss} publishes have the next number.
   */
  public static long getDumpGeneration(long generation) {
    return getNextFloorGeneration(generation) - 2;
  }
}
