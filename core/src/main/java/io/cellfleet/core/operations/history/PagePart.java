package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.FeedCursor;
import java.util.List;

/** Consecutive changes of a feed that no cursor divides, and the cursor that follows them. */
record PagePart(List<FeedChange> changes, long byteCount, FeedCursor nextCursor) {
  PagePart(List<FeedChange> changes, FeedCursor nextCursor) {
    this(changes, changes.stream().mapToLong(FeedChange::countBytes).sum(), nextCursor);
  }

  static boolean matchesFilter(FeedCursor filter, String type, String id) {
    return (filter.getType().isEmpty() || filter.getType().equals(type))
        && id.startsWith(filter.getIdPrefix());
  }
}
