package io.cellfleet.bench.feed;

import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.RecordingClient;
import io.cellfleet.bench.report.Latency;
import io.cellfleet.bench.report.LatencyRecorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Compares the change feed with the operations of the history. Each cell's changes must have the
 * versions from 1 to the read-back's, in order, and the content of its acknowledged commands.
 *
 * <p>One thread adds all changes. Afterwards {@link #checkCell} is thread-safe.
 */
public final class FeedChecker {
  private static final int MAX_LISTED_VIOLATIONS = 3;

  /** The restart of every node follows the last step, and delays that step's last changes. */
  private static final long EXCLUDED_END_US = 5_000_000;

  private record Change(long version, int contentHash, long arrivalUs) {}

  private record StepDelays(String step, LatencyRecorder delays) {}

  private final Map<String, List<Change>> changesByCell = new HashMap<>();
  private final NavigableMap<Long, StepDelays> stepsByStartUs = new TreeMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final LongAdder comparedCount = new LongAdder();
  private long endUs;

  /** A command's delay counts for the step of {@code events} in which it was acknowledged. */
  public void addSteps(EventLog events) {
    for (Event start : events.findAll(EventType.STEP_STARTED)) {
      stepsByStartUs.put(start.timeUs(), new StepDelays(start.detail(), new LatencyRecorder()));
    }
    endUs = events.findAll(EventType.STEP_ENDED).stream().mapToLong(Event::timeUs).max().orElse(0);
  }

  void addChange(JsonNode change, long arrivalUs) {
    String content =
        change
            .path("entries")
            .valueStream()
            .map(FeedChecker::describeEntry)
            .collect(Collectors.joining(","));
    changesByCell
        .computeIfAbsent(
            change.path("type").asString() + "/" + change.path("id").asString(),
            _ -> new ArrayList<>())
        .add(new Change(change.path("version").asLong(), content.hashCode(), arrivalUs));
  }

  /** {@code operations} are all of one cell, the read-back included. */
  public void checkCell(List<Operation> operations) {
    String cell = operations.getFirst().cell();
    List<Change> changes = changesByCell.getOrDefault(cell, List.of());
    long lastVersion =
        operations.stream()
            .flatMap(operation -> operation.attempts().stream())
            .flatMap(attempt -> Stream.ofNullable(attempt.reply()))
            .mapToLong(AttemptRecord.Reply::version)
            .max()
            .orElse(0);
    for (int index = 0; index < Math.max(changes.size(), lastVersion); index++) {
      if (index >= changes.size()
          || index >= lastVersion
          || changes.get(index).version() != index + 1) {
        violations.add(
            "change %d of %s in the feed is %s, but the cell has the versions 1 to %d"
                .formatted(
                    index + 1,
                    cell,
                    index < changes.size() ? "version " + changes.get(index).version() : "missing",
                    lastVersion));
        return;
      }
    }
    for (Operation operation : operations) {
      for (AttemptRecord attempt : operation.attempts()) {
        AttemptRecord.Reply reply = attempt.reply();
        if (operation.key() != null && attempt.status() == 200 && reply != null) {
          checkWrite(operation, attempt, reply, changes.get((int) reply.version() - 1));
        }
      }
    }
  }

  private void checkWrite(
      Operation operation, AttemptRecord attempt, AttemptRecord.Reply reply, Change change) {
    comparedCount.increment();
    String expected = describeWrite(operation, requireNonNull(reply.output()));
    if (expected.hashCode() != change.contentHash()) {
      violations.add(
          "version %d of %s in the feed differs from its command %s"
              .formatted(change.version(), operation.cell(), operation.method()));
    }
    Map.Entry<Long, StepDelays> step = stepsByStartUs.floorEntry(attempt.endUs());
    if (step != null
        && operation.origin() == Operation.Origin.LOAD
        && attempt.endUs() <= endUs - EXCLUDED_END_US) {
      synchronized (step.getValue()) {
        step.getValue().delays().recordDuration(Math.max(0, change.arrivalUs() - attempt.endUs()));
      }
    }
  }

  /** Returns an entry's name and the member that identifies its value. */
  private static String describeEntry(JsonNode entry) {
    JsonNode value = RecordingClient.digestLongText(entry.path("value"));
    return entry.path(entry.hasNonNull("key") ? "key" : "state").asString()
        + "="
        + (value.isObject() ? value.path(value.has("quantity") ? "quantity" : "note") : value);
  }

  /** Returns the result of {@link #describeEntry} that the example cell types must produce. */
  private static String describeWrite(Operation operation, JsonNode output) {
    JsonNode input = operation.input();
    return switch (operation.method()) {
      case "addItem" -> input.path("sku").asString() + "=" + output.path("quantity");
      case "removeItem" -> input.path("sku").asString() + "=null";
      case "addStock", "reserveStock" -> "available=" + output.path("available");
      case "setDescription" -> "description=" + input.path("description");
      case "bookSlot" -> input.path("slot").asString() + "=" + input.path("note");
      case "cancelBooking" -> input.path("slot").asString() + "=null";
      default -> throw new IllegalArgumentException("No model for method=" + operation.method());
    };
  }

  /** Returns the first few violations. */
  public List<String> listViolations() {
    return violations.stream().limit(MAX_LISTED_VIOLATIONS).toList();
  }

  public String formatReport() {
    var text =
        new StringBuilder(
            "Change feed: %,d changes, %,d compared with their commands, %,d violations\n"
                .formatted(
                    changesByCell.values().stream().mapToLong(List::size).sum(),
                    comparedCount.sum(),
                    violations.size()));
    for (StepDelays step : stepsByStartUs.values()) {
      Latency delay = step.delays().toLatency();
      text.append(
          "  %-20s delay p50 %,7.0f ms, p99 %,7.0f ms, max %,7.0f ms\n"
              .formatted(step.step(), delay.p50Ms(), delay.p99Ms(), delay.maxMs()));
    }
    return text.toString();
  }
}
