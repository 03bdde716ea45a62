package io.cellfleet.core.cell.wakeup;

import com.google.common.collect.Sets;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequestOrBuilder;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Tasks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Selects the work of one cell's wakeups from one retry to the next.
 *
 * <p>Invariant: an alarm or receiver that has failed is not selected again in the same round, so it
 * backs off while the cell's other work proceeds. Nor is a receiver whose commands from an earlier
 * wakeup are still in flight.
 *
 * <p>A wakeup takes one page of alarms and one of messages, so its cost does not depend on the
 * cell's backlog. The node's event loop owns each instance.
 */
final class WakeupRound {
  /** After this many failed alarms or receivers, the others wait for the next round. */
  private static final int MAX_FAILURES = 1_024;

  private static final int MAX_SELECTED_CONTINUATIONS = 256;

  /** A receiver runs its messages one at a time, so a page is divided among up to this many. */
  private static final int MAX_PAGE_DIVISOR = 4;

  /** Safety needs no such limit, but an older proof would leave its commands too little time. */
  private static final int MAX_PROOF_AGE_SECONDS = 2;

  /** Receivers whose commands have outlived their wakeup. */
  private record SlowReceivers(Set<Long> hashes, CompletableFuture<List<CellError>> errors) {
    boolean hasSucceeded() {
      return errors.isDone() && errors.resultNow().isEmpty();
    }
  }

  /** The cell had {@code generation} at some time after {@code deadlineSeconds} was computed. */
  record OwnershipProof(long generation, long deadlineSeconds) {}

  private final CommandBudget.Share alarmBudget;
  private final CommandBudget.Share messageBudget;
  private final Alarm firstAlarm;

  /** Passed on to the next round. */
  private final List<SlowReceivers> slowReceivers;

  /**
   * The alarms that have failed in this round. Their arguments are cleared, because they would
   * otherwise stay in memory after the cell's eviction.
   */
  private final Set<Alarm> failedAlarms = new HashSet<>();

  /** Those of this and the previous round's failed alarms whose own handler has failed. */
  private final Set<Alarm> defectiveAlarms = new HashSet<>();

  private final Set<Long> failedReceiverHashes = new HashSet<>();

  /** The sequence numbers of the continuations that have failed in this round. */
  private final Set<Long> failedContinuations = new HashSet<>();

  /** Whether the latest wakeup has left a ready continuation that could not start. */
  private boolean postponedWork;

  /** Whether the latest wakeup has left a due task that could not start. */
  private boolean blockedTask;

  /** Whether one command may release all of a receiver's receipts, which 0.3.0 cannot do. */
  private boolean combinesReleases;

  /** Where the next round starts, so that alarms that keep failing do not hide later ones. */
  private Alarm nextFirstAlarm;

  /** Where the next page of messages starts, so that all receivers get a turn. */
  private long firstReceiverHash;

  /** Whether the next page of messages starts at the same receiver as the previous one. */
  private boolean pageRepeated;

  /** Whether the latest wakeup left work that did not fit in its pages. */
  private boolean truncated;

  /** From the latest acknowledgement. Passed on to the next round. */
  private Optional<OwnershipProof> ownershipProof = Optional.empty();

  private long readVersion = Long.MAX_VALUE;
  private long nextAlarmDateSeconds = Long.MAX_VALUE;

  WakeupRound(
      CommandBudget.Share alarmBudget, CommandBudget.Share messageBudget, long firstReceiverHash) {
    this(
        alarmBudget,
        messageBudget,
        Alarm.getDefaultInstance(),
        firstReceiverHash,
        new ArrayList<>());
  }

  private WakeupRound(
      CommandBudget.Share alarmBudget,
      CommandBudget.Share messageBudget,
      Alarm firstAlarm,
      long firstReceiverHash,
      List<SlowReceivers> slowReceivers) {
    this.alarmBudget = alarmBudget;
    this.messageBudget = messageBudget;
    this.slowReceivers = slowReceivers;
    this.firstAlarm = firstAlarm;
    this.nextFirstAlarm = firstAlarm;
    this.firstReceiverHash = firstReceiverHash;
  }

