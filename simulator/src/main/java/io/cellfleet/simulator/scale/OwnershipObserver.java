package io.cellfleet.simulator.scale;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Follows the ownership records that the store accepts, and counts moves. The controller owns it.
 */
final class OwnershipObserver {
  private final Clock clock;
  private final Supplier<Measurements> measurements;
  private final Map<ShardId, String> owners = new LinkedHashMap<>();
  private final Set<String> endedIncarnations = new HashSet<>();
  private long lastChangeNanos;

  OwnershipObserver(Clock clock, Supplier<Measurements> measurements) {
    this.clock = clock;
    this.measurements = measurements;
  }

  void observeWrite(String key, ByteString body) {
    if (LeaseStore.isLeaseKey(key)) {
      observeLease(Frames.decode(key, body, Lease.parser()));
    }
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
        recordEvent(
            previousOwner.isEmpty() || endedIncarnations.contains(previousOwner)
                ? "claimed"
                : "handed_off");
      }
    }
  }

  private void observeLease(Lease lease) {
    if (lease.getState() != LeaseState.LIVE) {
      endedIncarnations.add(lease.getIncarnation());
      recordEvent(lease.getState().name().toLowerCase(Locale.ROOT));
    } else if (lease.getRenewalCount() == 1) {
      recordEvent("started");
    }
  }

  private void recordEvent(String name) {
    measurements.get().timeline.recordEvent(name, clock.readNanos());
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
