package io.cellfleet.server.format;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import io.cellfleet.server.format.FixtureCell.Dump;
import java.time.Duration;
import java.util.List;

/** Uses calls, tasks and their handlers. Archived buckets contain its names, so none may change. */
@Cell("workflow")
public final class WorkflowCell {
  public record Text(String text) {}

  private final CellContext context;
  private final StoredValue<String> events;
  private final StoredValue<Boolean> blocked;

  public WorkflowCell(CellContext context) {
    this.context = context;
    events = context.openValue("events", String.class, "");
    blocked = context.openValue("blocked", Boolean.class, false);
  }

  @Command
  public CommandReply<Text> callCells() {
    var calls =
        List.of("open", "rejecting", "blocked").stream()
            .map(id -> context.callCell(id, WorkflowCell::acceptCall, new Text("call")))
            .toList();
    return context.deferReply(
        context.gatherOutcomes(calls), WorkflowCell::finishCalls, new Text("calls"));
  }

  @Command
  public void callOpenCell() {
    context.setHandler(
        context.callCell("open", WorkflowCell::acceptCall, new Text("call")),
        WorkflowCell::recordOutcome,
        new Text("handler"));
  }

  @Command
  public void startTask() {
    context.setHandler(
        context.scheduleTask(WorkflowCell::runTask, new Text("argument")),
        WorkflowCell::recordOutcome,
        new Text("task"));
  }

  @Command
  public void throwException() {
    throw new IllegalStateException("throwException always fails");
  }

  @Command
  public void blockWork() {
    blocked.set(true);
  }

  @Command
  public void unblockWork() {
    blocked.clear();
  }

  @Handler
  public Text acceptCall(Text argument) {
    if (context.getCellId().equals("rejecting")) {
      throw new RejectionException("rejected", "The cell with id=rejecting rejects every call");
    }
    appendEvent(argument.text());
    return new Text(context.getCellId());
  }

  @Handler
  public CommandReply<Text> finishCalls(Text argument, List<Outcome<Text>> outcomes) {
    String event =
        argument.text() + "=" + outcomes.stream().map(WorkflowCell::formatOutcome).toList();
    appendEvent(event);
    return CommandReply.of(new Text(event));
  }

  @Handler
  public void recordOutcome(Text argument, Outcome<Text> outcome) {
    appendEvent(argument.text() + "=" + formatOutcome(outcome));
  }

  /** The first attempt outlasts the fleet that writes the archive. */
  @Task(timeoutSeconds = 600)
  public static Text runTask(Text argument, TaskContext task) throws InterruptedException {
    if (task.getAttemptNumber() == 1) {
      Thread.sleep(Duration.ofHours(1));
    }
    return new Text(argument.text() + " in attempt " + task.getAttemptNumber());
  }

  @Query
  public Dump dumpState() {
    return new Dump(events.get().lines().toList());
  }

  private void appendEvent(String event) {
    if (blocked.get()) {
      throw new IllegalStateException("The work of this cell is blocked");
    }
    events.set(events.get() + event + "\n");
  }

  private static String formatOutcome(Outcome<Text> outcome) {
    return switch (outcome) {
      case Outcome.Success<Text> success -> success.result().text();
      case Outcome.Rejection<Text> rejection -> rejection.code();
      case Outcome.Failure<Text> failure -> failure.code();
    };
  }
}
