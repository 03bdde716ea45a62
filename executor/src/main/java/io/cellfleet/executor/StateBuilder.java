package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Builds a cell's stored keys from encoded values, without running cell code. Every method throws
 * {@link IllegalArgumentException} for an invalid or repeated name. Not thread-safe.
 */
public final class StateBuilder {
  /** Not a {@link Transaction}, whose limit is below that of a cell with small entries. */
  private final Map<ByteString, Optional<ByteString>> entries = new HashMap<>();

  private final Map<ByteString, Integer> mapSizes = new HashMap<>();
  private final Transaction alarms = new Transaction(CellState.EMPTY.data());

  public StateBuilder() {
    alarms.allowWrites();
  }

  public void addValue(String name, ByteString json) {
    entries.put(StateKeys.createValueKey(name), Optional.of(json));
  }

  /** {@code key} is a String or a Long. */
  public void addMapEntry(String name, Object key, ByteString json) {
    StateKeys.KeyFormat format = StateKeys.KeyFormat.forType(key.getClass());
    ByteString storedKey = format.createEntryPrefix(name).concat(format.encodeKey(key));
    checkArgument(
        entries.put(storedKey, Optional.of(json)) == null,
        "the map '%s' has the key '%s' twice",
        name,
        key);
    mapSizes.merge(format.createSizeKey(name), 1, Integer::sum);
  }

  public void addAlarm(Alarm alarm) {
    Names.checkId("alarm name", alarm.getName());
    checkArgument(
        Alarms.findAlarm(alarms, alarm.getName()).isEmpty(),
        "the alarm '%s' occurs twice",
        alarm.getName());
    Alarms.setAlarm(alarms, alarm);
  }

  /** Call once, after the other methods. */
  public CellState buildState() {
    entries.putAll(alarms.takeMutations());
    mapSizes.forEach(
        (key, size) -> entries.put(key, Optional.of(ByteString.copyFromUtf8(size.toString()))));
    return new CellState(
        /* version= */ 0,
        CellState.EMPTY.data().applyResult(new ExecutionResult.Returned(ByteString.EMPTY, entries)),
        CellState.EMPTY.replies(),
        /* wakeupDateSeconds= */ 0);
  }
}
