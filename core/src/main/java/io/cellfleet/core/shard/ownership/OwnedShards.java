package io.cellfleet.core.shard.ownership;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.collect.TreeRangeMap;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this incarnation serves.
 *
 * <p>Invariant: a hash is activated at most once per generation. News that this incarnation owns a
 * shard can arrive twice, or after it has passed the shard on, and must not bring back an old
 * state.
 */
public final class OwnedShards {
  private static final int MAX_DEPARTED_ROUTES = 48;

  private final String incarnation;
  private final OwnershipStore store;
  private final Consumer<String> endIncarnation;
  private final NavigableMap<Long, Shard> shardsByStartHash = new TreeMap<>();
  private final RangeMap<Long, Long> activatedGenerations = TreeRangeMap.create();
  private final SequencedMap<ShardId, Route> departedRoutes = new LinkedHashMap<>();
  private final List<Consumer<Route>> listeners = new ArrayList<>();

  /** For each logged handoff that is not yet in its record, the first record that a claim needs. */
  private final SortedMultiset<Long> retainedSequences = TreeMultiset.create();

  private final Map<Shard, CompletableFuture<Void>> pendingMarks = new HashMap<>();

  private boolean closed;

  public OwnedShards(String incarnation, OwnershipStore store, Consumer<String> endIncarnation) {
    this.incarnation = incarnation;
    this.store = store;
    this.endIncarnation = endIncarnation;
  }

  /** Calls {@code listener} with the new route of each shard that is added or removed. */
  public void addListener(Consumer<Route> listener) {
    listeners.add(listener);
  }

  public @Nullable Shard findShard(long hash) {
    Map.Entry<Long, Shard> entry = shardsByStartHash.floorEntry(hash);
    return entry != null && entry.getValue().getId().containsHash(hash) ? entry.getValue() : null;
  }

  public boolean contains(Shard shard) {
    return shard.equals(shardsByStartHash.get(shard.getId().getStartHash()));
  }

  public List<Shard> listShards() {
    return List.copyOf(shardsByStartHash.values());
  }

  public int getShardCount() {
    return shardsByStartHash.size();
  }

  public long sumOverShards(ToLongFunction<Shard> measure) {
    long sum = 0;
    for (Shard shard : shardsByStartHash.values()) {
      sum += measure.applyAsLong(shard);
    }
    return sum;
  }

  /** Returns the fraction of all hashes that this incarnation owns. */
  public double getShare() {
    return shardsByStartHash.values().stream().mapToDouble(shard -> shard.getId().getShare()).sum();
  }

  /** Returns the lowest sequence that no ownership record covers, or {@link Long#MAX_VALUE}. */
  public long getFirstUncheckpointedSequence() {
    return shardsByStartHash.values().stream()
        .mapToLong(Shard::getFirstUncheckpointedSequence)
        .reduce(
            retainedSequences.isEmpty() ? Long.MAX_VALUE : retainedSequences.elementSet().first(),
            Math::min);
  }

  /** Returns whether a shard is here, or has left in a handoff whose record is not yet stored. */
  boolean isLogNeeded() {
    return !shardsByStartHash.isEmpty() || !retainedSequences.isEmpty();
  }

  /**
   * Keeps the records of the frozen {@code shard}, which end at {@code transferSequence}, until
   * {@code stored} completes, even after the shard's removal.
   */
  public CompletableFuture<Void> retainRecords(
      Shard shard, long transferSequence, CompletableFuture<?> stored) {
    long sequence = Math.min(transferSequence, shard.getFirstUncheckpointedSequence());
    retainedSequences.add(sequence);
    return stored.thenRun(() -> retainedSequences.remove(sequence));
  }

  /**
   * Returns the routes of this node's shards, and of those that it last gave up, whose targets may
   * be too busy to announce them.
   */
  public List<Route> listAnnouncedRoutes() {
    return Stream.concat(
            shardsByStartHash.values().stream()
                .map(shard -> OwnershipStore.toRoute(shard.getRecord())),
            departedRoutes.values().stream())
        .toList();
  }

  /** Serves a shard whose cells are all still in the bucket. */
  public void activateUnloaded(Versioned<OwnershipRecord> record) {
    activateShard(record, createEmptyCache(record.value()));
  }

