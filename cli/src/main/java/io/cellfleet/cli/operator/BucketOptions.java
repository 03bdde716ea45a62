package io.cellfleet.cli.operator;

import io.cellfleet.server.s3.BucketLocation;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that read the bucket directly. */
final class BucketOptions {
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

  BucketConnection openConnection() {
    return new BucketConnection(BucketLocation.parse(bucket), endpoint, createTlsContext());
  }

  @Nullable URI getEndpoint() {
    return endpoint;
  }

  SslContextBuilder createTlsContext() {
    SslContextBuilder tls = SslContextBuilder.forClient();
    trust.loadTrustManagers().ifPresent(tls::trustManager);
    return tls;
  }
}
