package io.cellfleet.cli.node;

import com.google.errorprone.annotations.FormatMethod;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Flags that a command includes as a picocli mixin, and that are validated after parsing. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class OptionGroup {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @FormatMethod
  final void checkOption(boolean valid, String format, Object... arguments) {
    if (!valid) {
      throw createUsageError(String.format(format, arguments));
    }
  }

  final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
