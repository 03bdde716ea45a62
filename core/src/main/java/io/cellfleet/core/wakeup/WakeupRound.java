package io.cellfleet.core.wakeup;

import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.state.Alarms;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.state.Outbox;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the work of one cell's wakeups from one retry to the next.
 *
 * <p>Invariant: an alarm or receiver that has failed is not selected again in the same round, so it
 * backs off while the cell's other work proceeds. The node's event loop owns each instance.
 */
final class WakeupRound {
  private static final int MAX_ALARMS = 1_024;
  private static final int MAX_MESSAGES_PER_RECEIVER = 1_024;

  private final Alarm firstAlarm;

  /** Without their arguments, which would stay in memory after the cell's eviction. */
  private final Set<Alarm> failedAlarms = new HashSet<>();

  private final Set<Long> failedReceiverHashes = new HashSet<>();

  /** Where the next round starts, so that alarms that keep failing do not hide later ones. */
  private Alarm nextFirstAlarm;

  private long readVersion = Long.MAX_VALUE;
  private long nextAlarmDateSeconds = Long.MAX_VALUE;

  WakeupRound() {
    this(Alarm.getDefaultInstance());
  }

  private WakeupRound(Alarm firstAlarm) {
    this.firstAlarm = firstAlarm;
    this.nextFirstAlarm = firstAlarm;
  }

  WakeupRound createNextRound() {
    return new WakeupRound(nextFirstAlarm);
  }

  /** Returns whether the cell may have work that the latest wakeup did not see. */
  boolean hasNewWork(long version, long dateSeconds) {
    return version > readVersion || dateSeconds >= nextAlarmDateSeconds;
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

  void recordFailedQueue(List<OutboxEntry> queue) {
    failedReceiverHashes.add(Outbox.getReceiverHash(queue.getFirst()));
  }

  List<Alarm> selectAlarms(CellState state, long dateSeconds) {
    List<Alarm> due = Alarms.listDueAlarms(state.data(), dateSeconds, firstAlarm, MAX_ALARMS);
    nextFirstAlarm = due.size() == MAX_ALARMS ? due.getLast() : Alarm.getDefaultInstance();
    return due.stream().filter(alarm -> !failedAlarms.contains(removeArgument(alarm))).toList();
  }

  /** Returns the first outbox entries of each receiver. A queue is never skipped in part. */
  List<List<OutboxEntry>> selectQueues(CellState state) {
    List<List<OutboxEntry>> queues = new ArrayList<>();
    List<OutboxEntry> queue = Outbox.readNextQueue(state.data(), 0, MAX_MESSAGES_PER_RECEIVER);
    while (!queue.isEmpty()) {
      long receiverHash = Outbox.getReceiverHash(queue.getFirst());
      if (!failedReceiverHashes.contains(receiverHash)) {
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
