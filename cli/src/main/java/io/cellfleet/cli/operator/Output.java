package io.cellfleet.cli.operator;

import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} flag, and the output that depends on it. */
public final class Output {
  /** ASCII survives every encoding of stdout. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private static final List<String> BYTE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean json;

  /**
   * Prints {@code result} as one line of JSON if {@code --json} is set, and {@code text} otherwise.
   */
  public void printResult(Object result, String text) {
    command.commandLine().getOut().println(json ? formatJson(result) : text);
  }

  /** Prints a line that is no part of the JSON output: with {@code --json} it goes to stderr. */
  public void printProgress(String text) {
    (json ? command.commandLine().getErr() : command.commandLine().getOut()).println(text);
  }

  /** Returns whether a write to stdout has failed, as when {@code head} has exited. */
  public boolean isClosed() {
    return System.out.checkError();
  }

  public boolean isJson() {
    return json;
  }

  /** Quotes {@code text} if it has control characters, which a terminal would interpret. */
  public static String escapeText(String text) {
    return text.chars().anyMatch(Character::isISOControl) ? JSON.writeValueAsString(text) : text;
  }

  public static String formatJson(Object value) {
    return JSON.writeValueAsString(value);
  }

  public static String formatBytes(long bytes) {
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10;
    return exponent == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %s",
            Math.scalb((double) bytes, -10 * exponent),
            BYTE_UNITS.get(exponent));
  }
}
