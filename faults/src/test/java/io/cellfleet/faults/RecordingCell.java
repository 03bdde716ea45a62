package io.cellfleet.faults;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import java.time.Instant;
import java.util.List;

/** Appends an event for each alarm and message that takes effect, so that a repeat is visible. */
@Cell("recording")
public final class RecordingCell {
  public enum Outcome {
    RETURN,
    REJECT,
    THROW
  }

  public record Transaction(String name, String receiverId, Outcome outcome) {}

  public record Name(String name) {}

  public record Batch(String receiverId, List<String> names) {}

  public record Schedule(String name, long epochMs) {}

  public record Cancellation(boolean cancelled) {}

  public record Time(long epochMs) {}

  public record Text(String text) {}

  public record Event(String name, long epochMs) {}

  public record Events(List<Event> events) {}

  private final CellContext context;
  private final StoredMap<Long, Event> events;

  public RecordingCell(CellContext context) {
    this.context = context;
    events = context.openMap("events", Long.class, Event.class);
  }

  @Command
  public void runTransaction(Transaction transaction) {
    recordEvent(new Name("write:" + transaction.name()));
    setAlarm(new Schedule("alarm:" + transaction.name(), 0));
    sendMessages(new Batch(transaction.receiverId(), List.of("message:" + transaction.name())));
    switch (transaction.outcome()) {
      case RETURN -> {}
      case REJECT -> throw new RejectionException("requested", "The outcome is REJECT");
      case THROW -> throw new IllegalStateException("The outcome is THROW");
    }
  }

  @Command
  public void sendMessages(Batch batch) {
    for (String name : batch.names()) {
      context.sendMessage(batch.receiverId(), RecordingCell::recordEvent, new Name(name));
    }
  }

  @Command
  public void setAlarm(Schedule schedule) {
    context.setAlarm(
        schedule.name(),
        Instant.ofEpochMilli(schedule.epochMs()),
        RecordingCell::recordEvent,
        new Name(schedule.name()));
  }

  @Command
  public Cancellation cancelAlarm(Name alarm) {
    return new Cancellation(context.cancelAlarm(alarm.name()));
  }

  @Command
  public Time readTime() {
    return new Time(context.getCurrentTime().toEpochMilli());
  }

  @Command
  public void storeText(Text request) {
    context.openValue("text", String.class, "").set(request.text());
  }

  @Command
  public void deleteCell() {
    context.deleteCell();
  }

  /** Reads the machine's clock, because the runtime's clock is under test. */
  @Handler
  public void recordEvent(Name event) {
    events.put((long) events.size(), new Event(event.name(), System.currentTimeMillis()));
  }

  @Query
  public Events listEvents() {
    return new Events(
        events.scanFirst(events.size()).stream().map(StoredMap.Entry::value).toList());
  }
}
