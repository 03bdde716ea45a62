package io.cellfleet.simulator.restore;

import com.google.common.collect.Sets;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.operations.restore.RestoreException;
import io.cellfleet.core.operations.restore.RestoreOptions;
import io.cellfleet.core.operations.restore.RestorePlan;
import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.operations.restore.RestoreRun;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.RestoreSteps;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Transfers stock, and restores all {@link StockCell}s from copies that were taken meanwhile. Runs
 * of the restore overlap, crash and are aborted.
 */
public final class RestoreWorkload {
  private static final int MAX_CYCLE_COUNT = 12;
  private static final int TRANSFERS_PER_CYCLE = 40;
  private static final long TIMEOUT_NANOS = 10 * Nanos.MINUTE;

  private static final RestoreOptions ALL_CELLS =
      new RestoreOptions(
          "backup", _ -> true, "--all", /* deleteNewer= */ true, /* allowExternalEffects= */ false);

  private final World world;
  private final SeededRandom random;
  private final Fleet fleet;
  private final Supplier<Map<CellId, CellState>> cellReader;
  private final List<SimulatedTarget> processes = new ArrayList<>();
  private final Set<Long> acknowledgedTransfers = new TreeSet<>();

  /**
   * The acknowledged transfers that were sent while {@link #checkedRecord} was the ended record.
   */
  private Set<Long> recentTransfers = new TreeSet<>();

  private RestoreRecord checkedRecord = RestoreRecord.getDefaultInstance();
  private Map<CellId, CellState> backup = Map.of();
  private long transferCount;
  private int cellCount = 2;
  private boolean stopped;

  /** {@code cellReader} reads all stock cells from the bucket, at one instant. */
  public RestoreWorkload(World world, Fleet fleet, Supplier<Map<CellId, CellState>> cellReader) {
    this.world = world;
    this.random = world.random();
    this.fleet = fleet;
    this.cellReader = cellReader;
  }

  public void startCycles() {
    runCycle(1);
  }

  /** Finishes an unfinished restore, and requires that all messages end and all cells serve. */
  public void finishRestores() {
    stopped = true;
    processes.forEach(SimulatedTarget::crashProcess);
    // A delayed request can still begin a restore.
    world.queue().runFor(2 * Nanos.MINUTE);
    waitUntil(
        "a restore does not end",
        () -> {
          if (RestoreRecordStore.isUnfinished(readRecord())) {
            CompletableFuture<Void> run = startRun(Long.MAX_VALUE);
            world.queue().runUntil(run::isDone, TIMEOUT_NANOS);
          }
          return !RestoreRecordStore.isUnfinished(readRecord());
        });
    waitUntil(
        "an outbox entry remains",
        () ->
            cellReader.get().values().stream()
                .allMatch(state -> Outbox.countBytes(state.data()) == 0));
    waitUntil("a cell stays locked", this::queryLockedCells);
    checkCells();
  }

  private void waitUntil(String problem, BooleanSupplier condition) {
    long startNanos = world.queue().getNowNanos();
    while (!condition.getAsBoolean()) {
      if (world.queue().getNowNanos() - startNanos > TIMEOUT_NANOS) {
        throw new InvariantViolation(getClass(), problem, "record=" + readRecord());
      }
      world.queue().runFor(10 * Nanos.SECOND);
    }
  }

  /** Returns true if there is none. */
  private boolean queryLockedCells() {
    List<CellId> lockedCells =
        cellReader.get().entrySet().stream()
            .filter(cell -> RestoreSteps.isLocked(cell.getValue().data()))
            .map(Map.Entry::getKey)
            .toList();
    lockedCells.forEach(cell -> fleet.sendRequest(StockCell.createQuery(cell.id()), _ -> {}));
    return lockedCells.isEmpty();
  }

  /** A burst of transfers with a backup in its first half, and restores in its second half. */
  private void runCycle(int cycleNumber) {
    long halfNanos = random.nextLogUniform(500 * Nanos.MILLISECOND, 5 * Nanos.SECOND);
    for (int index = 0; index < TRANSFERS_PER_CYCLE; index++) {
      scheduleAction(random.nextLong(3 * halfNanos), this::sendTransfer);
    }
    scheduleAction(random.nextLong(halfNanos), this::takeBackup);
    for (int runCount = random.nextInt(1, 4); runCount > 0; runCount--) {
      long requestCount =
          random.nextBoolean() ? random.nextLong(1, 6L * cellCount) : Long.MAX_VALUE;
      scheduleAction(
          halfNanos + random.nextLong(runCount * halfNanos),
          () -> {
            var _ = startRun(requestCount);
          });
    }
    if (random.nextBoolean(0.3)) {
      scheduleAction(halfNanos + random.nextLong(2 * halfNanos), this::abortRestore);
    }
    long durationNanos = 4 * halfNanos + random.nextLong(20 * Nanos.SECOND);
    for (int index = 0; index < 4; index++) {
      scheduleAction(random.nextLong(durationNanos), this::checkCells);
    }
    if (cycleNumber < MAX_CYCLE_COUNT) {
      scheduleAction(durationNanos, () -> runCycle(cycleNumber + 1));
    }
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    world
        .queue()
        .schedule(
            delayNanos,
            () -> {
              if (!stopped) {
                action.run();
              }
            });
  }

