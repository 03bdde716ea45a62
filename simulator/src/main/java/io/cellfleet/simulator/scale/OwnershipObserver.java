package io.cellfleet.simulator.scale;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Follows the ownership records that the store accepts, and counts moves. The controller owns it.
 */
final class OwnershipObserver {
  private final Clock clock;
  private final Supplier<Measurements> measurements;
  private final Map<ShardId, String> owners = new LinkedHashMap<>();
  private long lastChangeNanos;

  OwnershipObserver(Clock clock, Supplier<Measurements> measurements) {
    this.clock = clock;
    this.measurements = measurements;
  }

  void observeWrite(String key, ByteString body) {
    if (!OwnershipStore.isRecordKey(key)) {
      return;
    }
    OwnershipRecord record = Frames.decode(key, body, OwnershipRecord.parser());
    ShardId shard = ShardId.of(record);
    if (OwnershipStore.isSplit(record)) {
      owners.remove(shard);
      return;
    }
    String previousOwner = owners.put(shard, record.getOwner());
    if (!record.getOwner().equals(previousOwner)) {
      lastChangeNanos = clock.readNanos();
      if (previousOwner != null && ShardOwner.of(record) instanceof ShardOwner.Assigned) {
        measurements.get().movesPerCell += shard.getShare();
      }
    }
  }

  /** Returns when a shard last moved or split. */
  long getLastChangeNanos() {
    return lastChangeNanos;
  }

  int getShardCount() {
    return owners.size();
  }

  /** Returns the shares of the hash space of {@code incarnations}, as multiples of an even one. */
  DoubleSummaryStatistics summarizeShares(List<String> incarnations) {
    Map<String, Double> shares = new HashMap<>();
    owners.forEach((shard, owner) -> shares.merge(owner, shard.getShare(), Double::sum));
    return incarnations.stream()
        .mapToDouble(incarnation -> shares.getOrDefault(incarnation, 0.0) * incarnations.size())
        .summaryStatistics();
  }

  boolean areAllOwnersAmong(List<String> incarnations) {
    return !owners.isEmpty() && new HashSet<>(incarnations).containsAll(owners.values());
  }
}
