package io.cellfleet.cli.node;

import static java.util.Objects.requireNonNull;

import io.cellfleet.cli.converter.ByteSizeConverter;
import io.cellfleet.cli.operator.TrustOptions;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ApplicationClassPath;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.server.FleetNodeFactory;
import io.cellfleet.server.s3.AwsSettings;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that select a node's bucket, application and core settings. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NodeOptions extends OptionGroup {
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

  @Mixin TrustOptions trust;

  @Option(
      names = "--node-id",
      required = true,
      paramLabel = "ID",
      description = "This node's name, unique in the fleet.")
  String nodeId;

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
      description =
          "The application's version. Drains prefer nodes that run the new one. Default: a hash of the JARs, including those in their Class-Path.")
  @Nullable String appVersion;

  @Option(
      names = "--record-schema",
      paramLabel = "VERSION",
      description =
          "If this node has the app version VERSION, records its schema without comparing it with the stored one. Renamed fields then read as empty.")
  @Nullable String uncheckedVersion;

  @Option(
      names = "--replaces",
      paramLabel = "PATH",
      split = ",",
      description =
          "Abandons stored members that the application lacks, as @Replaces does. After a rollback, this ends the error newer_state, which prints each PATH.",
      showDefaultValue = Visibility.NEVER)
  List<String> replacedPaths = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      defaultValue = "default",
      description = "This node's availability zone.")
  String zone;

  @Option(
      names = "--commit-interval",
      paramLabel = "DURATION",
      defaultValue = "2.7ms",
      description =
          "The least time between the segments of a shared log. Longer is cheaper and slower.")
  Duration commitInterval;

  @Option(
      names = "--postpone-finalization",
      description =
          "Keeps a rollback to the previous release of cellfleet possible, until this node stops or 'cellfleet finalize' runs.")
  boolean postponesFinalization;

  /** For {@code dev} and {@code bench}, whose nodes inherit tokens but have their own bucket. */
  @Option(names = "--ignore-fleet-id", hidden = true)
  boolean ignoresFleetId;

  @Option(names = "--shards-per-node", hidden = true)
  int shardsPerNode = Tuning.DEFAULT.shardsPerNode();

  @Option(names = "--max-shard-cells", hidden = true)
  int maxShardCells = Tuning.DEFAULT.maxShardCells();

  FleetNodeFactory createNodeFactory(ListenerOptions listeners) throws IOException {
    checkOption(
        nodeId.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,252}"),
        "--node-id is '%s', expected 1 to 253 letters, digits, dots, hyphens or underscores, starting with a letter or digit",
        nodeId);
    String host = listeners.resolvePeerHost();
    String cellHost = listeners.resolveCellHost();
    if (!ignoresFleetId) {
      listeners.checkFleetId(System.getenv());
    }
    MemoryPlan memoryPlan = createMemoryPlan();
    Tuning tuning = createTuning();
    checkOption(
        commitInterval.toMillis() >= 1 && commitInterval.toMillis() <= 250,
        "--commit-interval is %d ms, expected 1 to 250 ms",
        commitInterval.toMillis());
    BucketLocation location = BucketLocation.parse(bucket);
    SslContextBuilder tls = trust.createBucketTlsContext();
    String version = resolveAppVersion();
    Application application =
        Application.load(applicationJars.isEmpty() ? List.of(findExamplesJar()) : applicationJars);
    checkOption(
        version.equals(resolveAppVersion()),
        "--app %s changed while it was loaded; start the node again",
        applicationJars);
    ApplicationSchema schema = describeSchema(application, version);
    return new FleetNodeFactory(
        application,
        memoryPlan,
        loop -> new S3ObjectStore(loop, location, endpoint, AwsSettings.DEFAULT, tls),
        ports ->
            new NodeConfig(
                nodeId,
                host,
                ports.peerPort(),
                ports.formatCellUrl(cellHost),
                version,
                schema,
                zone,
                memoryPlan.getCellBytes(),
                commitInterval,
                tuning,
                postponesFinalization),
        ignoresFleetId ? FleetTokens.NONE : FleetTokens.readEnvironment(System.getenv()));
  }

  ApplicationSchema describeSchema(Application application, String version) {
    if (applicationJars.isEmpty()) {
      checkOption(replacedPaths.isEmpty(), "--replaces requires --app");
      return ApplicationSchema.getDefaultInstance();
    }
    ApplicationSchema schema = application.describeSchema();
    for (String path : replacedPaths) {
      checkOption(
          schema.getMembersList().stream().noneMatch(member -> member.getPath().equals(path)),
          "--replaces %s names a member that this application version still has",
          path);
    }
    return schema.toBuilder()
        .addAllReplacedPaths(replacedPaths)
        .setAppVersion(version)
        .setUnchecked(version.equals(uncheckedVersion))
        .build();
  }

  /** Nodes with different JARs must differ in version, or a new method gets 404 during a deploy. */
  String resolveAppVersion() throws IOException {
    if (appVersion != null) {
      return appVersion;
    }
    if (applicationJars.isEmpty()) {
      return "examples";
    }
    return ApplicationClassPath.resolveJars(applicationJars).computeHash().substring(0, 12);
  }

  private MemoryPlan createMemoryPlan() {
    if (memoryLimitBytes == null) {
      return ProcessMemory.createDefaultPlan();
    }
    checkOption(
        memoryLimitBytes >= 1 << 20,
        "--memory-limit is %d bytes, expected at least 1MiB",
        memoryLimitBytes);
    MemoryPlan plan = ProcessMemory.createPlan(memoryLimitBytes);
    try {
      plan.checkCapacity();
    } catch (IllegalArgumentException overflow) {
      throw createUsageError(requireNonNull(overflow.getMessage()));
    }
    return plan;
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
        defaults.sharedLogBytesPerSecond(),
        defaults.hotShardRequestRate(),
        defaults.maxSmallFleetSize(),
        defaults.minBacklogBytes(),
        defaults.messageLimits());
  }

  private Path findExamplesJar() {
    String path = System.getProperty("cellfleet.examples", "");
    checkOption(!path.isEmpty(), "--app is required unless bin/cellfleet starts the node");
    return Path.of(path);
  }
}
