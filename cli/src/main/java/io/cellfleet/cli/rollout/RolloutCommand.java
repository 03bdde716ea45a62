package io.cellfleet.cli.rollout;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.FleetOptions;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.Output;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "rollout",
    description = {
      "Runs a restart command for each node, behind the rollout gate.",
      "Stops if a new node is not ready, runs the wrong version or has a method that regresses."
          + " Run it again to resume: it skips the nodes that run --to-version."
    },
    showEndOfOptionsDelimiterInUsageHelp = true)
public final class RolloutCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Option(
      names = "--to-version",
      required = true,
      paramLabel = "LABEL",
      description = "The --app-version that each node must run after its restart.")
  private String version;

  @Option(
      names = "--node-ids",
      paramLabel = "ID",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "The nodes to restart, which may include stopped ones. Default: all that are running.")
  private List<String> nodeIds = new ArrayList<>();

  @Option(
      names = "--max-unavailable",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "How many nodes restart at once.")
  private int maxUnavailable;

  @Option(
      names = "--ready-timeout",
      paramLabel = "DURATION",
      defaultValue = "3m",
      description =
          "The limit on the time from the start of a restart command until the node is ready.")
  private Duration readyTimeout;

  @Option(
      names = "--gate-timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long the gate may stay closed.")
  private Duration gateTimeout;

  @Option(
      names = "--observe",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "How long the gate must report a regression before the rollout stops.")
  private Duration observationPeriod;

  @Option(
      names = "--allow-regressions",
      description = "Go on although a method fails, rejects or is slow more often than before.")
  private boolean allowRegressions;

  @Option(
      names = "--allow-downtime",
      description = "Restart the last ready node too, as a fleet of one node requires.")
  private boolean allowDowntime;

  @Option(
      names = "--rollback",
      description =
          "If the rollout stops, return to the previous version. COMMAND must start ROLLOUT_VERSION.")
  private boolean rollback;

  @Option(
      names = "--surge",
      paramLabel = "COUNT",
      defaultValue = "0",
      description =
          "Start each node's successor under a new id before stopping it, up to COUNT ahead. COMMAND must follow ROLLOUT_ACTION.")
  private int surgeCount;

  @Option(
      names = "--record-dir",
      paramLabel = "DIRECTORY",
      defaultValue = "${sys:user.home}/.cache/cellfleet",
      description = "Holds the rollout's record while no --admin node can store it in the bucket.")
  private Path recordDirectory;

  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description =
          "The program that restarts one node, and its arguments. It gets ROLLOUT_ACTION, ROLLOUT_NODE_ID and"
              + " ROLLOUT_VERSION in its environment, and the node id for each argument that is {node}.")
  private List<String> command;

  @Override
  public void run() {
    if (maxUnavailable < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--max-unavailable is %d, expected at least 1".formatted(maxUnavailable));
    }
    if (surgeCount < 0) {
      throw new ParameterException(
          spec.commandLine(), "--surge is %d, expected at least 0".formatted(surgeCount));
    }
    for (String argument : command) {
      if (argument.contains(RolloutAction.NODE_PLACEHOLDER)
          && !argument.equals(RolloutAction.NODE_PLACEHOLDER)) {
        throw new ParameterException(
            spec.commandLine(),
            "{node} must be a whole argument, but is part of '%s'; in shell text, use \"$ROLLOUT_NODE_ID\""
                .formatted(argument));
      }
    }
    var settings =
        new RolloutSettings(
            version,
            nodeIds,
            command,
            maxUnavailable,
            readyTimeout,
            gateTimeout,
            observationPeriod,
            surgeCount,
            allowRegressions,
            allowDowntime);
    FleetReader client = options.createClient();
    FleetView fleet = client.getFleet();
    var keeper = new RecordKeeper(client, recordDirectory, command, output::printProgress);
    RolloutRecord record =
        keeper.takeOverRecord(
            fleet, previous -> RecordPlanner.createRecord(settings, fleet, previous));
    var rollout = new Rollout(settings, record, fleet, client, keeper, output::printProgress);
    Rollout.Result result = rollout.run();
    if (rollback && result.stopReason() != null && !keeper.isSuperseded()) {
      output.printProgress("Stopped: " + result.stopReason());
      result =
          result.appendToStopReason(
              new Rollback(settings, client, keeper, output::printProgress)
                  .revertRollout(rollout.getRecord(), rollout.getLatestFleet()));
    }
    output.printResult(
        result,
        "Restarted %d nodes in %d s. Skipped: %d. Remaining: %d."
            .formatted(
                result.restarted().size(),
                result.durationMs() / 1_000,
                result.skipped().size(),
                result.remaining().size()));
    if (result.stopReason() != null) {
      throw new CommandException("stopped: " + result.stopReason());
    }
  }
}
