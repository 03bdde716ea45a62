package io.cellfleet.simulator.scale;

import io.cellfleet.core.base.config.Tuning;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The parameters of a run. They do not change once the command line is parsed. */
final class ScaleOptions {
  /** The request rate per node for which {@link Tuning#DEFAULT} applies unchanged. */
  static final int FULL_REQUEST_RATE = 500;

  @Option(names = "--nodes", description = "The initial number of nodes.")
  int nodeCount = 60;

  @Option(
      names = "--rate",
      description =
          "Requests/s per initial node, half of them writes. The byte thresholds of shared logs, checkpoints and key files are scaled by RATE/500, so that the fleet writes to the store as often as at 500.")
  int requestRate = 20;

  @Option(names = "--cells", description = "Cells per initial node.")
  int cellsPerNode = 100;

  @Option(
      names = "--max-unavailable",
      description = "The number of nodes that drain or restart at once.")
  int maxUnavailable = 1;

  @Option(names = "--deploy-nodes", description = "A deploy ends after this many nodes.")
  int deployNodeCount = Integer.MAX_VALUE;

  @Option(
      names = "--checkpoint-seconds",
      description =
          "The checkpoint interval before its scaling, so that a small fleet can have that of a large one.")
  long checkpointSeconds = Tuning.DEFAULT.checkpointInterval().toSeconds();

  @Option(names = "--steady-seconds", description = "The simulated duration of the steady phase.")
  int steadySeconds = 60;

  @Option(
      names = "--timeout-seconds",
      description = "The simulated time after which a wait fails its phase.")
  int timeoutSeconds = 1_200;

  @Option(
      names = "--history-days",
      description = "Start with the retired leases and seals of this many daily deploys.")
  int historyDays;

  @Option(names = "--retain-changes", description = "Turn the history of the change feed on.")
  boolean retainsChanges;

  @Option(
      names = "--shard-depth",
      description = "Start with 2^DEPTH released shards, which saves the time of their splits.",
      paramLabel = "DEPTH")
  int shardDepth;

  @Option(
      names = "--quiet-seconds",
      description =
          "A phase ends after this long without a move. The default is longer than the balancer waits after a drain.")
  int quietSeconds = 20;

  @Option(
      names = "--throttled-writes",
      description = "The store's writes/s from the phase throttle on.")
  int throttledWriteRate = 500;

  @Option(
      names = "--throttled-reads",
      description = "The store's reads/s from the phase throttle on.")
  int throttledReadRate = 1_000;

  @Option(
      names = "--store-percent",
      description =
          "The store admits this share of 3,500 writes and 5,500 reads per second, so that a small fleet meets the limits of a large one.")
  int storePercent = 100;

  @Option(
      names = "--message-micros",
      description =
          "A node's time for each peer message that it sends or serves, and for each 1,000 bytes of one. A new connection takes 24 times as long.")
  int messageMicros;

  @Option(names = "--seed", description = "Determines every event of the run.")
  long seed;

  long memoryLimitBytes = 1L << 30;

  Tuning buildTuning() {
    Tuning defaults = Tuning.DEFAULT;
    return new Tuning(
        defaults.shardsPerNode(),
        defaults.maxShardCells(),
        defaults.maxShardBytes(),
        defaults.maxCellBytes(),
        defaults.blockBytes() / FULL_REQUEST_RATE * requestRate,
        defaults.largeRecordBytes(),
        defaults.checkpointBytes() * requestRate / FULL_REQUEST_RATE,
        Duration.ofSeconds(checkpointSeconds),
        defaults.sharedLogBytesPerSecond() * requestRate / FULL_REQUEST_RATE,
        defaults.hotShardRequestRate(),
        defaults.maxSmallFleetSize(),
        defaults.minBacklogBytes(),
        defaults.messageLimits());
  }
}
