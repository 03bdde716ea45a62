package io.cellfleet.core.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.segment.LogKeys;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Names and deletes this incarnation's roll-ups and large records, and deletes one again if its PUT
 * arrives once more.
 *
 * <p>An id consists of 8 random digits, which are equal for all keys, and a counter. A sweep lists
 * only that prefix, so it never sees the recovery result that a peer writes for this incarnation
 * after a fence.
 *
 * <p>Invariant: a key is in {@code usedKeys} from before its PUT until its last release.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class RecordObjects {
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);

  /**
   * A sweep deletes nothing if its listing needs more pages. Such a listing consists of the delete
   * markers of a versioned bucket, in which a deletion erases no data anyway.
   */
  private static final int MAX_LISTED_PAGES = 16;

  private final TaskScope scope;
  private final Bucket bucket;
  private final DeletionQueue deletions;
  private final String keyPrefix;
  private final Multiset<String> usedKeys = HashMultiset.create();
  private int keyCount;

  RecordObjects(TaskScope scope, Bucket bucket, DeletionQueue deletions, String incarnation) {
    this.scope = scope;
    this.bucket = bucket;
    this.deletions = deletions;
    this.keyPrefix =
        LogKeys.getRecordPrefix(incarnation)
            + HexFormat.of().toHexDigits(scope.getRandom().nextInt());
  }

  void startTimers(Membership membership) {
    scope.repeatSequentially(() -> membership.scaleInterval(SWEEP_INTERVAL), this::sweepObjects);
  }

  /** Returns the key of an object that is deleted after {@code referenceCount} releases. */
  String allocateKey(int referenceCount) {
    String key = keyPrefix + HexFormat.of().toHexDigits(keyCount++);
    usedKeys.add(key, referenceCount);
    return key;
  }

  void releaseObject(String key) {
    usedKeys.remove(key);
    if (!usedKeys.contains(key)) {
      deletions.enqueueLayer(key);
    }
  }

  private CompletableFuture<Void> sweepObjects() {
    return bucket
        .listKeysWithin(MAX_LISTED_PAGES, keyPrefix, "", Priority.SWEEP)
        .thenAccept(keys ->
            keys.orElse(List.of()).stream()
                .filter(key -> !usedKeys.contains(key))
                .forEach(deletions::enqueueLayer));
  }
}
