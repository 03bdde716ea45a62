package io.cellfleet.core.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.Comparator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The part of a cell that a restore replaces: the keys of its code, and its alarms. Replacing the
 * outbox, the message sequence or a receipt would lose or repeat messages. Thread-safe.
 */
public final class ApplicationState {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private ApplicationState() {}

  /** Returns the application state of {@code cell} as a sorted run. */
  public static ByteString extractRun(CellState cell) {
    return cell.data().removeBelow(SystemKeys.ALARM_PREFIX).toRun();
  }

  /** Returns the writes that give {@code data} the state in {@code run}, and their count. */
  public static ExecutionResult computeReplacement(Table data, ByteString run) {
    Map<ByteString, Optional<ByteString>> mutations = new TreeMap<>(KEY_ORDER);
    Table replacement;
    try {
      replacement = parseRun(run);
    } catch (IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException
        | NoSuchElementException failure) {
      return new ExecutionResult.Failed(
          CellError.newBuilder()
              .setKind(ErrorKind.INVALID_ARGUMENT)
              .setCode("invalid_argument")
              .setDetail("The state to restore is malformed: " + failure.getMessage())
              .build());
    }
    data.scanFrom(SystemKeys.ALARM_PREFIX)
        .forEachRemaining(entry -> {
          if (replacement.get(entry.getKey()) == null) {
            mutations.put(entry.getKey(), Optional.empty());
          }
        });
    replacement
        .scanFrom(SystemKeys.ALARM_PREFIX)
        .forEachRemaining(entry -> {
          if (!entry.getValue().equals(data.get(entry.getKey()))) {
            mutations.put(entry.getKey(), Optional.of(entry.getValue()));
          }
        });
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(Integer.toString(mutations.size())), mutations);
  }

  /** Throws unless the keys ascend from the first alarm key on, and every indexed alarm parses. */
  private static Table parseRun(ByteString run) {
    ByteString previousKey = SystemKeys.RANGE_TOMBSTONE;
    for (SortedRun.Cursor cursor = SortedRun.openCursor(run); cursor.hasEntry(); cursor.advance()) {
      ByteString key = cursor.getEntry().getKey();
      checkArgument(
          KEY_ORDER.compare(key, previousKey) > 0,
          "the key at offset=%s is reserved or out of order",
          cursor.getOffset());
      previousKey = key;
    }
    Table table = Table.EMPTY.applyRun(run);
    var _ = Alarms.listDueAlarms(table, Long.MAX_VALUE, Integer.MAX_VALUE);
    return table;
  }
}
