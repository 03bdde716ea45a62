package io.cellfleet.core.shard.keys;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.IndexedRun;
import io.cellfleet.core.storage.keyfile.KeyEntries;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunIndex;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the idempotency keys that the owned shards remember, and keeps their filters resident.
 *
 * <p>Invariant: a key is reported as absent only after the filter of every unexpired run, or the
 * block that it names, has been searched. The node's event loop owns each instance.
 */
public final class KeyIndex {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** The filters of a shard that has not arrived are dropped this long after the last request. */
  private static final Duration PRELOAD_RETENTION = Duration.ofSeconds(10);

  /** The filters of an owned shard, and the record whose runs they follow. */
  private static final class OwnedFilters {
    final ShardFilters filters;
    @Nullable OwnershipRecord record;

    OwnedFilters(ShardFilters filters) {
      this.filters = filters;
    }
  }

  private record Preload(ShardFilters filters, long requestNanos) {}

  private final TaskScope scope;
  private final KeyFileStore store;
  private final OwnedShards shards;
  private final RetentionClock clock;
  private final MemoryBudget memory;
  private final Counters counters;
  private final long budgetBytes;

  /** Exceeds the budget, so that a full node can still take over a shard and answer its repeats. */
  private final long maxLoadedBytes;

  private final Map<Shard, OwnedFilters> owned = new LinkedHashMap<>();
  private final Map<ShardId, Preload> preloads = new LinkedHashMap<>();
  private final DamagedKeyFiles damagedFiles;
  private long ownedBytes;
  private long loadedBytes;

  KeyIndex(
      TaskScope scope,
      KeyFileStore store,
      OwnedShards shards,
      RetentionClock clock,
      MemoryBudget memory,
      Counters counters,
      long budgetBytes) {
    this.scope = scope;
    this.store = store;
    this.shards = shards;
    this.clock = clock;
    this.memory = memory;
    this.counters = counters;
    this.damagedFiles = new DamagedKeyFiles(scope);
    this.budgetBytes = budgetBytes;
    this.maxLoadedBytes = budgetBytes + budgetBytes / 4;
    shards.addListener(_ -> adoptShards());
  }

  void startTimers() {
    scope.repeat(REFRESH_INTERVAL, this::refreshFilters);
  }

  public KeyView createView(Shard shard) {
    return new KeyView(
        shard.getUnindexedKeys(),
        getFilters(shard).findLoadedRuns(),
        clock.getRetention(),
        ownedBytes > budgetBytes);
  }

  /** Returns the date for a new entry. */
  public long getStampSeconds() {
    return clock.getStampSeconds();
  }

  /** Returns whether the filters of {@code shard} are not loaded because memory is short. */
  public boolean lacksMemoryFor(Shard shard) {
    return shards.contains(shard) && !tryStartLoads(getFilters(shard));
  }

  /**
   * Looks for {@code key} in the key files of {@code shard}. The result is undecided if the filters
   * first had to be loaded or the shard's runs have changed, and the caller then starts again.
   * Fails with {@link CorruptObjectException} if a file that the shard still lists is damaged.
   */
  public CompletableFuture<KeyLookup> readKey(Shard shard, SortKey key) {
    if (!shards.contains(shard)) {
      return completedFuture(KeyLookup.UNDECIDED);
    }
    ShardFilters filters = getFilters(shard);
    List<IndexedRun> runs = filters.findLoadedRuns();
    CompletableFuture<KeyLookup> read =
        runs == null
            ? filters
                .readIndexesFor(key)
                .map(early -> early.thenCompose(indexes -> readCandidateBlocks(indexes, key)))
                .orElseGet(() -> filters.awaitLoads().thenApply(_ -> KeyLookup.UNDECIDED))
            : readCandidateBlocks(Lists.transform(runs, IndexedRun::index), key);
    return CorruptObjectException.recoverWith(
        read,
        corruption ->
            recordIfListed(shard, corruption)
                ? CompletableFuture.failedFuture(corruption)
                : completedFuture(KeyLookup.UNDECIDED));
  }

  /**
   * Loads the filters of a shard that this node is about to own. Completes once they are resident,
   * or cannot be loaded.
   */
  public CompletableFuture<Void> preloadFilters(ShardId shard, List<LayerRun> runs) {
    if (runs.isEmpty()) {
      return completedFuture(null);
    }
    Preload previous = preloads.get(shard);
    ShardFilters filters =
        previous != null ? previous.filters() : new ShardFilters(scope, store, shard);
    preloads.put(shard, new Preload(filters, scope.readNanos()));
    filters.setRuns(selectUnexpired(runs));
    var _ = tryStartLoads(filters);
    return CorruptObjectException.handleWith(filters.awaitLoads(), _ -> {});
  }

  /**
   * Returns whether this node can take a shard with {@code filterBytes}. An {@code urgent} move may
   * take it beyond the budget.
   */
  public boolean hasRoomFor(long filterBytes, boolean urgent) {
    return filterBytes == 0 || loadedBytes + filterBytes <= (urgent ? maxLoadedBytes : budgetBytes);
  }

  /** Returns the size of the filters that the owned shards require. */
  public long getFilterBytes() {
    return ownedBytes;
  }

