package io.cellfleet.core.operations.history;

import static java.util.Objects.requireNonNull;

import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.SnapshotIndex;
import io.cellfleet.core.proto.SnapshotShard;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The shards of a snapshot, and the changes that it already holds. Immutable. */
final class SnapshotCoverage {
  private final NavigableMap<Long, SnapshotShard> shardsByStartHash = new TreeMap<>();

  SnapshotCoverage(SnapshotIndex index) {
    for (SnapshotShard shard : index.getShardsList()) {
      shardsByStartHash.put(new ShardId(shard.getShard()).getStartHash(), shard);
    }
  }

  List<ShardId> listShards() {
    return shardsByStartHash.values().stream().map(shard -> new ShardId(shard.getShard())).toList();
  }

  ShardId findShard(long hash) {
    return new ShardId(findEntry(hash).getShard());
  }

  boolean containsRecord(LogRecord record) {
    SnapshotShard shard = findEntry(record.getChange().getHash());
    return record.getGeneration() < shard.getGeneration()
        || (record.getGeneration() == shard.getGeneration()
            && record.getSequence() <= shard.getCheckpointSequence());
  }

  private SnapshotShard findEntry(long hash) {
    return requireNonNull(shardsByStartHash.floorEntry(hash)).getValue();
  }
}
