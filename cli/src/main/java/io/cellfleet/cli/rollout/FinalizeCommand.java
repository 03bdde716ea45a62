package io.cellfleet.cli.rollout;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.ClusterVersionView;
import io.cellfleet.cli.operator.FleetOptions;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.Output;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "finalize",
    description = {
      "Finalizes the cluster version now, even if nodes postpone that. This enables the features that need the new storage format.",
      "Afterwards, the fleet cannot return to the previous release of cellfleet. Fails while a node runs that release."
    })
public final class FinalizeCommand implements Runnable {
  private static final Duration UPGRADE_TIMEOUT = Duration.ofMinutes(10);

  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Option(
      names = "--no-wait",
      description =
          "Exit before every shard is upgraded. Until then, a shard lacks those features.")
  private boolean noWait;

  @Override
  public void run() {
    FleetReader reader = options.createClient();
    ClusterVersionView result = reader.finalizeClusterVersion();
    if (!noWait) {
      result = waitForUpgradedShards(reader, result);
    }
    output.printResult(result, result.formatText());
  }

  /**
   * A finalization's result shows the formats in the bucket, and a later view whether each owner
   * has learned of its writes. The bucket is read again only once the nodes report no shard of
   * format 1.
   */
  private static ClusterVersionView waitForUpgradedShards(
      FleetReader reader, ClusterVersionView firstResult) {
    Stopwatch elapsed = Stopwatch.createStarted();
    ClusterVersionView result = firstResult;
    while (true) {
      FleetView fleet = reader.getFleet();
      long unreachableCount = fleet.nodes().stream().filter(node -> !node.isReachable()).count();
      boolean areOwnersUpgraded = fleet.countFormat1Shards() == 0 && unreachableCount == 0;
      if (areOwnersUpgraded && !result.awaitsShardUpgrade()) {
        return result;
      }
      if (elapsed.elapsed().compareTo(UPGRADE_TIMEOUT) > 0) {
        throw new CommandException(
            "the cluster version is finalized, but after %d minutes not every shard is upgraded: the nodes own %d of those, and %d nodes are unreachable"
                .formatted(
                    UPGRADE_TIMEOUT.toMinutes(), fleet.countFormat1Shards(), unreachableCount));
      }
      Uninterruptibles.sleepUninterruptibly(Rollout.POLL_INTERVAL);
      if (areOwnersUpgraded) {
        result = reader.finalizeClusterVersion();
      }
    }
  }
}
