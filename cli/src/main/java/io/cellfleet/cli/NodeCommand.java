package io.cellfleet.cli;

import com.google.errorprone.annotations.FormatMethod;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.server.FleetNodeFactory;
import io.cellfleet.server.NodeServer;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.app.Application;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.cellfleet.server.warmup.WarmUp;
import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node until a signal drains it. */
@Command(
    name = "node",
    description = {
      "Runs one node. SIGTERM drains it and exits within 40 s.",
      "A listener off loopback requires a bearer token: CELLFLEET_API_TOKEN for --listen,"
          + " CELLFLEET_ADMIN_TOKEN for --admin-listen."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NodeCommand implements Callable<Integer> {
  /** The rest of the heap holds requests, transfers, checkpoints and the collector's free space. */
  private static final int DEFAULT_HEAP_PERCENT = 40;

  private static final int MAX_HEAP_PERCENT = 70;

  /** Joining mostly waits for the store, so the warm-up continues meanwhile, up to this long. */
  private static final Duration MAX_WARM_UP_WHILE_JOINING = Duration.ofSeconds(2);

  /** Enough for store requests to overlap and to complete out of order, as real ones do. */
  private static final FaultSettings WARM_UP_STORE_LATENCY =
      new FaultSettings(0, 8, FaultSettings.NONE.writeRate(), FaultSettings.NONE.readRate());

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  enum ReadCheck {
    WITNESS,
    BUCKET
  }

  @Spec CommandSpec spec;

  @Option(
      names = "--bucket",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The bucket that holds the fleet's state.")
  String bucket;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "An S3-compatible server to use instead of AWS.")
  @Nullable URI endpoint;

  @Option(
      names = "--node-id",
      required = true,
      paramLabel = "ID",
      description = "This node's name, unique in the fleet.")
  String nodeId;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8080",
      description = "The address of the cell API.")
  InetSocketAddress cellAddress;

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8180",
      description = "The address for other nodes.")
  InetSocketAddress peerAddress;

  @Option(
      names = "--admin-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8280",
      description = "The address of the admin API.")
  InetSocketAddress adminAddress;

  @Option(
      names = "--advertise-host",
      paramLabel = "HOST",
      description =
          "The host that other nodes connect to. Default: the address of --peer-listen or, for a wildcard, this machine's only external address.")
  @Nullable String advertiseHost;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "The bound on resident cell state, such as 512MiB. Default: 40%% of the heap.")
  @Nullable Long memoryLimitBytes;

  @Option(
      names = "--app",
      paramLabel = "JAR",
      split = ",",
      description = "The JARs of the application. Default: the example cell types.",
      showDefaultValue = Visibility.NEVER)
  List<Path> applicationJars = new ArrayList<>();

  @Option(
      names = "--app-version",
      paramLabel = "LABEL",
      defaultValue = "unversioned",
      description = "The application's version. Drains prefer nodes that run the new one.")
  String appVersion;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      defaultValue = "default",
      description = "This node's availability zone.")
  String zone;

  @Option(
      names = "--shutdown-delay",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "The least time for which the node serves after SIGTERM makes /readyz fail.")
  Duration shutdownDelay;

  @Option(
      names = "--commit-interval",
      paramLabel = "DURATION",
      defaultValue = "2ms",
      description =
          "The least time between the PUTs of a shared log. Longer is cheaper and slower.")
  Duration commitInterval;

  // BUCKET makes reads independent of every clock. It is not the default because each read then
  // waits for the store; see journal/witness-reads.md.
  @Option(
      names = "--read-check",
      paramLabel = "witness|bucket",
      defaultValue = "witness",
      description =
          "What confirms that a read's node is still the owner. bucket relies on no clock and takes one store request.")
  ReadCheck readCheck;

  @Option(
      names = "--machine-id",
      paramLabel = "ID",
      description =
          "Equal for nodes that share a clock, which are never each other's witness. Default: the kernel's boot id.")
  @Nullable String machineId;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "1.5s",
      description =
          "How long to run sample requests on temporary state before joining. 0 disables the warm-up.")
  Duration warmUpDuration;

  @Option(names = "--shards-per-node", hidden = true)
  int shardsPerNode = Tuning.DEFAULT.shardsPerNode();

  @Option(names = "--max-shard-cells", hidden = true)
  int maxShardCells = Tuning.DEFAULT.maxShardCells();

  @Override
  public Integer call() throws IOException {
    Termination.haltOnFatalError();
    runNode(Termination.interceptSignals(), () -> {});
    return ExitCode.OK;
  }

  /** Runs the node until {@code signal}, and calls {@code joinHandler} when joining has ended. */
  void runNode(CompletableFuture<Void> signal, Runnable joinHandler) throws IOException {
    Logger log = LoggerFactory.getLogger(NodeCommand.class);
    var config =
        new ServerConfig(
            cellAddress,
            peerAddress,
            adminAddress,
            new BearerToken(System.getenv("CELLFLEET_API_TOKEN")),
            new BearerToken(System.getenv("CELLFLEET_ADMIN_TOKEN")),
            shutdownDelay,
            PauseDetector.DEFAULT_THRESHOLD);
    FleetNodeFactory factory = createNodeFactory();
    CompletableFuture<Void> joinTimer =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, warmUpDuration.toMillis(), TimeUnit.MILLISECONDS);
    try (WarmUp warmUp = startWarmUp(factory.application());
        NodeServer server = NodeServer.bind(config, factory)) {
      CompletableFuture.anyOf(joinTimer, warmUp.getCompletion(), signal).join();
      if (signal.isDone()) {
        return;
      }
      log.info(
          "Node {} is joining {}: listen={} adminListen={}",
          nodeId,
          bucket,
          server.getCellAddress(),
          server.getAdminAddress());
      CompletableFuture.anyOf(server.startNode(), signal).join();
      warmUp.close();
      joinHandler.run();
      signal.join();
      log.info("Node {} is shutting down", nodeId);
      server.stopGracefully();
    }
  }

  private WarmUp startWarmUp(Application application) {
    Duration timeout =
        warmUpDuration.isZero() ? Duration.ZERO : warmUpDuration.plus(MAX_WARM_UP_WHILE_JOINING);
    return WarmUp.start(application, NodeCommand::startTemporaryStore, timeout);
  }

  private static WarmUp.TemporaryStore startTemporaryStore(String bucketName) throws IOException {
    LocalStoreConfig defaults = LocalStoreConfig.createDefault();
    LocalStore store =
        LocalStore.start(
            new LocalStoreConfig(
                defaults.listenAddress(),
                bucketName,
                /* dataDirectory= */ null,
                /* upstream= */ null,
                WARM_UP_STORE_LATENCY,
                defaults.latencyDistribution(),
                defaults.connectionBytesPerSecond()));
    return new WarmUp.TemporaryStore(store.getEndpoint(), store);
  }

  private FleetNodeFactory createNodeFactory() throws IOException {
    checkOption(
        nodeId.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,252}"),
        "--node-id is '%s', expected 1 to 253 letters, digits, dots, hyphens or underscores, starting with a letter or digit",
        nodeId);
    String host = advertiseHost == null ? findAdvertiseHost() : advertiseHost;
    String machine = machineId == null ? findMachineId(host) : machineId;
    long memoryLimit = resolveMemoryLimit();
    Tuning tuning = createTuning();
    checkOption(
        commitInterval.toMillis() >= 1 && commitInterval.toMillis() <= 250,
        "--commit-interval is %d ms, expected 1 to 250 ms",
        commitInterval.toMillis());
    BucketLocation location = BucketLocation.parse(bucket);
    return new FleetNodeFactory(
        Application.load(applicationJars.isEmpty() ? List.of(findExamplesJar()) : applicationJars),
        loop -> new S3ObjectStore(loop, location, endpoint),
        port ->
            new NodeConfig(
                nodeId,
                host,
                port,
                /* cellUrl= */ "",
                machine,
                appVersion,
                zone,
                memoryLimit,
                commitInterval,
                readCheck == ReadCheck.WITNESS,
                tuning));
  }

  private String findAdvertiseHost() throws SocketException {
    if (!peerAddress.getAddress().isAnyLocalAddress()) {
      return peerAddress.getAddress().getHostAddress();
    }
    List<InetAddress> external =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
            .toList();
    List<InetAddress> ipv4 = external.stream().filter(Inet4Address.class::isInstance).toList();
    List<InetAddress> candidates = ipv4.isEmpty() ? external : ipv4;
    checkOption(
        candidates.size() == 1,
        "--advertise-host is required: --peer-listen is a wildcard, and this machine's external addresses are %s",
        candidates);
    // An IPv6 scope names an interface of this machine, and means nothing to another.
    return candidates.getFirst().getHostAddress().replaceFirst("%.*", "");
  }

  /** Containers on one machine have different addresses and the same boot id. */
  private String findMachineId(String host) throws IOException {
    if (advertiseHost == null && peerAddress.getAddress().isLoopbackAddress()) {
      return "";
    }
    return Files.exists(BOOT_ID) ? Files.readString(BOOT_ID).strip() : host;
  }

  private long resolveMemoryLimit() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (memoryLimitBytes == null) {
      return heapBytes / 100 * DEFAULT_HEAP_PERCENT;
    }
    checkOption(
        memoryLimitBytes >= 1 << 20,
        "--memory-limit is %d bytes, expected at least 1MiB",
        memoryLimitBytes);
    checkOption(
        memoryLimitBytes <= heapBytes / 100 * MAX_HEAP_PERCENT,
        "--memory-limit is %d MiB, expected at most %d%% of the %d MiB heap; lower it, or raise -Xmx in JAVA_OPTS",
        memoryLimitBytes >> 20,
        MAX_HEAP_PERCENT,
        heapBytes >> 20);
    return memoryLimitBytes;
  }

  private Tuning createTuning() {
    checkOption(shardsPerNode > 0, "--shards-per-node is %d, expected at least 1", shardsPerNode);
    checkOption(maxShardCells > 0, "--max-shard-cells is %d, expected at least 1", maxShardCells);
    Tuning defaults = Tuning.DEFAULT;
    return new Tuning(
        shardsPerNode,
        maxShardCells,
        defaults.maxShardBytes(),
        defaults.maxCellBytes(),
        defaults.blockBytes(),
        defaults.largeRecordBytes(),
        defaults.checkpointBytes(),
        defaults.checkpointInterval(),
        defaults.sharedLogBytesPerSecond());
  }

  private Path findExamplesJar() {
    String path = System.getProperty("cellfleet.examples", "");
    checkOption(!path.isEmpty(), "--app is required unless bin/cellfleet starts the node");
    return Path.of(path);
  }

  @FormatMethod
  private void checkOption(boolean valid, String format, Object... arguments) {
    if (!valid) {
      throw new ParameterException(spec.commandLine(), String.format(format, arguments));
    }
  }
}
