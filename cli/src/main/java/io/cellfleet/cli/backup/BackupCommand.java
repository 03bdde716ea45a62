package io.cellfleet.cli.backup;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.converter.ByteSizeConverter;
import io.cellfleet.cli.converter.InstantConverter;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.server.s3.AwsSettings;
import io.cellfleet.server.s3.BucketLocation;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = {
      "Writes a consistent copy of a running or stopped fleet to another prefix.",
      "Nodes that start on the copy form an independent fleet."
    })
public final class BackupCommand implements Runnable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  /** Nodes list these below their prefix, and would take the objects of a copy for their own. */
  private static final Pattern FLEET_DIRECTORY =
      Pattern.compile(
          "(^|/)(history|layers|leases|logs|members|probes|records|shards|sweeps)(?=/|$)");

  /** The output of {@code --json}. */
  record BackupResult(
      String target, int shardCount, long copiedBytes, long transferredBytes, long durationMs) {}

  @Spec private CommandSpec spec;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description =
          "The prefix that receives the copy. It must be empty, except with --incremental.")
  private String target;

  @Option(
      names = "--incremental",
      description =
          "Replaces the copy that an earlier backup with this option has written to --to, and"
              + " copies only the files that have changed since then.")
  private boolean isIncremental;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = InstantConverter.class,
      description =
          "Copies the state at this past time, such as 2027-01-10T14:05:00Z, from the fleet's"
              + " history. That pauses nothing.")
  private @Nullable Instant time;

  @Option(
      names = "--to-endpoint",
      paramLabel = "URL",
      description = "The endpoint of --to (default: --endpoint).")
  private @Nullable URI targetEndpoint;

  @Option(
      names = "--to-region",
      paramLabel = "REGION",
      description = "The region of --to (default: that of --bucket).")
  private @Nullable String targetRegion;

  @Option(
      names = "--to-profile",
      paramLabel = "NAME",
      description = "The AWS profile with the credentials for --to (default: those for --bucket).")
  private @Nullable String targetProfile;

  @Option(
      names = "--max-bandwidth",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      defaultValue = (Backup.DEFAULT_BYTES_PER_SECOND >> 20) + "MiB",
      description = "The most bytes to copy per second.")
  private long maxBytesPerSecond;

  @Mixin private Output output;

  private final Stopwatch stopwatch = Stopwatch.createUnstarted();
  private Duration nextProgressTime = Duration.ZERO;

  @Override
  public void run() {
    if (maxBytesPerSecond < 1 << 20) {
      throw new ParameterException(
          spec.commandLine(),
          "--max-bandwidth is %d bytes, expected at least 1MiB".formatted(maxBytesPerSecond));
    }
    BucketLocation location = BucketLocation.parse(target);
    stopwatch.start();
    try (BucketConnection connection = bucket.openConnection()) {
      checkTarget(connection, location);
      ObjectStore targetStore = openTarget(connection, location);
      output.printProgress(
          "Determining a consistent state of %s.".formatted(connection.getLocation()));
      Backup.Progress result =
          connection.copyFleet(
              targetStore,
              location,
              maxBytesPerSecond,
              isIncremental,
              Optional.ofNullable(time),
              this::printProgress);
      long durationMs = stopwatch.elapsed().toMillis();
      output.printResult(
          new BackupResult(
              location.toString(),
              result.shardCount(),
              result.copiedBytes(),
              result.transferredBytes(),
              durationMs),
          "Backed up %d shards (%s%s) to %s in %d ms."
              .formatted(
                  result.shardCount(),
                  Output.formatBytes(result.copiedBytes()),
                  isIncremental
                      ? ", of which %s changed"
                          .formatted(Output.formatBytes(result.transferredBytes()))
                      : "",
                  location,
                  durationMs));
    }
  }

  private ObjectStore openTarget(BucketConnection connection, BucketLocation location) {
    return connection.openStore(
        location,
        targetEndpoint == null ? bucket.getEndpoint() : targetEndpoint,
        new AwsSettings(targetRegion, targetProfile),
        bucket.createTlsContext());
  }

  private void checkTarget(BucketConnection connection, BucketLocation location) {
    for (MatchResult segment : FLEET_DIRECTORY.matcher(location.prefix()).results().toList()) {
      var parent =
          new BucketLocation(location.name(), location.prefix().substring(0, segment.start()));
      var rootRequest = new StoreRequest.Get(OwnershipStore.getKey(ShardId.ROOT));
      if (parent.equals(connection.getLocation())
          || connection.sendRequest(openTarget(connection, parent), rootRequest).result()
              instanceof StoreResult.Found) {
        throw new ParameterException(
            spec.commandLine(),
            "--to is %s, which holds objects of the fleet in %s; choose another prefix"
                .formatted(location, parent));
      }
    }
  }

  private void printProgress(Backup.Progress progress) {
    if (progress.expiryDelay().isPositive()) {
      output.printProgress(
          "Waiting %d s, until the commands of deleted cells can no longer be repeated."
              .formatted(progress.expiryDelay().toSeconds()));
    } else if (stopwatch.elapsed().compareTo(nextProgressTime) >= 0) {
      nextProgressTime = stopwatch.elapsed().plus(PROGRESS_INTERVAL);
      output.printProgress(
          "Copied %d of %d shards (%s of %s)."
              .formatted(
                  progress.copiedShardCount(),
                  progress.shardCount(),
                  Output.formatBytes(progress.copiedBytes()),
                  Output.formatBytes(progress.totalBytes())));
    }
  }
}
