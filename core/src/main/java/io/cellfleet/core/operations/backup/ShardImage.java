package io.cellfleet.core.operations.backup;

import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.stream.Stream;

/**
 * One shard of a consistent cut.
 *
 * @param laterRecords the changes that follow the layers of {@code record}, inline ones included
 */
record ShardImage(OwnershipRecord record, List<LogRecord> laterRecords) {
  static ShardImage of(OwnershipRecord record, List<LogRecord> loggedRecords) {
    ShardId shard = ShardId.of(record);
    return new ShardImage(
        record,
        Stream.concat(
                record.getInlineChangesList().stream()
                    .filter(change -> shard.containsHash(change.getHash()))
                    .map(LogRecords::wrapChange),
                loggedRecords.stream())
            .toList());
  }

  long countBytes() {
    return record.getLayersList().stream().mapToLong(LayerStore::countBytes).sum()
        + KeyCopier.countBytes(record.getKeys())
        + LogRecords.sumChangeBytes(laterRecords);
  }
}
