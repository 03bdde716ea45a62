package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.OperatingSystemMXBean;
import io.cellfleet.bench.network.RelayNetwork;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ports, command lines and JVM sizes of a local fleet. Immutable. */
public final class LaunchPlan {
  static final String INITIAL_APP_VERSION = "v1";

  private static final String HOST = "127.0.0.1";
  private static final int PORTS_PER_NODE = 3;
  private static final int ZONE_COUNT = 3;
  private static final long MIB = 1 << 20;

  /**
   * The rest of the machine's memory is for the nodes' native memory, the store and the harness.
   */
  private static final double NODE_HEAP_SHARE = 0.5;

  private final FleetOptions.Local options;
  private final int nodeCount;
  private final long memoryLimitBytes;
  private final long machineBytes;
  private final long nodeHeapBytes;
  private final Path logDirectory;
  private final String bucketPath;
  private final @Nullable WorkerdCluster workerd;

  /** {@code memoryFill} is the state per node divided by its memory limit, or 0 for the default. */
  public LaunchPlan(
      FleetOptions.Local options,
      int nodeCount,
      long stateBytes,
      double memoryFill,
      Path logDirectory) {
    this.options = options;
    this.nodeCount = nodeCount;
    this.logDirectory = logDirectory;
    workerd = options.workerdBinary() == null ? null : new WorkerdCluster(options.workerdBinary());
    long stateBytesPerNode = stateBytes / nodeCount;
    memoryLimitBytes =
        options.memoryLimitBytes() > 0 || memoryFill == 0
            ? options.memoryLimitBytes()
            : (long) (stateBytesPerNode / memoryFill);
    machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long sufficientHeapBytes =
        Math.max(
            // A node with its own cores has a machine's memory, and room for a stopped peer's
            // cells.
            2_048 * MIB * Math.max(1, options.nodeCoreCount()),
            Math.max(4 * stateBytesPerNode, 2 * memoryLimitBytes));
    nodeHeapBytes =
        Math.clamp(
            (long) (machineBytes * NODE_HEAP_SHARE / nodeCount), 256 * MIB, sufficientHeapBytes);
    // An upstream bucket outlives the run, so each run gets a prefix of its own.
    bucketPath = options.upstream() == null ? "cellfleet" : "cellfleet/bench-" + UUID.randomUUID();
  }

  /** Fails unless every port is free, so that the load cannot reach another program's server. */
  void requireFreePorts() throws IOException {
    requireFreePorts(options.basePort(), options.basePort() + PORTS_PER_NODE * nodeCount);
  }

  private void requireFreePorts(int firstPort, int lastPort) throws IOException {
    checkArgument(
        options.basePort() > 0 && lastPort <= 65_535,
        "base-port=%s gives ports outside 1..65535",
        options.basePort());
    for (int port = firstPort; port <= lastPort; port++) {
      try (var socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      } catch (IOException e) {
        throw new IOException(
            "Cannot use port %d of %d..%d; choose another --base-port"
                .formatted(port, options.basePort(), lastPort),
            e);
      }
    }
  }

  List<NodeAddress> getNodeAddresses() {
    return IntStream.range(0, nodeCount).mapToObj(this::getNodeAddress).toList();
  }

  /** Returns the address of a node that joins later, whose ports must be free. */
  NodeAddress allocateNodeAddress(int index) throws IOException {
    NodeAddress address = getNodeAddress(index);
    requireFreePorts(address.endpoint().getPort(), address.adminUrl().getPort());
    return address;
  }

  private NodeAddress getNodeAddress(int index) {
    int port = options.basePort() + 1 + PORTS_PER_NODE * index;
    return new NodeAddress(
        "node" + index,
        new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
        formatUrl(port + 2),
        workerd == null ? Target.CELLFLEET : Target.WORKERD,
        options.usesZones() ? "zone" + index % ZONE_COUNT : "");
  }

  private int getNodeIndex(NodeAddress node) {
    return (node.endpoint().getPort() - options.basePort()) / PORTS_PER_NODE;
  }

  StoreControl createStoreControl() {
    // An upstream server accepts only signed requests.
    return new StoreControl(
        formatUrl(options.basePort()), options.upstream() == null ? bucketPath : null);
  }

  Path getLogFile(String processName) {
    return logDirectory.resolve(processName + ".log");
  }

  /** Returns commands that build the nodes' checkouts, other than the one that is running. */
  List<ProcessBuilder> createBuildCommands() {
    return Stream.of(options.nodeLauncher(), options.deployLauncher())
        .distinct()
        .filter(launcher -> !launcher.equals(options.storeLauncher()))
        .map(LaunchPlan::createBuildCommand)
        .toList();
  }

  private static ProcessBuilder createBuildCommand(Path launcher) {
    var builder =
        new ProcessBuilder(launcher.toString(), "--version")
            .inheritIO()
            .redirectOutput(Redirect.DISCARD);
    builder.environment().remove("CELLFLEET_SKIP_BUILD");
    return builder;
  }

  @Nullable RelayNetwork createRelayNetwork() {
    return options.usesRelay() ? new RelayNetwork(options.basePort()) : null;
  }

