package io.cellfleet.cli;

import com.google.common.base.Strings;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Reads the default of {@code --some-flag} from {@code CELLFLEET_SOME_FLAG}, unless it is empty.
 */
public record EnvironmentDefaults(Map<String, String> environment)
    implements IDefaultValueProvider {
  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    // CELLFLEET_VERSION is a common name for an image tag, and must not be parsed as --version.
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    return Strings.emptyToNull(environment.get(getVariableName(option)));
  }

  static String getVariableName(OptionSpec option) {
    String flagName = option.longestName().replaceFirst("^-+", "");
    return "CELLFLEET_" + flagName.replace('-', '_').toUpperCase(Locale.ROOT);
  }
}
