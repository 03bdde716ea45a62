package io.cellfleet.core.storage.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.VersionMark;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.VersionMarks;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes ownership records, which form a binary tree whose leaves are the shards.
 *
 * <p>Invariant: a record changes only by conditional write and is never deleted. A split is decided
 * by one write to the parent, which contains the children's first records. Any reader finishes it,
 * and no child is returned before its parent says that both children exist. A record that is
 * missing after that is therefore corruption, and never an empty shard.
 */
public final class OwnershipStore {
  /** The result of a write, and the same result once the record that it names has its mark. */
  public record Replacement(
      CompletableFuture<CasResult<OwnershipRecord>> written,
      CompletableFuture<CasResult<OwnershipRecord>> marked) {}

  private static final String PREFIX = "shards/";

  private final TaskScope scope;
  private final Bucket bucket;
  private final VersionMarks<OwnershipRecord> marks;

  public OwnershipStore(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.bucket = bucket;
    this.marks =
        new VersionMarks<>(scope, bucket, OwnershipRecord.parser(), OwnershipStore::getVersion);
  }

  /**
   * Returns {@code record} under {@code owner} and the next generation, with all its uncheckpointed
   * changes.
   */
  public static OwnershipRecord.Builder buildTransfer(
      OwnershipRecord record, ShardOwner owner, List<CellChange> inlineChanges) {
    return record.toBuilder()
        .setOwner(owner.encode())
        .setGeneration(record.getGeneration() + 1)
        .clearSuccessor()
        .clearSuccessorClaims()
        .clearPreparationCount()
        .clearCheckpointSequence()
        .clearInlineChanges()
        .addAllInlineChanges(inlineChanges);
  }

  /** Returns {@code record} with a prepared handoff to {@code successor}. */
  public static OwnershipRecord.Builder buildPreparation(OwnershipRecord record, String successor) {
    return record.toBuilder()
        .setSuccessor(successor)
        .setPreparationCount(record.getPreparationCount() + 1);
  }

  /** Returns the incarnations whose logs may hold changes that {@code record} lacks. */
  public static List<String> listLogOwners(OwnershipRecord record) {
    return Stream.of(record.getOwner(), record.getSuccessor())
        .filter(incarnation -> !incarnation.isEmpty())
        .toList();
  }

  public static Route toRoute(OwnershipRecord record) {
    return Route.newBuilder()
        .setShard(record.getShard())
        .setGeneration(record.getGeneration())
        .setOwner(record.getOwner())
        .build();
  }

  /** Creates the released root shard of a new fleet. Concurrent calls agree. */
  public CompletableFuture<Void> createRoot() {
    String key = getKey(ShardId.ROOT);
    OwnershipRecord root =
        OwnershipRecord.newBuilder()
            .setWriteId(scope.getRandom().nextLong())
            .setShard(ShardId.ROOT.bits())
            .setGeneration(1)
            .build();
    return Futures.discardResult(
        bucket.createIfAbsent(key, Frames.encode(key, root), Priority.OWNERSHIP));
  }

  /** Lists the shards of all records, split ones included. */
  public CompletableFuture<List<ShardId>> listShards() {
    return bucket
        .listKeys(PREFIX, "", Priority.OWNERSHIP)
        .thenApply(keys ->
            keys.stream()
                .map(key -> key.substring(PREFIX.length()))
                .filter(name -> name.matches("s[01]{0,62}"))
                .map(ShardId::parse)
                .toList());
  }

  /** Reads a record, after finishing any split that it takes part in. */
  public CompletableFuture<Versioned<OwnershipRecord>> readRecord(
      ShardId shard, Priority priority) {
    return marks.verifyVersion(getKey(shard), readAndFinishSplit(shard, priority), priority);
  }

  private CompletableFuture<Versioned<OwnershipRecord>> readAndFinishSplit(
      ShardId shard, Priority priority) {
    return bucket
        .find(getKey(shard), OwnershipRecord.parser(), priority)
        .thenCompose(found -> {
          if (found.isEmpty()) {
            return finishParentSplit(shard, priority)
                .thenCompose(_ -> bucket.read(getKey(shard), OwnershipRecord.parser(), priority));
          }
          CompletableFuture<?> finished =
              switch (found.get().value().getSplitState()) {
                case SPLIT_PENDING -> finishSplit(found.get());
                case NEW_LEAF -> finishParentSplit(shard, priority);
                case LEAF, SPLIT_COMPLETE, UNRECOGNIZED -> completedFuture(null);
              };
          return finished.thenApply(_ -> found.get());
        });
  }

  /** Descends from {@code ancestor} to the record of the shard that contains {@code hash}. */
  public CompletableFuture<OwnershipRecord> readLeaf(
      ShardId ancestor, long hash, Priority priority) {
    return readRecord(ancestor, priority)
        .thenCompose(record ->
            isSplit(record.value())
                ? readLeaf(ancestor.getChildContaining(hash), hash, priority)
                : completedFuture(record.value()));
  }

  /** Reads a record as it is stored, without finishing a pending split. */
  public CompletableFuture<OwnershipRecord> readRecordWithoutRepair(
      ShardId shard, Priority priority) {
    String key = getKey(shard);
    return marks
        .verifyVersion(key, bucket.read(key, OwnershipRecord.parser(), priority), priority)
        .thenApply(Versioned::value);
  }

