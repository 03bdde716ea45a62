package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The fleet size, data and traffic of a run.
 *
 * @param requestRate requests per second, spread over the cells by a Zipf distribution
 * @param maxCellRate the Zipf distribution is flattened so that no cell exceeds this rate
 * @param hotCellRate further requests per second that all go to one cell
 * @param sizeScale multiplies the size of every cell
 * @param largestCellsPerNode the mean number of cells per node that have the largest size
 * @param memoryFill the state per node divided by its memory limit; 0 keeps the node's default
 *     limit
 */
public record Workload(
    String name,
    int nodeCount,
    int cellCount,
    double requestRate,
    double maxCellRate,
    double hotCellRate,
    double writeFraction,
    double sizeScale,
    int largestCellsPerNode,
    double memoryFill,
    int storeWriteRate,
    int storeReadRate) {
  private static final List<Workload> PRESETS =
      List.of(
          new Workload("tenth", 6, 42_000, 3_000, 0, 0, 0.5, 1, 0, 0, 3_500, 5_500),
          new Workload("rumbold", 60, 400_000, 30_000, 0, 0, 0.5, 1, 0, 0, 3_500, 5_500),
          new Workload("dense", 3, 400_000, 30_000, 0, 0, 0.5, 1, 0, 0, 3_500, 5_500),
          new Workload("throttled", 60, 400_000, 30_000, 0, 0, 0.5, 1, 0, 0, 500, 1_000),
          new Workload("heavy", 6, 42_000, 3_000, 0, 0, 0.5, 1, 96, 0.5, 3_500, 5_500),
          new Workload("memory", 12, 84_000, 6_000, 0, 0, 0.5, 1, 0, 0.95, 3_500, 5_500),
          new Workload("full-cache", 3, 6_000, 1_500, 0, 0, 0.5, 1, 0, 0.3, 900, 375),
          new Workload("large-cells", 3, 600, 1_200, 2.5, 0, 0.5, 1, 8, 2.5, 3_500, 5_500),
          new Workload("growth", 600, 4_000_000, 300_000, 3_000, 0, 0.5, 1, 0, 0, 3_500, 5_500),
          new Workload("sale", 60, 400_000, 47_485, 3_000, 50_000, 0.5, 1, 0, 0, 3_500, 5_500),
          new Workload("sale-three", 3, 21_000, 2_374, 0, 50_000, 0.5, 1, 0, 0, 900, 1_500));

  public Workload {
    checkArgument(
        nodeCount > 0 && cellCount > 0,
        "nodes=%s and cells=%s must be positive",
        nodeCount,
        cellCount);
    checkArgument(
        requestRate >= 0 && hotCellRate >= 0 && requestRate + hotCellRate > 0,
        "rate=%s and hot-cell-rate=%s must not be negative or both 0",
        requestRate,
        hotCellRate);
    checkArgument(
        writeFraction >= 0 && writeFraction <= 1,
        "write-fraction=%s must be between 0 and 1",
        writeFraction);
    checkArgument(sizeScale > 0, "size-scale=%s must be positive", sizeScale);
    checkArgument(memoryFill >= 0, "memory-fill=%s must not be negative", memoryFill);
  }

  public boolean isSale() {
    return name.startsWith("sale");
  }

  /** Returns the share of commands among the requests of {@code hotCellRate}. */
  public double computeHotCellWriteFraction() {
    return isSale() ? 0.05 : writeFraction;
  }

  /** Returns the requests per second of all cells together. */
  public double sumRates() {
    return requestRate + hotCellRate;
  }

  public static Workload getPreset(String name) {
    return PRESETS.stream()
        .filter(preset -> preset.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "Unknown workload '%s', expected one of %s"
                    .formatted(name, PRESETS.stream().map(Workload::name).toList())));
  }
}
