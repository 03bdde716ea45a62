package io.cellfleet.core.storage.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.segment.LogContent;
import io.cellfleet.core.storage.segment.LogReader;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Reads cells from the bucket alone, as a recovery would find them, and writes nothing.
 *
 * <p>A caller finds a shard's owner and any successor, reads their {@link OwnerLog}, and then reads
 * the ownership record again. Invariant: together they hold every write that was acknowledged
 * before the first step, because the later record covers all that the lease has dropped, and a
 * transfer includes every change of the previous owner.
 *
 * <p>A running fleet may delete an object while it is read, so a caller should repeat these steps
 * after a {@link CorruptObjectException} before it reports damage.
 */
public final class BucketReader {
  private static final Priority PRIORITY = Priority.RECOVERY;
  private static final long BATCH_BYTES = 8 << 20;

  /** How long a read waits for a recovery that decides whether a record counts. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * The records of an incarnation that its shards' ownership records may lack.
   *
   * @param finalOwners the incarnations whose records here are the result of their recovery
   */
  public record OwnerLog(List<LogRecord> records, Set<String> finalOwners) {
    public static final OwnerLog EMPTY = new OwnerLog(List.of(), Set.of());

    public static OwnerLog of(UnresolvedLog log) {
      return new OwnerLog(
          log.records(),
          LeaseStore.hasFinalRecords(log.lease())
              ? Set.of(log.lease().getIncarnation())
              : Set.of());
    }

    /** Returns the changes that follow the inline changes of {@code leaf}. */
    public List<LogRecord> selectLaterChanges(OwnershipRecord leaf) {
      return RecordReplay.selectLaterChanges(leaf, records, finalOwners.contains(leaf.getOwner()));
    }

    /** Adds the records of the successor of a prepared handoff. */
    public OwnerLog addRecords(OwnerLog other) {
      return new OwnerLog(
          Stream.concat(records.stream(), other.records().stream()).toList(),
          Sets.union(finalOwners, other.finalOwners()));
    }
  }

  /** Like {@link OwnerLog}, with a reference in place of each large change. */
  public record UnresolvedLog(Lease lease, List<LogRecord> records) {}

  /** What the bucket holds for a range of one shard. */
  public record StoredShard(OwnershipRecord record, Map<CellId, CellState> cells) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseStore leases;
  private final OwnershipStore ownership;
  private final LayerStore layers;
  private final ExpiryHorizon horizon;
  private final boolean awaitsRecovery;

  public BucketReader(TaskScope scope, Bucket bucket) {
    this(scope, bucket, /* awaitsRecovery= */ true);
  }

  /**
   * @param awaitsRecovery if false, provisional records are omitted. That suits only a bucket whose
   *     segments are known to be intact, since none of those records is then acknowledged
   */
  public BucketReader(TaskScope scope, Bucket bucket, boolean awaitsRecovery) {
    this.awaitsRecovery = awaitsRecovery;
    this.scope = scope;
    this.bucket = bucket;
    this.leases = new LeaseStore(scope, bucket);
    this.ownership = new OwnershipStore(scope, bucket);
    this.layers = new LayerStore(scope, bucket, Tuning.DEFAULT.blockBytes());
    this.horizon = new ExpiryHorizon(scope, new StoreClock(scope), _ -> {});
  }

  /**
   * Runs all steps for the shard below {@code ancestor} that contains the lowest of {@code hashes}.
   * A scan of many shards should share each {@link OwnerLog} instead.
   */
  public CompletableFuture<StoredShard> readShard(ShardId ancestor, Range<Long> hashes) {
    long hash = hashes.lowerEndpoint();
    return ownership
        .readLeafWithoutRepair(ancestor, hash, PRIORITY)
        .thenCompose(record ->
            Futures.mapAll(
                OwnershipStore.listLogOwners(record),
                owner -> readLease(owner).thenCompose(this::readOwnerLog)))
        .thenApply(logs -> logs.stream().reduce(OwnerLog.EMPTY, OwnerLog::addRecords))
        .thenCompose(log ->
            ownership
                .readLeafWithoutRepair(ancestor, hash, PRIORITY)
                .thenCompose(record -> readStoredShard(record, log, hashes)));
  }

  private CompletableFuture<StoredShard> readStoredShard(
      OwnershipRecord record, OwnerLog log, Range<Long> hashes) {
    return readCells(
            getContent(record, log), hashes.intersection(ShardId.of(record).getHashRange()))
        .thenApply(cells -> new StoredShard(record, cells));
  }

  /** Lists the shards of all ownership records, split ones included. */
  public CompletableFuture<List<ShardId>> listShards() {
    return ownership.listShards();
  }

