package io.cellfleet.cli.inspection;

import com.google.common.collect.Range;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.TrustOptions;
import io.cellfleet.core.operations.backup.CopyIdentity;
import io.cellfleet.server.s3.BucketLocation;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that read the bucket directly. */
public final class BucketOptions {
  @Option(
      names = "--bucket",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description =
          "The fleet's bucket. Credentials and region come from the standard AWS variables.")
  private String bucket;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The nodes' --endpoint, if they have one.")
  private @Nullable URI endpoint;

  @Mixin private TrustOptions trust;

  /** The backup that the first read has found. Later reads must find the same one. */
  private @Nullable CopyIdentity copyIdentity;

  /** Returns the options for a bucket that other flags name. */
  public static BucketOptions of(String bucket, @Nullable URI endpoint, TrustOptions trust) {
    var options = new BucketOptions();
    options.bucket = bucket;
    options.endpoint = endpoint;
    options.trust = trust;
    return options;
  }

  public BucketConnection openConnection() {
    return new BucketConnection(BucketLocation.parse(bucket), endpoint, createTlsContext());
  }

  /**
   * Passes the readable cells in {@code hashes} to {@code handler}, and then fails if any is not.
   */
  void scanCells(Range<Long> hashes, CellScanner.RangeHandler handler) {
    try (BucketConnection connection = openConnection()) {
      var scanner = new CellScanner(connection, verifyCopy(connection), handler);
      if (scanner.isBucketUninitialized()) {
        throw new CommandException(
            "%s holds no fleet; check the prefix in --bucket".formatted(connection.getLocation()));
      }
      SortedMap<String, String> damage = scanner.scanCells(hashes);
      if (!damage.isEmpty()) {
        throw new CommandException(
            "cannot read the cells in %d damaged objects, which 'cellfleet doctor' lists; key=%s %s"
                .formatted(damage.size(), damage.firstKey(), damage.get(damage.firstKey())));
      }
    }
  }

  /** Fails if the bucket is an incomplete backup, or has been replaced since the first call. */
  public CopyIdentity verifyCopy(BucketConnection connection) {
    if (copyIdentity == null) {
      copyIdentity = connection.readCopyIdentity();
    } else {
      connection.callBucket(copyIdentity::checkUnchanged);
    }
    return copyIdentity;
  }

  public TrustOptions getTrust() {
    return trust;
  }

  public @Nullable URI getEndpoint() {
    return endpoint;
  }

  public SslContextBuilder createTlsContext() {
    return trust.createBucketTlsContext();
  }
}
