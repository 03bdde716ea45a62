package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cell's alarms: each stored under its name, with an index by date. */
public final class Alarms {
  private Alarms() {}

  /** Returns the first date in seconds at which an alarm for {@code time} is not early. */
  public static long roundUpToSeconds(Instant time) {
    return Math.min(
        time.getEpochSecond() + (time.getNano() == 0 ? 0 : 1), Instant.MAX.getEpochSecond());
  }

  /**
   * Stores {@code alarm}, in place of any with the same name. A date in the past is due at once.
   */
  public static void setAlarm(Transaction transaction, Alarm alarm) {
    Alarm stored = alarm.toBuilder().setDateSeconds(Math.max(1, alarm.getDateSeconds())).build();
    cancelAlarm(transaction, stored.getName());
    transaction.writeKey(getKey(stored.getName()), stored.toByteString());
    transaction.writeKey(getIndexKey(stored), ByteString.EMPTY);
  }

  /** Deletes the alarm {@code name}, and returns whether it existed. */
  public static boolean cancelAlarm(Transaction transaction, String name) {
    transaction.checkWritable();
    Optional<Alarm> alarm = findAlarm(transaction, name);
    if (alarm.isPresent()) {
      transaction.deleteKey(getKey(name));
      transaction.deleteKey(getIndexKey(alarm.get()));
    }
    return alarm.isPresent();
  }

  public static Optional<Alarm> findAlarm(Transaction transaction, String name) {
    return Optional.ofNullable(transaction.readKey(getKey(name)))
        .map(value -> SystemKeys.parseValue(value, Alarm.parser()));
  }

  /** Returns up to {@code limit} alarms that are due at {@code dateSeconds}, earliest first. */
  public static List<Alarm> listDueAlarms(StateSnapshot state, long dateSeconds, int limit) {
    return listDueAlarms(state, dateSeconds, Alarm.getDefaultInstance(), limit);
  }

  /**
   * Like {@link #listDueAlarms(StateSnapshot, long, int)}, but starts at the date and name of
   * {@code first}.
   */
  public static List<Alarm> listDueAlarms(
      StateSnapshot state, long dateSeconds, Alarm first, int limit) {
    var transaction = new Transaction(state);
    return SystemKeys.scanPrefix(state, SystemKeys.ALARM_DATE_PREFIX, getIndexKey(first), limit)
        .stream()
        .map(entry -> getIndexedAlarm(transaction, entry.getKey()))
        .takeWhile(alarm -> alarm.getDateSeconds() <= dateSeconds)
        .toList();
  }

  /**
   * Returns the {@code CellRequest.seed} of the handler of {@code alarm}. An alarm that was stored
   * without a seed is identified by its name, date, method and argument.
   */
  public static ByteString getSeed(Alarm alarm) {
    return alarm.getSeed().isEmpty() ? alarm.toByteString() : alarm.getSeed();
  }

  /**
   * Returns {@code replacement}, in which each alarm without a seed has that of the equal alarm of
   * {@code current}. An export has no seeds, so its import would otherwise change every alarm.
   */
  static Table inheritSeeds(Table replacement, StateSnapshot current) {
    Map<ByteString, Optional<ByteString>> inherited = new HashMap<>();
    SystemKeys.streamPrefix(replacement, SystemKeys.ALARM_PREFIX, SystemKeys.ALARM_PREFIX)
        .forEach(entry -> {
          ByteString value = current.get(entry.getKey());
          if (value != null
              && SystemKeys.parseValue(value, Alarm.parser()).toBuilder()
                  .clearSeed()
                  .build()
                  .toByteString()
                  .equals(entry.getValue())) {
            inherited.put(entry.getKey(), Optional.of(value));
          }
        });
    return inherited.isEmpty()
        ? replacement
        : replacement.applyResult(new ExecutionResult.Returned(ByteString.EMPTY, inherited));
  }

  private static Alarm getIndexedAlarm(Transaction transaction, ByteString indexKey) {
    int nameOffset = Math.min(indexKey.size(), SystemKeys.ALARM_DATE_PREFIX.size() + Long.BYTES);
    return findAlarm(transaction, indexKey.substring(nameOffset).toStringUtf8())
        .orElseThrow(() -> new InconsistentCellException("An indexed alarm is missing"));
  }

  /** Returns the date of the earliest alarm, or 0. */
  static long getEarliestDateSeconds(StateSnapshot state) {
    List<Alarm> earliest = listDueAlarms(state, Long.MAX_VALUE, 1);
    return earliest.isEmpty() ? 0 : earliest.getFirst().getDateSeconds();
  }

  private static ByteString getKey(String name) {
    return SystemKeys.ALARM_PREFIX.concat(ByteString.copyFromUtf8(name));
  }

  private static ByteString getIndexKey(Alarm alarm) {
    return SystemKeys.ALARM_DATE_PREFIX
        .concat(SystemKeys.encodeLong(alarm.getDateSeconds()))
        .concat(alarm.getNameBytes());
  }
}
