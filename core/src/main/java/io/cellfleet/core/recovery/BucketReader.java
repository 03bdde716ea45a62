package io.cellfleet.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.StoreClock;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.checkpoint.ShardContent;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.log.LogReader;
import io.cellfleet.core.ownership.OwnershipStore;
import io.cellfleet.core.ownership.ShardId;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.state.CellId;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.state.ExpiryHorizon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads cells from the bucket alone, as a recovery would find them, and writes nothing.
 *
 * <p>The result is exact for a stopped fleet. A running one may have moved on, and may delete an
 * object while it is read, so a caller should retry a {@link CorruptObjectException} before it
 * reports damage.
 */
public final class BucketReader {
  private static final Priority PRIORITY = Priority.RECOVERY;

  /**
   * What the bucket holds for a range of one shard.
   *
   * @param owner the lease of the record's owner, unless the shard is released
   */
  public record StoredShard(
      OwnershipRecord record, Optional<Lease> owner, Map<CellId, CellState> cells) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseStore leases;
  private final OwnershipStore ownership;
  private final LayerStore layers;
  private final ExpiryHorizon horizon;

  public BucketReader(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.bucket = bucket;
    this.leases = new LeaseStore(scope, bucket);
    this.ownership = new OwnershipStore(scope, bucket);
    this.layers = new LayerStore(scope, bucket, Tuning.DEFAULT.blockBytes());
    this.horizon = new ExpiryHorizon(scope, new StoreClock());
  }

  /**
   * Reads the cells in {@code hashes} of the shard that contains the lowest of them. The search for
   * it starts at {@code ancestor}.
   */
  public CompletableFuture<StoredShard> readShard(ShardId ancestor, Range<Long> hashes) {
    return ownership
        .readWithoutRepair(ancestor, hashes.lowerEndpoint(), PRIORITY)
        .thenCompose(record ->
            readCells(record, hashes.intersection(ShardId.of(record).getHashRange()))
                .thenCompose(stored ->
                    stored.isPresent()
                        ? completedFuture(stored.get())
                        : readShard(ancestor, hashes)));
  }

  /**
   * Returns nothing if the record has changed, since the owner's lease may then lack changes that
   * it needs.
   */
  private CompletableFuture<Optional<StoredShard>> readCells(
      OwnershipRecord record, Range<Long> hashes) {
    if (record.getOwner().isEmpty()) {
      return mergeCells(record, Optional.empty(), List.of(), hashes);
    }
    ShardId shard = ShardId.of(record);
    return leases
        .readLease(record.getOwner(), PRIORITY)
        .thenApply(Versioned::value)
        .thenCompose(owner ->
            ownership
                .readWithoutRepair(
                    record.getSplitState() == SplitState.NEW_LEAF ? shard.getParent() : shard,
                    hashes.lowerEndpoint(),
                    PRIORITY)
                .thenCompose(current ->
                    current.equals(record)
                        ? readLogRecords(owner, hashes)
                            .thenCompose(logged ->
                                mergeCells(
                                    record,
                                    Optional.of(owner.toBuilder().clearSecret().build()),
                                    logged,
                                    hashes))
                        : completedFuture(Optional.empty())));
  }

  private CompletableFuture<List<LogRecord>> readLogRecords(Lease owner, Range<Long> hashes) {
    return LeaseStore.hasFinalRecords(owner)
        ? layers.readRange(owner.getRecoveredRecords(), hashes, PRIORITY)
        : LogRecovery.collectRecords(
            scope,
            layers,
            owner,
            log ->
                new LogReader(bucket, leases, log, PRIORITY).readUnsealed(owner.getIncarnation()));
  }

  private CompletableFuture<Optional<StoredShard>> mergeCells(
      OwnershipRecord record, Optional<Lease> owner, List<LogRecord> logged, Range<Long> hashes) {
    List<CellChange> changes = new ArrayList<>(record.getInlineChangesList());
    changes.addAll(ShardClaimer.selectMissingChanges(record, logged));
    return new ShardContent(record.getLayersList(), changes)
        .readMerged(scope, layers, hashes, horizon, PRIORITY)
        .thenApply(
            merged -> Optional.of(new StoredShard(record, owner, CellState.buildStates(merged))));
  }
}
