package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** The application of {@link PendingWorkIT}. */
@Cell("payer")
public record PayingCell(CellContext context) {
  public record Text(String value) {}

  /**
   * Calls the cell {@code receiver}, then runs a task, and replies with the codes of both outcomes.
   */
  @Command
  public CommandReply<Text> startPayment(Text receiver) {
    return context.deferReply(
        context.callCell(receiver.value(), PayingCell::countCall),
        PayingCell::continuePayment,
        receiver);
  }

  @Handler
  public Text countCall() {
    if (context.getCellId().equals("broken")) {
      throw new IllegalStateException("The callee is broken");
    }
    appendEvent("call");
    return new Text("called");
  }

  @Handler
  public CommandReply<Text> continuePayment(Text receiver, Outcome<Text> outcome) {
    if (receiver.value().equals("poison")) {
      throw new IllegalStateException("The handler is broken");
    }
    var call = new Text(formatOutcome(outcome));
    return context.deferReply(
        context.scheduleTask(PayingCell::chargeCard, call), PayingCell::finishPayment, call);
  }

  @Task(maxAttempts = 1_000, timeoutSeconds = 2, maxBackoffSeconds = 1)
  public static Text chargeCard(Text call, TaskContext task) throws IOException {
    URI url =
        URI.create(
            task.getConfig("provider")
                + "/"
                + URLEncoder.encode(task.getCellId(), StandardCharsets.UTF_8)
                + "/"
                + task.getIdempotencyKey());
    try (InputStream response = url.toURL().openStream()) {
      return new Text(new String(response.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  @Handler
  public CommandReply<Text> finishPayment(Text call, Outcome<Text> outcome) {
    appendEvent("paid");
    return CommandReply.of(new Text(call.value() + " " + formatOutcome(outcome)));
  }

  @Query
  public Text getEvents() {
    return new Text(context.openValue("events", String.class, "").get());
  }

  private void appendEvent(String event) {
    context.openValue("events", String.class, "").set(getEvents().value() + event + ";");
  }

  private static String formatOutcome(Outcome<Text> outcome) {
    return switch (outcome) {
      case Outcome.Success<Text> success -> success.result().value();
      case Outcome.Rejection<Text> rejection -> "rejection:" + rejection.code();
      case Outcome.Failure<Text> failure -> "failure:" + failure.code();
    };
  }
}
