package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;

/** The application of {@link TracingIT}. */
@Cell("traced")
public record TracedCell(CellContext context) {
  public record Text(String value) {}

  @Command
  public void sendText(Text text) {
    context.sendMessage("bob", TracedCell::storeText, text);
  }

  @Handler
  public void storeText(Text text) {
    context.openValue("text", String.class, "").set(text.value());
  }

  @Command
  public void throwException(Text text) {
    if (!text.value().isEmpty()) {
      throw new IllegalStateException(text.value());
    }
  }
}