  /**
   * Like {@link #readLeaf}, for a reader that must not write: it takes a pending split's child from
   * the parent.
   */
  public CompletableFuture<OwnershipRecord> readLeafWithoutRepair(
      ShardId ancestor, long hash, Priority priority) {
    return readRecordWithoutRepair(ancestor, priority)
        .thenCompose(record ->
            switch (record.getSplitState()) {
              case SPLIT_COMPLETE ->
                  readLeafWithoutRepair(ancestor.getChildContaining(hash), hash, priority);
              case SPLIT_PENDING ->
                  completedFuture(
                      Iterables.find(
                          record.getChildrenList(), child -> ShardId.of(child).containsHash(hash)));
              case LEAF, NEW_LEAF, UNRECOGNIZED -> completedFuture(record);
            });
  }

  public static boolean isRecordKey(String key) {
    return key.startsWith(PREFIX);
  }

  public static boolean isSplit(OwnershipRecord record) {
    return record.getSplitState() == SplitState.SPLIT_PENDING
        || record.getSplitState() == SplitState.SPLIT_COMPLETE;
  }

  /** Makes this node's later changes and records follow a change that had {@code epoch}. */
  public void observeEpoch(long epoch) {
    bucket.getEpochClock().advanceTo(epoch);
  }

  /** Completes once the record that the result names has its mark. */
  public CompletableFuture<CasResult<OwnershipRecord>> replaceRecord(
      Versioned<OwnershipRecord> expected, OwnershipRecord.Builder replacement, Priority priority) {
    return startReplacement(expected.etag(), replacement, priority).marked();
  }

  /** Like {@link #replaceRecord}, for a caller that can use the result before it has its mark. */
  public Replacement startReplacement(
      String expectedEtag, OwnershipRecord.Builder replacement, Priority priority) {
    if (replacement.getSplitState() == SplitState.NEW_LEAF) {
      replacement.setSplitState(SplitState.LEAF);
    }
    observeEpoch(replacement.getEpoch());
    long epoch = bucket.getEpochClock().getEpoch();
    replacement.setEpoch(epoch).getChildrenBuilderList().forEach(child -> child.setEpoch(epoch));
    OwnershipRecord record = replacement.setWriteId(scope.getRandom().nextLong()).build();
    String key = getKey(ShardId.of(record));
    CompletableFuture<CasResult<OwnershipRecord>> written =
        writeRecord(record, expectedEtag, priority)
            .thenCompose(result ->
                result instanceof CasResult.Conflict<OwnershipRecord>
                    ? marks
                        .verifyVersion(key, completedFuture(result.current()), priority)
                        .thenApply(_ -> result)
                    : completedFuture(result));
    return new Replacement(
        written,
        marks
            .raiseMark(key, written.thenApply(result -> result.current().value()), priority)
            .thenCompose(_ -> written));
  }

  /**
   * Completes once {@code record} has its version mark. The record's writer may have failed before
   * it wrote that mark.
   */
  public CompletableFuture<Void> raiseMark(OwnershipRecord record, Priority priority) {
    return marks.raiseMark(getKey(ShardId.of(record)), completedFuture(record), priority);
  }

  private static VersionMark getVersion(OwnershipRecord record) {
    return VersionMark.newBuilder()
        .setState(isSplit(record) ? record.getSplitStateValue() : 0)
        .setGeneration(record.getGeneration())
        .setSequence(record.getCheckpointSequence())
        .setPreparationCount(record.getPreparationCount())
        .setInlineKeyEntries(record.getKeys().getInlineEntries())
        .build();
  }

  /**
   * Creates the children that {@code parent} describes, marks it complete, and returns the
   * children.
   */
  public CompletableFuture<List<CasResult<OwnershipRecord>>> finishSplit(
      Versioned<OwnershipRecord> parent) {
    OwnershipRecord.Builder complete =
        OwnershipRecord.newBuilder()
            .setShard(parent.value().getShard())
            .setOwner(parent.value().getOwner())
            .setGeneration(parent.value().getGeneration())
            .setFormatVersion(parent.value().getFormatVersion())
            .setSplitState(SplitState.SPLIT_COMPLETE);
    return Futures.mapAll(
            parent.value().getChildrenList(), child -> writeRecord(child, null, Priority.OWNERSHIP))
        .thenCompose(children ->
            replaceRecord(parent, complete, Priority.OWNERSHIP)
                .thenCombine(
                    Futures.runAll(children, child -> copyInlineKeys(child.current().value())),
                    (_, _) -> children));
  }

  /** A child's first record needs a mark only as the copy of its inline key entries. */
  private CompletableFuture<Void> copyInlineKeys(OwnershipRecord child) {
    return child.getKeys().getInlineEntries().isEmpty()
        ? completedFuture(null)
        : raiseMark(child, Priority.OWNERSHIP);
  }

  /**
   * Finishes the split of the parent of {@code child}, and ignores a {@link
   * CorruptObjectException}. A damaged parent does not affect an existing child, and if the child
   * is missing, the caller's next read reports that.
   */
  private CompletableFuture<Void> finishParentSplit(ShardId child, Priority priority) {
    return child.equals(ShardId.ROOT)
        ? completedFuture(null)
        : CorruptObjectException.handleWith(
            marks.raiseMark(
                getKey(child.getParent()),
                readAndFinishSplit(child.getParent(), priority).thenApply(Versioned::value),
                priority),
            _ -> {});
  }

  private CompletableFuture<CasResult<OwnershipRecord>> writeRecord(
      OwnershipRecord record, @Nullable String expectedEtag, Priority priority) {
    return bucket.compareAndSet(
        getKey(ShardId.of(record)), expectedEtag, record, OwnershipRecord.parser(), priority);
  }

  public static String getKey(ShardId shard) {
    return PREFIX + shard;
  }
}
