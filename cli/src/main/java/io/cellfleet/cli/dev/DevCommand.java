package io.cellfleet.cli.dev;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.Termination;
import io.cellfleet.cli.node.AppConfigOptions;
import io.cellfleet.cli.token.KeyDirectory;
import io.cellfleet.server.token.TokenSigner;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    description = {
      "Runs a local store and a fleet of nodes on this machine.",
      "State survives a restart. Ctrl-C drains the nodes and then stops the store."
    })
public final class DevCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      description = "The number of node processes. Default: 3, or 1 with --watch.",
      showDefaultValue = Visibility.NEVER)
  private @Nullable Integer nodeCount;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "Node i serves cells on PORT+i, peers on PORT+100+i and the admin API on PORT+200+i."
              + " The store listens on PORT+300, and the example shop on PORT+301.")
  private int basePort = 8080;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The directory for the bucket and the logs.")
  private Path dataDirectory = Path.of(".cellfleet", "dev");

  @Option(
      names = "--app",
      paramLabel = "JAR",
      split = ",",
      description = "The JARs of the application. Default: the example cell types.",
      showDefaultValue = Visibility.NEVER)
  private List<Path> applicationJars = new ArrayList<>();

  @Mixin private final AppConfigOptions appConfig = new AppConfigOptions();

  @Option(
      names = "--watch",
      description =
          "Serves each new build of --app and keeps the cells' state. It runs one node, on a store without added latency.")
  private boolean watchesBuilds;

  @Option(
      names = "--cors-origins",
      paramLabel = "URL",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "The origins whose pages may call the fleet, such as http://localhost:5173.")
  private List<String> corsOrigins = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Reports a malformed flag before any process starts.
    var _ = appConfig.createConfig(System.getenv());
    for (Path jar : applicationJars) {
      if (!Files.exists(jar)) {
        throw new CommandException("--app %s does not exist".formatted(jar));
      }
    }
    DevPorts ports =
        new DevPorts(
            basePort, requireNonNullElse(nodeCount, watchesBuilds ? 1 : DEFAULT_NODE_COUNT));
    if (watchesBuilds && applicationJars.isEmpty()) {
      throw new CommandException("--watch requires --app");
    }
    if (watchesBuilds && ports.nodeCount() != 1) {
      throw new CommandException("--nodes is %d, expected 1 with --watch".formatted(nodeCount));
    }
    ports.checkAvailability();
    Path logDirectory = dataDirectory.resolve("logs");
    Files.createDirectories(logDirectory);
    try (FileChannel lockFile = FileChannel.open(dataDirectory.resolve("lock"), CREATE, WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new CommandException(
            "--data-dir %s is in use by another 'cellfleet dev'".formatted(dataDirectory));
      }
      runFleet(ports, logDirectory);
    }
    return ExitCode.OK;
  }

  private void runFleet(DevPorts ports, Path logDirectory)
      throws IOException, InterruptedException {
    CompletableFuture<Void> stopSignal = Termination.interceptSignals();
    System.out.printf("Starting the fleet. Data: %s, logs: %s%n", dataDirectory, logDirectory);
    var keys = new KeyDirectory(dataDirectory.resolve("keys"));
    TokenSigner signer = keys.loadOrCreateKey();
    DevFleet fleet =
        new DevFleet(
            ports, dataDirectory.resolve("store"), logDirectory, watchesBuilds, stopSignal);
    try (ShopServer _ = servesShop() ? new ShopServer(ports, signer) : null) {
      fleet.startNodes(listNodeArguments(ports, keys));
      if (!stopSignal.isDone()) {
        System.out.printf(
            "%n%s%n%nTry it:%n%s%nThe fleet is ready. Press Ctrl-C to stop it.%n",
            fleet.formatProcessTable(),
            formatExample(ports).indent(2)
                + (servesShop() ? "\nA live shop page: " + ports.getShopUrl() + "\n" : ""));
        fleet.monitorProcesses();
      }
      System.out.println("Stopping the fleet.");
    } finally {
      fleet.stopProcesses();
    }
  }

  /** The shop needs the example cell types, and nodes that accept the key of this fleet. */
  private boolean servesShop() {
    return applicationJars.isEmpty() && usesOwnKey();
  }

  private static boolean usesOwnKey() {
    return Strings.isNullOrEmpty(System.getenv("CELLFLEET_JWKS_FILE"));
  }

  private List<String> listNodeArguments(DevPorts ports, KeyDirectory keys) {
    List<String> arguments = new ArrayList<>(appConfig.listArguments());
    applicationJars.forEach(jar -> arguments.add("--app=" + jar));
    if (usesOwnKey()) {
      arguments.add("--jwks-file=" + keys.getKeySetFile());
    }
    List<String> origins = new ArrayList<>(corsOrigins);
    if (servesShop()) {
      origins.addAll(ShopServer.listOrigins(ports));
    }
    origins.forEach(origin -> arguments.add("--cors-origins=" + origin));
    if (watchesBuilds) {
      arguments.add("--watch-snapshot-dir=" + dataDirectory.resolve("jar-snapshots"));
    }
    return arguments;
  }

  /** Returns commands that write through the first node and read through the last. */
  private String formatExample(DevPorts ports) {
    String curl =
        Strings.isNullOrEmpty(System.getenv("CELLFLEET_API_TOKEN"))
            ? "curl"
            : "curl -H \"Authorization: Bearer $CELLFLEET_API_TOKEN\"";
    String command =
        applicationJars.isEmpty()
            ? "cart/alice/addItem -d '{\"sku\": \"tea\", \"quantity\": 2}'"
            : "TYPE/ID/COMMAND -d '{}'";
    String query = applicationJars.isEmpty() ? "cart/alice/listItems" : "TYPE/ID/QUERY";
    return "%s %s/v1/cells/%s\n%s %s/v1/cells/%s"
        .formatted(
            curl,
            ports.getCellUrl(0),
            command,
            curl,
            ports.getCellUrl(ports.nodeCount() - 1),
            query);
  }
}
