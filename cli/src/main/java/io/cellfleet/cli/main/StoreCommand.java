package io.cellfleet.cli.main;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.cellfleet.cli.Termination;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.converter.ByteSizeConverter;
import io.cellfleet.cli.converter.DurationConverter;
import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LatencyDistribution;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import io.cellfleet.store.Partitions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** Runs the local store until the process gets a termination signal. */
@Command(
    name = "store",
    description = "Runs a local S3-compatible store with injected latency, throttling and faults.")
@SuppressWarnings("NullAway.Init") // picocli sets the options.
final class StoreCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8380",
      description = "Address of the S3 API and the control routes.")
  private InetSocketAddress listenAddress;

  @Option(
      names = "--bucket",
      paramLabel = "NAME",
      defaultValue = LocalStoreConfig.DEFAULT_BUCKET,
      description = "Bucket to create.")
  private String bucket;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Sync objects to this directory instead of keeping them in memory.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--latency",
      paramLabel = "MIN..MAX",
      defaultValue = "20ms..150ms",
      converter = LatencyRangeConverter.class,
      description = "Latency of each request, as a range or one duration.")
  private LatencyRange latency;

  @Option(
      names = "--latency-distribution",
      paramLabel = "NAME",
      defaultValue = "uniform",
      description = "uniform, lognormal, correlated, or s3, which grows with size.")
  private LatencyDistribution latencyDistribution;

  @Option(
      names = "--write-rate",
      paramLabel = "N",
      defaultValue = "3500",
      description = "PUTs, LISTs and deleted keys per second before 503 SlowDown.")
  private double writeRate;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      defaultValue = "5500",
      description = "GET and HEAD requests per second before 503 SlowDown.")
  private double readRate;

  @Option(
      names = "--connection-bandwidth",
      paramLabel = "SIZE",
      defaultValue = "0",
      converter = BandwidthConverter.class,
      description = "Bytes per second of one connection, such as 90MiB; 0 is unlimited.")
  private long connectionBytesPerSecond;

  @Option(
      names = "--upstream",
      paramLabel = "URL",
      description = "Inject the faults in front of this S3 server, which must have the bucket.")
  private @Nullable URI upstream;

  @Option(
      names = "--partitions",
      paramLabel = "URL",
      split = ",",
      converter = AdminUrlConverter.class,
      description = "All store processes that together hold the bucket, this one included.")
  private @Nullable List<URI> partitionUrls;

  @Option(
      names = "--partition-index",
      paramLabel = "INDEX",
      description = "This process's index in --partitions, from 0.")
  private @Nullable Integer partitionIndex;

  @Override
  public Integer call() throws IOException {
    FaultSettings faults =
        new FaultSettings(latency.minimumMs(), latency.maximumMs(), writeRate, readRate);
    LocalStoreConfig config =
        new LocalStoreConfig(
            listenAddress,
            bucket,
            dataDirectory,
            upstream,
            faults,
            latencyDistribution,
            connectionBytesPerSecond);
    checkArgument(
        (partitionUrls == null) == (partitionIndex == null),
        "--partitions and --partition-index need each other");
    Partitions partitions =
        partitionUrls == null
            ? null
            : new Partitions(partitionUrls, requireNonNull(partitionIndex));
    CompletableFuture<Void> signal = Termination.interceptSignals();
    try (LocalStore store = LocalStore.start(config, partitions)) {
      Logger logger = LoggerFactory.getLogger(StoreCommand.class);
      logger.info("Serving s3://{} at {}", bucket, store.getEndpoint());
      if (!listenAddress.getAddress().isLoopbackAddress()) {
        logger.warn("The store has no authentication; keep {} on a trusted network", listenAddress);
      }
      signal.join();
    }
    return ExitCode.OK;
  }

  record LatencyRange(double minimumMs, double maximumMs) {}

  /** Parses {@code 20ms..150ms}, {@code 5ms} or {@code 0}. */
  static final class LatencyRangeConverter implements ITypeConverter<LatencyRange> {
    @Override
    public LatencyRange convert(String text) {
      String[] bounds = text.split("\\.\\.", 2);
      return new LatencyRange(parseMillis(bounds[0]), parseMillis(bounds[bounds.length - 1]));
    }

    private static double parseMillis(String text) {
      return text.equals("0") ? 0 : new DurationConverter().convert(text).toNanos() / 1e6;
    }
  }

  /** Parses {@code 90MiB} or {@code 90MiB/s}. */
  static final class BandwidthConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return new ByteSizeConverter().convert(text.replaceFirst("/s$", ""));
    }
  }
}
