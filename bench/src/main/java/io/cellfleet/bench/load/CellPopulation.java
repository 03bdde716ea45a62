package io.cellfleet.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The id, type and initial size of every cell, derived from the seed. Immutable. */
public final class CellPopulation {
  /** The hot cell of a sale has a fixed name, so that its idempotency keys can be seeded. */
  public static final String HOT_CELL_TYPE = "inventory";

  public static final String HOT_CELL_ID = "hot";

  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;
  private static final int LARGEST_CELL_BYTES = 20 * MIB;

  /** Keeps scaled cells below the node's limit of 32 MiB. */
  private static final int MAX_SCALED_CELL_BYTES = 30 * MIB;

  private static final int MAX_ENTRY_BYTES = 16 * KIB;

  private final String idPrefix;
  private final boolean isSale;
  private final CellType[] types;
  private final int[] sizes;

  public CellPopulation(Workload workload, long seed) {
    var random = new SplittableRandom(seed);
    idPrefix = Integer.toUnsignedString(random.nextInt(), 36) + "-";
    isSale = workload.isSale();
    types = new CellType[workload.cellCount()];
    sizes = new int[workload.cellCount()];
    long remainingLargestCount = (long) workload.largestCellsPerNode() * workload.nodeCount();
    for (int index = 0; index < sizes.length; index++) {
      boolean isLargest = random.nextInt(sizes.length - index) < remainingLargestCount;
      remainingLargestCount -= isLargest ? 1 : 0;
      double size = isLargest ? LARGEST_CELL_BYTES : sampleSize(random);
      sizes[index] = Math.clamp(Math.round(size * workload.sizeScale()), 1, MAX_SCALED_CELL_BYTES);
      // An inventory's text is one description, which must fit in one request body.
      do {
        types[index] = sampleType(random);
      } while (types[index] == CellType.INVENTORY && sizes[index] > MIB);
    }
  }

  private CellPopulation(String idPrefix, boolean isSale, CellType[] types, int[] sizes) {
    this.isSale = isSale;
    this.idPrefix = idPrefix;
    this.types = types;
    this.sizes = sizes;
  }

  /** Returns a copy whose first cell, which is the hot one, is an inventory. */
  public CellPopulation withHotInventory() {
    var copy = new CellPopulation(idPrefix, isSale, types.clone(), sizes.clone());
    copy.types[0] = CellType.INVENTORY;
    copy.sizes[0] = Math.min(sizes[0], MIB);
    return copy;
  }

  /** Returns whether {@code cell}, as a history names it, is the hot cell of a sale. */
  public static boolean isHotCell(String cell) {
    return cell.equals(HOT_CELL_TYPE + "/" + HOT_CELL_ID);
  }

  public long getTotalBytes() {
    return Arrays.stream(sizes).asLongStream().sum();
  }

  int getCellCount() {
    return sizes.length;
  }

  String getId(int cellIndex) {
    return isSale && cellIndex == 0 ? HOT_CELL_ID : idPrefix + cellIndex;
  }

  CellType getType(int cellIndex) {
    return types[cellIndex];
  }

  int getSizeBytes(int cellIndex) {
    return sizes[cellIndex];
  }

  /** Returns the number of preloaded entries: 1 or 2 for a small cell, 1,280 for one of 20 MiB. */
  int getEntryCount(int cellIndex) {
    if (types[cellIndex] == CellType.INVENTORY) {
      return 1;
    }
    int size = sizes[cellIndex];
    return Math.max(
        (int) Math.round(Math.sqrt((double) size / KIB)), Math.ceilDiv(size, MAX_ENTRY_BYTES));
  }

  private static CellType sampleType(RandomGenerator random) {
    double quantile = random.nextDouble();
    return quantile < 0.6 ? CellType.CART : quantile < 0.9 ? CellType.INVENTORY : CellType.CALENDAR;
  }

  static double sampleSize(RandomGenerator random) {
    double quantile = random.nextDouble();
    if (quantile < 0.9) {
      return sampleLogUniform(random, KIB, 4 * KIB);
    }
    if (quantile < 0.99) {
      return sampleLogUniform(random, 4 * KIB, 64 * KIB);
    }
    return quantile < 0.9995
        ? sampleLogUniform(random, 64 * KIB, MIB)
        : sampleLogUniform(random, MIB, LARGEST_CELL_BYTES);
  }

  private static double sampleLogUniform(RandomGenerator random, double minimum, double maximum) {
    return minimum * Math.pow(maximum / minimum, random.nextDouble());
  }
}
