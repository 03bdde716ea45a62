package io.cellfleet.core.shard.ownership;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.keyfile.UnindexedKeys;
import io.cellfleet.core.storage.layer.LayerRuns;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.CellState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard that this incarnation owns.
 *
 * <p>Invariant: the record's layers, its inline changes and then {@code loggedChanges} yield the
 * applied state of every cell. The resident cells are only a cache of that, so checkpoints and
 * handoffs do not depend on residency, and eviction does not wait for a checkpoint.
 *
 * <p>The successor of a logged handoff or a prepared claim serves from a record that is not stored
 * yet, and another node may store one with other files. Only {@link #findConfirmedRecord} has an
 * ETag, so only that can be replaced or can authorize a deletion.
 */
public final class Shard {

  /** A load may read every run. Merges that keep up leave about one for each doubling in size. */
  private static final int MAX_MERGEABLE_RUNS = 128;

  private final ShardId id;
  private final CellCache cache;
  private final LoggedChanges loggedChanges = new LoggedChanges();
  private OwnershipRecord record;
  private @Nullable Versioned<OwnershipRecord> confirmedRecord;
  private LayerRuns runs;
  private long inlineBytes;
  private UnindexedKeys unindexedKeys;
  private final RequestRate requestRate = new RequestRate();
  private boolean busy;
  private int failedTransferCount;
  private final Set<String> damagedKeys = new HashSet<>();
  private long skippedPurgeDateSeconds;
  private int mergeableRunCount;
  private long firstChangeEpoch = Long.MAX_VALUE;
  private CompletableFuture<Void> unfrozen = completedFuture(null);

  Shard(Versioned<OwnershipRecord> confirmed, CellCache cache) {
    this(confirmed.value(), cache);
    confirmedRecord = confirmed;
  }

  /** Creates a shard whose record is unconfirmed until {@link #adoptCheckpoint}. */
  Shard(OwnershipRecord record, CellCache cache) {
    this.id = ShardId.of(record);
    this.record = record;
    this.runs = new LayerRuns(record.getLayersList());
    this.cache = cache;
    this.unindexedKeys = new UnindexedKeys(record, List.of());
    recountInlineBytes();
    recountRuns();
  }

  public ShardId getId() {
    return id;
  }

  /** Returns the record that this shard serves from, which may be unconfirmed. */
  public OwnershipRecord getRecord() {
    return record;
  }

  /** Returns {@link #getRecord} with its ETag, once the bucket has confirmed it. */
  public Optional<Versioned<OwnershipRecord>> findConfirmedRecord() {
    return Optional.ofNullable(confirmedRecord);
  }

  /** For the operation of {@link #runExclusively}, which cannot start before the confirmation. */
  public Versioned<OwnershipRecord> getConfirmedRecord() {
    return findConfirmedRecord()
        .orElseThrow(
            () -> new IllegalStateException("The record of shard " + id + " is unconfirmed"));
  }

  public long getGeneration() {
    return record.getGeneration();
  }

  /**
   * Returns whether this shard may store what the previous release would misread. Once true, it is
   * true for every later owner and for the shard's children, and the owner's {@code
   * LeaseKeeper.isFleetFinalized} is true too.
   */
  public boolean usesFormat2() {
    return FormatVersion.isFormat2(record);
  }

  public List<Layer> getLayers() {
    return record.getLayersList();
  }

  public LayerRuns getRuns() {
    return runs;
  }

  public CellCache getCache() {
    return cache;
  }

  public UnindexedKeys getUnindexedKeys() {
    return unindexedKeys;
  }

  public long getUncheckpointedBytes() {
    return inlineBytes + loggedChanges.getHeapBytes();
  }

  public long getHeapBytes() {
    return cache.getHeapBytes() + getUncheckpointedBytes();
  }

  /**
   * Returns the {@code LogRecord.rank} of a change that is appended in {@code epoch}. No change of
   * an earlier owner has a greater epoch than this owner's first, so later epochs need no rank.
   */
  public long assignRank(long epoch) {
    firstChangeEpoch = Math.min(firstChangeEpoch, epoch);
    return epoch != 0 && epoch == firstChangeEpoch ? getGeneration() : 0;
  }

  /**
   * Makes {@code state} the cell's applied state. {@code change} leads to it and is logged at
   * {@code sequence}.
   */
  public void applyChange(ResidentCell cell, CellState state, CellChange change, long sequence) {
    cache.updateCell(cell, () -> cell.addUncommittedState(sequence, state));
    loggedChanges.addChange(sequence, change);
    unindexedKeys.addChange(change);
  }

  /** Returns the changes that no layer holds, in order, up to {@code maxSequence}. */
  public List<CellChange> listUncheckpointedChanges(long maxSequence) {
    List<CellChange> changes = new ArrayList<>(record.getInlineChangesList());
    changes.addAll(loggedChanges.getChangesUpTo(maxSequence));
    return changes;
  }

  /** Returns those of the changes that no layer holds that require a purge. */
  public List<CellChange> listUncheckpointedDeletions() {
    return Stream.concat(
            record.getInlineChangesList().stream().filter(CellChanges::requiresPurge),
            loggedChanges.getDeletions().stream())
        .toList();
  }

  /** Drops the wakeups that can be found again through the block handles of the layers. */
  public void trimWakeups() {
    cache.trimWakeups(listUncheckpointedChanges(Long.MAX_VALUE));
  }

  /** Adopts a record that the bucket has confirmed, and drops the changes that it covers. */
  public void adoptCheckpoint(Versioned<OwnershipRecord> checkpointed) {
    confirmedRecord = checkpointed;
    record = checkpointed.value();
    runs = new LayerRuns(getLayers());
    loggedChanges.removeChangesUpTo(checkpointed.value().getCheckpointSequence());
    // A worker may still search the previous instance, together with the previous key files.
    unindexedKeys = new UnindexedKeys(record, loggedChanges.getChangesUpTo(Long.MAX_VALUE));
    recountInlineBytes();
    recountRuns();
  }

  /** Returns whether a checkpoint, split or handoff is in progress. */
  public boolean isBusy() {
    return busy;
  }

  /** Runs the only operation that may write this shard's record until it completes. */
  public <T> CompletableFuture<T> runExclusively(Supplier<CompletableFuture<T>> operation) {
    checkState(!busy, "Shard %s already has an operation in progress", id);
    busy = true;
    return operation.get().whenComplete((_, _) -> busy = false);
  }

  /** Returns how often this owner has failed to send the shard's resident cells to a peer. */
  public int getFailedTransferCount() {
    return failedTransferCount;
  }

  public void countFailedTransfer() {
    failedTransferCount++;
  }

  public boolean isFrozen() {
    return !unfrozen.isDone();
  }

  /** Stops serving for good. Requests wait until the shard has been removed from its owner. */
  public void freeze() {
    unfrozen = new CompletableFuture<>();
  }

  public CompletableFuture<Void> awaitRemoval() {
    return unfrozen;
  }

  /** Returns whether a layer was found missing or corrupt, so that it can no longer be merged. */
  public boolean isDamaged() {
    return countUnmergeableLayers() > 0;
  }

  /** Returns the number of layers up to and including the newest damaged one. */
  public int countUnmergeableLayers() {
    int count = damagedKeys.isEmpty() ? 0 : getLayers().size();
    while (count > 0 && !damagedKeys.contains(getLayers().get(count - 1).getKey())) {
      count--;
    }
    return count;
  }

  public void markDamaged(CorruptObjectException corruption) {
    if (damagedKeys.add(corruption.getKey())) {
      recountRuns();
    }
  }

  public List<Layer> listDamagedLayers() {
    return getLayers().stream().filter(layer -> damagedKeys.contains(layer.getKey())).toList();
  }

  public void markRepaired(Layer layer) {
    damagedKeys.remove(layer.getKey());
    skippedPurgeDateSeconds = 0;
    recountRuns();
  }

  /** Returns the date up to which only the purges of cells in damaged layers are pending, or 0. */
  public long getSkippedPurgeDateSeconds() {
    return isDamaged() ? skippedPurgeDateSeconds : 0;
  }

  public void setSkippedPurgeDateSeconds(long dateSeconds) {
    skippedPurgeDateSeconds = dateSeconds;
  }

  /** Returns whether merges are so far behind the flushes that commands must be refused. */
  public boolean hasMergeBacklog() {
    return mergeableRunCount >= MAX_MERGEABLE_RUNS;
  }

  public RequestRate getRequestRate() {
    return requestRate;
  }

  void releaseWaitingRequests() {
    unfrozen.complete(null);
  }

  public long getFirstUncheckpointedSequence() {
    return loggedChanges.getFirstSequence();
  }

  Shard extractChild(Versioned<OwnershipRecord> childRecord) {
    var child = new Shard(childRecord, cache.extractChild(ShardId.of(childRecord.value())));
    loggedChanges.copyChangesTo(
        child.loggedChanges, child.id, childRecord.value().getCheckpointSequence());
    // Replay the changes to rebuild the child's WakeupIndex: if a cell changed during the split and
    // was then evicted, no block handle has its wakeup date.
    child.loggedChanges.getChangesUpTo(Long.MAX_VALUE).forEach(child.cache::replayChange);
    child.loggedChanges.getChangesUpTo(Long.MAX_VALUE).forEach(child.unindexedKeys::addChange);
    return child;
  }

  private void recountRuns() {
    mergeableRunCount =
        Layers.listRuns(getLayers().subList(countUnmergeableLayers(), getLayers().size())).size();
  }

  private void recountInlineBytes() {
    inlineBytes =
        record.getInlineChangesList().stream().mapToLong(LoggedChanges::estimateHeapBytes).sum();
  }
}
