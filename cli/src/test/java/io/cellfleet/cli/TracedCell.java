package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;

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
    context.scheduleTask(TracedCell::copyText, text);
    context.openValue("text", String.class, "").set(text.value());
  }

  @Task
  public static Text copyText(Text text, TaskContext task) {
    return new Text(text.value() + task.findTraceParent());
  }

  @Command
  public void throwException(Text text) {
    if (!text.value().isEmpty()) {
      throw new IllegalStateException(text.value());
    }
  }
}
