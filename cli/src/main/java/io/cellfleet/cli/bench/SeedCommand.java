package io.cellfleet.cli.bench;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.List;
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

  @Override
  public void run() {
    if (cellCount <= 0 || (format != FormatVersion.FORMAT_1 && format != FormatVersion.FORMAT_2)) {
      throw new ParameterException(
          spec.commandLine(),
          "--cells is %d and --format is %d, expected a positive count and 1 or 2"
              .formatted(cellCount, format));
    }
    try (BucketConnection connection = bucket.openConnection()) {
      if (connection.callBucket((_, store) -> store.containsPrefix("", Priority.OWNERSHIP))) {
        throw new CommandException(
            "%s contains objects, expected an empty prefix".formatted(connection.getLocation()));
      }
      List<OwnershipRecord> leaves =
          connection.callBucket((scope, store) ->
              new BucketSeeder(scope, store, format == FormatVersion.FORMAT_2)
                  .writeFleet(cellCount, erasurePeriod));
      spec.commandLine()
          .getOut()
          .printf(
              "Seeded %,d cells in %d shards: %,d bytes of layers, and %,d of ownership records.%n",
              cellCount,
              leaves.size(),
              leaves.stream().mapToLong(leaf -> Layers.sumBytes(leaf.getLayersList())).sum(),
              leaves.stream().mapToLong(OwnershipRecord::getSerializedSize).sum());
    }
  }
}
