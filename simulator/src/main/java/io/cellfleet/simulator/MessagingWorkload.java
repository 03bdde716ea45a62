package io.cellfleet.simulator;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.messaging.AlarmDelivery;
import io.cellfleet.simulator.messaging.CommittedHistory;
import io.cellfleet.simulator.messaging.DeletedBytesPurged;
import io.cellfleet.simulator.messaging.ScriptCell;
import io.cellfleet.simulator.messaging.ScriptGenerator;
import io.cellfleet.simulator.messaging.ScriptModel;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Sends scripts beside the ordinary traffic, and checks their effects in the bucket. */
final class MessagingWorkload {
  private static final long POLL_INTERVAL_NANOS = 10 * Nanos.SECOND;

  /** In a healthy fleet, a cell that has work to do commits within this time. */
  private static final long PROGRESS_TIMEOUT_NANOS = Nanos.MINUTE;

  private static final long QUIESCENCE_TIMEOUT_NANOS = 20 * Nanos.MINUTE;

  /** The run waits for the alarms that are due within this time. */
  private static final long ALARM_LOOKAHEAD_SECONDS = 60;

  /** Outbox entries start with the byte 2, and receipts with 3. */
  private static final ByteString OUTBOX_PREFIX = ByteString.copyFrom(new byte[] {2});

  private static final int RECEIPT_PREFIX = 3;

  private record CellVersion(String cell, long version) {}

  private final World world;
  private final ScriptCell scriptCell;
  private final List<String> cells;
  private final ScriptGenerator generator;
  private final DeletedBytesPurged deletedBytes;
  private final ScriptModel model;
  private final CommittedHistory history;
  private final double requestProbability;

  MessagingWorkload(World world, ScriptCell scriptCell) {
    this.world = world;
    this.scriptCell = scriptCell;
    SeededRandom random = world.random();
    long firstId = random.nextInt(10_000);
    cells =
        LongStream.range(firstId, firstId + random.nextLogUniform(2, 32))
            .mapToObj(id -> "m" + id)
            .toList();
    generator = new ScriptGenerator(random, cells);
    DateErrors dateErrors = world.bucket().getDateErrors();
    deletedBytes = new DeletedBytesPurged(dateErrors);
    model = new ScriptModel(new AlarmDelivery(dateErrors), deletedBytes);
    history = new CommittedHistory(scriptCell, model);
    requestProbability = random.nextDouble(0.05, 0.4);
  }

  /**
   * Accompanies an ordinary request to {@code process}, so scripts meet the same targeted faults.
   */
  void drawRequest(NodeProcess process) {
    if (!world.random().nextBoolean(requestProbability)) {
      return;
    }
    String cell = generator.drawCell();
    CellRequest request =
        world.random().nextBoolean(0.2)
            ? ScriptCell.createQuery(cell)
            : scriptCell.createCommand(
                cell,
                world.random().isForced(Choice.CONTENDED_ALARM)
                    ? generator.drawContendedAlarmCommand(cell)
                    : generator.drawCommand(cell));
    Consumer<CellResponse> check = history.startRequest(request);
    process.getLoop().observeFuture(process.getNode().handleClientRequest(request), check);
  }

  /** Runs one backup after another. The result prevents further ones. */
  Runnable startBackups() {
    var backups = new BackupWorkload(world, history);
    backups.scheduleBackup();
    return backups::stopBackups;
  }

  HistoryWorkload createHistoryWorkload(boolean faultFree) {
    return new HistoryWorkload(world, scriptCell, history, faultFree);
  }

  /** Checks that the bucket of a fleet without processes holds exactly what will be recovered. */
  void checkStoredCells() {
    history.checkStates(readCells());
    history.closeExecutions();
  }

  /** Waits, without any request, until no alarm is near and no outbox entry or receipt is left. */
  void waitUntilQuiescent() {
    world.trace().printLine("phase", () -> "wait for alarms and messages");
    EventQueue queue = world.queue();
    long startNanos = queue.getNowNanos();
    Map<CellVersion, Long> dueSinceNanos = new HashMap<>();
    Map<String, CellState> states = readCells();
    while (states.values().stream().anyMatch(state -> hasWork(state, ALARM_LOOKAHEAD_SECONDS))) {
      Maps.filterValues(states, state -> hasWork(state, 0))
          .forEach((cell, state) -> {
            long sinceNanos =
                dueSinceNanos.computeIfAbsent(
                    new CellVersion(cell, state.version()), _ -> queue.getNowNanos());
            if (queue.getNowNanos() - sinceNanos >= PROGRESS_TIMEOUT_NANOS) {
              throw new InvariantViolation(
                  getClass(),
                  hasMessageKeys(state)
                      ? "an outbox entry or receipt remains"
                      : "a due alarm does not fire",
                  "cell=%s version=%d wakeupDate=%d"
                      .formatted(cell, state.version(), state.wakeupDateSeconds()));
            }
          });
      if (queue.getNowNanos() - startNanos > QUIESCENCE_TIMEOUT_NANOS) {
        throw new InvariantViolation(
            getClass(), "cells still commit after 20 minutes", "cells=" + cells);
      }
      queue.runFor(POLL_INTERVAL_NANOS);
      states = readCells();
    }
    history.checkStates(states);
    model.checkQuiescence(
        states.values().stream().mapToLong(state -> ScriptCell.readBalance(state.data())).sum());
  }

  /** Checks that the deletions that are known now have left no bytes 12 minutes later. */
  void checkPurge() {
    world.trace().printLine("phase", () -> "wait for the purge");
    world.queue().runFor(DeletedBytesPurged.PURGE_TIMEOUT_SECONDS * Nanos.SECOND);
    long dueNanos = world.queue().getNowNanos();
    for (long delaySeconds : deletedBytes.listDelaysSeconds()) {
      if (delaySeconds > DeletedBytesPurged.PURGE_TIMEOUT_SECONDS) {
        return; // Hours cost too many events.
      }
      world.queue().runFor(dueNanos + delaySeconds * Nanos.SECOND - world.queue().getNowNanos());
      Maps.filterKeys(
              world.bucket().getObjects(""), key -> !world.bucket().getReplayedKeys().contains(key))
          .forEach((key, object) -> deletedBytes.checkObject(key, object.body(), delaySeconds));
    }
  }

  private Map<String, CellState> readCells() {
    Map<String, CellState> states = StoredCells.readCells(world.bucket());
    cells.forEach(cell -> states.putIfAbsent(cell, CellState.EMPTY));
    return states;
  }

  private boolean hasWork(CellState state, long lookaheadSeconds) {
    long dateSeconds = world.getTrueDateSeconds() + lookaheadSeconds;
    return hasMessageKeys(state) || !Alarms.listDueAlarms(state.data(), dateSeconds, 1).isEmpty();
  }

  private static boolean hasMessageKeys(CellState state) {
    Iterator<Map.Entry<ByteString, ByteString>> entries = state.data().scanFrom(OUTBOX_PREFIX);
    return entries.hasNext()
        && Byte.toUnsignedInt(entries.next().getKey().byteAt(0)) <= RECEIPT_PREFIX;
  }
}
