package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;

/**
 * The cells that are seeded in the bucket before the nodes start, and the requests to cells that no
 * node has in memory. Rates are per second.
 *
 * @param seedFormat the storage format of the seeded bucket, 1 or 2
 * @param dormantRate first requests to seeded cells, of which half are commands
 */
public record ColdWorkload(
    int dormantCellCount,
    int seedFormat,
    Duration erasurePeriod,
    double dormantRate,
    double newCellRate,
    double deletionRate) {
  private static final ColdWorkload NONE =
      new ColdWorkload(0, 2, Duration.ofMinutes(10), 100, 25, 1);
  private static final ColdWorkload SALE_THREE =
      new ColdWorkload(5_000_000, 2, Duration.ofDays(1), 100, 25, 1);
  private static final ColdWorkload FULL_CACHE =
      new ColdWorkload(60_000, 2, Duration.ofDays(1), 30, 8, 0.3);

  public ColdWorkload {
    checkArgument(dormantCellCount >= 0, "dormant-cells=%s must not be negative", dormantCellCount);
    checkArgument(
        dormantRate >= 0 && newCellRate >= 0 && deletionRate >= 0,
        "dormant-rate=%s, new-cell-rate=%s and deletion-rate=%s must not be negative",
        dormantRate,
        newCellRate,
        deletionRate);
  }

  public static ColdWorkload getPreset(Workload workload) {
    if (workload.isSale()) {
      return SALE_THREE;
    }
    return workload.name().equals("full-cache") ? FULL_CACHE : NONE;
  }

  public boolean isEnabled() {
    return dormantCellCount > 0;
  }

  /** Returns the arguments of {@code cellfleet seed}. */
  public List<String> listSeedArguments() {
    return List.of(
        "--cells=" + dormantCellCount,
        "--format=" + seedFormat,
        "--erasure-period=" + erasurePeriod.toSeconds() + "s");
  }
}
