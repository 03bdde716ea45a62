package io.cellfleet.cli.rollout;

import io.cellfleet.cli.operator.ClusterVersionView;
import io.cellfleet.cli.operator.FleetOptions;
import io.cellfleet.cli.operator.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "finalize",
    description = {
      "Finalizes the cluster version now, even if nodes postpone that. This enables the features that need the new storage format.",
      "Afterwards, the fleet cannot return to the previous release of cellfleet. Fails while a node runs that release."
    })
public final class FinalizeCommand implements Runnable {
  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Override
  public void run() {
    ClusterVersionView result = options.createClient().finalizeClusterVersion();
    output.printResult(result, result.formatText());
  }
}
