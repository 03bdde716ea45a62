package io.cellfleet.cli.inspection;

import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What {@code inspect} reports of every cell.
 *
 * @param owner the owner's node id, or null if the shard is released
 * @param leaseState the state of the owner's lease, which stays {@code live} after a crash until
 *     another node fences it
 * @param sizeBytes the encoded size of the state, without idempotency records
 * @param hasPendingWork whether the cell has an alarm or an outbox entry
 */
record CellSummary(
    String type,
    String id,
    String shard,
    @Nullable String owner,
    @Nullable String leaseState,
    long generation,
    long version,
    long sizeBytes,
    boolean hasPendingWork) {
  static CellSummary of(
      OwnershipRecord record, Optional<Lease> owner, CellId cell, CellState state) {
    return new CellSummary(
        cell.type(),
        cell.id(),
        ShardId.of(record).toString(),
        owner.map(Lease::getNodeId).orElse(null),
        owner.map(lease -> lease.getState().name().toLowerCase(Locale.ROOT)).orElse(null),
        record.getGeneration(),
        state.version(),
        state.data().getEncodedBytes(),
        state.wakeupDateSeconds() > 0);
  }

  String formatName() {
    return type + "/" + Output.escapeText(id);
  }
}
