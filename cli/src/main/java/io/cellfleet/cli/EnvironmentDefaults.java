package io.cellfleet.cli;

import com.google.common.base.Strings;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Reads the default of {@code --some-flag} from {@code CELLFLEET_SOME_FLAG}, unless it is empty.
 */
public record EnvironmentDefaults(Map<String, String> environment)
    implements IDefaultValueProvider {
  private static final Pattern VARIABLE_REFERENCE = Pattern.compile("\\$\\{[^}]*}");

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    // CELLFLEET_VERSION is a common name for an image tag, and must not be parsed as --version.
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    // picocli would interpolate a reference before checkExpanded can report it, and reads $$ as $.
    String value = environment.getOrDefault(getVariableName(option), "");
    return Strings.emptyToNull(
        isToken(option) ? value.replace("$", "$$") : value.replace("${", "$${"));
  }

  /**
   * Refuses a default such as {@code shop-${STAGE}}. systemd, Docker and Kubernetes pass that text
   * unexpanded, and as a bucket's prefix it would start an empty fleet.
   */
  public void checkExpanded(ParseResult parseResult) {
    for (CommandLine command : parseResult.asCommandLineList()) {
      ParseResult parsed = command.getParseResult();
      for (OptionSpec option : command.getCommandSpec().options()) {
        Matcher reference = VARIABLE_REFERENCE.matcher(Strings.nullToEmpty(defaultValue(option)));
        if (!parsed.hasMatchedOption(option) && !isToken(option) && reference.find()) {
          throw new ParameterException(
              command,
              "%s contains %s, which cellfleet does not expand; replace it with its value"
                  .formatted(getVariableName(option), reference.group()));
        }
      }
    }
  }

  /** A node takes its tokens literally, and an error message must not print a part of one. */
  private static boolean isToken(OptionSpec option) {
    return option.longestName().endsWith("-token");
  }

  static String getVariableName(OptionSpec option) {
    String flagName = option.longestName().replaceFirst("^-+", "");
    return "CELLFLEET_" + flagName.replace('-', '_').toUpperCase(Locale.ROOT);
  }
}