  WakeupRound createNextRound() {
    Alarm first = failedAlarms.isEmpty() ? Alarm.getDefaultInstance() : nextFirstAlarm;
    var next = new WakeupRound(alarmBudget, messageBudget, first, firstReceiverHash, slowReceivers);
    next.pageRepeated = pageRepeated;
    next.ownershipProof = ownershipProof;
    next.defectiveAlarms.addAll(Sets.intersection(defectiveAlarms, failedAlarms));
    return next;
  }

  CommandBudget.Share getBudget(CellRequestOrBuilder command) {
    return command.hasAlarmName() ? alarmBudget : messageBudget;
  }

  void recordOwnershipProof(OwnershipProof proof) {
    ownershipProof = Optional.of(proof);
  }

  /**
   * Returns the deadline under which a wakeup at {@code generation} needs no read barrier, unless
   * it is much earlier than {@code newDeadlineSeconds}. A later one stems from a wrong store date,
   * and owners would refuse it.
   */
  Optional<Long> findConfirmedDeadline(long generation, long newDeadlineSeconds) {
    return ownershipProof
        .filter(proof -> proof.generation() == generation)
        .map(OwnershipProof::deadlineSeconds)
        .filter(deadline -> deadline >= newDeadlineSeconds - MAX_PROOF_AGE_SECONDS)
        .filter(deadline -> deadline <= newDeadlineSeconds);
  }

  boolean isTruncated() {
    return truncated;
  }

  /**
   * Returns the number of failed alarms, receivers and continuations that this round keeps in
   * memory.
   */
  int countFailures() {
    return failedAlarms.size() + failedReceiverHashes.size() + failedContinuations.size();
  }

  /** Returns whether the cell may have work that the latest wakeup did not see. */
  boolean hasNewWork(long version, long dateSeconds) {
    return truncated
        || version > readVersion
        || dateSeconds >= nextAlarmDateSeconds
        || (readVersion != Long.MAX_VALUE
            && slowReceivers.stream().anyMatch(SlowReceivers::hasSucceeded));
  }

  void recordRead(CellState state, long dateSeconds, boolean finalized) {
    truncated = false;
    postponedWork = false;
    blockedTask = false;
    combinesReleases = finalized;
    readVersion = state.version();
    Alarm firstFuture = Alarm.newBuilder().setDateSeconds(dateSeconds + 1).build();
    List<Alarm> future = Alarms.listDueAlarms(state.data(), Long.MAX_VALUE, firstFuture, 1);
    nextAlarmDateSeconds =
        Math.min(
            future.isEmpty() ? Long.MAX_VALUE : future.getFirst().getDateSeconds(),
            Tasks.findNextDateSeconds(state.data(), dateSeconds));
  }

  boolean combinesReleases() {
    return combinesReleases;
  }

  void recordPostponedWork() {
    postponedWork = true;
  }

  boolean hasPostponedWork() {
    return postponedWork;
  }

  void recordBlockedTask() {
    blockedTask = true;
  }

  boolean hasBlockedTask() {
    return blockedTask;
  }

  void recordFailedContinuation(long sequence) {
    failedContinuations.add(sequence);
  }

  List<Continuation> selectContinuations(CellState state) {
    List<Continuation> selected =
        Continuations.streamReady(state.data())
            .filter(ready -> !failedContinuations.contains(ready.getSequence()))
            .limit(MAX_SELECTED_CONTINUATIONS)
            .toList();
    truncated |= selected.size() == MAX_SELECTED_CONTINUATIONS;
    return selected;
  }

  /** Postpones all of the cell's work to the next round. */
  void recordFailedRead() {
    truncated = false;
    readVersion = Long.MAX_VALUE;
    nextAlarmDateSeconds = Long.MAX_VALUE;
  }

  void recordFailedAlarm(Alarm alarm, CellError error) {
    failedAlarms.add(removeArgument(alarm));
    if (error.getKind() == ErrorKind.CELL_FAILED
        && !error.getCode().equals(CellErrors.QUARANTINED_CODE)) {
      defectiveAlarms.add(removeArgument(alarm));
    }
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
    List<Alarm> selected = new ArrayList<>();
    if (failedAlarms.size() >= MAX_FAILURES) {
      return selected;
    }
    CommandBudget.Page page = alarmBudget.openPage();
    int limit = failedAlarms.size() + page.getRemainingCount() + 1;
    nextFirstAlarm = Alarm.getDefaultInstance();
    for (Alarm alarm : Alarms.listDueAlarms(state.data(), dateSeconds, firstAlarm, limit)) {
      if (failedAlarms.contains(removeArgument(alarm))) {
        continue;
      }
      if (!page.tryAddCommand(alarm.getArgument())) {
        nextFirstAlarm = removeArgument(alarm);
        truncated = true;
        break;
      }
      selected.add(alarm);
    }
    // Run defectiveAlarms last: a handler that exceeds a limit quarantines its method, which would
    // also fail the alarms that follow it.
    selected.sort(Comparator.comparing(alarm -> defectiveAlarms.contains(removeArgument(alarm))));
    return selected;
  }