  public CompletableFuture<Boolean> containsAnyLease() {
    return leases.containsAnyLease();
  }

  /** Lists the incarnations whose leases a joining node reads. */
  public CompletableFuture<List<String>> listIncarnations() {
    return leases.listIncarnations(PRIORITY);
  }

  /** Reads a record as it is stored, without finishing a pending split. */
  public CompletableFuture<OwnershipRecord> readRecord(ShardId shard) {
    return ownership.readRecordWithoutRepair(shard, PRIORITY);
  }

  /** Reads a lease, without its secret. */
  public CompletableFuture<Lease> readLease(String incarnation) {
    return leases.readLease(incarnation, PRIORITY).thenApply(BucketReader::removeSecret);
  }

  private static Lease removeSecret(Versioned<Lease> lease) {
    return lease.value().toBuilder().clearSecret().build();
  }

  /**
   * Reads the logs of {@code owner} and then its lease again, whose roll-ups cover the slots that
   * were truncated meanwhile.
   */
  public CompletableFuture<OwnerLog> readOwnerLog(Lease owner) {
    return readUnresolvedLogs(List.of(owner)).thenApply(logs -> OwnerLog.of(logs.getFirst()));
  }

  /** Like {@link #readOwnerLog} for each of {@code owners}, but reads a shared log only once. */
  public CompletableFuture<List<UnresolvedLog>> readUnresolvedLogs(List<Lease> owners) {
    return readUnresolvedLogs(owners, scope.readNanos());
  }

  private CompletableFuture<List<UnresolvedLog>> readUnresolvedLogs(
      List<Lease> owners, long startNanos) {
    Map<LogDescriptor, LogContent> logged = new HashMap<>();
    return Futures.runAll(
            owners.stream().flatMap(owner -> owner.getLogsList().stream()).distinct().toList(),
            log -> readLog(log).thenAccept(content -> logged.put(log, content)))
        .thenCompose(_ -> Futures.mapAll(owners, owner -> completeLog(owner, logged, startNanos)));
  }

  /** Adds to {@code logged}, which has been read, what the current lease of {@code owner} names. */
  private CompletableFuture<UnresolvedLog> completeLog(
      Lease owner, Map<LogDescriptor, LogContent> logged, long startNanos) {
    String incarnation = owner.getIncarnation();
    return leases
        .verifyVersion(incarnation, leases.readLease(incarnation, PRIORITY), PRIORITY)
        .thenApply(BucketReader::removeSecret)
        .thenCompose(current ->
            LeaseStore.hasFinalRecords(current)
                ? readFinalRecords(current)
                    .thenApply(records -> new UnresolvedLog(current, records))
                : collectCertainRecords(current, logged, startNanos));
  }

  /**
   * A provisional record was either never acknowledged, or its segments were deleted. Only the
   * recovery decides whether it counts, unless the owner has committed it in another log.
   */
  private CompletableFuture<UnresolvedLog> collectCertainRecords(
      Lease owner, Map<LogDescriptor, LogContent> logged, long startNanos) {
    CompletableFuture<List<LogRecord>> certain =
        collectRecords(owner, logged, LogContent::listCertainRecords);
    CompletableFuture<List<LogRecord>> possible =
        logged.values().stream()
                .anyMatch(content -> content.hasProvisionalRecords(owner.getIncarnation()))
            ? collectRecords(owner, logged, LogContent::listRecords)
            : certain;
    return certain.thenCompose(records ->
        possible.thenCompose(possibleRecords ->
            possibleRecords.size() == records.size() || !awaitsRecovery
                ? completedFuture(new UnresolvedLog(owner, records))
                : awaitRecovery(owner, startNanos)));
  }

  private CompletableFuture<List<LogRecord>> collectRecords(
      Lease owner,
      Map<LogDescriptor, LogContent> logged,
      BiFunction<LogContent, String, List<LogRecord>> listRecords) {
    return RecordReplay.collectRecords(
        scope,
        layers,
        owner,
        log ->
            completedFuture(
                Optional.ofNullable(logged.get(log))
                    .map(content -> listRecords.apply(content, owner.getIncarnation()))
                    .orElse(List.of())));
  }

  private CompletableFuture<UnresolvedLog> awaitRecovery(Lease owner, long startNanos) {
    if (scope.hasElapsed(startNanos, RECOVERY_TIMEOUT)) {
      throw new RecoveryPendingException(owner, RECOVERY_TIMEOUT);
    }
    return scope
        .sleep(RECOVERY_POLL_INTERVAL)
        .thenCompose(_ -> readUnresolvedLogs(List.of(owner), startNanos))
        .thenApply(List::getFirst);
  }

