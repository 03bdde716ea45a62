package io.cellfleet.core.cell.wakeup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.MessageLimits;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.shard.ownership.WakeupIndex;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one wakeup at a time for each owned cell that is due, and retries what fails with backoff.
 * During a backoff, and while it waits for a slow receiver, a cell is woken only for new work.
 *
 * <p>Its memory and the work of each check are bounded, however many cells are due or failing. The
 * others wait in the {@link WakeupIndex} of their shard.
 */
public final class WakeupScheduler {
  private static final Logger logger = LoggerFactory.getLogger(WakeupScheduler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** The shortest time between two checks, while due cells wait for a finishing wakeup. */
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(5);

  private static final int MAX_CONCURRENT_WAKEUPS = 1_024;

  /** A separate limit, so that cells whose handlers keep failing cannot starve the others. */
  private static final int MAX_CONCURRENT_RETRIES = 256;

  /** The delay before a cell's due tasks and continuations try again to start. */
  private static final Duration POSTPONEMENT = Duration.ofMillis(250);

  /** How many cells with blocked tasks are woken per {@code POSTPONEMENT}. */
  private static final int MAX_RESUMED_CELLS = 512;

  private static final int MAX_EXAMINED_CELLS_PER_CHECK = 8_192;
  private static final long MAX_BACKOFF_TABLE_BYTES = 8 << 20;
  private static final Duration MIN_BACKOFF = Duration.ofMillis(125);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  /** Fewer consecutive failures are normal during a failover. */
  private static final int LOGGED_FAILURE_COUNT = 4;

  private static final Duration OVERFLOW_LOG_INTERVAL = Duration.ofSeconds(30);

  /**
   * A cell's wait for its next round, which starts at {@code retryNanos}. {@code failureCount}
   * counts the rounds that have failed.
   */
  private record Backoff(WakeupRound round, int failureCount, long retryNanos) {
    long estimateHeapBytes() {
      return 2_048 + 256L * round.countFailures();
    }
  }

  private final TaskScope scope;
  private final StoreClock clock;
  private final OwnedShards shards;
  private final WakeupRunner runner;
  private final TaskGate taskGate;

  /** Separate, so that messages that wait for their receivers delay no alarm. */
  private final CommandBudget alarmBudget;

  private final CommandBudget messageBudget;
  private final BooleanSupplier enabled;
  private final Counters counters;

  /** The cells whose wakeup is running or backing off. */
  private final Set<CellId> activeCells = new HashSet<>();

  /** The active cells whose wakeup is not running. */
  private final Map<CellId, Backoff> backoffs = new LinkedHashMap<>();

  /** The active cells that have sent a message since their wakeup began. */
  private final Set<CellId> requestedCells = new HashSet<>();

  private final CoalescingTask refillTask;

  /** Whether the latest check has left due cells because of {@code MAX_CONCURRENT_WAKEUPS}. */
  private boolean saturated;

  private long backoffTableBytes;
  private int firstWakeupCount;
  private int retryCount;
  private long overflowLogNanos;

  public WakeupScheduler(
      TaskScope scope,
      StoreClock clock,
      OwnedShards shards,
      WakeupRunner runner,
      TaskGate taskGate,
      MessageLimits limits,
      MemoryPlan memoryPlan,
      BooleanSupplier enabled,
      Counters counters) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.runner = runner;
    this.taskGate = taskGate;
    this.alarmBudget = CommandBudget.create(memoryPlan, "alarms", limits.wakeupBytes());
    this.messageBudget = CommandBudget.create(memoryPlan, "messages", limits.wakeupBytes());
    this.enabled = enabled;
    this.counters = counters;
    this.refillTask = new CoalescingTask(scope, REFILL_INTERVAL, this::startDueWakeups);
  }

