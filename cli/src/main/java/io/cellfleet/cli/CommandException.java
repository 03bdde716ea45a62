package io.cellfleet.cli;

/** A failure whose message is complete enough to be the only output of the command. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
