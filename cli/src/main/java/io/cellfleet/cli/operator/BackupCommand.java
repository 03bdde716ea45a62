package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.converter.ByteSizeConverter;
import io.cellfleet.core.backup.Backup;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.server.s3.BucketLocation;
import java.net.URI;
import java.time.Duration;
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
      "Writes a consistent copy of a running or stopped fleet to an empty prefix.",
      "Nodes that start on the copy form an independent fleet."
    })
public final class BackupCommand implements Runnable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  /** The output of {@code --json}. */
  record BackupResult(String target, int shardCount, long copiedBytes, long durationMs) {}

  @Spec private CommandSpec spec;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The empty prefix that receives the copy.")
  private String target;

  @Option(
      names = "--to-endpoint",
      paramLabel = "URL",
      description = "The endpoint of --to (default: --endpoint).")
  private @Nullable URI targetEndpoint;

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
      checkTarget(connection.getLocation(), location);
      ObjectStore targetStore =
          connection.openStore(
              location,
              targetEndpoint == null ? bucket.getEndpoint() : targetEndpoint,
              bucket.createTlsContext());
      output.printProgress(
          "Determining a consistent state of %s.".formatted(connection.getLocation()));
      Backup.Progress result =
          connection.copyFleet(targetStore, location, maxBytesPerSecond, this::printProgress);
      long durationMs = stopwatch.elapsed().toMillis();
      output.printResult(
          new BackupResult(
              location.toString(), result.shardCount(), result.copiedBytes(), durationMs),
          "Backed up %d shards (%s) to %s in %d ms."
              .formatted(
                  result.shardCount(),
                  Output.formatBytes(result.copiedBytes()),
                  location,
                  durationMs));
    }
  }

  /** Nodes list these prefixes, and would take the objects of a copy for their own. */
  private void checkTarget(BucketLocation source, BucketLocation location) {
    if (location
        .toString()
        .matches(
            Pattern.quote(source.toString())
                + "/(layers|leases|logs|members|probes|records|shards|sweeps)(/.*)?")) {
      throw new ParameterException(
          spec.commandLine(),
          "--to is %s, which holds objects of the fleet in %s; choose another prefix"
              .formatted(location, source));
    }
  }

  private void printProgress(Backup.Progress progress) {
    if (stopwatch.elapsed().compareTo(nextProgressTime) >= 0) {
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
