package io.cellfleet.server.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.net.URI;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * The network address of a bucket.
 *
 * @param bucketPath the URL path that precedes keys; empty with virtual-hosted addressing
 */
record S3Endpoint(boolean tls, String host, int port, String bucketPath) {
  /**
   * Returns {@code explicitUrl}, or else the URL in the variables that the AWS SDKs read, if any.
   */
  static @Nullable URI selectUrl(@Nullable URI explicitUrl, Map<String, String> environment) {
    if (explicitUrl != null
        || Boolean.parseBoolean(environment.get("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"))) {
      return explicitUrl;
    }
    return Stream.of("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(url -> !url.isEmpty())
        .findFirst()
        .map(URI::create)
        .orElse(null);
  }

  /** Addresses a bucket on AWS. */
  static S3Endpoint createForAws(String bucketName, Region region) {
    String serviceHost = "s3." + region.id() + "." + PartitionMetadata.of(region).dnsSuffix();
    // S3's wildcard certificate covers one label, so a name with dots needs path-style addressing.
    return bucketName.contains(".")
        ? new S3Endpoint(true, serviceHost, 443, "/" + bucketName)
        : new S3Endpoint(true, bucketName + "." + serviceHost, 443, "");
  }

  /** Addresses a bucket on the server at {@code url}, path-style. */
  static S3Endpoint createForUrl(String bucketName, URI url) {
    boolean tls = "https".equalsIgnoreCase(url.getScheme());
    checkArgument(
        (tls || "http".equalsIgnoreCase(url.getScheme())) && url.getHost() != null,
        "Invalid endpoint '%s': expected http://HOST[:PORT] or https://HOST[:PORT]",
        url);
    // The server would read the appended bucketName as the start of each key.
    checkArgument(
        !Splitter.on('/').splitToList(url.getPath()).contains(bucketName),
        "Invalid endpoint '%s': the endpoint's path contains the bucket's name '%s'; name the bucket and its prefix only in the s3:// URL",
        url,
        bucketName);
    return new S3Endpoint(
        tls,
        url.getHost(),
        url.getPort() < 0 ? getDefaultPort(tls) : url.getPort(),
        CharMatcher.is('/').trimTrailingFrom(url.getRawPath()) + "/" + bucketName);
  }

  String formatHostHeader() {
    return port == getDefaultPort(tls) ? host : host + ":" + port;
  }

  private static int getDefaultPort(boolean tls) {
    return tls ? 443 : 80;
  }
}
