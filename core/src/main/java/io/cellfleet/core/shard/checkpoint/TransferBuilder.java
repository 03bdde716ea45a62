package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.state.CellChanges;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Builds the ownership record with which a shard changes its owner, by merging the changes that the
 * shard's layers lack. A small result goes inline, at no cost in store requests, and a large one is
 * spilled into further layers.
 *
 * <p>Invariants: the inline changes never exceed {@link Tuning#getMaxInlineBytes}; and however many
 * changes there are, memory holds only two batches of them and one cell.
 */
public final class TransferBuilder {
  /** Adds encoded key entries to the record of a transfer. */
  public interface KeyEntryWriter {
    CompletableFuture<Void> addEntries(OwnershipRecord.Builder transfer, ByteString entries);
  }

  private final TaskScope scope;
  private final LayerStore layers;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final KeyEntryWriter keys;
  private final BooleanSupplier backlogFull;
  private final long maxInlineBytes;
  private final long batchBytes;

  public TransferBuilder(
      TaskScope scope,
      Tuning tuning,
      LayerStore layers,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      KeyEntryWriter keys,
      BooleanSupplier backlogFull) {
    this.scope = scope;
    this.layers = layers;
    this.horizon = horizon;
    this.memory = memory;
    this.keys = keys;
    this.backlogFull = backlogFull;
    this.maxInlineBytes = tuning.getMaxInlineBytes();
    this.batchBytes = tuning.getMergeBatchBytes();
  }

  /** Returns whether an ownership record may hold {@code changes}. */
  public boolean fitsInline(List<CellChange> changes) {
    return sumBytes(changes) <= maxInlineBytes;
  }

  /**
   * Returns {@code record} under {@code owner} and the next generation.
   *
   * @param laterRecords the changes that follow the record's inline changes, each cell's in version
   *     order
   * @param mayBeServed whether {@code owner} may already serve from a transfer that it has built
   *     itself. It ends its incarnation if the stored one has other files, so this node's backlog
   *     then causes no spill.
   */
  public CompletableFuture<OwnershipRecord.Builder> buildTransfer(
      OwnershipRecord record, ShardOwner owner, List<LogRecord> laterRecords, boolean mayBeServed) {
    OwnershipRecord.Builder transfer = OwnershipStore.buildTransfer(record, owner, List.of());
    return scope
        .compute(() ->
            LogRecords.sortByHash(
                Stream.concat(
                    record.getInlineChangesList().stream().map(LogRecords::wrapChange),
                    laterRecords.stream())))
        .thenCompose(sorted -> addRecords(transfer, sorted, mayBeServed))
        .thenApply(_ -> transfer);
  }

  private CompletableFuture<Void> addRecords(
      OwnershipRecord.Builder transfer, List<LogRecord> sorted, boolean mayBeServed) {
    Supplier<CompletableFuture<Void>> merge =
        () ->
            mergeBatches(
                    transfer,
                    List.of(),
                    Batches.partitionByBytes(sorted, LogRecords::getChangeBytes, batchBytes)
                        .iterator())
                .thenCompose(merged -> addRemainder(transfer, merged, mayBeServed));
    long bytes = LogRecords.sumChangeBytes(sorted);
    if (bytes <= maxInlineBytes && sorted.stream().noneMatch(LogRecord::hasReference)) {
      return merge.get();
    }
    // The shard's requests are waiting, so this precedes loads and compactions.
    return memory.runBufferedFirst(bytes, merge);
  }

  private CompletableFuture<Void> addRemainder(
      OwnershipRecord.Builder transfer, List<CellChange> merged, boolean mayBeServed) {
    // Inline changes stay in the memory of the new owner until its next checkpoint.
    if (!fitsInline(merged) || (!merged.isEmpty() && !mayBeServed && backlogFull.getAsBoolean())) {
      return spillChanges(transfer, merged);
    }
    transfer.addAllInlineChanges(merged);
    return completedFuture(null);
  }

  /**
   * Merges the remaining {@code batches} into {@code merged}, and returns what it has not spilled.
   */
  private CompletableFuture<List<CellChange>> mergeBatches(
      OwnershipRecord.Builder transfer,
      List<CellChange> merged,
      Iterator<List<LogRecord>> batches) {
    if (!batches.hasNext()) {
      return completedFuture(merged);
    }
    List<LogRecord> batch = batches.next();
    return spillCompleteCells(transfer, merged, LogRecords.getHash(batch.getFirst()))
        .thenCompose(retained -> mergeBatch(transfer, retained, batch))
        .thenCompose(result -> mergeBatches(transfer, result, batches));
  }

  private CompletableFuture<List<CellChange>> mergeBatch(
      OwnershipRecord.Builder transfer, List<CellChange> merged, List<LogRecord> batch) {
    return layers
        .resolveReferences(batch, Priority.RECOVERY)
        .thenCompose(resolved -> {
          List<CellChange> changes = Lists.transform(resolved, LogRecord::getChange);
          // Add the purge dates now. A checkpoint derives them only from inline and logged changes,
          // so it would miss a deletion that is spilled into a layer.
          PurgeSchedule.addDates(transfer, changes, horizon);
          return keys.addEntries(transfer, KeyFileStore.collectEntries(changes))
              .thenCompose(_ ->
                  scope.compute(
                      () -> CellChanges.mergeByCell(Iterables.concat(merged, changes), 0)));
        });
  }

  /**
   * Spills the cells below {@code nextHash} if they fill a batch, and returns the other changes. A
   * cell is never divided among spilled layers, so loading it reads no overwritten value.
   */
  private CompletableFuture<List<CellChange>> spillCompleteCells(
      OwnershipRecord.Builder transfer, List<CellChange> merged, long nextHash) {
    List<CellChange> complete =
        merged.stream().takeWhile(change -> change.getHash() < nextHash).toList();
    List<CellChange> incomplete = List.copyOf(merged.subList(complete.size(), merged.size()));
    return sumBytes(complete) < batchBytes
        ? completedFuture(merged)
        : spillChanges(transfer, complete).thenApply(_ -> incomplete);
  }

  /**
   * The key has the generation that the transfer replaces. The layer can be published only while
   * that generation lasts, so {@link LayerSweeper} deletes it if another transfer wins.
   */
  private CompletableFuture<Void> spillChanges(
      OwnershipRecord.Builder transfer, List<CellChange> changes) {
    return layers
        .writeCheckpoint(transfer.build(), transfer.getGeneration() - 1, changes, Priority.RECOVERY)
        .thenAccept(transfer::addAllLayers);
  }

  private static long sumBytes(List<CellChange> changes) {
    return changes.stream().mapToLong(CellChange::getSerializedSize).sum();
  }
}
