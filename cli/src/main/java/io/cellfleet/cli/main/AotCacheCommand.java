package io.cellfleet.cli.main;

import io.cellfleet.cli.node.NodeCommand;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/**
 * The training run from which the launcher creates the AOT cache: a node warms up, joins an
 * in-memory bucket and shuts down.
 */
@Command(
    name = "aot-cache",
    description = "Creates the AOT cache, with which nodes start faster. A build does so too.")
final class AotCacheCommand implements Callable<Integer> {
  private static final String TRAINING_DURATION = "8s";

  @Override
  public Integer call() throws IOException {
    // These come first in the SDK's chains, so it consults no real source of credentials.
    System.setProperty("aws.accessKeyId", "unused");
    System.setProperty("aws.secretAccessKey", "unused");
    System.setProperty("aws.region", "us-east-1");
    try (LocalStore store = LocalStore.start(LocalStoreConfig.createDefault())) {
      CommandLine.ParseResult parsed =
          Main.createCommandLine(Map.of())
              .parseArgs(
                  "node",
                  "--bucket=s3://" + LocalStoreConfig.DEFAULT_BUCKET,
                  "--endpoint=" + store.getEndpoint(),
                  "--node-id=training",
                  "--listen=127.0.0.1:0",
                  "--peer-listen=127.0.0.1:0",
                  "--admin-listen=127.0.0.1:0",
                  "--memory-limit=16MiB",
                  "--shutdown-delay=0",
                  "--warm-up=" + TRAINING_DURATION);
      NodeCommand node = parsed.asCommandLineList().getLast().getCommand();
      var signal = new CompletableFuture<Void>();
      node.runNode(signal, () -> signal.complete(null));
    }
    return ExitCode.OK;
  }
}
