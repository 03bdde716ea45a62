package io.cellfleet.cli;

import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an error as one line on stderr. The stack trace is logged at debug level only. */
public final class ErrorReporter {
  private ErrorReporter() {}

  public static int reportUsageError(ParameterException error, String[] unusedArguments) {
    PrintWriter stderr = error.getCommandLine().getErr();
    String name = error.getCommandLine().getCommandSpec().qualifiedName();
    stderr.printf(
        "%s: %s (%ssee '%s --help')%n", name, error.getMessage(), describeVariable(error), name);
    UnmatchedArgumentException.printSuggestions(error, stderr);
    return ExitCode.USAGE;
  }

  public static int reportFailure(
      Exception failure, CommandLine command, ParseResult unusedResult) {
    LoggerFactory.getLogger(ErrorReporter.class).debug("The command failed", failure);
    command
        .getErr()
        .printf("%s: %s%n", command.getCommandSpec().qualifiedName(), describeFailure(failure));
    return ExitCode.SOFTWARE;
  }

  /** Joins the distinct messages of {@code failure} and its causes. */
  public static String describeFailure(Throwable failure) {
    StringBuilder description = new StringBuilder();
    for (Throwable exception : Throwables.getCausalChain(failure)) {
      String message = getOwnMessage(exception);
      if (description.indexOf(message) < 0) {
        description.append(description.isEmpty() ? "" : ": ").append(message);
      }
    }
    return description.toString().replaceAll("\\s*\\R\\s*", " ");
  }

  /** Names the environment variable of the invalid option, if it is set. */
  private static String describeVariable(ParameterException error) {
    return error.getArgSpec() instanceof OptionSpec option
            && error.getCommandLine().getDefaultValueProvider()
                instanceof EnvironmentDefaults defaults
            && defaults.defaultValue(option) != null
        ? EnvironmentDefaults.getVariableName(option) + " is set; "
        : "";
  }

  private static String getOwnMessage(Throwable exception) {
    String message = exception.getMessage();
    Throwable cause = exception.getCause();
    String typeName = exception.getClass().getSimpleName();
    if (message == null) {
      return cause == null ? typeName : "";
    }
    if (cause != null && message.equals(cause.toString())) {
      return "";
    }
    // The message of NoSuchFileException and its siblings is only the path.
    return exception instanceof FileSystemException ? typeName + ": " + message : message;
  }
}
