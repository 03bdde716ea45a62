package io.cellfleet.core.shard.checkpoint;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.math.IntMath;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Decides when each shard is checkpointed or split. */
final class CheckpointScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_CONCURRENT_OPERATIONS = 6;

  /**
   * A fleet that grows splits all its shards, at four writes each. Each node divides this interval
   * by its share of the hashes, so the fleet spends about 1,000 writes per second at any size.
   */
  private static final Duration FLEET_SPLIT_INTERVAL = Duration.ofMillis(4);

  /** The interval of checkpoints grows until the fleet starts this many per second. */
  private static final int FLEET_CHECKPOINT_RATE = 100;

  private static final int MAX_INTERVAL_FACTOR = 10;

  /**
   * With a lengthened interval, a shard may collect this multiple of {@link
   * Tuning#checkpointBytes}. At full load, that limit would otherwise shorten the interval again.
   */
  private static final int LENGTHENED_BYTES_FACTOR = 2;

  /** A shard splits if it gets this many requests per second for ten seconds. */
  private static final long HOT_REQUEST_RATE = 5_000;

  /**
   * When a shard's oldest uncheckpointed change was noticed, and how long it may stay so.
   *
   * @param fraction shortens {@code length}, and each longer interval that applies in its place
   */
  private record DirtyPeriod(long startNanos, Duration length, double fraction) {}

  private final TaskScope scope;
  private final Tuning tuning;
  private final Bucket bucket;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final Checkpointer checkpointer;
  private final ShardSplitter splitter;
  private final Membership membership;
  private final BooleanSupplier enabled;
  private final BooleanSupplier releasingShards;
  private final long maxFormat1ShardBytes;
  private final long backlogTargetBytes;

  /**
   * A shard is checkpointed once this many log bytes follow its oldest uncheckpointed record. A
   * recovery reads all of them, however few belong to that shard.
   */
  private final long logTargetBytes;

  private final Map<Shard, DirtyPeriod> dirtyPeriods = new LinkedHashMap<>();

  /** The shards that have had a dirty period on this node. */
  private final Set<Shard> knownShards = new HashSet<>();

  private int runningCount;
  private long splitNanos;

  CheckpointScheduler(
      TaskScope scope,
      NodeConfig config,
      Bucket bucket,
      OwnedShards shards,
      CommitLog commitLog,
      Checkpointer checkpointer,
      ShardSplitter splitter,
      Membership membership,
      BooleanSupplier enabled,
      BooleanSupplier releasingShards) {
    this.scope = scope;
    this.tuning = config.tuning();
    this.bucket = bucket;
    this.shards = shards;
    // Release 0.3.0 compacts a whole shard in memory.
    this.maxFormat1ShardBytes =
        Math.min(tuning.maxShardBytes(), config.getMaxUncheckpointedBytes() / 2);
    this.commitLog = commitLog;
    this.logTargetBytes = config.getMaxUncheckpointedBytes() / 4;
    this.checkpointer = checkpointer;
    this.splitter = splitter;
    this.membership = membership;
    this.enabled = enabled;
    this.releasingShards = releasingShards;
    this.backlogTargetBytes =
        Math.min(config.memoryLimitBytes() / 8, config.getMaxUncheckpointedBytes() / 4);
  }

  void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startDueOperations);
    scope.repeat(
        Duration.ofSeconds(1),
        () -> shards.listShards().forEach(shard -> shard.getRequestRate().takeSample()));
  }

  private void startDueOperations() {
    if (releasingShards.getAsBoolean()) {
      splitter.abandonSplits();
      shortenLog();
    }
    if (!enabled.getAsBoolean()) {
      return;
    }
    dirtyPeriods.keySet().removeIf(shard -> !shards.contains(shard));
    knownShards.removeIf(shard -> !shards.contains(shard));
    List<Shard> idleShards = new ArrayList<>(shards.listShards());
    idleShards.removeIf(Shard::isBusy);
    Duration interval = membership.scaleInterval(tuning.checkpointInterval());
    Duration intervalByShards = computeIntervalByShards();
    boolean isLengthened =
        Comparators.max(interval, intervalByShards).compareTo(tuning.checkpointInterval()) > 0;
    long maxBytes = tuning.checkpointBytes() * (isLengthened ? LENGTHENED_BYTES_FACTOR : 1);
    startDirtyPeriods(idleShards, interval, isLengthened);
    long backlogBytes = idleShards.stream().mapToLong(Shard::getUncheckpointedBytes).sum();
    idleShards.sort(chooseOrder(backlogBytes));
    long minDepth = computeMinDepth();
    for (Shard shard : idleShards) {
      if (runningCount >= MAX_CONCURRENT_OPERATIONS) {
        return;
      }
      if (!shard.isDamaged()
          && shard.getId().isSplittable()
          && ((shard.getId().getDepth() < minDepth && isSplitAllowed()) || isOverloaded(shard))) {
        splitNanos = scope.readNanos();
        startOperation(shard, splitter::splitShard);
      } else if (backlogBytes > backlogTargetBytes
          || isCheckpointDue(shard, intervalByShards, maxBytes)) {
        backlogBytes -= shard.getUncheckpointedBytes();
        startOperation(shard, checkpointer::checkpointShard);
      }
    }
  }

  /**
   * A checkpoint delays its shard's move, so a node that gives its shards up starts only those
   * without which the log would soon exhaust the backlog's budget and get commands refused.
   */
  private void shortenLog() {
    shards.listShards().stream()
        .filter(shard -> !shard.isBusy() && shard.getUncheckpointedBytes() > 0)
        .filter(Checkpointer::allowsCheckpointBeforeMove)
        .filter(this::retainsHalfOfBudget)
        .sorted(Comparator.comparingLong(Shard::getFirstUncheckpointedSequence))
        .limit(MAX_CONCURRENT_OPERATIONS - runningCount)
        .forEachOrdered(shard -> startOperation(shard, checkpointer::checkpointShard));
  }

  /**
   * A roll-up that the store has delayed can be so large that one recent record keeps the budget
   * exhausted.
   */
  private boolean retainsHalfOfBudget(Shard shard) {
    return commitLog.countRetainedBytesFrom(shard.getFirstUncheckpointedSequence())
        >= 2 * logTargetBytes;
  }

  private boolean isSplitAllowed() {
    return scope.hasElapsed(
        splitNanos, Duration.ofNanos((long) (FLEET_SPLIT_INTERVAL.toNanos() / shards.getShare())));
  }

  private void startOperation(Shard shard, Function<Shard, CompletableFuture<Void>> operation) {
    runningCount++;
    dirtyPeriods.remove(shard);
    scope.spawn(shard.runExclusively(() -> operation.apply(shard)).thenRun(() -> runningCount--));
  }

  /**
   * Oldest first, because the oldest uncheckpointed record retains all later ones in the log.
   * Largest first only while {@code backlogBytes} exceeds its target, and the log does not.
   */
  private Comparator<Shard> chooseOrder(long backlogBytes) {
    return backlogBytes > backlogTargetBytes
            && commitLog.countBytesFrom(shards.getFirstUncheckpointedSequence())
                < 2 * logTargetBytes
        ? Comparator.comparingLong(Shard::getUncheckpointedBytes).reversed()
        : Comparator.<Shard>comparingLong(
                shard -> {
                  DirtyPeriod period = dirtyPeriods.get(shard);
                  return period == null ? Long.MAX_VALUE : period.startNanos();
                })
            .thenComparingLong(Shard::getFirstUncheckpointedSequence);
  }

  /**
   * After a restart of the fleet, all shards change at once. If the interval had to be lengthened
   * for their number, their first checkpoints are spread over it, or they would exceed the store's
   * limit.
   */
  private void startDirtyPeriods(List<Shard> idleShards, Duration interval, boolean isLengthened) {
    for (Shard shard : idleShards) {
      if (shard.getUncheckpointedBytes() == 0 && !checkpointer.isMaintenanceDue(shard)) {
        dirtyPeriods.remove(shard);
      } else if (!dirtyPeriods.containsKey(shard)) {
        double fraction =
            knownShards.add(shard) && isLengthened ? scope.getRandom().nextDouble() : 1;
        dirtyPeriods.put(
            shard, new DirtyPeriod(scope.readNanos(), scope.addJitter(interval), fraction));
      }
    }
  }

  private boolean hasElapsed(DirtyPeriod period, Duration interval) {
    return scope.hasElapsed(
        period.startNanos(), Duration.ofNanos((long) (period.fraction() * interval.toNanos())));
  }

  /**
   * Hashing spreads even few active cells over all shards, so the cost of checkpoints grows with
   * the fleet's shard count, which this node estimates from its own shards.
   */
  private Duration computeIntervalByShards() {
    long fleetShardCount = (long) (shards.getShardCount() / shards.getShare());
    return Comparators.min(
        Duration.ofSeconds(fleetShardCount / FLEET_CHECKPOINT_RATE),
        tuning.checkpointInterval().multipliedBy(MAX_INTERVAL_FACTOR));
  }

  private boolean isCheckpointDue(Shard shard, Duration intervalByShards, long maxBytes) {
    DirtyPeriod period = dirtyPeriods.get(shard);
    if (period == null) {
      return false;
    }
    return shard.getUncheckpointedBytes() >= maxBytes
        || checkpointer.isMaintenanceUrgent(shard)
        || commitLog.countBytesFrom(shard.getFirstUncheckpointedSequence()) >= logTargetBytes
        || retainsHalfOfBudget(shard)
        || (hasElapsed(period, period.length())
            && (hasElapsed(
                    period,
                    Comparators.max(intervalByShards, bucket.stretchInterval(period.length())))
                || hasDeadline(shard)));
  }

  /**
   * The erasure of a deleted cell has a time limit, which does not grow with the shard count or
   * with throttling.
   */
  private boolean hasDeadline(Shard shard) {
    return !shard.listUncheckpointedDeletions().isEmpty();
  }

  /**
   * Returns the depth at which the fleet has about {@code shardsPerNode} shards per node. A node
   * with many shards leaves further splits to the peers that it is about to give them to.
   */
  private long computeMinDepth() {
    int nodeCount = 1 + membership.listMembers(Member::isAcceptingShards).size();
    return shards.getShardCount() >= 2 * tuning.shardsPerNode()
        ? 0
        : IntMath.log2(nodeCount * tuning.shardsPerNode(), RoundingMode.HALF_UP);
  }

  private boolean isOverloaded(Shard shard) {

    return shard.getCache().getWrittenCellCount() > tuning.maxShardCells()
        || shard.getRequestRate().getSustainedRateOfOtherCells() > HOT_REQUEST_RATE
        || isOversized(shard);
  }

  /**
   * Returns whether the oldest run exceeds the limit of the shard's size, or all layers twice that.
   * The largest cell does not count, because no split divides it.
   */
  private boolean isOversized(Shard shard) {
    long maxBytes = shard.usesFormat2() ? tuning.getMaxFormat2ShardBytes() : maxFormat1ShardBytes;
    List<Layer> layers = shard.getLayers();
    long totalBytes = Layers.sumBytes(layers);
    if (totalBytes <= maxBytes) {
      return false;
    }
    Range<Long> largestCell =
        Layers.toRange(
            layers.stream()
                .flatMap(layer -> layer.getBlocksList().stream())
                .max(Comparator.comparingInt(BlockHandle::getLength))
                .orElseThrow()
                .getFirstHash());
    List<Layer> oldestRun = Layers.listRuns(layers).getFirst();
    long runBytes = Layers.sumBytes(oldestRun);
    return (runBytes > maxBytes
            && runBytes - LayerStore.countBytes(oldestRun, largestCell) > maxBytes / 4)
        || totalBytes - LayerStore.countBytes(layers, largestCell) > 2 * maxBytes;
  }
}
