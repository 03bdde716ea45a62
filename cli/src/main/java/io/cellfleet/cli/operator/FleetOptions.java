package io.cellfleet.cli.operator;

import io.cellfleet.cli.converter.AdminUrlConverter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the commands that read the whole fleet through any of its nodes. */
public final class FleetOptions {
  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      split = ",",
      hideParamSyntax = true,
      converter = AdminUrlConverter.class,
      defaultValue = OperatorOptions.DEFAULT_ADMIN_ADDRESS,
      description =
          "The admin address or URL of any node. Further ones, after commas, are fallbacks.")
  private List<URI> adminUrls;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "How long to wait for each response.")
  private Duration timeout;

  @Mixin private OperatorOptions options;

  public FleetReader createClient() {
    return new FleetReader(options.createClients(adminUrls, timeout));
  }
}
