package io.cellfleet.core.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.state.CellClock;
import io.cellfleet.core.state.CellId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one wakeup at a time for each owned cell that is due, and backs off from a cell that makes
 * no progress.
 */
public final class WakeupScheduler {
  private static final Logger logger = LoggerFactory.getLogger(WakeupScheduler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_CONCURRENT_WAKEUPS = 256;
  private static final Duration MIN_BACKOFF = Duration.ofMillis(125);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  /** Fewer consecutive failures are normal during a failover. */
  private static final int LOGGED_FAILURE_COUNT = 4;

  private final TaskScope scope;
  private final CellClock clock;
  private final OwnedShards shards;
  private final WakeupRunner runner;
  private final BooleanSupplier enabled;
  private final Counters counters;

  /** The cells whose wakeup is running or backing off. */
  private final Set<CellId> activeCells = new HashSet<>();

  private int runningCount;

  public WakeupScheduler(
      TaskScope scope,
      CellClock clock,
      OwnedShards shards,
      WakeupRunner runner,
      BooleanSupplier enabled,
      Counters counters) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.runner = runner;
    this.enabled = enabled;
    this.counters = counters;
  }

  public void startScheduling() {
    scope.repeat(CHECK_INTERVAL, this::startDueWakeups);
  }

  private void startDueWakeups() {
    long dateSeconds = clock.getDateSeconds();
    if (!enabled.getAsBoolean()) {
      return;
    }
    List<Shard> dueShards = new ArrayList<>(shards.listShards());
    dueShards.removeIf(shard -> !shard.getCache().getWakeups().hasDueCell(dateSeconds));
    Collections.shuffle(dueShards, scope.getRandom());
    for (Shard shard : dueShards) {
      shard
          .getCache()
          .getWakeups()
          .streamDueCells(dateSeconds)
          .filter(cell -> !activeCells.contains(cell))
          .limit(Math.max(0, MAX_CONCURRENT_WAKEUPS - runningCount))
          .toList()
          .forEach(cell -> {
            activeCells.add(cell);
            runningCount++;
            scope.spawn(
                wakeCell(cell, 0, Alarm.getDefaultInstance()).thenRun(() -> runningCount--));
          });
    }
  }

  /**
   * Retries do not count as running, so cells whose handlers keep failing cannot starve the others.
   */
  private CompletableFuture<Void> wakeCell(CellId cell, int failureCount, Alarm firstAlarm) {
    Shard shard = shards.findShard(cell.hash());
    if (shard == null || !enabled.getAsBoolean()) {
      activeCells.remove(cell);
      return completedFuture(null);
    }
    return runner
        .wakeCell(cell, shard.getGeneration(), firstAlarm)
        .thenAccept(outcome -> {
          if (outcome.failure().isEmpty() || (outcome.progressed() && !outcome.hasMoreAlarms())) {
            activeCells.remove(cell);
            return;
          }
          counters.increment(Counters.Event.WAKEUPS_FAILED);
          if (failureCount + 1 == LOGGED_FAILURE_COUNT) {
            logger
                .atWarn()
                .addKeyValue("event", "wakeup_failure")
                .addKeyValue("cell_id", cell.id())
                .addKeyValue("reason", outcome.failure().get().getCode())
                .log(
                    "Retrying an alarm or message of a cell of type {}: {}",
                    cell.type(),
                    outcome.failure().get().getDetail());
          }
          scope.schedule(
              scope.addJitter(
                  MIN_BACKOFF.multipliedBy(1L << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS))),
              () -> scope.spawn(wakeCell(cell, failureCount + 1, outcome.nextAlarm())));
        });
  }
}
