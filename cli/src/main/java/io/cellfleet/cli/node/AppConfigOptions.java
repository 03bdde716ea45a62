package io.cellfleet.cli.node;

import io.cellfleet.executor.ApplicationConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The flag that sets configuration values for cell code. */
public final class AppConfigOptions extends OptionGroup {
  /** Not a map, because picocli's error for a malformed entry would print it. */
  @Option(
      names = "--app-config",
      paramLabel = "NAME=VALUE",
      description =
          "A value for getConfig in cell code. Repeat it for more. Put a secret in the variable CELLFLEET_APP_CONFIG_NAME instead.",
      showDefaultValue = Visibility.NEVER)
  private List<String> assignments = new ArrayList<>();

  /** Returns the values in {@code environment}, overridden by those of the flags. */
  public ApplicationConfig createConfig(Map<String, String> environment) {
    ApplicationConfig config = ApplicationConfig.readEnvironment(environment);
    for (int index = 0; index < assignments.size(); index++) {
      String[] parts = assignments.get(index).split("=", 2);
      checkOption(
          parts.length == 2 && ApplicationConfig.isValidName(parts[0]),
          "--app-config number %d is malformed, expected NAME=VALUE with a NAME of letters, digits, '.', '-' or '_'",
          index + 1);
      config = config.withValue(parts[0], parts[1]);
    }
    return config;
  }

  /** Returns the flags for a child process, which inherits the environment. */
  public List<String> listArguments() {
    return assignments.stream().map(assignment -> "--app-config=" + assignment).toList();
  }
}