  /** Returns the content of a leaf {@code record} that was read after {@code log}. */
  public static StoredContent getContent(OwnershipRecord record, OwnerLog log) {
    ShardId shard = ShardId.of(record);
    return new StoredContent(
        record.getLayersList(),
        Stream.concat(
                record.getInlineChangesList().stream().map(LogRecords::wrapChange),
                log.selectLaterChanges(record).stream())
            .filter(logged -> shard.containsHash(LogRecords.getHash(logged)))
            .toList());
  }

  /** Fails with {@link IllegalStateException} if the versions of a cell have a gap. */
  public CompletableFuture<Map<CellId, CellState>> readCells(
      StoredContent content, Range<Long> hashes) {
    CompletableFuture<List<CellChange>> merged =
        new ShardContent(content.layers(), List.of())
            .readMerged(scope, layers, hashes, horizon, PRIORITY);
    // One batch at a time, so that overwritten values do not accumulate.
    for (List<LogRecord> batch : partitionRecords(content.listLaterRecords(hashes))) {
      merged = merged.thenCompose(older -> mergeBatch(older, batch));
    }
    return merged.thenCompose(changes -> scope.compute(() -> CellState.buildStates(changes)));
  }

  /** Reads and discards the large changes of {@code records}. A recovery may read any of them. */
  public CompletableFuture<Void> verifyLargeChanges(List<LogRecord> records) {
    CompletableFuture<Void> verified = completedFuture(null);
    for (List<LogRecord> batch : partitionRecords(records)) {
      verified =
          verified.thenCompose(
              _ -> Futures.discardResult(layers.resolveReferences(batch, PRIORITY)));
    }
    return verified;
  }

  private static List<List<LogRecord>> partitionRecords(List<LogRecord> records) {
    return Batches.partitionByBytes(records, LogRecords::getChangeBytes, BATCH_BYTES);
  }

  private CompletableFuture<List<CellChange>> mergeBatch(
      List<CellChange> older, List<LogRecord> batch) {
    return layers
        .resolveReferences(batch, PRIORITY)
        .thenCompose(resolved ->
            scope.compute(() ->
                CellChanges.mergeByCell(
                    Iterables.concat(older, Lists.transform(resolved, LogRecord::getChange)), 0)));
  }

  /** Reads each layer by itself, whereas {@link #readCells} fails with only one damaged object. */
  public CompletableFuture<List<CorruptObjectException>> findDamagedLayers(
      StoredContent content, Range<Long> hashes) {
    return Futures.flatMapAll(
        content.listObjects(), layer -> findDamage(layers.readRange(layer, hashes, PRIORITY)));
  }

  /** Reads each roll-up, log and large record of {@code owner} by itself. */
  public CompletableFuture<List<CorruptObjectException>> findDamagedRecords(Lease owner) {
    return Futures.flatMapAll(
        Stream.concat(
                owner.getRollUpsList().stream()
                    .map(rollUp -> layers.readAll(rollUp.getLayer(), PRIORITY)),
                owner.getLogsList().stream()
                    .map(log ->
                        readLog(log)
                            .thenApply(content -> content.listRecords(owner.getIncarnation()))))
            .toList(),
        read -> findDamage(read, owner.getBaseSequence()));
  }

  private CompletableFuture<List<CorruptObjectException>> findDamage(
      CompletableFuture<List<LogRecord>> read) {
    return findDamage(read, /* baseSequence= */ -1);
  }

  /** The owner deletes the large changes up to {@code baseSequence}, so those are not read. */
  private CompletableFuture<List<CorruptObjectException>> findDamage(
      CompletableFuture<List<LogRecord>> read, long baseSequence) {
    return CorruptObjectException.recoverWith(
        read.thenCompose(records ->
            Futures.flatMapAll(
                records.stream()
                    .filter(record -> record.hasReference() && record.getSequence() > baseSequence)
                    .toList(),
                record -> findDamage(layers.readAll(record.getReference(), PRIORITY)))),
        corruption -> completedFuture(List.of(corruption)));
  }

  /** The objects of a retired incarnation are garbage, and may have been deleted. */
  private CompletableFuture<List<LogRecord>> readFinalRecords(Lease owner) {
    return owner.getState() == LeaseState.RETIRED
        ? completedFuture(List.of())
        : layers.readAll(owner.getRecoveredRecords(), PRIORITY);
  }

  private CompletableFuture<LogContent> readLog(LogDescriptor log) {
    return new LogReader(bucket, leases, log, PRIORITY).readUnsealed();
  }
}
