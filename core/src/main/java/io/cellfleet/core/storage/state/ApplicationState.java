package io.cellfleet.core.storage.state;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;

/**
 * The part of a cell that a restore replaces: the keys of its code, and its alarms. The outbox, the
 * message sequence and the receipts never rewind, since that would lose or repeat messages.
 * Thread-safe.
 */
public final class ApplicationState {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** Deletes exactly the application state. */
  private static final Map.Entry<ByteString, Optional<ByteString>> RANGE_DELETION =
      Map.entry(SystemKeys.RANGE_TOMBSTONE, Optional.of(ByteString.EMPTY));

  private ApplicationState() {}

  /** Returns whether {@code cell} has never had state or an alarm, or has none left. */
  public static boolean isEmpty(CellState cell) {
    Table data = cell.data();
    return data.getEncodedBytes() == data.countBytes(ByteString.EMPTY, SystemKeys.ALARM_PREFIX);
  }

  /** Returns the application state of {@code cell} as a sorted run. */
  public static ByteString extractRun(CellState cell) {
    return cell.data().removeBelow(SystemKeys.ALARM_PREFIX).toRun();
  }

  /**
   * Returns the writes that give {@code data} the state in {@code run}, and the number of keys that
   * differ. The writes take about the memory of {@code run} at most, whatever the size of {@code
   * data}.
   */
  public static ExecutionResult computeReplacement(Table data, ByteString run) {
    return compareStates(data, run, /* dryRun= */ false);
  }

  /** Like {@link #computeReplacement}, without the writes. */
  public static ExecutionResult countDifferences(Table data, ByteString run) {
    return compareStates(data, run, /* dryRun= */ true);
  }

  /** Decodes the body of a result of {@link #computeReplacement} or {@link #countDifferences}. */
  public static long parseDifferenceCount(ByteString body) {
    return Long.parseLong(body.toStringUtf8());
  }

  private static ExecutionResult compareStates(Table data, ByteString run, boolean dryRun) {
    Table replacement;
    try {
      replacement = Alarms.inheritSeeds(parseRun(run), data);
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
    Iterable<Map.Entry<ByteString, Optional<ByteString>>> differences =
        findDifferences(data, replacement);
    LongSummaryStatistics sizes =
        Streams.stream(differences).mapToLong(SortedRun::countEntryBytes).summaryStatistics();
    ByteString body = ByteString.copyFromUtf8(Long.toString(sizes.getCount()));
    if (dryRun) {
      return new ExecutionResult.Returned(body, Map.of());
    }
    return new ExecutionResult.Returned(
        body,
        new EncodedMutations(
            sizes.getSum() <= run.size()
                ? differences
                : Iterables.concat(List.of(RANGE_DELETION), scanEntries(replacement))));
  }

  /** Returns a view, in key order, of the writes that turn {@code data} into {@code target}. */
  private static Iterable<Map.Entry<ByteString, Optional<ByteString>>> findDifferences(
      Table data, Table target) {
    Iterable<Map.Entry<ByteString, Optional<ByteString>>> deletions =
        Iterables.transform(
            Iterables.filter(scanEntries(data), entry -> target.get(entry.getKey()) == null),
            entry -> Map.entry(entry.getKey(), Optional.empty()));
    Iterable<Map.Entry<ByteString, Optional<ByteString>>> writes =
        Iterables.filter(
            scanEntries(target),
            entry -> !entry.getValue().equals(Optional.ofNullable(data.get(entry.getKey()))));
    return Iterables.mergeSorted(List.of(deletions, writes), Map.Entry.comparingByKey(KEY_ORDER));
  }

  private static Iterable<Map.Entry<ByteString, Optional<ByteString>>> scanEntries(Table table) {
    checkState(table.isComplete(), "Cannot compare a cell that is only partly resident");
    return () ->
        Iterators.transform(
            table.scanFrom(SystemKeys.ALARM_PREFIX),
            entry -> Map.entry(entry.getKey(), Optional.of(entry.getValue())));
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
    Table table = BTree.EMPTY.applyRun(run);
    var _ = Alarms.listDueAlarms(table, Long.MAX_VALUE, Integer.MAX_VALUE);
    return table;
  }
}
