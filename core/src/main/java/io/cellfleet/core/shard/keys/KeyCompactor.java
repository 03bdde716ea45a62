package io.cellfleet.core.shard.keys;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.keyfile.IndexedRun;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.MergePolicy;
import io.cellfleet.core.storage.keyfile.RunMerge;
import io.cellfleet.core.storage.ownership.ShardFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the runs of key files in the background. A merge can take a minute, so it does not hold
 * its shard: the next checkpoint publishes the result, and a handoff or a split discards it.
 *
 * <p>Invariant: this class deletes only files that it has not passed to a checkpoint. The node's
 * event loop owns each instance.
 */
final class KeyCompactor {
  private static final Logger logger = LoggerFactory.getLogger(KeyCompactor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DAMAGE_RETRY_DELAY = Duration.ofMinutes(10);

  /** A large merge buffers about 30 MB, and small ones must not wait for it. */
  private static final int MAX_LARGE_MERGES = 1;

  private static final int MAX_SMALL_MERGES = 2;

  /** {@code output} replaces the runs with {@code inputIds}. */
  record MergeResult(List<Long> inputIds, IndexedRun output) {}

  private static final class Merge {
    final Shard shard;
    final List<Long> inputIds;
    final boolean isLarge;
    @Nullable IndexedRun output;

    Merge(Shard shard, List<Long> inputIds, boolean isLarge) {
      this.shard = shard;
      this.inputIds = inputIds;
      this.isLarge = isLarge;
    }
  }

  private final TaskScope scope;
  private final KeyFileStore store;
  private final OwnedShards shards;
  private final KeyIndex index;
  private final RetentionClock clock;
  private final ShardFiles files;
  private final Counters counters;

  /** Those that are running, and those whose output awaits a checkpoint. */
  private final List<Merge> merges = new ArrayList<>();

  private final Set<Long> damagedRunIds = new HashSet<>();

  KeyCompactor(
      TaskScope scope,
      KeyFileStore store,
      OwnedShards shards,
      KeyIndex index,
      RetentionClock clock,
      ShardFiles files,
      Counters counters) {
    this.scope = scope;
    this.store = store;
    this.shards = shards;
    this.index = index;
    this.clock = clock;
    this.files = files;
    this.counters = counters;
  }

  void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startMerges);
  }

  boolean hasResult(Shard shard) {
    return merges.stream().anyMatch(merge -> merge.shard.equals(shard) && merge.output != null);
  }

  /** Returns the finished merges of {@code shard}, whose files the caller may now publish. */
  List<MergeResult> takeResults(Shard shard) {
    List<MergeResult> results = new ArrayList<>();
    for (Merge merge : List.copyOf(merges)) {
      if (merge.shard.equals(shard) && merge.output != null) {
        merges.remove(merge);
        results.add(new MergeResult(merge.inputIds, merge.output));
      }
    }
    return results;
  }

  /** Deletes the files of a merge's {@code output}, which no write of a record has included. */
  void deleteFiles(LayerRun output) {
    files.deleteUnpublished(Lists.transform(output.getFilesList(), LayerFile::getKey));
  }

  private void startMerges() {
    for (Merge merge : List.copyOf(merges)) {
      if (merge.output != null && !shards.contains(merge.shard)) {
        merges.remove(merge);
        deleteFiles(merge.output.run());
      }
    }
    if (clock.isRetentionKnown()) {
      // The record of a busy shard may be about to drop runs.
      shards.listShards().stream().filter(shard -> !shard.isBusy()).forEach(this::startMerge);
    }
  }

  private void startMerge(Shard shard) {
    List<IndexedRun> runs = index.getFilters(shard).findLoadedRuns();
    if (runs == null || runs.size() < 2) {
      return;
    }
    for (List<LayerRun> available : splitAtUnavailableRuns(shard, runs)) {
      List<LayerRun> candidates = available;
      while (isLarge(candidates) && !hasCapacity(/* isLarge= */ true)) {
        candidates = candidates.subList(1, candidates.size());
      }
      List<LayerRun> selected = MergePolicy.selectRuns(candidates, clock.getRetention());
      boolean isLarge = isLarge(selected);
      if (!selected.isEmpty() && hasCapacity(isLarge)) {
        var merge =
            new Merge(shard, List.copyOf(Lists.transform(selected, LayerRun::getId)), isLarge);
        runMerge(merge, runs.stream().filter(run -> selected.contains(run.run())).toList());
      }
    }
  }

  /** Returns the sequences of consecutive runs that are neither damaged nor being merged. */
  private List<List<LayerRun>> splitAtUnavailableRuns(Shard shard, List<IndexedRun> runs) {
    Set<Long> unavailableIds = new HashSet<>(damagedRunIds);
    merges.stream()
        .filter(merge -> merge.shard.equals(shard))
        .forEach(merge -> unavailableIds.addAll(merge.inputIds));
    List<List<LayerRun>> sequences = new ArrayList<>(List.of(new ArrayList<>()));
    for (IndexedRun run : runs) {
      if (unavailableIds.contains(run.run().getId())) {
        sequences.add(new ArrayList<>());
      } else {
        sequences.getLast().add(run.run());
      }
    }
    return sequences;
  }

  private boolean isLarge(List<LayerRun> inputs) {
    return inputs.stream().mapToLong(LayerRun::getEntryCount).sum()
        > store.getMaxFileEntryCount() / 4;
  }

  private boolean hasCapacity(boolean isLarge) {
    return merges.stream().filter(merge -> merge.output == null && merge.isLarge == isLarge).count()
        < (isLarge ? MAX_LARGE_MERGES : MAX_SMALL_MERGES);
  }

  private void runMerge(Merge merge, List<IndexedRun> inputs) {
    merges.add(merge);
    var runMerge = new RunMerge(scope, store, merge.shard.getId(), inputs, clock.getRetention());
    scope.spawn(
        CorruptObjectException.recoverWith(
                runMerge.mergeRuns(() -> !shards.contains(merge.shard)),
                corruption -> {
                  markDamaged(merge.shard, corruption);
                  return completedFuture(Optional.empty());
                })
            .thenAccept(output -> {
              if (output.isPresent()) {
                merge.output = output.get();
                counters.increment(Counters.Event.KEY_FILE_MERGES);
              } else {
                merges.remove(merge);
                deleteFiles(runMerge.getPartialRun());
              }
            }));
  }

  private void markDamaged(Shard shard, CorruptObjectException corruption) {
    for (LayerRun run : shards.contains(shard) ? index.listRuns(shard) : List.<LayerRun>of()) {
      if (run.getFilesList().stream().anyMatch(file -> file.getKey().equals(corruption.getKey()))) {
        logger.error(
            "Cannot merge the key files of shard {}: {}", shard.getId(), corruption.getMessage());
        damagedRunIds.add(run.getId());
        scope.schedule(DAMAGE_RETRY_DELAY, () -> damagedRunIds.remove(run.getId()));
      }
    }
  }
}
