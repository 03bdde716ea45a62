package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.ChangePosition;
import io.cellfleet.core.proto.LogRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first changes of one epoch that fit a page, from chunks that arrive in any order. Its
 * memory does not grow with the epoch.
 *
 * <p>Invariant: the retained changes precede every change that has been dropped. Not thread-safe.
 */
final class EpochSelection {
  /** A cell's changes within one generation are from one incarnation, so this is version order. */
  static final Comparator<ChangePosition> ORDER =
      Comparator.comparingLong(ChangePosition::getHash)
          .thenComparingLong(ChangePosition::getGeneration)
          .thenComparingLong(ChangePosition::getSequence);

  private final long maxBytes;
  private final NavigableMap<ChangePosition, FeedChange> changes = new TreeMap<>(ORDER);
  private long bytes;
  private @Nullable ChangePosition firstDropped;

  /** The selection exceeds {@code maxBytes} only if it has a single change. */
  EpochSelection(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static ChangePosition getPosition(LogRecord record) {
    return ChangePosition.newBuilder()
        .setHash(record.getChange().getHash())
        .setGeneration(record.getGeneration())
        .setSequence(record.getSequence())
        .build();
  }

  void addChange(ChangePosition position, FeedChange change) {
    if (firstDropped != null && ORDER.compare(position, firstDropped) > 0) {
      return;
    }
    changes.put(position, change);
    bytes += change.countBytes();
    while (bytes > maxBytes && changes.size() > 1) {
      Map.Entry<ChangePosition, FeedChange> dropped = changes.pollLastEntry();
      bytes -= dropped.getValue().countBytes();
      firstDropped = dropped.getKey();
    }
  }

  Collection<FeedChange> getChanges() {
    return changes.values();
  }

  long getBytes() {
    return bytes;
  }

  /** Returns the position of the last retained change, unless no change has been dropped. */
  Optional<ChangePosition> findTruncation() {
    return firstDropped == null ? Optional.empty() : Optional.of(changes.lastKey());
  }
}