  public void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startDueWakeups);
    scope.repeat(POSTPONEMENT, this::resumeSuspendedCells);
  }

  /** While tasks are paused, no cell is woken for them. */
  private void resumeSuspendedCells() {
    List<WakeupIndex> indexes =
        shards.listShards().stream()
            .map(shard -> shard.getCache().getWakeups())
            .filter(WakeupIndex::hasSuspendedCells)
            .toList();
    if (!indexes.isEmpty() && taskGate.checkOpen()) {
      indexes.forEach(index -> index.resumeCells(Math.ceilDiv(MAX_RESUMED_CELLS, indexes.size())));
    }
  }

  /**
   * Wakes {@code cell} without waiting for the next check. That is possible only while half of the
   * wakeups are free, so that cells which keep sending cannot starve those in the index.
   */
  public void requestWakeup(CellId cell) {
    if (activeCells.contains(cell)) {
      requestedCells.add(cell);
    } else if (firstWakeupCount < MAX_CONCURRENT_WAKEUPS / 2) {
      activeCells.add(cell);
      startFirstWakeup(cell);
    }
  }

  private void startDueWakeups() {
    long dateSeconds = clock.getEarliestSeconds();
    if (!enabled.getAsBoolean()) {
      return;
    }
    List.copyOf(backoffs.keySet()).forEach(cell -> checkBackoff(cell, dateSeconds));
    List<WakeupIndex.Cursor> shuffled = new ArrayList<>();
    for (Shard shard : shards.listShards()) {
      shuffled.addAll(shard.getCache().getWakeups().listDueCursors(dateSeconds));
    }
    Collections.shuffle(shuffled, scope.getRandom());
    Queue<WakeupIndex.Cursor> cursors = new ArrayDeque<>(shuffled);
    int examinedCount = 0;
    while (!cursors.isEmpty()
        && firstWakeupCount < MAX_CONCURRENT_WAKEUPS
        && examinedCount++ < MAX_EXAMINED_CELLS_PER_CHECK) {
      WakeupIndex.Cursor cursor = cursors.remove();
      CellId cell = cursor.takeDueCell(dateSeconds);
      if (cell != null) {
        cursors.add(cursor);
        if (activeCells.add(cell)) {
          startFirstWakeup(cell);
        }
      }
    }
    saturated = firstWakeupCount >= MAX_CONCURRENT_WAKEUPS;
  }

  private void startFirstWakeup(CellId cell) {
    // Start at a random receiver hash. If the backoff table is full, every round is a first round,
    // and with a fixed start the same failing receivers would always fill the page.
    var round =
        new WakeupRound(
            alarmBudget.createShare(),
            messageBudget.createShare(),
            scope.getRandom().nextLong(1L << CellId.HASH_BITS));
    firstWakeupCount++;
    scope.spawn(
        startRound(cell, round, 0)
            .thenRun(() -> {
              firstWakeupCount--;
              if (saturated) {
                refillTask.requestRun();
              }
            }));
  }

  private void checkBackoff(CellId cell, long dateSeconds) {
    if (retryCount >= MAX_CONCURRENT_RETRIES) {
      return;
    }
    Backoff backoff = requireNonNull(backoffs.get(cell));
    boolean roundEnded = scope.readNanos() - backoff.retryNanos() >= 0;
    if (roundEnded || backoff.round().hasNewWork(getResidentVersion(cell), dateSeconds)) {
      backoffs.remove(cell);
      backoffTableBytes -= backoff.estimateHeapBytes();
      retryCount++;
      CompletableFuture<Void> retry =
          roundEnded
              ? startRound(cell, backoff.round().createNextRound(), backoff.failureCount())
              : wakeCell(cell, backoff.round()).thenCompose(_ -> addBackoff(cell, backoff));
      scope.spawn(retry.thenRun(() -> retryCount--));
    }
  }

  /**
   * If the table is full, the cell is left to its shard's index instead. The result then completes
   * after a delay, which limits the rate of such retries.
   */
  private CompletableFuture<Void> addBackoff(CellId cell, Backoff backoff) {
    if (backoffTableBytes + backoff.estimateHeapBytes() > MAX_BACKOFF_TABLE_BYTES) {
      return scope
          .sleep(MIN_BACKOFF)
          .thenRun(() -> {
            activeCells.remove(cell);
            requestedCells.remove(cell);
          });
    }
    backoffTableBytes += backoff.estimateHeapBytes();
    backoffs.put(cell, backoff);
    return completedFuture(null);
  }

  /** Returns 0 if the cell is not resident. */
  private long getResidentVersion(CellId cell) {
    Shard shard = shards.findShard(cell.hash());
    ResidentCell resident = shard == null ? null : shard.getCache().findCell(cell);
    return resident == null ? 0 : resident.getAppliedState().version();
  }

  private CompletableFuture<Void> startRound(CellId cell, WakeupRound round, int failureCount) {
    return wakeCell(cell, round)
        .thenCompose(wakeupErrors -> {
          List<CellError> errors = new ArrayList<>(wakeupErrors);
          errors.addAll(round.takeSlowReceiverErrors());
          if (errors.isEmpty()) {
            return finishRound(cell, round, failureCount);
          }
          counters.increment(Counters.Event.WAKEUPS_FAILED);
          errors.stream()
              .filter(error -> error.getCode().equals(CellLimits.MESSAGE_OVERFLOW_CODE))
              .findFirst()
              .ifPresent(error -> reportOverflow(cell, error));
          if (failureCount + 1 == LOGGED_FAILURE_COUNT) {
            logger
                .atWarn()
                .addKeyValue("event", "wakeup_failure")
                .addKeyValue("cell_id", cell.id())
                .addKeyValue("reason", errors.getFirst().getCode())
                .log(
                    "Retrying an alarm, message or outcome handler of a cell of type {}: {}",
                    cell.type(),
                    errors.getFirst().getDetail());
          }
          Duration delay =
              scope.addJitter(
                  MIN_BACKOFF.multipliedBy(1L << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS)));
          return addBackoff(
              cell, new Backoff(round, failureCount + 1, scope.readNanos() + delay.toNanos()));
        });
  }

  /** Unlike other failures, this is logged for as long as it lasts: it may never end by itself. */
  private void reportOverflow(CellId sender, CellError error) {
    counters.increment(Counters.Event.MESSAGE_OVERFLOWS);
    if (scope.hasElapsed(overflowLogNanos, OVERFLOW_LOG_INTERVAL)) {
      overflowLogNanos = scope.readNanos();
      logger
          .atError()
          .addKeyValue("event", CellLimits.MESSAGE_OVERFLOW_CODE)
          .addKeyValue("cell_id", sender.id())
          .log(
              "A message of a cell of type {} is blocked, and in a cycle stays blocked until its handler sends less or rejects it: {}",
              sender.type(),
              error.getDetail());
    }
  }

  /** After a round without errors, keeps the cell active if it has unfinished work. */
  private CompletableFuture<Void> finishRound(CellId cell, WakeupRound round, int failureCount) {
    if (round.hasSlowReceivers()) {
      long retryNanos = scope.readNanos() + WakeupRunner.SLOW_RECEIVER_THRESHOLD.toNanos();
      return addBackoff(cell, new Backoff(round, failureCount, retryNanos));
    }
    if (round.isTruncated()) {
      refillTask.requestRun();
      return addBackoff(cell, new Backoff(round, 0, scope.readNanos()));
    }
    if (round.hasPostponedWork()) {
      return addBackoff(cell, new Backoff(round, 0, scope.readNanos() + POSTPONEMENT.toNanos()));
    }
    if (round.hasBlockedTask()) {
      suspendTasks(cell);
    }
    activeCells.remove(cell);
    if (requestedCells.remove(cell)) {
      requestWakeup(cell);
    }
    return completedFuture(null);
  }

  /** A cell that has been evicted since its wakeup stays due, and is suspended by the next one. */
  private void suspendTasks(CellId cell) {
    Shard shard = shards.findShard(cell.hash());
    ResidentCell resident = shard == null ? null : shard.getCache().findCell(cell);
    if (shard != null && resident != null) {
      shard.getCache().getWakeups().suspendTasks(resident);
    }
  }

  private CompletableFuture<List<CellError>> wakeCell(CellId cell, WakeupRound round) {
    backoffs.remove(cell);
    requestedCells.remove(cell);
    Shard shard = shards.findShard(cell.hash());
    return shard == null
        ? completedFuture(List.of())
        : runner.wakeCell(cell, shard.getGeneration(), round);
  }
}
