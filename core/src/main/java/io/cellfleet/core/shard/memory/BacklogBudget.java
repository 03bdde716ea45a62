package io.cellfleet.core.shard.memory;

import io.cellfleet.core.base.async.CallbackBatcher;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.tenant.TenantUsage;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the changes that no checkpoint covers, and with them the work of a drain or a recovery.
 *
 * <p>Invariant: a change is counted from before its upload until its checkpoint. It may take only
 * half of the free budget, so a burst of large changes leaves room for small ones. A change of any
 * size is admitted while half of the budget is free, so the backlog never exceeds the greater of
 * the budget, and half of it plus one change.
 *
 * <p>The tenant that has written the most is refused first. Its part of each limit is estimated
 * from its share of the latest changes, because commits, roll-ups and checkpoints release bytes
 * without regard to their tenant.
 */
public final class BacklogBudget {
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

  /** A measurement visits every shard, which is too slow to repeat for each command. */
  private static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(20);

  private final TaskScope scope;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final RollUpWriter rollUps;
  private final CallbackBatcher commits;
  private final long budgetBytes;

  /** The admitted changes that are not yet logged. */
  private final MemoryPool unloggedChanges;

  /** The last measurement, plus every reservation that has ended since. */
  private long loggedBytes;

  private long measurementNanos;

  /** The pages that only the uncommitted versions of cells hold. */
  private final MemoryPool uncommittedVersions;

  /** The latest changes, which sum to between half of the budget and all of it. */
  private final TenantUsage recentBytes = new TenantUsage();

  public BacklogBudget(
      TaskScope scope,
      NodeConfig config,
      OwnedShards shards,
      CommitLog commitLog,
      RollUpWriter rollUps) {
    this.scope = scope;
    this.shards = shards;
    this.commitLog = commitLog;
    this.rollUps = rollUps;
    this.commits = new CallbackBatcher(scope);
    this.budgetBytes = config.getMaxUncheckpointedBytes();
    this.unloggedChanges = new MemoryPool(budgetBytes);
    this.uncommittedVersions = new MemoryPool(budgetBytes);
  }

  /** Returns whether there is no room for the inline changes of a further shard. */
  public boolean isFull() {
    return shards.sumOverShards(Shard::getUncheckpointedBytes) >= budgetBytes;
  }

  /**
   * Returns the name of a limit that leaves the tenant no room for a change of {@code changeBytes},
   * if any.
   */
  public @Nullable String findExhaustedResource(int tenantHash, long changeBytes) {
    rollUps.limitRetainedBytes(budgetBytes);
    double share =
        (double) recentBytes.estimateAmount(tenantHash) / Math.max(1, recentBytes.getTotalAmount());
    long pendingBytes = commitLog.getPendingBytes();
    if (isExhausted(share, pendingBytes, MAX_UNCOMMITTED_BYTES)) {
      return "uncommitted bytes";
    }
    if (isExhausted(share, uncommittedVersions.getReservedBytes(), budgetBytes)) {
      return "memory for uncommitted versions";
    }
    // Checkpoints alone do not shorten a recovery: the lease must also have dropped the records.
    if (isExhausted(share, pendingBytes + rollUps.getRetainedBytes(), budgetBytes)) {
      return "log bytes";
    }
    long usedBytes = unloggedChanges.getReservedBytes() + estimateLoggedBytes();
    return budgetBytes - usedBytes < Math.min(2 * changeBytes, budgetBytes / 2)
            || isExhausted(share, usedBytes, budgetBytes)
        ? "uncheckpointed bytes"
        : null;
  }

  /** {@code share} is the fraction of {@code usedBytes} that the tenant accounts for. */
  private static boolean isExhausted(double share, long usedBytes, long limitBytes) {
    return usedBytes >= limitBytes
        || TenantUsage.exceedsFairShare((long) (share * usedBytes), limitBytes - usedBytes);
  }

  /** Counts {@code changeBytes} from now on. {@code append} logs the change, or drops it. */
  public CompletableFuture<Void> runWithReservation(
      int tenantHash, long changeBytes, Supplier<CompletableFuture<Void>> append) {
    if (recentBytes.getTotalAmount() > budgetBytes) {
      recentBytes.halveAmounts(1);
    }
    recentBytes.addAmount(tenantHash, changeBytes);
    MemoryPool.Reservation reservation = unloggedChanges.forceReserve(changeBytes);
    return append
        .get()
        .thenRun(() -> {
          reservation.close();
          loggedBytes += changeBytes;
        });
  }

  /** Counts {@code copiedBytes} until the record with {@code sequence} is committed. */
  public void retainVersion(long sequence, long copiedBytes) {
    MemoryPool.Reservation reservation = uncommittedVersions.forceReserve(copiedBytes);
    commits.runAfter(commitLog.awaitCommit(sequence), reservation::close);
  }

  private long estimateLoggedBytes() {
    if (scope.hasElapsed(measurementNanos, MEASUREMENT_INTERVAL)) {
      measurementNanos = scope.readNanos();
      loggedBytes =
          Math.max(
              shards.sumOverShards(Shard::getUncheckpointedBytes),
              commitLog.countBytesFrom(shards.getFirstUncheckpointedSequence()));
    }
    return loggedBytes;
  }
}
