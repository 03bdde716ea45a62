package io.cellfleet.cli.bench;

import com.google.common.collect.Lists;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "seed",
    description = "Writes the dormant carts of a benchmark directly to an empty prefix.")
public final class SeedCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--cells",
      required = true,
      paramLabel = "COUNT",
      description = "The number of carts, which have about 10 KB on average.")
  private int cellCount;

  @Option(names = "--format", paramLabel = "VERSION", description = "The storage format, 1 or 2.")
  private int format = FormatVersion.FORMAT_2;

  @Option(
      names = "--erasure-period",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "The fleet's erasure period, as in the command settings.")
  private Duration erasurePeriod = SettingsStore.DEFAULT_ERASURE_PERIOD;

  @Option(
      names = "--key-rate",
      paramLabel = "RATE",
      description = "Store the idempotency keys of a day with this many commands per second.")
  private double keyRate;

  @Option(
      names = "--hot-key-rate",
      paramLabel = "RATE",
      description = "Likewise, for the hot cell of the workloads sale and sale-three.")
  private double hotKeyRate;

  @Override
  public void run() {
    if (cellCount <= 0 || (format != FormatVersion.FORMAT_1 && format != FormatVersion.FORMAT_2)) {
      throw new ParameterException(
          spec.commandLine(),
          "--cells is %d and --format is %d, expected a positive count and 1 or 2"
              .formatted(cellCount, format));
    }
    if (keyRate < 0
        || hotKeyRate < 0
        || (keyRate + hotKeyRate > 0 && format == FormatVersion.FORMAT_1)) {
      throw new ParameterException(
          spec.commandLine(),
          "--key-rate is %s and --hot-key-rate is %s, expected at least 0, and 0 with --format=1"
              .formatted(keyRate, hotKeyRate));
    }
    try (BucketConnection connection = bucket.openConnection()) {
      if (connection.callBucket((_, store) -> store.containsPrefix("", Priority.OWNERSHIP))) {
        throw new CommandException(
            "%s contains objects, expected an empty prefix".formatted(connection.getLocation()));
      }
      List<OwnershipRecord> leaves = writeShards();
      connection.callBucket(
          (scope, store) -> createSeeder(scope, store).writeMetadata(leaves, erasurePeriod));
      spec.commandLine()
          .getOut()
          .printf(
              "Seeded %,d cells and %,d idempotency keys in %d shards: %,d bytes of layers, and %,d of ownership records.%n",
              cellCount,
              leaves.stream()
                  .flatMap(leaf -> leaf.getKeys().getRunsList().stream())
                  .mapToLong(LayerRun::getEntryCount)
                  .sum(),
              leaves.size(),
              leaves.stream().mapToLong(leaf -> Layers.sumBytes(leaf.getLayersList())).sum(),
              leaves.stream().mapToLong(OwnershipRecord::getSerializedSize).sum());
    }
  }

  /** Uses several connections, because each has one event loop and at most four other threads. */
  private List<OwnershipRecord> writeShards() {
    List<Map.Entry<ShardId, int[]>> shards =
        List.copyOf(
            BucketSeeder.groupByShard(cellCount, format == FormatVersion.FORMAT_2).entrySet());
    int connectionCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    return Lists.partition(shards, Math.ceilDiv(shards.size(), connectionCount)).stream()
        .gather(
            Gatherers.mapConcurrent(
                connectionCount,
                part -> {
                  try (BucketConnection connection = bucket.openConnection()) {
                    return connection.callBucket(
                        (scope, store) -> createSeeder(scope, store).writeShards(part));
                  }
                }))
        .flatMap(List::stream)
        .toList();
  }

  private BucketSeeder createSeeder(TaskScope scope, Bucket store) {
    var keyFiles = new KeyFileStore(scope, store, Tuning.DEFAULT.blockBytes());
    return new BucketSeeder(
        scope,
        store,
        format == FormatVersion.FORMAT_2,
        new KeySeeder(scope, keyFiles, keyRate, hotKeyRate, Instant.now().getEpochSecond()));
  }
}
