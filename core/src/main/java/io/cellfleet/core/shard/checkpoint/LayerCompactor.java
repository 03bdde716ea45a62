package io.cellfleet.core.shard.checkpoint;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.checkpoint.PurgeSchedule.Purge;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.CompactionPolicy;
import io.cellfleet.core.storage.layer.LayerRewriter;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.ShardFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges and purges the layers of the owned shards in the background. A job does not hold its
 * shard: the next checkpoint publishes its result, and a handoff or a split discards it.
 *
 * <p>Invariants: the jobs of a shard have disjoint inputs, and only their results remove layers
 * from its record, so a result always applies. An output is deleted only if no checkpoint has taken
 * it, and {@link #isUnpublished} protects it from sweeps until the record lists it. The node's
 * event loop owns each instance.
 */
final class LayerCompactor {
  private static final Logger logger = LoggerFactory.getLogger(LayerCompactor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Priority PRIORITY = Priority.CHECKPOINT;

  /** A large job can take a minute, and small ones must not wait for it. */
  private static final int MAX_LARGE_JOBS = 2;

  private static final int MAX_SMALL_JOBS = 3;

  private enum JobState {
    RUNNING,
    CANCELLED,
    FINISHED,
    PUBLISHING
  }

  private static final class Job {
    final Shard shard;
    final OwnershipRecord record;
    final List<Layer> inputs;
    final List<Layer> damagedLayers;
    final boolean isLarge;
    final @Nullable Purge purge;
    final List<String> outputKeys = new ArrayList<>();
    Map<String, List<Layer>> replacements = Map.of();
    JobState state = JobState.RUNNING;

    Job(Shard shard, List<Layer> inputs, boolean isLarge, @Nullable Purge purge) {
      this.shard = shard;
      this.record = shard.getConfirmedRecord().value();
      this.inputs = inputs;
      this.damagedLayers = shard.listDamagedLayers();
      this.isLarge = isLarge;
      this.purge = purge;
    }
  }

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final PurgeSchedule purges;
  private final MemoryBudget memory;
  private final ShardFiles files;
  private final Counters counters;
  private final BooleanSupplier enabled;

  /** Each shard's jobs, in the order of their inputs. */
  private final ListMultimap<Shard, Job> jobs =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  private final Set<String> unpublishedKeys = new HashSet<>();
  private int largeJobCount;
  private int smallJobCount;
  private int roundCount;

  LayerCompactor(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      PurgeSchedule purges,
      MemoryBudget memory,
      ShardFiles files,
      Counters counters,
      BooleanSupplier enabled) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.purges = purges;
    this.memory = memory;
    this.files = files;
    this.counters = counters;
    this.enabled = enabled;
    // A shard that has left must not keep its cells in memory, and this node may soon stop.
    shards.addListener(_ -> cancelObsoleteJobs());
  }

  void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startJobs);
  }

  /** Returns whether {@code key} is an output that a checkpoint may still publish. */
  boolean isUnpublished(String key) {
    return unpublishedKeys.contains(key);
  }

  boolean hasResult(Shard shard) {
    return jobs.get(shard).stream().anyMatch(job -> job.state == JobState.FINISHED);
  }

  /** Returns whether a result has a deadline, or is too expensive to lose in a handoff. */
  boolean hasUrgentResult(Shard shard) {
    return jobs.get(shard).stream()
        .anyMatch(job ->
            job.state == JobState.FINISHED
                && (job.isLarge || job.purge != null || purges.isDue(shard)));
  }

  /**
   * Applies the finished jobs of {@code shard} to {@code record}, its next ownership record. The
   * caller holds the shard exclusively, and calls {@link #completePublication} after that write.
   */
  void applyResults(Shard shard, OwnershipRecord.Builder record) {
    cancelObsoleteJobs();
    for (Job job : jobs.get(shard)) {
      if (job.state == JobState.FINISHED) {
        job.state = JobState.PUBLISHING;
        List<Layer> replaced = Layers.replaceLayers(record.getLayersList(), job.replacements);
        record.clearLayers().addAllLayers(replaced);
        if (job.purge != null) {
          job.purge.removeFrom(record);
        }
      }
    }
  }

  /** Ends the jobs whose results the record of {@link #applyResults} lists. */
  void completePublication(Shard shard) {
    for (Job job : List.copyOf(jobs.get(shard))) {
      if (job.state == JobState.PUBLISHING) {
        removeJob(job);

        // A layer that was repaired during the purge needs another one.
        if (job.purge != null && shard.listDamagedLayers().containsAll(job.damagedLayers)) {
          shard.setSkippedPurgeDateSeconds(job.purge.horizonDateSeconds());
        }
      }
    }
  }

  private void cancelObsoleteJobs() {
    for (Job job : List.copyOf(jobs.values())) {
      if (job.state != JobState.PUBLISHING
          && (!shards.contains(job.shard)
              || job.shard.getGeneration() != job.record.getGeneration())) {
        if (job.state == JobState.FINISHED) {
          discardJob(job);
        }
        job.state = JobState.CANCELLED;
      }
    }
  }

  private void startJobs() {
    if (!enabled.getAsBoolean()) {
      return;
    }
    List<Shard> candidates = new ArrayList<>(shards.listShards());
    // Each shard is first in turn, so that none starves while more jobs are due than can run.
    Collections.rotate(candidates, roundCount++);
    candidates.removeIf(shard -> shard.isFrozen() || shard.findConfirmedRecord().isEmpty());
    candidates.stream().filter(purges::isDue).forEach(this::startPurge);
    candidates.forEach(this::startMerge);
  }

  /** A purge needs all layers, so it waits until the earlier jobs have been published. */
  private void startPurge(Shard shard) {
    if (!jobs.containsKey(shard)) {
      Purge purge = purges.selectPurge(shard).skipLayers(shard.listDamagedLayers(), layers);
      long bytes = Layers.sumBytes(shard.getLayers());
      startJob(new Job(shard, shard.getLayers(), isLarge(bytes), purge));
    }
  }

  private void startMerge(Shard shard) {
    List<Job> earlierJobs = jobs.get(shard);
    // A due purge waits for the earlier jobs, so further ones could delay it without end.
    if (purges.isDue(shard)
        && earlierJobs.stream().noneMatch(job -> job.purge != null)
        && !earlierJobs.isEmpty()) {
      return;
    }
    List<Layer> current = shard.getLayers();
    int startIndex = shard.countUnmergeableLayers();
    for (Job job : earlierJobs) {
      if (!job.inputs.isEmpty()) {
        startIndex = Math.max(startIndex, current.indexOf(job.inputs.getLast()) + 1);
      }
    }
    List<Layer> inputs = CompactionPolicy.selectLayers(current, startIndex, shard.usesFormat2());
    // While no large job can start, merge the newest runs, so that their number stays small.
    while (isLarge(Layers.sumBytes(inputs)) && largeJobCount >= MAX_LARGE_JOBS) {
      startIndex = current.size() - inputs.size() + Layers.listRuns(inputs).getFirst().size();
      inputs = CompactionPolicy.selectLayers(current, startIndex, /* usesFormat2= */ false);
    }
    if (!inputs.isEmpty()) {
      startJob(new Job(shard, inputs, isLarge(Layers.sumBytes(inputs)), null));
    }
  }

  private boolean isLarge(long inputBytes) {
    return inputBytes > 2 * layers.getMaxFileBytes();
  }

  private void startJob(Job job) {
    if (job.isLarge ? largeJobCount >= MAX_LARGE_JOBS : smallJobCount >= MAX_SMALL_JOBS) {
      return;
    }
    countJob(job, 1);
    jobs.put(job.shard, job);
    scope.spawn(
        CorruptObjectException.handleWith(
                runJob(job).thenAccept(replacements -> job.replacements = replacements),
                corruption -> {
                  // The next owner of a shard deletes the inputs that it has merged itself.
                  if (job.state == JobState.RUNNING && !job.shard.isFrozen()) {
                    logger.error(
                        "Cannot merge the layers of shard {}: {}",
                        job.shard.getId(),
                        corruption.getMessage());
                    job.shard.markDamaged(corruption);
                  }
                  job.state = JobState.CANCELLED;
                })
            .thenRun(() -> {
              countJob(job, -1);
              if (job.state == JobState.CANCELLED) {
                discardJob(job);
              } else {
                job.state = JobState.FINISHED;
                counters.increment(
                    job.purge == null ? Counters.Event.LAYER_MERGES : Counters.Event.LAYER_PURGES);
                startJobs();
              }
            }));
  }

  private CompletableFuture<Map<String, List<Layer>>> runJob(Job job) {
    Purge purge = job.purge;
    var rewriter =
        new LayerRewriter(
            layers,
            purge == null ? purges.horizon().getDateSeconds() : purge.horizonDateSeconds(),
            PRIORITY,
            memory::runMerge,
            () -> job.state == JobState.CANCELLED);
    Range<Long> hashes = job.shard.getId().getHashRange();
    LongFunction<CheckpointWriter> writers = fileBytes -> createWriter(job, fileBytes);
    if (purge != null && !job.damagedLayers.isEmpty()) {
      List<Layer> intact =
          job.inputs.stream().filter(layer -> !job.damagedLayers.contains(layer)).toList();
      return purge.coversAllCells()
          ? rewriter.mergeOutside(intact, hashes, purge.skippedHashes(), writers)
          : rewriter.purgeInPlace(intact, purge.hashes(), writers);
    }
    return purge == null || purge.coversAllCells()
        ? rewriter.mergeLayers(job.inputs, hashes, writers)
        : rewriter.purgeCells(job.inputs, hashes, purge.hashes(), writers);
  }

  private CheckpointWriter createWriter(Job job, long fileBytes) {
    return new CheckpointWriter(
        layers,
        job.record,
        job.record.getGeneration(),
        fileBytes,
        PRIORITY,
        key -> {
          job.outputKeys.add(key);
          unpublishedKeys.add(key);
        });
  }

  private void countJob(Job job, int sign) {
    largeJobCount += job.isLarge ? sign : 0;
    smallJobCount += job.isLarge ? 0 : sign;
  }

  private void discardJob(Job job) {
    removeJob(job);
    files.deleteUnpublished(job.outputKeys);
  }

  private void removeJob(Job job) {
    jobs.remove(job.shard, job);
    job.outputKeys.forEach(unpublishedKeys::remove);
  }
}
