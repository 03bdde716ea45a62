package io.cellfleet.cli;

import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an error as one line on stderr. The stack trace is logged at debug level only. */
public final class ErrorReporter {
  /** An option's name, and then the value that shares its argument, if there is one. */
  private static final Pattern OPTION =
      Pattern.compile("(-[a-zA-Z]|--?[a-z][a-z_-]*)([=:\\s].*)?", Pattern.DOTALL);

  private static final Pattern COMMAND_NAME = Pattern.compile("[a-z-]+");

  private ErrorReporter() {}

  public static int reportUsageError(ParameterException error, String[] arguments) {
    PrintWriter stderr = error.getCommandLine().getErr();
    String name = error.getCommandLine().getCommandSpec().qualifiedName();
    stderr.printf(
        "%s: %s (%ssee '%s --help')%n",
        name, describeUsageError(error, List.of(arguments)), describeVariable(error), name);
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

  /** Quotes no value that was meant for another option, because it can be a secret. */
  private static String describeUsageError(ParameterException error, List<String> arguments) {
    if (error instanceof UnmatchedArgumentException unmatched
        && !unmatched.getUnmatched().isEmpty()) {
      return describeUnmatchedArgument(
          unmatched.getUnmatched().getFirst(), arguments, error.getCommandLine());
    }
    // picocli quotes the argument that it finds instead of an option's value.
    String message = String.valueOf(error.getMessage());
    for (String argument : arguments) {
      Matcher option = OPTION.matcher(argument);
      if (option.matches() && option.group(2) != null) {
        message = message.replace(argument, option.group(1) + "=...");
      }
    }
    return message;
  }

  private static String describeUnmatchedArgument(
      String argument, List<String> arguments, CommandLine command) {
    Matcher option = OPTION.matcher(argument);
    if (option.matches()) {
      return "Unknown option: '%s%s'"
          .formatted(
              option.group(1), option.group(2) == null ? "" : option.group(2).charAt(0) + "...");
    }
    return !command.getSubcommands().isEmpty() && COMMAND_NAME.matcher(argument).matches()
        ? "Unknown command: '%s'".formatted(argument)
        : "Argument %d is unexpected; it is not printed, because it can be a secret"
            .formatted(arguments.lastIndexOf(argument) + 1);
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