  /**
   * Like {@link #activateUnloaded}, for a claim whose record gets its version mark when {@code
   * marked} completes. Until then the shard is busy, and {@link #findPendingMark} holds its
   * responses.
   */
  public CompletableFuture<Void> activateBeforeMark(
      Versioned<OwnershipRecord> record, CompletableFuture<?> marked) {
    CellCache cache = createEmptyCache(record.value());
    if (!tryBeginGeneration(record.value(), cache)) {
      return completedFuture(null);
    }
    var shard = new Shard(record, cache);
    CompletableFuture<Void> pendingMark = shard.runExclusively(() -> Futures.discardResult(marked));
    pendingMarks.put(shard, pendingMark);
    addShard(shard);
    return pendingMark.thenRun(() -> pendingMarks.remove(shard));
  }

  /**
   * Returns what must complete before a response reveals a cell with {@code hash}, if anything.
   * Without the mark, putting back the earlier record would silently discard this owner's writes.
   */
  public Optional<CompletableFuture<Void>> findPendingMark(long hash) {
    return pendingMarks.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(pendingMarks.get(findShard(hash)));
  }

  private static CellCache createEmptyCache(OwnershipRecord record) {
    ShardId id = ShardId.of(record);
    return new CellCache(id, record.getLayersCount() == 0 ? List.of() : List.of(id.getHashRange()));
  }

  /**
   * Returns whether this incarnation has served the generation of {@code record}, or a later one.
   */
  public boolean hasActivated(OwnershipRecord record) {
    return activatedGenerations
        .subRangeMap(ShardId.of(record).getHashRange())
        .asMapOfRanges()
        .values()
        .stream()
        .anyMatch(generation -> generation >= record.getGeneration());
  }

  /** Serves a shard. {@code cache} must be at least as recent as the record's layers. */
  public void activateShard(Versioned<OwnershipRecord> record, CellCache cache) {
    if (tryBeginGeneration(record.value(), cache)) {
      addShard(new Shard(record, cache));
    }
  }

