package io.cellfleet.core.storage.bucket;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.StoreResult;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The keys that a PUT of this node may still create, because it is in flight or was indeterminate.
 */
final class UnsettledCreates {
  private final TaskScope scope;
  private final StoreClock clock;
  private final Multiset<String> inFlightKeys = HashMultiset.create();

  /** The time since each key's latest indeterminate attempt, oldest first. */
  private final SequencedMap<String, DualClockTimer> indeterminateKeys = new LinkedHashMap<>();

  UnsettledCreates(TaskScope scope, StoreClock clock) {
    this.scope = scope;
    this.clock = clock;
  }

  void startAttempt(String key) {
    inFlightKeys.add(key);
  }

  void finishAttempt(String key, StoreResult result) {
    inFlightKeys.remove(key);
    removeExpiredKeys();
    if (result instanceof StoreResult.Indeterminate) {
      indeterminateKeys.putLast(key, new DualClockTimer(scope, clock));
    }
  }

  boolean containsKey(String key) {
    removeExpiredKeys();
    return inFlightKeys.contains(key) || indeterminateKeys.containsKey(key);
  }

  private void removeExpiredKeys() {
    while (!indeterminateKeys.isEmpty()
        && indeterminateKeys.firstEntry().getValue().hasElapsed(Bucket.MAX_WRITE_DELAY)) {
      indeterminateKeys.pollFirstEntry();
    }
  }
}
