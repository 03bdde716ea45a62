package io.cellfleet.core.operations.history;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The next changes of a feed, and the cursor that follows them.
 *
 * @param completeTime present if the feed has caught up: with this page it has every change from
 *     before that time
 */
public record FeedPage(String cursor, List<FeedChange> changes, Optional<Instant> completeTime) {
  /** Returns about the size of the changes in memory. */
  public long countBytes() {
    return changes.stream().mapToLong(FeedChange::countBytes).sum();
  }
}
