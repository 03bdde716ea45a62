package io.cellfleet.server.format;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Uses every kind of stored state. Archived buckets contain its names, so none may change. */
@Cell("fixture")
public final class FixtureCell {
  public record Entry(@ElementKey String key, String value) {}

  public record Key(String key) {}

  public record Length(int length) {}

  public record Message(String receiverId, Entry entry) {}

  public record Alarm(Instant time, Entry entry) {}

  /** Has a component of every supported type. */
  public record Row(
      long id,
      int count,
      double ratio,
      boolean active,
      String text,
      BigDecimal price,
      UUID uuid,
      Instant time,
      LocalDate date,
      Duration duration,
      DayOfWeek day,
      Optional<String> present,
      Optional<String> absent,
      List<Entry> list,
      Map<String, Long> map) {}

  /** Everything that the cell stores, as cell code decodes it. */
  public record Dump(List<String> lines) {}

  private static final String ALARM_NAME = "reminder";
  private static final int SCAN_LIMIT = 100;

  private final CellContext context;
  private final StoredMap<String, String> entries;
  private final StoredMap<Long, Row> rows;
  private final StoredValue<Boolean> blocked;

  public FixtureCell(CellContext context) {
    this.context = context;
    entries = context.openMap("entries", String.class, String.class);
    rows = context.openMap("rows", Long.class, Row.class);
    blocked = context.openValue("blocked", Boolean.class, false);
  }

  /** Is not idempotent, so that a repeated command, alarm or message changes the state. */
  @Command
  public Length appendValue(Entry entry) {
    String value = entries.get(entry.key()).orElse("") + entry.value();
    entries.put(entry.key(), value);
    return new Length(value.length());
  }

  /** Writes nothing, so only an idempotency record can reproduce an earlier outcome. */
  @Command
  public Length requireEntry(Key key) {
    return new Length(
        entries
            .get(key.key())
            .orElseThrow(() -> new RejectionException("no_entry", "No entry has key=" + key.key()))
            .length());
  }

  @Command
  public void removeEntry(Key key) {
    entries.remove(key.key());
  }

  @Command
  public void putRow(Row row) {
    rows.put(row.id(), row);
  }

  @Command
  public void setAlarm(Alarm alarm) {
    context.setAlarm(ALARM_NAME, alarm.time(), FixtureCell::receiveEntry, alarm.entry());
  }

  @Command
  public void sendMessage(Message message) {
    context.sendMessage(message.receiverId(), FixtureCell::receiveEntry, message.entry());
  }

  @Command
  public void blockMessages() {
    blocked.set(true);
  }

  @Command
  public void unblockMessages() {
    blocked.clear();
  }

  @Command
  public void deleteCell() {
    context.deleteCell();
  }

  @Handler
  public void receiveEntry(Entry entry) {
    if (blocked.get()) {
      throw new IllegalStateException("Messages to this cell are blocked");
    }
    appendValue(entry);
  }

  @Query
  public Dump dumpState() {
    List<String> lines = new ArrayList<>(formatEntries(entries));
    lines.addAll(formatEntries(rows));
    context.getAlarmTime(ALARM_NAME).ifPresent(time -> lines.add("alarm at " + time));
    if (blocked.get()) {
      lines.add("blocked");
    }
    return new Dump(lines);
  }

  private static List<String> formatEntries(StoredMap<?, ?> map) {
    List<String> lines =
        map.scanFirst(SCAN_LIMIT).stream().map(entry -> entry.key() + "=" + entry.value()).toList();
    if (lines.size() != map.size()) {
      throw new IllegalStateException(
          "Map has size=%d, expected %d".formatted(map.size(), lines.size()));
    }
    return lines;
  }
}