  /**
   * Serves a shard whose transfer is committed, and keeps it busy until {@code record} is stored.
   * It replaces the record with {@code preparedEtag}. {@code notice} completes with the stored
   * record if the source reports that, and otherwise with nothing; this node then writes it.
   */
  public CompletableFuture<Void> activateBeforeRecord(
      OwnershipRecord record,
      String preparedEtag,
      CellCache cache,
      CompletableFuture<Optional<Versioned<OwnershipRecord>>> notice) {
    if (!tryBeginGeneration(record, cache)) {
      return completedFuture(null);
    }
    var shard = new Shard(record, cache);
    CompletableFuture<Void> adoption =
        shard.runExclusively(() ->
            notice
                .thenCompose(stored ->
                    stored
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> storeRecord(record, preparedEtag)))
                .thenAccept(shard::adoptCheckpoint));
    addShard(shard);
    return adoption;
  }

  /**
   * Serves a shard whose claim this incarnation has prepared, and writes {@code claim} meanwhile.
   */
  public CompletableFuture<Void> activatePreparedClaim(OwnershipRecord claim, String preparedEtag) {
    return activateBeforeRecord(
        claim, preparedEtag, createEmptyCache(claim), completedFuture(Optional.empty()));
  }

  /**
   * The source or a claim may have been first. Its record holds the same cells, but a claim may
   * have moved the changes that this node has replayed into further files.
   */
  private CompletableFuture<Versioned<OwnershipRecord>> storeRecord(
      OwnershipRecord record, String preparedEtag) {
    return endOnCorruption(
            store.startReplacement(preparedEtag, record.toBuilder(), Priority.OWNERSHIP).marked())
        .thenCompose(result ->
            hasSameRouteAndFiles(result.current().value(), record)
                ? completedFuture(result.current())
                : requireApplied(result));
  }

  private static boolean hasSameRouteAndFiles(OwnershipRecord first, OwnershipRecord second) {
    return OwnershipStore.toRoute(first).equals(OwnershipStore.toRoute(second))
        && first.getLayersList().equals(second.getLayersList())
        && first.getKeys().getRunsList().equals(second.getKeys().getRunsList());
  }

  /**
   * Replays the inline changes of {@code value} into {@code cache}, or returns false if its
   * generation must not be served.
   */
  private boolean tryBeginGeneration(OwnershipRecord value, CellCache cache) {
    checkState(
        value.getOwner().equals(incarnation),
        "Shard %s has owner=%s, expected %s",
        ShardId.of(value),
        value.getOwner(),
        incarnation);
    Range<Long> hashes = ShardId.of(value).getHashRange();
    boolean repeated = hasActivated(value);
    if (closed || repeated) {
      return false;
    }
    // A shard can return before this node has learned that its own handoff succeeded.
    for (Shard outgoing : listShards()) {
      if (outgoing.getId().containsHash(hashes.lowerEndpoint())) {
        if (!outgoing.isFrozen()) {
          endIncarnation.accept("a successor has had its shard " + outgoing.getId());
          return false;
        }
        shardsByStartHash.remove(outgoing.getId().getStartHash());
      }
    }
    activatedGenerations.put(hashes, value.getGeneration());
    store.observeEpoch(value.getEpoch());
    value.getInlineChangesList().forEach(cache::replayChange);
    return true;
  }

  /**
   * Replaces the record of a shard that stays with this incarnation. Only a successor writes a
   * record that names another owner, so on a conflict the incarnation ends and the future never
   * completes.
   */
  public CompletableFuture<Versioned<OwnershipRecord>> updateRecord(
      Shard shard, OwnershipRecord.Builder replacement) {
    return updateRecord(shard, replacement, Priority.CHECKPOINT);
  }

  public CompletableFuture<Versioned<OwnershipRecord>> updateRecord(
      Shard shard, OwnershipRecord.Builder replacement, Priority priority) {
    return writeRecord(shard, replacement, priority).thenCompose(this::requireApplied);
  }

  /**
   * Replaces the record of {@code shard}. If that record is damaged, or has been replaced without a
   * transfer, it lacks this incarnation's changes. The incarnation then ends, so that they are
   * recovered.
   */
  public CompletableFuture<CasResult<OwnershipRecord>> writeRecord(
      Shard shard, OwnershipRecord.Builder replacement, Priority priority) {
    OwnershipRecord expected = shard.getRecord();
    // An owner that has not learned of its fence can have read such a record, with its ETag.
    if (expected.getSuccessorClaims() || !expected.getLostKey().isEmpty()) {
      return abandonShards("another process is taking over shard " + shard.getId());
    }
    long generation = expected.getGeneration();
    return endOnCorruption(store.replaceRecord(shard.getConfirmedRecord(), replacement, priority))
        .thenCompose(result ->
            result instanceof CasResult.Conflict<OwnershipRecord>
                    && result.current().value().getGeneration() <= generation
                ? abandonShards(
                    "the record of shard %s has been replaced without a transfer"
                        .formatted(shard.getId()))
                : completedFuture(result));
  }

  /** Finishes the split that {@code pendingRecord} has decided, and serves the children. */
  public CompletableFuture<Void> finishSplit(
      Shard parent, Versioned<OwnershipRecord> pendingRecord) {
    return endOnCorruption(store.finishSplit(pendingRecord))
        .thenCompose(results -> Futures.mapAll(results, this::requireApplied))
        .thenAccept(children -> {
          // Add the upper child first. The lower child has the parent's start hash, so adding it
          // replaces the parent in shardsByStartHash.
          children.reversed().forEach(child -> addShard(parent.extractChild(child)));
        });
  }

  /** Stops serving a frozen shard, which now has {@code route}. */
  public void removeShard(Shard shard, Route route) {
    shardsByStartHash.remove(shard.getId().getStartHash(), shard);
    departedRoutes.putLast(shard.getId(), route);
    if (departedRoutes.size() > MAX_DEPARTED_ROUTES) {
      departedRoutes.pollFirstEntry();
    }
    listeners.forEach(listener -> listener.accept(route));
    shard.releaseWaitingRequests();
  }

  /** Refuses all further shards, so that the lease can be retired. */
  public void close() {
    checkState(!isLogNeeded(), "Cannot retire with %s shards", shardsByStartHash.size());
    closed = true;
  }

  private void addShard(Shard shard) {
    shardsByStartHash.put(shard.getId().getStartHash(), shard);
    Route route = OwnershipStore.toRoute(shard.getRecord());
    listeners.forEach(listener -> listener.accept(route));
  }

  private CompletableFuture<Versioned<OwnershipRecord>> requireApplied(
      CasResult<OwnershipRecord> result) {
    return switch (result) {
      case CasResult.Applied<OwnershipRecord> applied -> completedFuture(applied.current());
      case CasResult.Conflict<OwnershipRecord> conflict ->
          abandonShards(
              "another node has written the record of shard "
                  + ShardId.of(conflict.current().value()));
    };
  }

  private <T> CompletableFuture<T> endOnCorruption(CompletableFuture<T> operation) {
    return CorruptObjectException.recoverWith(
        operation, corruption -> abandonShards(corruption.getMessage()));
  }

  private <T> CompletableFuture<T> abandonShards(String reason) {
    endIncarnation.accept(reason);
    return new CompletableFuture<>();
  }
}