  int countDamagedFiles() {
    return damagedFiles.countFiles();
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the runs of {@code shard} that have not expired. */
  public List<LayerRun> listRuns(Shard shard) {
    return selectUnexpired(shard.getRecord().getKeys().getRunsList());
  }

  /** Returns the filters of {@code shard}, updated for its current record. */
  @SuppressWarnings("ReferenceEquality") // This runs for each command.
  ShardFilters getFilters(Shard shard) {
    OwnedFilters entry = owned.get(shard);
    if (entry == null) {
      // A command that was running during a split or a handoff still has the previous shard.
      boolean isOwned = shards.contains(shard);
      entry =
          new OwnedFilters(
              isOwned ? takeFilters(shard.getId()) : new ShardFilters(scope, store, shard.getId()));
      if (isOwned) {
        owned.put(shard, entry);
      }
    }
    if (entry.record != shard.getRecord()) {
      entry.record = shard.getRecord();
      entry.filters.setRuns(listRuns(shard));
    }
    return entry.filters;
  }

  private ShardFilters takeFilters(ShardId shard) {
    Preload preload = preloads.remove(shard);
    if (preload != null) {
      return preload.filters();
    }
    return owned.entrySet().stream()
        .filter(entry -> entry.getKey().getId().bits() == shard.bits() / 2)
        .map(entry -> entry.getValue().filters.extractChild(shard))
        .findFirst()
        .orElseGet(() -> new ShardFilters(scope, store, shard));
  }

  /** The children of a split take their filters before the parent's are dropped. */
  private void adoptShards() {
    List<ShardFilters> added =
        shards.listShards().stream().filter(shard -> !owned.containsKey(shard)).toList().stream()
            .map(this::getFilters)
            .toList();
    owned.keySet().removeIf(shard -> !shards.contains(shard));
    if (added.stream().anyMatch(filters -> filters.findLoadedRuns() == null)) {
      recountBytes();
      added.forEach(this::tryStartLoads);
    }
  }

  private void refreshFilters() {
    owned.keySet().removeIf(shard -> !shards.contains(shard));
    preloads
        .values()
        .removeIf(preload -> scope.hasElapsed(preload.requestNanos(), PRELOAD_RETENTION));
    // Runs expire without a change of the record.
    owned.values().forEach(entry -> entry.record = null);
    List<ShardFilters> all = shards.listShards().stream().map(this::getFilters).toList();
    recountBytes();
    all.forEach(this::tryStartLoads);
    owned.forEach((shard, entry) ->
        entry.filters.listFailures().forEach(failure -> recordIfListed(shard, failure)));
  }

  private void recountBytes() {
    ownedBytes = 0;
    loadedBytes = 0;
    owned.forEach((shard, entry) -> {
      long bytes =
          entry.filters.getHeapBytes() + shard.getRecord().getKeys().getInlineEntries().size();
      ownedBytes += bytes + entry.filters.getUnrequestedBytes();
      loadedBytes += bytes;
    });
    preloads.values().forEach(preload -> loadedBytes += preload.filters().getHeapBytes());
    memory.setKeyFilterBytes(loadedBytes);
  }

  private boolean tryStartLoads(ShardFilters filters) {
    long bytes = filters.getUnrequestedBytes();
    if (bytes == 0) {
      return true;
    }
    if (loadedBytes + bytes > maxLoadedBytes) {
      return false;
    }
    loadedBytes += bytes;
    memory.setKeyFilterBytes(loadedBytes);
    filters.startLoads();
    return true;
  }

  private CompletableFuture<KeyLookup> readCandidateBlocks(List<RunIndex> indexes, SortKey key) {
    KeyRetention retention = clock.getRetention();
    List<RunIndex.Block> blocks =
        indexes.stream()
            .map(index -> index.findCandidateBlock(key))
            .filter(Objects::nonNull)
            .toList();
    counters.increment(Counters.Event.KEY_FILE_LOOKUPS);
    return Futures.flatMapAll(
            blocks,
            block ->
                store
                    .readBlocks(List.of(block), Priority.RESTORE)
                    .thenApply(entries -> KeyEntries.findEntry(entries, key).stream().toList()))
        .thenApply(entries ->
            entries.stream()
                .filter(entry -> !retention.hasExpired(entry.dateSeconds()))
                .max(Comparator.comparingLong(KeyEntry::dateSeconds))
                .<KeyLookup>map(KeyLookup.Found::new)
                .orElse(KeyLookup.ABSENT));
  }

  /**
   * Returns whether {@code corruption} is damage. Otherwise the file has been deleted after a
   * merge, by this node or by the shard's next owner.
   */
  private boolean recordIfListed(Shard shard, CorruptObjectException corruption) {
    boolean isListed =
        shards.contains(shard)
            && !shard.isFrozen()
            && shard.getRecord().getKeys().getRunsList().stream()
                .flatMap(run -> run.getFilesList().stream())
                .anyMatch(file -> file.getKey().equals(corruption.getKey()));
    if (isListed) {
      damagedFiles.recordFailure(corruption);
    }
    return isListed;
  }

  private List<LayerRun> selectUnexpired(List<LayerRun> runs) {
    KeyRetention retention = clock.getRetention();
    return runs.stream().filter(run -> !retention.hasExpired(run)).toList();
  }
}
