package io.cellfleet.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.fleet.Target;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.converter.ByteSizeConverter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of {@code bench} that describe a local or a remote fleet. */
final class BenchFleetOptions {
  private static final int DENSE_CORE_COUNT = 8;
  private static final long SALE_MEMORY_LIMIT_BYTES = 2L << 30;
  private static final List<String> LOCAL_FLEET_OPTIONS =
      List.of(
          "--target",
          "--workerd-binary",
          "--memory-limit",
          "--memory-fill",
          "--node-java-opts",
          "--node-arg",
          "--launcher",
          "--deploy-launcher",
          "--node-cores",
          "--base-port",
          "--latency",
          "--latency-distribution",
          "--write-rate",
          "--read-rate",
          "--store-arg",
          "--upstream");

  private static final List<String> CELLFLEET_NODE_OPTIONS =
      List.of(
          "--memory-limit",
          "--memory-fill",
          "--node-java-opts",
          "--launcher",
          "--deploy-launcher",
          "--node-cores");

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--target",
      paramLabel = "NAME",
      description = "The runtime of the nodes: cellfleet or workerd.")
  Target target = Target.CELLFLEET;

  @Option(
      names = "--workerd-binary",
      paramLabel = "PATH",
      description = "The executable for --target workerd.")
  @Nullable Path workerdBinary;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Each node's --memory-limit.")
  @Nullable Long memoryLimitBytes;

  @Option(
      names = "--node-java-opts",
      paramLabel = "OPTIONS",
      description = "Appended to each node's JAVA_OPTS.")
  String nodeJavaOptions = "";

  @Option(
      names = "--node-arg",
      paramLabel = "ARGUMENT",
      description = "A further argument for each node. Repeatable.")
  List<String> nodeArguments = new ArrayList<>();

  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "Start the nodes with the bin/cellfleet of another checkout.")
  @Nullable Path nodeLauncher;

  @Option(
      names = "--deploy-launcher",
      paramLabel = "PATH",
      description = "The bin/cellfleet that a deploy switches the nodes to. --launcher by default.")
  @Nullable Path deployLauncher;

  @Option(
      names = "--node-cores",
      paramLabel = "COUNT",
      description =
          "Pin each node to this many cores of its own. 8 for dense and sale-three, otherwise 0, which pins none.")
  @Nullable Integer nodeCoreCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The store's port. Each node takes three of the following ones.")
  int basePort = 10_000;

  @Option(names = "--latency", paramLabel = "MIN..MAX", description = "The store's latency.")
  String storeLatency = "20ms..150ms";

  @Option(
      names = "--latency-distribution",
      paramLabel = "NAME",
      description = "The store's latency distribution.")
  String storeLatencyDistribution = "uniform";

  @Option(
      names = "--store-arg",
      paramLabel = "ARGUMENT",
      description = "A further argument for the store. Repeatable.")
  List<String> storeArguments = new ArrayList<>();

  @Option(
      names = "--upstream",
      paramLabel = "URL",
      converter = AdminUrlConverter.class,
      description = "An S3 server behind the store. It needs a bucket named cellfleet.")
  @Nullable URI upstream;

  @Option(
      names = "--node-urls",
      paramLabel = "URL",
      split = ",",
      converter = AdminUrlConverter.class,
      description = "The cell APIs of a running fleet; no process is started.")
  List<URI> nodeUrls = new ArrayList<>();

  @Option(
      names = "--admin-urls",
      paramLabel = "URL",
      split = ",",
      converter = AdminUrlConverter.class,
      description = "Its admin APIs, in the same order.")
  List<URI> adminUrls = new ArrayList<>();

  @Option(
      names = "--store-url",
      paramLabel = "URL",
      converter = AdminUrlConverter.class,
      description = "Its `cellfleet store`, for counters and faults.")
  @Nullable URI storeUrl;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      converter = AdminUrlConverter.class,
      description = "Where partition 0 listens for the other generators.")
  @Nullable URI coordinatorUrl;

  FleetOptions createOptions(Workload workload) {
    return nodeUrls.isEmpty() ? createLocalOptions(workload) : createRemoteOptions();
  }

  private FleetOptions createLocalOptions(Workload workload) {
    checkArgument(
        adminUrls.isEmpty() && storeUrl == null && coordinatorUrl == null,
        "--admin-urls, --store-url and --coordinator need --node-urls");
    if (target == Target.WORKERD) {
      rejectOptions(CELLFLEET_NODE_OPTIONS, "--target workerd");
      checkArgument(workerdBinary != null, "--target workerd needs --workerd-binary");
      checkArgument(
          Files.isRegularFile(workerdBinary) && Files.isExecutable(workerdBinary),
          "--workerd-binary=%s is not an executable file",
          workerdBinary);
    }
    Path launcher = FleetOptions.findOwnLauncher();
    var arguments =
        new ArrayList<>(
            List.of(
                "--latency=" + storeLatency,
                "--latency-distribution=" + storeLatencyDistribution,
                "--write-rate=" + workload.storeWriteRate(),
                "--read-rate=" + workload.storeReadRate()));
    arguments.addAll(storeArguments);
    int coreCount =
        requireNonNullElse(
            nodeCoreCount,
            workload.name().equals("dense") || workload.name().equals("sale-three")
                ? DENSE_CORE_COUNT
                : 0);
    int maxCoreCount = Runtime.getRuntime().availableProcessors() / workload.nodeCount();
    checkArgument(
        coreCount >= 0 && coreCount <= maxCoreCount,
        "--node-cores=%s, expected 0 to %s for %s nodes on this machine",
        coreCount,
        maxCoreCount,
        workload.nodeCount());
    Path initialLauncher = requireNonNullElse(nodeLauncher, launcher);
    return new FleetOptions.Local(
        launcher,
        initialLauncher,
        requireNonNullElse(deployLauncher, initialLauncher),
        basePort,
        arguments,
        upstream,
        requireNonNullElse(memoryLimitBytes, workload.isSale() ? SALE_MEMORY_LIMIT_BYTES : 0L),
        nodeJavaOptions,
        nodeArguments,
        target == Target.WORKERD ? workerdBinary : null,
        coreCount,
        /* usesRelay= */ false,
        /* usesZones= */ false);
  }

  private FleetOptions createRemoteOptions() {
    rejectOptions(LOCAL_FLEET_OPTIONS, "--node-urls");
    return new FleetOptions.Remote(nodeUrls, adminUrls, storeUrl, coordinatorUrl);
  }

  private void rejectOptions(List<String> options, String conflictingOption) {
    for (String option : options) {
      checkArgument(
          !spec.commandLine().getParseResult().hasMatchedOption(option),
          "%s has no effect with %s",
          option,
          conflictingOption);
    }
  }
}
