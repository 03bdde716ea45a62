package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;

/**
 * The cells that are seeded in the bucket before the nodes start, and the requests to cells that no
 * node has in memory. Rates are per second.
 *
 * @param seedFormat the storage format of the seeded bucket, 1 or 2
 * @param seedsKeys whether the bucket starts with the idempotency keys of a day at the run's rates
 * @param dormantRate first requests to seeded cells, of which half are commands
 */
public record ColdWorkload(
    int dormantCellCount,
    int seedFormat,
    Duration erasurePeriod,
    boolean seedsKeys,
    double dormantRate,
    double newCellRate,
    double deletionRate) {
  private static final ColdWorkload NONE =
      new ColdWorkload(0, 2, Duration.ofMinutes(10), /* seedsKeys= */ false, 100, 25, 1);
  private static final ColdWorkload SALE_THREE =
      new ColdWorkload(5_000_000, 2, Duration.ofDays(1), /* seedsKeys= */ true, 100, 25, 1);
  private static final ColdWorkload SALE =
      new ColdWorkload(100_000_000, 2, Duration.ofDays(1), /* seedsKeys= */ true, 2_000, 500, 15);
  private static final ColdWorkload FULL_CACHE =
      new ColdWorkload(60_000, 2, Duration.ofDays(1), /* seedsKeys= */ false, 30, 8, 0.3);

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
    return switch (workload.name()) {
      case "sale" -> SALE;
      case "sale-three" -> SALE_THREE;
      case "full-cache" -> FULL_CACHE;
      default -> NONE;
    };
  }

  public boolean isEnabled() {
    return dormantCellCount > 0;
  }

  /** Returns the arguments of {@code cellfleet seed} for a run beside {@code workload}. */
  public List<String> listSeedArguments(Workload workload) {
    double keyRate =
        workload.requestRate() * workload.writeFraction()
            + dormantRate / 2
            + newCellRate
            + deletionRate;
    double hotKeyRate =
        workload.isSale() ? workload.hotCellRate() * workload.computeHotCellWriteFraction() : 0;
    return List.of(
        "--cells=" + dormantCellCount,
        "--format=" + seedFormat,
        "--erasure-period=" + erasurePeriod.toSeconds() + "s",
        "--key-rate=" + (seedsKeys ? keyRate : 0),
        "--hot-key-rate=" + (seedsKeys ? hotKeyRate : 0));
  }
}
