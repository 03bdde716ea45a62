package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the fleet runs. */
public sealed interface FleetOptions {
  /** Returns the {@code bin/cellfleet} that started this process. */
  static Path findOwnLauncher() {
    return Path.of(System.getProperty("cellfleet.launcher", "bin/cellfleet"));
  }

  /**
   * A store and nodes that the harness starts on loopback.
   *
   * @param nodeLauncher may belong to another checkout than {@code storeLauncher}
   * @param deployLauncher starts the nodes that have been deployed, and may likewise differ
   * @param basePort the store's port; each node takes three of the following ones
   * @param memoryLimitBytes 0 derives it from the workload
   * @param workerdBinary runs as every node instead of {@code nodeLauncher}, unless it is null
   * @param nodeCoreCount each node is pinned to this many cores of its own, unless it is 0
   * @param usesRelay all connections pass a relay that can hold or delay them
   * @param usesZones the nodes are assigned to three zones in turn
   */
  record Local(
      Path storeLauncher,
      Path nodeLauncher,
      Path deployLauncher,
      int basePort,
      List<String> storeArguments,
      @Nullable URI upstream,
      long memoryLimitBytes,
      String nodeJavaOptions,
      List<String> nodeArguments,
      @Nullable Path workerdBinary,
      int nodeCoreCount,
      boolean usesRelay,
      boolean usesZones)
      implements FleetOptions {
    public Local withNodeArgument(String argument) {
      return new Local(
          storeLauncher,
          nodeLauncher,
          deployLauncher,
          basePort,
          storeArguments,
          upstream,
          memoryLimitBytes,
          nodeJavaOptions,
          Stream.concat(nodeArguments.stream(), Stream.of(argument)).toList(),
          workerdBinary,
          nodeCoreCount,
          usesRelay,
          usesZones);
    }

    public Local withNetwork(boolean usesRelay, boolean usesZones) {
      return new Local(
          storeLauncher,
          nodeLauncher,
          deployLauncher,
          basePort,
          storeArguments,
          upstream,
          memoryLimitBytes,
          nodeJavaOptions,
          nodeArguments,
          workerdBinary,
          nodeCoreCount,
          usesRelay,
          usesZones);
    }
  }

  /**
   * A fleet that others start. The two lists name the same nodes in the same order.
   *
   * @param coordinatorUrl where partition 0 listens, or null with one generator
   */
  record Remote(
      List<URI> nodeUrls, List<URI> adminUrls, @Nullable URI storeUrl, @Nullable URI coordinatorUrl)
      implements FleetOptions {
    public Remote {
      checkArgument(
          nodeUrls.size() == adminUrls.size(),
          "Got %s node URLs and %s admin URLs, expected one of each per node",
          nodeUrls.size(),
          adminUrls.size());
      checkArgument(
          coordinatorUrl == null || coordinatorUrl.getPort() > 0,
          "coordinator=%s has no port",
          coordinatorUrl);
      checkArgument(
          Set.copyOf(nodeUrls).size() == nodeUrls.size(), "The node URLs have a duplicate");
      for (URI url : nodeUrls) {
        checkArgument(
            "http".equalsIgnoreCase(url.getScheme()) && url.getPort() > 0,
            "Node URL %s must have the form http://HOST:PORT",
            url);
      }
    }
  }
}
