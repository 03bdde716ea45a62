package io.cellfleet.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.cellfleet.bench.load.ColdWorkload;
import io.cellfleet.bench.load.Workload;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code bench} that define the workload. One without a value keeps the preset's.
 */
final class BenchWorkloadOptions {
  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "tenth, rumbold, dense, throttled, heavy, memory, full-cache, large-cells, growth, sale or sale-three.")
  String workloadName = "tenth";

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Number of nodes.")
  @Nullable Integer nodeCount;

  @Option(names = "--cells", paramLabel = "COUNT", description = "Number of cells.")
  @Nullable Integer cellCount;

  @Option(names = "--rate", paramLabel = "RATE", description = "Requests per second.")
  @Nullable Double requestRate;

  @Option(
      names = "--hot-cell-rate",
      paramLabel = "RATE",
      description = "Further requests per second, all to one cell.")
  @Nullable Double hotCellRate;

  @Option(
      names = "--write-fraction",
      paramLabel = "SHARE",
      description = "Share of requests that are commands.")
  @Nullable Double writeFraction;

  @Option(
      names = "--size-scale",
      paramLabel = "FACTOR",
      description = "Multiplies the size of every cell.")
  @Nullable Double sizeScale;

  @Option(
      names = "--memory-fill",
      paramLabel = "FACTOR",
      description = "Sets the memory limit to the state per node divided by FACTOR.")
  @Nullable Double memoryFill;

  @Option(
      names = "--write-rate",
      paramLabel = "RATE",
      description = "Writes per second that the store allows.")
  @Nullable Integer storeWriteRate;

  @Option(
      names = "--read-rate",
      paramLabel = "RATE",
      description = "Reads per second that the store allows.")
  @Nullable Integer storeReadRate;

  @Option(
      names = "--max-cell-rate",
      paramLabel = "RATE",
      description = "The most requests per second to one cell; 0 is unlimited.")
  @Nullable Double maxCellRate;

  @Option(
      names = "--dormant-cells",
      paramLabel = "COUNT",
      description =
          "Further carts of about 10 KB. They are seeded in the bucket of a local fleet; for a remote one, run `seed` first.")
  @Nullable Integer dormantCellCount;

  @Option(
      names = "--seed-format",
      paramLabel = "VERSION",
      description = "The storage format of the dormant cells. Release 0.3.0 needs 1.")
  @Nullable Integer seedFormat;

  @Option(
      names = "--erasure-period",
      paramLabel = "DURATION",
      description = "The erasure period of a bucket with dormant cells.")
  @Nullable Duration erasurePeriod;

  @Option(
      names = "--seed-keys",
      arity = "1",
      paramLabel = "BOOLEAN",
      description =
          "Whether a bucket with dormant cells starts with a day of idempotency keys. Default: true for sale and sale-three in format 2.")
  @Nullable Boolean seedsKeys;

  @Option(
      names = "--dormant-rate",
      paramLabel = "RATE",
      description = "First requests to dormant cells per second.")
  @Nullable Double dormantRate;

  @Option(
      names = "--new-cell-rate",
      paramLabel = "RATE",
      description = "Cells that are created among the dormant ones per second.")
  @Nullable Double newCellRate;

  @Option(
      names = "--deletion-rate",
      paramLabel = "RATE",
      description = "Deletions of dormant cells per second.")
  @Nullable Double deletionRate;

  @Option(
      names = "--subscriptions",
      paramLabel = "COUNT",
      description =
          "Event streams of inventories' stock, half of them on the hot cell if there is one. Default: 0, 10,000 for sale-three and 200,000 for sale.")
  @Nullable Integer subscriptionCount;

  int getSubscriptionCount(Workload workload) {
    int count =
        requireNonNullElse(
            subscriptionCount,
            switch (workload.name()) {
              case "sale" -> 200_000;
              case "sale-three" -> 10_000;
              default -> 0;
            });
    checkArgument(count >= 0, "--subscriptions=%s must not be negative", count);
    return count;
  }

  ColdWorkload createColdWorkload(Workload workload) {
    ColdWorkload preset = ColdWorkload.getPreset(workload);
    int format = requireNonNullElse(seedFormat, preset.seedFormat());
    return new ColdWorkload(
        requireNonNullElse(dormantCellCount, preset.dormantCellCount()),
        format,
        requireNonNullElse(erasurePeriod, preset.erasurePeriod()),
        requireNonNullElse(seedsKeys, preset.seedsKeys() && format == 2),
        requireNonNullElse(dormantRate, preset.dormantRate()),
        requireNonNullElse(newCellRate, preset.newCellRate()),
        requireNonNullElse(deletionRate, preset.deletionRate()));
  }

  /** {@code nodeUrlCount} is 0 for a local fleet. */
  Workload createWorkload(int nodeUrlCount) {
    Workload preset = Workload.getPreset(workloadName);
    checkArgument(
        nodeUrlCount == 0 || nodeCount == null || nodeCount <= nodeUrlCount,
        "--nodes=%s exceeds the %s node URLs",
        nodeCount,
        nodeUrlCount);
    return new Workload(
        preset.name(),
        requireNonNullElse(nodeCount, nodeUrlCount == 0 ? preset.nodeCount() : nodeUrlCount),
        requireNonNullElse(cellCount, preset.cellCount()),
        requireNonNullElse(requestRate, preset.requestRate()),
        requireNonNullElse(maxCellRate, preset.maxCellRate()),
        requireNonNullElse(hotCellRate, preset.hotCellRate()),
        requireNonNullElse(writeFraction, preset.writeFraction()),
        requireNonNullElse(sizeScale, preset.sizeScale()),
        preset.largestCellsPerNode(),
        requireNonNullElse(memoryFill, preset.memoryFill()),
        requireNonNullElse(storeWriteRate, preset.storeWriteRate()),
        requireNonNullElse(storeReadRate, preset.storeReadRate()));
  }
}
