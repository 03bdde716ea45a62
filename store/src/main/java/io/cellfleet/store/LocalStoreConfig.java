package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The start-up settings of a {@link LocalStore}.
 *
 * @param listenAddress port 0 selects a free port
 * @param dataDirectory null keeps objects in memory
 * @param upstream the S3 server that holds the objects instead of this process, or null
 * @param connectionBytesPerSecond the transfer rate of one connection, or 0 for no limit
 */
public record LocalStoreConfig(
    InetSocketAddress listenAddress,
    String bucket,
    @Nullable Path dataDirectory,
    @Nullable URI upstream,
    FaultSettings faults,
    LatencyDistribution latencyDistribution,
    long connectionBytesPerSecond) {
  public static final String DEFAULT_BUCKET = "cellfleet";

  public LocalStoreConfig {
    checkArgument(
        bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
        "Invalid bucket name '%s': expected 3 to 63 lowercase letters, digits, dots or hyphens",
        bucket);
    checkArgument(
        dataDirectory == null || upstream == null,
        "A store has either a data directory or an upstream, not both");
    checkArgument(
        upstream == null
            || (upstream.getHost() != null && upstream.toString().matches("https?://[^/]+/?")),
        "Invalid upstream '%s': expected http://HOST[:PORT] or https://HOST[:PORT]",
        upstream);
    checkArgument(
        connectionBytesPerSecond >= 0,
        "connectionBytesPerSecond=%s is negative",
        connectionBytesPerSecond);
  }

  /** Returns the settings of an in-memory store on a free loopback port, without latency. */
  public static LocalStoreConfig createDefault() {
    return new LocalStoreConfig(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        DEFAULT_BUCKET,
        null,
        null,
        FaultSettings.NONE,
        LatencyDistribution.UNIFORM,
        0);
  }

  public LocalStoreConfig withPort(int port) {
    return new LocalStoreConfig(
        new InetSocketAddress(listenAddress.getAddress(), port),
        bucket,
        dataDirectory,
        upstream,
        faults,
        latencyDistribution,
        connectionBytesPerSecond);
  }

  public LocalStoreConfig withDataDirectory(Path directory) {
    return copyWith(directory, upstream, faults);
  }

  public LocalStoreConfig withUpstream(URI url) {
    return copyWith(dataDirectory, url, faults);
  }

  public LocalStoreConfig withFaults(FaultSettings settings) {
    return copyWith(dataDirectory, upstream, settings);
  }

  private LocalStoreConfig copyWith(
      @Nullable Path directory, @Nullable URI url, FaultSettings settings) {
    return new LocalStoreConfig(
        listenAddress,
        bucket,
        directory,
        url,
        settings,
        latencyDistribution,
        connectionBytesPerSecond);
  }
}
