package io.cellfleet.cli;

import io.cellfleet.cli.main.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of a command that ran in the test's JVM. */
record CommandResult(int exitCode, String stdout, String stderr) {
  static CommandResult runCommand(String... arguments) {
    return runCommand(Map.of(), arguments);
  }

  static CommandResult runCommand(Map<String, String> environment, String... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitCode =
        Main.createCommandLine(environment)
            .setOut(new PrintWriter(stdout))
            .setErr(new PrintWriter(stderr))
            .execute(arguments);
    return new CommandResult(exitCode, stdout.toString(), stderr.toString());
  }

  static CommandResult runRollout(
      Map<String, String> environment, List<String> restartCommand, String... flags) {
    return runCommand(
        environment,
        Stream.of(
                List.of("rollout", "--json", "--record-dir=target/rollout-records"),
                List.of(flags),
                List.of("--"),
                restartCommand)
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  JsonNode parseJson() {
    return JsonMapper.shared().readTree(stdout);
  }
}
