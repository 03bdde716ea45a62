package io.cellfleet.cli.main;

import io.cellfleet.cli.EnvironmentDefaults;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.Termination;
import io.cellfleet.cli.backup.BackupCommand;
import io.cellfleet.cli.backup.RestoreCommand;
import io.cellfleet.cli.bench.BenchCommand;
import io.cellfleet.cli.bench.CheckCommand;
import io.cellfleet.cli.bench.ReportCommand;
import io.cellfleet.cli.bench.SeedCommand;
import io.cellfleet.cli.bulk.CallCommand;
import io.cellfleet.cli.bulk.ImportCommand;
import io.cellfleet.cli.converter.DurationConverter;
import io.cellfleet.cli.converter.SocketAddressConverter;
import io.cellfleet.cli.dev.DevCommand;
import io.cellfleet.cli.inspection.ChangesCommand;
import io.cellfleet.cli.inspection.DoctorCommand;
import io.cellfleet.cli.inspection.ExportCommand;
import io.cellfleet.cli.inspection.HistoryCommand;
import io.cellfleet.cli.inspection.InitCommand;
import io.cellfleet.cli.inspection.InspectCommand;
import io.cellfleet.cli.inspection.SettingsCommand;
import io.cellfleet.cli.inspection.TasksCommand;
import io.cellfleet.cli.node.NodeCommand;
import io.cellfleet.cli.pending.PendingCommand;
import io.cellfleet.cli.repair.AcceptLossCommand;
import io.cellfleet.cli.rollout.DrainCommand;
import io.cellfleet.cli.rollout.FinalizeCommand;
import io.cellfleet.cli.rollout.RolloutCommand;
import io.cellfleet.cli.rollout.StatusCommand;
import io.cellfleet.cli.token.TokenCommand;
import io.cellfleet.server.eventloop.HostResolver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/**
 * The root command. The exit code is 0 on success, 1 on failure and 2 on a usage error.
 *
 * <p>A subcommand inherits {@code --help}, the {@code CELLFLEET_*} defaults and the conversion of
 * durations and addresses, and any exception becomes a one-line error. One that must shut down in
 * order waits for {@code Termination.interceptSignals()}.
 */
@Command(
    name = "cellfleet",
    description = "Runs small stateful programs (cells) on a fleet of nodes and an S3 bucket.",
    footer = "%nEvery flag can be set in the environment: --node-id is CELLFLEET_NODE_ID.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    versionProvider = Main.ManifestVersion.class)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DevCommand.class,
          InitCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          DrainCommand.class,
          RolloutCommand.class,
          FinalizeCommand.class,
          InspectCommand.class,
          DoctorCommand.class,
          AcceptLossCommand.class,
          SettingsCommand.class,
          PendingCommand.class,
          TasksCommand.class,
          HistoryCommand.class,
          ChangesCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          CallCommand.class,
          TokenCommand.class,
          StoreCommand.class,
          BenchCommand.class,
          CheckCommand.class,
          ReportCommand.class,
          SeedCommand.class,
          AotCacheCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    HostResolver.shortenJdkCache();
    Termination.runAndExit(() -> runCommand(arguments));
  }

  private static int runCommand(String[] arguments) {
    Optional<String> inputProblem =
        ProcessChecks.findUndecodableInput(List.of(arguments), System.getenv());
    if (inputProblem.isPresent()) {
      System.err.println("cellfleet: " + inputProblem.get());
      return ExitCode.USAGE;
    }
    int exitCode =
        createCommandLine(System.getenv(), selectSubcommands(arguments)).execute(arguments);
    if (exitCode == ExitCode.OK && ProcessChecks.isOutputIncomplete()) {
      System.err.println("cellfleet: cannot write to stdout, so the output is incomplete");
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  /** picocli inspects every subcommand by reflection, which would delay a node's start by 0.2 s. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    return arguments.length > 0 && arguments[0].equals("node")
        ? List.of(NodeCommand.class)
        : SUBCOMMANDS;
  }

  public static CommandLine createCommandLine(Map<String, String> environment) {
    return createCommandLine(environment, SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(
      Map<String, String> environment, List<Class<?>> subcommands) {
    var commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    var defaults = new EnvironmentDefaults(environment);
    return commandLine
        .registerConverter(Duration.class, new DurationConverter())
        .registerConverter(InetSocketAddress.class, new SocketAddressConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setDefaultValueProvider(defaults)
        .setExecutionStrategy(parseResult -> {
          Integer helpExitCode = CommandLine.executeHelpRequest(parseResult);
          if (helpExitCode != null) {
            return helpExitCode;
          }
          defaults.checkExpanded(parseResult);
          return new CommandLine.RunLast().execute(parseResult);
        })
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(ErrorReporter::reportFailure);
  }

  static final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"cellfleet " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
