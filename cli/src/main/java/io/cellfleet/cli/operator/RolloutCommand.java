package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "rollout",
    description = {
      "Runs a restart command for each node, behind the rollout gate.",
      "Stops if a new node is not ready, runs the wrong version or raises the error rate."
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
      defaultValue = "3s",
      description = "How long to measure error rates before the first restart and after each one.")
  private Duration observationPeriod;

  @Option(
      names = "--max-error-increase",
      paramLabel = "PERCENT",
      defaultValue = "1",
      converter = PercentConverter.class,
      description =
          "By how many percentage points a new node's error rate may exceed the old version's.")
  private double maxErrorIncreasePercent;

  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description =
          "The program that restarts one node, and its arguments. It gets ROLLOUT_NODE_ID and"
              + " ROLLOUT_VERSION in its environment, and the node id for each argument that is {node}.")
  private List<String> command;

  @Override
  public void run() {
    if (maxUnavailable < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--max-unavailable is %d, expected at least 1".formatted(maxUnavailable));
    }
    for (String argument : command) {
      if (argument.contains(NodeRestart.NODE_PLACEHOLDER)
          && !argument.equals(NodeRestart.NODE_PLACEHOLDER)) {
        throw new ParameterException(
            spec.commandLine(),
            "{node} must be a whole argument, but is part of '%s'; in shell text, use \"$ROLLOUT_NODE_ID\""
                .formatted(argument));
      }
    }
    var settings =
        new Rollout.Settings(
            version,
            nodeIds,
            command,
            maxUnavailable,
            readyTimeout,
            gateTimeout,
            observationPeriod,
            maxErrorIncreasePercent);
    Rollout.Result result =
        new Rollout(settings, options.createClient(), output::printProgress).run();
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

  /** Parses a number from 0 to 100, with or without a percent sign. */
  static final class PercentConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (!text.matches("(100|\\d{1,2}(\\.\\d+)?|\\.\\d+)%?")) {
        throw new TypeConversionException("'%s' is not a percentage from 0 to 100".formatted(text));
      }
      return Double.valueOf(text.replace("%", ""));
    }
  }
}
