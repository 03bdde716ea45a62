package io.cellfleet.core.wakeup;

import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.state.Alarms;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.state.Outbox;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the work of one cell's wakeups from one retry to the next.
 *
 * <p>Invariant: an alarm or receiver that has failed is not selected again in the same round, so it
 * backs off while the cell's other work proceeds. Nor is a receiver whose commands from an earlier
 * wakeup are still in flight. The node's event loop owns each instance.
 */
final class WakeupRound {
  private static final int MAX_ALARMS = 1_024;
  private static final int MAX_MESSAGES_PER_RECEIVER = 1_024;

  /** Receivers whose commands have outlived their wakeup. */
  private record SlowReceivers(Set<Long> hashes, CompletableFuture<List<CellError>> errors) {
    boolean hasSucceeded() {
      return errors.isDone() && errors.resultNow().isEmpty();
    }
  }

  private final Alarm firstAlarm;

  /** Passed on to the next round. */
  private final List<SlowReceivers> slowReceivers;

  /** Without their arguments, which would stay in memory after the cell's eviction. */
  private final Set<Alarm> failedAlarms = new HashSet<>();

  private final Set<Long> failedReceiverHashes = new HashSet<>();

  /** Where the next round starts, so that alarms that keep failing do not hide later ones. */
  private Alarm nextFirstAlarm;

  private long readVersion = Long.MAX_VALUE;
  private long nextAlarmDateSeconds = Long.MAX_VALUE;

  WakeupRound() {
    this(Alarm.getDefaultInstance(), new ArrayList<>());
  }

  private WakeupRound(Alarm firstAlarm, List<SlowReceivers> slowReceivers) {
    this.slowReceivers = slowReceivers;
    this.firstAlarm = firstAlarm;
    this.nextFirstAlarm = firstAlarm;
  }

  WakeupRound createNextRound() {
    return new WakeupRound(nextFirstAlarm, slowReceivers);
  }

  /** Returns whether the cell may have work that the latest wakeup did not see. */
  boolean hasNewWork(long version, long dateSeconds) {
    return version > readVersion
        || dateSeconds >= nextAlarmDateSeconds
        || (readVersion != Long.MAX_VALUE
            && slowReceivers.stream().anyMatch(SlowReceivers::hasSucceeded));
  }

  void recordRead(CellState state, long dateSeconds) {
    readVersion = state.version();
    Alarm firstFuture = Alarm.newBuilder().setDateSeconds(dateSeconds + 1).build();
    List<Alarm> future = Alarms.listDueAlarms(state.data(), Long.MAX_VALUE, firstFuture, 1);
    nextAlarmDateSeconds = future.isEmpty() ? Long.MAX_VALUE : future.getFirst().getDateSeconds();
  }

  /** Postpones all of the cell's work to the next round. */
  void recordFailedRead() {
    readVersion = Long.MAX_VALUE;
    nextAlarmDateSeconds = Long.MAX_VALUE;
  }

  void recordFailedAlarm(Alarm alarm) {
    failedAlarms.add(removeArgument(alarm));
  }

  void recordFailedReceiver(long receiverHash) {
    failedReceiverHashes.add(receiverHash);
  }

  void recordSlowReceivers(Set<Long> receiverHashes, CompletableFuture<List<CellError>> errors) {
    slowReceivers.add(new SlowReceivers(receiverHashes, errors));
  }

  boolean hasSlowReceivers() {
    return !slowReceivers.isEmpty();
  }

  /** Returns the errors of the slow receivers that have finished, which now fail in this round. */
  List<CellError> takeSlowReceiverErrors() {
    List<CellError> errors = new ArrayList<>();
    for (SlowReceivers receivers : List.copyOf(slowReceivers)) {
      if (receivers.errors().isDone()) {
        slowReceivers.remove(receivers);
        if (errors.addAll(receivers.errors().resultNow())) {
          failedReceiverHashes.addAll(receivers.hashes());
        }
      }
    }
    return errors;
  }

  List<Alarm> selectAlarms(CellState state, long dateSeconds) {
    List<Alarm> due = Alarms.listDueAlarms(state.data(), dateSeconds, firstAlarm, MAX_ALARMS);
    nextFirstAlarm = due.size() == MAX_ALARMS ? due.getLast() : Alarm.getDefaultInstance();
    return due.stream().filter(alarm -> !failedAlarms.contains(removeArgument(alarm))).toList();
  }

  /** Returns the first outbox entries of each receiver. A queue is never skipped in part. */
  List<List<OutboxEntry>> selectQueues(CellState state) {
    slowReceivers.removeIf(SlowReceivers::hasSucceeded);
    List<List<OutboxEntry>> queues = new ArrayList<>();
    List<OutboxEntry> queue = Outbox.readNextQueue(state.data(), 0, MAX_MESSAGES_PER_RECEIVER);
    while (!queue.isEmpty()) {
      long receiverHash = Outbox.getReceiverHash(queue.getFirst());
      if (!failedReceiverHashes.contains(receiverHash)
          && slowReceivers.stream().noneMatch(slow -> slow.hashes().contains(receiverHash))) {
        queues.add(queue);
      }
      queue = Outbox.readNextQueue(state.data(), receiverHash + 1, MAX_MESSAGES_PER_RECEIVER);
    }
    return queues;
  }

  private static Alarm removeArgument(Alarm alarm) {
    return alarm.toBuilder().clearArgument().build();
  }
}
