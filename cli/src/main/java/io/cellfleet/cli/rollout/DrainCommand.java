package io.cellfleet.cli.rollout;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.cli.operator.OperatorOptions;
import io.cellfleet.cli.operator.Output;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "drain",
    description = {
      "Moves every cell off a node, and waits until it owns none.",
      "The node goes on forwarding requests. It owns cells again only after a restart."
    })
public final class DrainCommand implements Runnable {
  /** The output of {@code --json}. */
  record DrainResult(long durationMs, JsonNode node) {}

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      converter = AdminUrlConverter.class,
      defaultValue = OperatorOptions.DEFAULT_ADMIN_ADDRESS,
      description = "The node's admin address or URL.")
  private URI adminUrl;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "45s",
      description = "How long to wait. The drain continues after a timeout.")
  private Duration timeout;

  @Mixin private OperatorOptions options;
  @Mixin private Output output;

  @Override
  public void run() {
    AdminClient client = options.createClients(List.of(adminUrl), timeout).getFirst();
    Stopwatch stopwatch = Stopwatch.createStarted();
    JsonNode node = client.drainNode();
    long durationMs = stopwatch.elapsed().toMillis();
    output.printResult(
        new DrainResult(durationMs, node),
        "Drained %s in %d ms. It forwards requests until it is stopped."
            .formatted(node.path("nodeId").asString(), durationMs));
  }
}