  RelayNetwork.Node getRelayNode(NodeAddress node) {
    int port = node.endpoint().getPort();
    return new RelayNetwork.Node(
        node.nodeId(),
        RelayNetwork.getPrivateAddress(getNodeIndex(node)),
        port + 1,
        List.of(port, node.adminUrl().getPort()));
  }

  ProcessBuilder createStoreCommand() throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                options.storeLauncher().toString(),
                "store",
                "--listen=" + HOST + ":" + options.basePort()));
    command.addAll(options.storeArguments());
    if (options.upstream() != null) {
      command.add("--upstream=" + options.upstream());
    }
    // The default limit is that of the heap, which is too small for the objects of a sale.
    return createCommand("store", command, "-XX:MaxDirectMemorySize=" + machineBytes / 4 * 3);
  }

  ProcessBuilder createNodeCommand(NodeAddress node, String appVersion) throws IOException {
    if (workerd == null) {
      return createCellfleetCommand(node, appVersion);
    }
    var command = new ArrayList<>(workerd.prepareNode(node));
    command.addAll(options.nodeArguments());
    ProcessBuilder builder = createCommand(node.nodeId(), command, "");
    builder
        .environment()
        .putAll(workerd.createEnvironment(node, formatUrl(options.basePort()), bucketPath));
    return builder;
  }

  void deleteTemporaryFiles() throws IOException {
    if (workerd != null) {
      workerd.close();
    }
  }

  private ProcessBuilder createCellfleetCommand(NodeAddress node, String appVersion)
      throws IOException {
    int port = node.endpoint().getPort();
    String address = options.usesRelay() ? getRelayNode(node).address().getHostAddress() : HOST;
    Path launcher =
        appVersion.equals(INITIAL_APP_VERSION) ? options.nodeLauncher() : options.deployLauncher();
    var command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "node",
                "--bucket=s3://" + bucketPath,
                "--endpoint=http://" + address + ":" + options.basePort(),
                "--node-id=" + node.nodeId(),
                "--listen=" + (options.usesRelay() ? RelayNetwork.HOST_NAME : HOST) + ":" + port,
                "--peer-listen=" + address + ":" + (port + 1),
                "--admin-listen=" + address + ":" + node.adminUrl().getPort(),
                "--app-version=" + appVersion));
    if (memoryLimitBytes > 0) {
      command.add("--memory-limit=" + Math.ceilDiv(memoryLimitBytes, MIB) + "MiB");
    }
    if (options.usesRelay()) {
      command.add("--advertise-host=" + RelayNetwork.HOST_NAME);
    }
    if (options.usesZones()) {
      command.add("--zone=" + node.zone());
    }
    command.addAll(options.nodeArguments());
    // Each JVM would otherwise size its compiler, collector and I/O threads for the whole machine.
    int processorCount = Math.max(2, Runtime.getRuntime().availableProcessors() / nodeCount);
    if (options.nodeCoreCount() > 0) {
      processorCount = options.nodeCoreCount();
      int firstCore = getNodeIndex(node) * processorCount;
      command.addAll(
          0, List.of("taskset", "--cpu-list", firstCore + "-" + (firstCore + processorCount - 1)));
    }
    ProcessBuilder builder =
        createCommand(
            node.nodeId(),
            command,
            "-Xmx%dm -XX:ActiveProcessorCount=%d %s"
                .formatted(nodeHeapBytes / MIB, processorCount, options.nodeJavaOptions()));
    if (options.usesRelay()) {
      Path hostsFile = logDirectory.resolve(node.nodeId() + ".hosts");
      Files.writeString(hostsFile, address + " " + RelayNetwork.HOST_NAME + "\n");
      // Unlike JAVA_OPTS, this variable can hold a path with spaces.
      builder
          .environment()
          .merge("JDK_JAVA_OPTIONS", " \"-Djdk.net.hosts.file=" + hostsFile + "\"", String::concat);
    }
    return builder;
  }

  private ProcessBuilder createCommand(String processName, List<String> command, String javaOptions)
      throws IOException {
    Files.createDirectories(logDirectory);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(processName).toFile()));
    Map<String, String> environment = builder.environment();
    environment.put("JAVA_OPTS", javaOptions);
    // The child then ends with this process, even after SIGKILL.
    environment.put("CELLFLEET_EXIT_ON_STDIN_EOF", "1");
    // The benchmark's bucket is new, whichever fleet the tokens in this environment belong to.
    environment.put("CELLFLEET_IGNORE_FLEET_ID", "true");
    if (options.upstream() == null) {
      environment.keySet().removeIf(name -> name.startsWith("AWS_"));
      environment.put("AWS_ACCESS_KEY_ID", processName);
      environment.put("AWS_SECRET_ACCESS_KEY", "unused");
    }
    environment.putIfAbsent("AWS_REGION", "us-east-1");
    environment.putIfAbsent("AWS_EC2_METADATA_DISABLED", "true");
    return builder;
  }

  private static URI formatUrl(int port) {
    return URI.create("http://" + HOST + ":" + port);
  }
}
