package io.cellfleet.cli.bench;

import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.check.HistoryChecker;
import io.cellfleet.bench.history.Json;
import io.cellfleet.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies a recorded history. */
@Command(name = "check", description = "Verifies a recorded history against the five promises.")
public final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A history directory, or the output directory of a bench run.")
  Path directory;

  @Option(names = "--json", description = "Print the verdict as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path nested = directory.resolve("history");
    CheckResult result =
        HistoryChecker.checkHistory(Files.isDirectory(nested) ? nested : directory, _ -> {});
    if (result.operationCount() == 0) {
      throw new CommandException("history " + directory + " has no operation");
    }
    spec.commandLine()
        .getOut()
        .println(
            json
                ? Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(result)
                : result.formatText().stripTrailing());
    return result.isValid() ? 0 : 1;
  }
}
