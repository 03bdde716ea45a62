package io.cellfleet.core.wakeup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.ResidentCell;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.state.CellId;
import io.cellfleet.core.time.CellClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one wakeup at a time for each owned cell that is due, and retries what fails with backoff.
 * During a backoff, and while it waits for a slow receiver, a cell is woken only for new work.
 */
public final class WakeupScheduler {
  private static final Logger logger = LoggerFactory.getLogger(WakeupScheduler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_CONCURRENT_WAKEUPS = 256;
  private static final Duration MIN_BACKOFF = Duration.ofMillis(125);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  /** Fewer consecutive failures are normal during a failover. */
  private static final int LOGGED_FAILURE_COUNT = 4;

  /** A round that ends at {@code retryNanos}, the last of {@code failureCount} that failed. */
  private record Backoff(WakeupRound round, int failureCount, long retryNanos) {}

  private final TaskScope scope;
  private final CellClock clock;
  private final OwnedShards shards;
  private final WakeupRunner runner;
  private final BooleanSupplier enabled;
  private final Counters counters;

  /** The cells whose wakeup is running or backing off. */
  private final Set<CellId> activeCells = new HashSet<>();

  /** The active cells whose wakeup is not running. */
  private final Map<CellId, Backoff> backoffs = new LinkedHashMap<>();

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
    long dateSeconds = clock.getDueDateSeconds();
    if (!enabled.getAsBoolean()) {
      return;
    }
    List.copyOf(backoffs.keySet()).forEach(cell -> checkBackoff(cell, dateSeconds));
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
            scope.spawn(startRound(cell, new WakeupRound(), 0).thenRun(() -> runningCount--));
          });
    }
  }

  /**
   * Retries do not count as running, so cells whose handlers keep failing cannot starve the others.
   */
  private void checkBackoff(CellId cell, long dateSeconds) {
    Backoff backoff = requireNonNull(backoffs.get(cell));
    if (scope.readNanos() - backoff.retryNanos() >= 0) {
      scope.spawn(startRound(cell, backoff.round().createNextRound(), backoff.failureCount()));
    } else if (backoff.round().hasNewWork(getResidentVersion(cell), dateSeconds)) {
      scope.spawn(wakeCell(cell, backoff.round()).thenRun(() -> backoffs.put(cell, backoff)));
    }
  }

  /** Returns 0 if the cell is not resident. */
  private long getResidentVersion(CellId cell) {
    Shard shard = shards.findShard(cell.hash());
    ResidentCell resident = shard == null ? null : shard.getCache().findCell(cell);
    return resident == null ? 0 : resident.getAppliedState().version();
  }

  private CompletableFuture<Void> startRound(CellId cell, WakeupRound round, int failureCount) {
    return wakeCell(cell, round)
        .thenAccept(wakeupErrors -> {
          List<CellError> errors = new ArrayList<>(wakeupErrors);
          errors.addAll(round.takeSlowReceiverErrors());
          if (errors.isEmpty()) {
            if (round.hasSlowReceivers()) {
              long retryNanos = scope.readNanos() + WakeupRunner.SLOW_RECEIVER_THRESHOLD.toNanos();
              backoffs.put(cell, new Backoff(round, failureCount, retryNanos));
            } else {
              activeCells.remove(cell);
            }
            return;
          }
          counters.increment(Counters.Event.WAKEUPS_FAILED);
          if (failureCount + 1 == LOGGED_FAILURE_COUNT) {
            logger
                .atWarn()
                .addKeyValue("event", "wakeup_failure")
                .addKeyValue("cell_id", cell.id())
                .addKeyValue("reason", errors.getFirst().getCode())
                .log(
                    "Retrying an alarm or message of a cell of type {}: {}",
                    cell.type(),
                    errors.getFirst().getDetail());
          }
          Duration delay =
              scope.addJitter(
                  MIN_BACKOFF.multipliedBy(1L << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS)));
          backoffs.put(
              cell, new Backoff(round, failureCount + 1, scope.readNanos() + delay.toNanos()));
        });
  }

  private CompletableFuture<List<CellError>> wakeCell(CellId cell, WakeupRound round) {
    backoffs.remove(cell);
    Shard shard = shards.findShard(cell.hash());
    return shard == null
        ? completedFuture(List.of())
        : runner.wakeCell(cell, shard.getGeneration(), round);
  }
}
