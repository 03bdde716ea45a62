package io.cellfleet.cli;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.INFO;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.RejectionException;

/** The application of {@link CellLoggingIT}. */
@Cell("logging")
public record LoggingCell(CellContext context) {
  public record Text(String value) {}

  /** Reading the time makes the node run this method twice. */
  @Command
  public void logText(Text text) {
    context.getLogger().log(DEBUG, "below the node's level");
    context.getLogger().log(INFO, text.value());
    var _ = context.getCurrentTime();
    if (text.value().equals("reject")) {
      throw new RejectionException("injected", "injected");
    }
  }

  @Command
  public Text getConfig(Text name) {
    return new Text(context.getConfig(name.value()));
  }
}
