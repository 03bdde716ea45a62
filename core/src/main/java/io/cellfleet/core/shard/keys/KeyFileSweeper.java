package io.cellfleet.core.shard.keys;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the key files whose expiry date has passed: those that a split has shared, and those that
 * a crash has left behind. The owner of hash 0 does that for the fleet, with one listing.
 */
record KeyFileSweeper(
    Bucket bucket, OwnedShards shards, ExpiryHorizon horizon, DeletionQueue deletions) {
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(2);
  private static final int KEYS_PER_SWEEP = 1_000;

  void startTimers(TaskScope scope) {
    scope.repeatSequentially(SWEEP_INTERVAL, this::sweepFiles);
  }

  private CompletableFuture<Void> sweepFiles() {
    if (shards.findShard(0) == null) {
      return completedFuture(null);
    }
    return bucket
        .listFirstKeys(KeyFileFormat.PREFIX, KEYS_PER_SWEEP, Priority.SWEEP)
        .thenAccept(keys ->
            keys.stream()
                .filter(key ->
                    KeyFileFormat.parseExpirySeconds(key).orElse(Long.MAX_VALUE)
                        < horizon.getCheckedDateSeconds())
                .forEach(deletions::enqueueLayer));
  }
}
