package io.cellfleet.cli.inspection;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.TextTable;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.executor.StateKeys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A cell with its decoded state. Stored values are JSON, so decoding needs no application code. */
record CellDetails(
    CellSummary cell,
    Map<String, JsonNode> values,
    Map<String, Excerpt<MapEntry>> maps,
    Excerpt<ScheduledAlarm> alarms,
    Excerpt<Message> outbox,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Excerpt<PendingStep> pending) {
  private static final int MAX_TEXT_VALUE_LENGTH = 200;

  /** The first {@code entries} of a collection with {@code size} elements. */
  record Excerpt<T>(int size, List<T> entries) {
    /** Retains only the first {@code limit} of {@code elements}. */
    static <S, T> Excerpt<T> of(Stream<S> elements, int limit, Function<S, T> decoder) {
      List<T> entries = new ArrayList<>();
      int size = 0;
      for (Iterator<S> iterator = elements.iterator(); iterator.hasNext(); size++) {
        S element = iterator.next();
        if (size < limit) {
          entries.add(decoder.apply(element));
        }
      }
      return new Excerpt<>(size, entries);
    }
  }

  record MapEntry(Object key, JsonNode value) {}

  record ScheduledAlarm(String name, Instant time, String method, JsonNode argument) {}

  record Message(
      long sequence, String type, String id, String method, JsonNode argument, boolean delivered) {}

  /** A task, or the handler of an outcome. */
  record PendingStep(long sequence, String kind, String method, JsonNode argument) {}

  /**
   * Decodes up to {@code limit} entries of each map, of the alarms, the outbox and the pending
   * steps.
   */
  static CellDetails decodeState(CellSummary cell, StateSnapshot state, int limit) {
    Map<String, JsonNode> values = new TreeMap<>();
    Map<String, List<Map.Entry<Object, ByteString>>> encodedMaps = new TreeMap<>();
    state
        .scanFrom(ByteString.EMPTY)
        .forEachRemaining(entry ->
            StateKeys.decodeStoredKey(entry.getKey())
                .ifPresent(key -> {
                  Object mapKey = key.mapKey();
                  if (mapKey == null) {
                    values.put(key.name(), parseJson(entry.getValue()));
                  } else {
                    encodedMaps
                        .computeIfAbsent(key.name(), _ -> new ArrayList<>())
                        .add(Map.entry(mapKey, entry.getValue()));
                  }
                }));
    Map<String, Excerpt<MapEntry>> maps = new TreeMap<>();
    encodedMaps.forEach((name, entries) ->
        maps.put(
            name,
            Excerpt.of(
                entries.stream(),
                limit,
                entry -> new MapEntry(entry.getKey(), parseJson(entry.getValue())))));
    return new CellDetails(
        cell,
        values,
        maps,
        Excerpt.of(
            Alarms.listDueAlarms(state, Long.MAX_VALUE, Integer.MAX_VALUE).stream(),
            limit,
            CellDetails::decodeAlarm),
        Excerpt.of(Outbox.streamEntries(state), limit, CellDetails::decodeMessage),
        decodePendingSteps(state, limit));
  }

  /** Returns null if the cell has none. */
  private static @Nullable Excerpt<PendingStep> decodePendingSteps(StateSnapshot state, int limit) {
    Stream<PendingStep> tasks =
        Tasks.streamTasks(state)
            .map(task ->
                new PendingStep(
                    task.getSequence(), "task", task.getMethod(), parseJson(task.getArgument())));
    Stream<PendingStep> continuations =
        Continuations.streamContinuations(state)
            .map(ContinuationWithOutcomes::getContinuation)
            .filter(continuation -> !continuation.getDiscarded())
            .map(continuation ->
                new PendingStep(
                    continuation.getSequence(),
                    "continuation",
                    continuation.getMethod(),
                    parseJson(continuation.getArgument())));
    Excerpt<PendingStep> steps =
        Excerpt.of(Stream.concat(tasks, continuations), limit, step -> step);
    return steps.size() == 0 ? null : steps;
  }

  String formatText() {
    var table = new TextTable("Cell", cell.formatName());
    table.addRow(
        "Owner",
        cell.owner() == null
            ? "none (the shard is released)"
            : "%s (lease %s)".formatted(cell.owner(), cell.leaseState()));
    table.addRow("Shard", cell.shard());
    table.addRow("Generation", cell.generation());
    table.addRow("Version", cell.version());
    table.addRow("Size", Output.formatBytes(cell.sizeBytes()));
    var text = new StringBuilder(table.toString());
    appendSection(
        text,
        "Values",
        new Excerpt<>(values.size(), List.copyOf(values.entrySet())),
        value -> value.getKey() + " = " + formatValue(value.getValue()));
    maps.forEach((name, map) ->
        appendSection(
            text,
            "Map " + name,
            map,
            entry ->
                Output.escapeText(entry.key().toString()) + " = " + formatValue(entry.value())));
    appendSection(
        text,
        "Alarms",
        alarms,
        alarm ->
            "%s at %s: %s %s"
                .formatted(
                    Output.escapeText(alarm.name()),
                    alarm.time(),
                    alarm.method(),
                    formatValue(alarm.argument())));
    appendSection(
        text,
        "Outbox",
        outbox,
        message ->
            "#%d to %s/%s: %s %s"
                .formatted(
                    message.sequence(),
                    message.type(),
                    Output.escapeText(message.id()),
                    message.method(),
                    message.delivered() ? "(delivered)" : formatValue(message.argument())));
    if (pending != null) {
      appendSection(
          text,
          "Tasks and handlers",
          pending,
          step ->
              "#%d %s: %s %s"
                  .formatted(
                      step.sequence(), step.kind(), step.method(), formatValue(step.argument())));
    }
    return text.toString();
  }

  private static <T> void appendSection(
      StringBuilder text, String title, Excerpt<T> excerpt, Function<T, String> formatter) {
    if (excerpt.size() == 0) {
      return;
    }
    text.append("\n\n%s (%d)".formatted(title, excerpt.size()));
    excerpt.entries().forEach(entry -> text.append("\n  ").append(formatter.apply(entry)));
    if (excerpt.entries().size() < excerpt.size()) {
      text.append(
          "\n  ... %d more; raise --limit to see them"
              .formatted(excerpt.size() - excerpt.entries().size()));
    }
  }

  private static String formatValue(JsonNode value) {
    return Output.escapeText(
        Ascii.truncate(value.toString(), MAX_TEXT_VALUE_LENGTH, "... (see --json)"));
  }

  private static ScheduledAlarm decodeAlarm(Alarm alarm) {
    return new ScheduledAlarm(
        alarm.getName(),
        Instant.ofEpochSecond(alarm.getDateSeconds()),
        alarm.getMethod(),
        parseJson(alarm.getArgument()));
  }

  private static Message decodeMessage(OutboxEntry entry) {
    return new Message(
        entry.getSequence(),
        entry.getType(),
        entry.getId(),
        entry.getMethod(),
        parseJson(entry.getArgument()),
        entry.getDelivered());
  }

  private static JsonNode parseJson(ByteString json) {
    return StoredJson.parseValue(json.toStringUtf8());
  }
}
