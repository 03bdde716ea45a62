package io.cellfleet.core.shard.keys;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.IndexedRun;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.RunIndex;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads and holds the filters of one shard's key files. The node's event loop owns each instance.
 */
final class ShardFilters {
  /** Leaves most of the link to the store to commits and to loads of cells. */
  private static final long MAX_READ_BYTES = 12 << 20;

  /** The commands for a shard with a damaged file share one failed load for this long. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final KeyFileStore store;
  private final ShardId shard;
  private final WeightedSemaphore readBytes = new WeightedSemaphore(MAX_READ_BYTES);

  /** By run id. */
  private final Map<Long, CompletableFuture<RunIndex>> loads = new LinkedHashMap<>();

  /** By run id: runs that this node has written, and that the record does not list yet. */
  private final Map<Long, RunIndex> stagedIndexes = new LinkedHashMap<>();

  /** By file key: the indexes that lookups have read ahead of the load of their runs. */
  private final Map<String, CompletableFuture<RunIndex>> earlyReads = new LinkedHashMap<>();

  private List<LayerRun> runs = List.of();
  private @Nullable List<IndexedRun> loadedRuns = List.of();

  ShardFilters(TaskScope scope, KeyFileStore store, ShardId shard) {
    this.scope = scope;
    this.store = store;
    this.shard = shard;
  }

  /** Replaces the runs whose filters are required, and drops those of all others. */
  void setRuns(List<LayerRun> requiredRuns) {
    runs = requiredRuns;
    loads.keySet().retainAll(runs.stream().map(LayerRun::getId).toList());
    for (LayerRun run : runs) {
      RunIndex staged = stagedIndexes.remove(run.getId());
      if (staged != null) {
        loads.put(run.getId(), CompletableFuture.completedFuture(staged));
      }
    }
    updateLoadedRuns();
  }

  /** Keeps the indexes of {@code written}, in place of those that were staged before. */
  void stageRuns(List<IndexedRun> written) {
    stagedIndexes.clear();
    written.forEach(run -> stagedIndexes.put(run.run().getId(), run.index()));
  }

  /** Returns the resident filters in the range of {@code child}. */
  ShardFilters extractChild(ShardId child) {
    var filters = new ShardFilters(scope, store, child);
    stagedIndexes.forEach((id, index) -> filters.stagedIndexes.put(id, index.selectShard(child)));
    loads.forEach((id, load) -> {
      if (load.state() == Future.State.SUCCESS) {
        filters.stagedIndexes.put(id, load.resultNow().selectShard(child));
      }
    });
    return filters;
  }

  Optional<RunIndex> findIndex(long runId) {
    CompletableFuture<RunIndex> load = loads.get(runId);
    return load != null && load.state() == Future.State.SUCCESS
        ? Optional.of(load.resultNow())
        : Optional.ofNullable(stagedIndexes.get(runId));
  }

  /** Returns all required runs, or null unless all of their filters are resident. */
  @Nullable List<IndexedRun> findLoadedRuns() {
    return loadedRuns;
  }

  /** Returns the size of the filters that are resident or being loaded. */
  long getHeapBytes() {
    return RunIndex.estimateHeapBytes(runs) - getUnrequestedBytes();
  }

  /** Returns the size of the required filters that are neither resident nor being loaded. */
  long getUnrequestedBytes() {
    return loadedRuns != null ? 0 : RunIndex.estimateHeapBytes(listUnrequestedRuns());
  }

  void startLoads() {
    for (LayerRun run : listUnrequestedRuns()) {
      CompletableFuture<RunIndex> load = store.readIndex(run, shard, readBytes, Priority.RESTORE);
      // Callers of awaitLoads continue only after loadedRuns has been updated.
      var adopted = new CompletableFuture<RunIndex>();
      loads.put(run.getId(), adopted);
      var _ =
          load.whenComplete((index, failure) -> {
            if (failure == null) {
              loads.replace(run.getId(), adopted, load);
              updateLoadedRuns();
              adopted.complete(index);
            } else {
              scope.schedule(FAILURE_RETENTION, () -> loads.remove(run.getId(), adopted));
              adopted.completeExceptionally(failure);
            }
          });
    }
  }

  /**
   * Returns indexes that decide {@code key} before all filters are loaded, so that a cell does not
   * wait for those of a hot cell in its shard. Returns nothing if the remaining load is small, or
   * {@code key} belongs to a cell that fills whole files: its commands need all of them anyway.
   */
  Optional<CompletableFuture<List<RunIndex>>> readIndexesFor(SortKey key) {
    List<LayerRun> loading = runs.stream().filter(run -> findIndex(run.getId()).isEmpty()).toList();
    List<LayerFile> files =
        loading.stream().flatMap(run -> KeyFileStore.findFile(run, key).stream()).toList();
    if (RunIndex.estimateHeapBytes(loading) <= MAX_READ_BYTES
        || files.stream().anyMatch(KeyFileStore::hasKeysOfOneCell)
        || !listFailures().isEmpty()) {
      return Optional.empty();
    }
    List<RunIndex> loaded = runs.stream().flatMap(run -> findIndex(run.getId()).stream()).toList();
    return Optional.of(
        Futures.mapAll(files, this::readEarly)
            .thenApply(read -> Stream.concat(loaded.stream(), read.stream()).toList()));
  }

  private CompletableFuture<RunIndex> readEarly(LayerFile file) {
    CompletableFuture<RunIndex> read = earlyReads.get(file.getKey());
    if (read == null) {
      read = store.readIndex(file, shard, Priority.RESTORE);
      earlyReads.put(file.getKey(), read);
      scope.schedule(FAILURE_RETENTION, () -> earlyReads.keySet().remove(file.getKey()));
    }
    return read;
  }

  /** Completes when the loads that have started are done, and fails if a file is damaged. */
  CompletableFuture<Void> awaitLoads() {
    return Futures.runAll(loads.values(), load -> load);
  }

  /** Returns why the recent loads have failed. */
  List<CorruptObjectException> listFailures() {
    return loads.values().stream()
        .filter(load -> load.state() == Future.State.FAILED)
        .map(load -> Futures.unwrapFailure(load.exceptionNow()))
        .filter(CorruptObjectException.class::isInstance)
        .map(CorruptObjectException.class::cast)
        .toList();
  }

  private List<LayerRun> listUnrequestedRuns() {
    return runs.stream().filter(run -> !loads.containsKey(run.getId())).toList();
  }

  private void updateLoadedRuns() {
    List<IndexedRun> loaded = new ArrayList<>();
    runs.forEach(
        run -> findIndex(run.getId()).ifPresent(index -> loaded.add(new IndexedRun(run, index))));
    loadedRuns = loaded.size() == runs.size() ? List.copyOf(loaded) : null;
  }
}