  private void sendTransfer() {
    cellCount += random.nextBoolean(0.05) ? 1 : 0;
    long amount = ++transferCount;
    List<String> route =
        Stream.generate(() -> "s" + (cellCount - random.nextLogUniform(1, cellCount)))
            .limit(random.nextInt(2, 5))
            .toList();
    updateRecord();
    Set<Long> durableTransfers =
        RestoreRecordStore.isUnfinished(checkedRecord) ? new TreeSet<>() : recentTransfers;
    fleet.sendRequest(
        StockCell.createTransfer(amount, route),
        response -> {
          if (response.hasReply()) {
            acknowledgedTransfers.add(amount);
            durableTransfers.add(amount);
          }
        });
  }

  private void takeBackup() {
    if (!RestoreRecordStore.isUnfinished(readRecord())) {
      backup = cellReader.get();
    }
  }

  private CompletableFuture<Void> startRun(long requestCountUntilCrash) {
    Map<CellId, CellState> source = backup;
    Set<Long> backupTransfers = StockConserved.listTransfers(source);
    Set<Long> undoneTransfers =
        new TreeSet<>(Sets.difference(acknowledgedTransfers, backupTransfers));
    SimulatedTarget target = startProcess(requestCountUntilCrash);
    var records = new RestoreRecordWriter(target, random);
    var listener =
        new RestoreRun.Listener() {
          @Override
          public void onLocked(int lockedCount) {}

          @Override
          public void onReplaced(CellId cell, long changedKeyCount) {}

          @Override
          public void onEnded() {
            world.queue().schedule(0, () -> checkRun(records, backupTransfers, undoneTransfers));
          }
        };
    return observeResult(
        "restore",
        new RestoreRun(
                new RestorePlan(ALL_CELLS, source::forEach),
                source::forEach,
                handler -> cellReader.get().forEach(handler),
                Set.copyOf(cellReader.get().keySet())::contains,
                target,
                records,
                listener)
            .restoreCells(/* minNumber= */ 0));
  }

  private void abortRestore() {
    var records = new RestoreRecordWriter(startProcess(Long.MAX_VALUE), random);
    var _ = observeResult("restore abort", records.abortRestore(/* allowExternalEffects= */ false));
  }

  private SimulatedTarget startProcess(long requestCountUntilCrash) {
    processes.add(new SimulatedTarget(world, fleet, requestCountUntilCrash));
    return processes.getLast();
  }

  private CompletableFuture<Void> observeResult(String name, CompletableFuture<?> operation) {
    return operation.handle((_, failure) -> {
      Throwable cause = failure == null ? null : Futures.unwrapFailure(failure);
      if (cause != null
          && !(cause instanceof RestoreException
              || cause instanceof SimulatedTarget.StepRefusedException)) {
        new NoUnexpectedException(world.queue(), name).accept(cause);
      }
      world.trace().addToCounter(name + (cause == null ? " finished" : " refused"), 1);
      return null;
    });
  }

  private void checkRun(
      RestoreRecordWriter records, Set<Long> backupTransfers, Set<Long> undoneTransfers) {
    if (readRecord().equals(records.getRecord())) {
      Map<CellId, CellState> cells = cellReader.get();
      StockConserved.checkTotal(cells);
      StockConserved.checkPresent(cells, backupTransfers);
      StockConserved.checkAbsent(cells, undoneTransfers);
    }
  }

  private void checkCells() {
    updateRecord();
    if (!RestoreRecordStore.isUnfinished(checkedRecord)) {
      Map<CellId, CellState> cells = cellReader.get();
      StockConserved.checkTotal(cells);
      StockConserved.checkPresent(cells, recentTransfers);
    }
  }

  private void updateRecord() {
    RestoreRecord record = readRecord();
    if (!record.equals(checkedRecord)) {
      checkedRecord = record;
      recentTransfers = new TreeSet<>();
    }
  }

  private RestoreRecord readRecord() {
    StoreResult.Found found =
        world.bucket().getObjects(RestoreRecordStore.KEY).get(RestoreRecordStore.KEY);
    return found == null
        ? RestoreRecord.getDefaultInstance()
        : Frames.decode(RestoreRecordStore.KEY, found.body(), RestoreRecord.parser());
  }
}