  /** Returns a prefix of the queue of each receiver in the next page. */
  List<List<OutboxEntry>> selectQueues(CellState state) {
    slowReceivers.removeIf(SlowReceivers::hasSucceeded);
    List<List<OutboxEntry>> queues = new ArrayList<>();
    if (failedReceiverHashes.size() >= MAX_FAILURES || Outbox.countBytes(state.data()) == 0) {
      return queues;
    }
    CommandBudget.Page page = messageBudget.openPage();
    int maxDeliveryCount =
        Math.ceilDiv(page.getRemainingCount(), Math.max(1, countReceivers(state)));
    addQueues(state, firstReceiverHash, Long.MAX_VALUE, page, maxDeliveryCount, queues);
    addQueues(state, 0, firstReceiverHash, page, maxDeliveryCount, queues);
    if (page.getRemainingCount() == 0) {
      truncated = true;
      if (!queues.isEmpty()) {
        finishFullPage(Outbox.getReceiverHash(queues.getLast().getFirst()));
      }
    }
    return queues;
  }

  /**
   * Advances {@link #firstReceiverHash} past {@code lastReceiverHash} on every second call. An
   * outbox entry needs a delivery and then a release of its receipt, so a page must be selected
   * twice before its entries are removed.
   */
  private void finishFullPage(long lastReceiverHash) {
    if (pageRepeated) {
      firstReceiverHash = lastReceiverHash + 1;
    }
    pageRepeated = !pageRepeated;
  }

  private void addQueues(
      CellState state,
      long startHash,
      long endHash,
      CommandBudget.Page page,
      int maxDeliveryCount,
      List<List<OutboxEntry>> queues) {
    long hash = Outbox.findReceiverHash(state.data(), startHash);
    while (hash < endHash && page.getRemainingCount() > 0) {
      if (isSelectable(hash)) {
        queues.add(
            selectPrefix(
                Outbox.streamQueue(state.data(), hash).iterator(), page, maxDeliveryCount));
      }
      hash = Outbox.findReceiverHash(state.data(), hash + 1);
    }
  }

  /** Returns at most {@link #MAX_PAGE_DIVISOR}, and 0 only if the outbox is malformed. */
  private static int countReceivers(CellState state) {
    return (int)
        LongStream.iterate(
                Outbox.findReceiverHash(state.data(), 0),
                hash -> hash < Long.MAX_VALUE,
                hash -> Outbox.findReceiverHash(state.data(), hash + 1))
            .limit(MAX_PAGE_DIVISOR)
            .count();
  }

  private List<OutboxEntry> selectPrefix(
      Iterator<OutboxEntry> queue, CommandBudget.Page page, int maxDeliveryCount) {
    List<OutboxEntry> prefix = new ArrayList<>();
    int deliveryCount = 0;
    while (queue.hasNext()) {
      OutboxEntry entry = queue.next();
      if (!entry.getDelivered() && ++deliveryCount > maxDeliveryCount) {
        truncated = true;
        break;
      }
      boolean extendsRelease =
          combinesReleases
              && entry.getDelivered()
              && !prefix.isEmpty()
              && prefix.getLast().getDelivered();
      if (!(extendsRelease ? page.tryAddReleasedKey() : page.tryAddCommand(entry.getArgument()))) {
        break;
      }
      prefix.add(entry);
    }
    return prefix;
  }

  private boolean isSelectable(long receiverHash) {
    return !failedReceiverHashes.contains(receiverHash)
        && slowReceivers.stream().noneMatch(slow -> slow.hashes().contains(receiverHash));
  }

  private static Alarm removeArgument(Alarm alarm) {
    return alarm.toBuilder().clearArgument().build();
  }
}
