package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The values that cell code reads with {@code getConfig}. Immutable and thread-safe.
 *
 * <p>Invariant: no exception and no {@code toString} contains a value, because it can be a secret.
 */
public final class ApplicationConfig {
  public static final ApplicationConfig EMPTY = new ApplicationConfig(Map.of());

  private static final String VARIABLE_PREFIX = "CELLFLEET_APP_CONFIG_";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** By the name of the environment variable. An empty value counts as unset. */
  private final Map<String, String> values;

  private ApplicationConfig(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  /** Returns the values of the {@code CELLFLEET_APP_CONFIG_*} variables in {@code environment}. */
  public static ApplicationConfig readEnvironment(Map<String, String> environment) {
    Map<String, String> values = new HashMap<>();
    environment.forEach((variable, value) -> {
      if (variable.startsWith(VARIABLE_PREFIX)) {
        values.put(normalizeName(variable), value);
      }
    });
    return new ApplicationConfig(values);
  }

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Returns a copy in which {@code name} has {@code value}. */
  public ApplicationConfig withValue(String name, String value) {
    Map<String, String> copy = new HashMap<>(values);
    copy.put(getVariableName(name), value);
    return new ApplicationConfig(copy);
  }

  Optional<String> findValue(String name) {
    return Optional.ofNullable(values.get(getVariableName(name))).filter(value -> !value.isEmpty());
  }

  String getValue(String name) {
    return findValue(name)
        .orElseThrow(() ->
            new IllegalStateException(
                "Configuration value '%s' is not set. Start the node with --app-config %s=VALUE or %s, or call TestFleet.setConfig in a test"
                    .formatted(name, name, getVariableName(name))));
  }

  private static String getVariableName(String name) {
    checkArgument(
        isValidName(name),
        "The configuration name is '%s', expected 1 to 128 letters, digits, '.', '-' or '_', starting with a letter or digit",
        name);
    return VARIABLE_PREFIX + normalizeName(name);
  }

  private static String normalizeName(String name) {
    return Ascii.toUpperCase(name).replace('-', '_').replace('.', '_');
  }
}
