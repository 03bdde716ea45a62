package io.cellfleet.core.operations.restore;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.RestoredWork;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Tasks;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cells that a restore selects, and the messages of those cells that had not taken effect at
 * the backup's cut. It holds no state of a cell, and is immutable once constructed.
 */
public final class RestorePlan {
  private static final int MAX_FILTER_TEXT_LENGTH = 1_000;

  private final RestoreOptions options;

  /** For each selected cell of the backup, an upper bound for the size of its state and work. */
  private final Map<CellId, Long> backupCellBytes = new LinkedHashMap<>();

  private final List<PendingMessage> pendingMessages = new ArrayList<>();
  private final Map<ByteString, ByteString> receipts = new HashMap<>();
  private long continuationCount;
  private long taskCount;
  private boolean hasUnselectedCells;

  /** The sum of {@link #computeBalance} over the selected cells of the backup. */
  private long balanceSum;

  /**
   * {@code backup} must also have the cells that do not match the filter, unless {@code options}
   * allows external effects.
   */
  public RestorePlan(RestoreOptions options, CellSource backup) {
    this.options = options;
    backup.scanCells((cell, state) -> {
      if (options.filter().test(cell)) {
        backupCellBytes.put(cell, state.data().getEncodedBytes());
        balanceSum += MessageBalance.readBalance(state.data());
        continuationCount += Continuations.streamContinuations(state.data()).count();
        taskCount += Tasks.streamTasks(state.data()).count();
      } else {
        hasUnselectedCells = true;
      }
      // Copy each receipt, because the original shares the array of its layer block and would keep
      // that
      // whole block in memory.
      Inbox.streamReceipts(state.data())
          .forEach(receipt ->
              receipts.put(
                  ByteString.copyFrom(receipt.getKey().toByteArray()),
                  ByteString.copyFrom(receipt.getValue().toByteArray())));
      Outbox.streamEntries(state.data())
          .forEach(entry ->
              pendingMessages.add(
                  new PendingMessage(cell, entry.toBuilder().clearArgument().build())));
    });
    balanceSum +=
        sumUnacknowledged(pendingMessages.stream().filter(message -> isSelected(message.sender())));
    pendingMessages.removeIf(message ->
        hasTakenEffect(message)
            || !(isSelected(message.sender()) || isSelected(message.getReceiver())));
  }

  public RestoreOptions getOptions() {
    return options;
  }

  /** Returns the selected cells that the backup has. */
  public Set<CellId> getBackupCells() {
    return Collections.unmodifiableSet(backupCellBytes.keySet());
  }

  public boolean isSelected(CellId cell) {
    return options.deleteNewer() ? options.filter().test(cell) : backupCellBytes.containsKey(cell);
  }

  /**
   * Throws {@link RestoreException} if a message crosses the boundary of the selection at the cut,
   * or a selected cell has a task.
   */
  public void checkBoundary() {
    RestoreException.runChecks(
        () -> checkBoundary(pendingMessages, "were pending at the backup"),
        () ->
            checkTasks(
                taskCount, "were pending at the backup, and would run again under their keys"));
  }

  /**
   * Throws {@link RestoreException} if a message has crossed the boundary of the selection since
   * the backup. {@code lockedSum} is the sum of the balances that the selected cells had when they
   * were locked, if that is known.
   */
  void checkBalance(OptionalLong lockedSum) {
    if (options.selectsEveryCell() || options.allowExternalEffects()) {
      return;
    }
    long currentSum =
        lockedSum.orElseThrow(() ->
            new RestoreException(
                "cannot tell whether the selected cells have exchanged messages with unselected ones, because an owner or an interrupted restore ran release 0.4.0. Upgrade every node, select all cells, or pass --allow-external-effects"));
    // The backup may be from another fleet, or have counted only one end of a message.
    boolean isClosed = currentSum == balanceSum || (currentSum == 0 && !hasUnselectedCells);
    if (!isClosed) {
      throw new RestoreException(
          "either the selected cells have exchanged messages with unselected ones since the backup,"
              + " so only one end of each would be undone, or accept-loss has discarded the writes"
              + " that counted their messages. Select both ends (a cell that the backup lacks needs"
              + " --delete-newer), or pass --allow-external-effects");
    }
  }

  /**
   * Returns the {@link MessageBalance} of {@code cell} in the backup, as if it had acknowledged
   * each of its messages that has been received.
   */
  long computeBalance(CellId cell, CellState backupState) {
    return MessageBalance.readBalance(backupState.data())
        + sumUnacknowledged(
            Outbox.streamEntries(backupState.data()).map(entry -> new PendingMessage(cell, entry)));
  }

  private long sumUnacknowledged(Stream<PendingMessage> messages) {
    return messages
        .filter(message -> !message.entry().getDelivered() && hasTakenEffect(message))
        .mapToLong(PendingMessage::computeHash)
        .sum();
  }

  /**
   * Returns an upper bound for the bytes that the backup adds to the replacement of {@code cell}.
   */
  long getBackupBytes(CellId cell) {
    return backupCellBytes.getOrDefault(cell, 0L);
  }

  void checkTasks(long pendingCount, String description) {
    if (pendingCount > 0 && !options.allowExternalEffects()) {
      throw new RestoreException(
          "%d tasks of the selected cells %s. Pass --allow-external-effects to accept that"
              .formatted(pendingCount, description));
    }
  }

  void checkBoundary(List<PendingMessage> messages, String timeDescription) {
    List<PendingMessage> crossing = messages.stream().filter(this::crossesBoundary).toList();
    if (!crossing.isEmpty() && !options.allowExternalEffects()) {
      throw new RestoreException(
          ("%d messages between a selected and an unselected cell %s, so only one end of each would"
                  + " be restored. Select both ends (a cell that the backup lacks needs"
                  + " --delete-newer), or pass --allow-external-effects")
              .formatted(crossing.size(), timeDescription),
          crossing);
    }
  }

  /** Throws {@link RestoreException} if the restore would have to send a message again. */
  public void checkNoResends() {
    if (continuationCount + taskCount > 0) {
      throw new RestoreException(
          ("%d handlers and %d tasks of the selected cells were pending at the backup, and can be"
                  + " restored only after the fleet's upgrade is finalized")
              .formatted(continuationCount, taskCount));
    }
    List<PendingMessage> internal =
        pendingMessages.stream().filter(message -> !crossesBoundary(message)).toList();
    if (!internal.isEmpty()) {
      throw new RestoreException(
          ("%d messages between selected cells were pending at the backup, and can be sent again only"
                  + " after the fleet's upgrade is finalized")
              .formatted(internal.size()),
          internal);
    }
  }

  /**
   * Returns the encoded entries that {@code sender}, whose state in the backup is given, sends
   * again.
   */
  List<ByteString> listResentMessages(CellId sender, CellState backupState) {
    return Outbox.streamEntries(backupState.data())
        .map(entry -> new PendingMessage(sender, entry))
        .filter(message -> !hasTakenEffect(message) && isSelected(message.getReceiver()))
        .map(message -> message.entry().toByteString())
        .toList();
  }

  /**
   * Returns the continuations and tasks that {@code sender}, whose state in the backup is given,
   * gets back. A call that is not sent again has the outcome in its receipt, or else a failure.
   */
  RestoredWork buildRestoredWork(CellId sender, CellState backupState) {
    Map<Long, ContinuationWithOutcomes.Builder> continuations = new LinkedHashMap<>();
    Continuations.streamContinuations(backupState.data())
        .filter(stored -> !stored.getContinuation().getDiscarded())
        .forEach(stored ->
            continuations.put(stored.getContinuation().getSequence(), stored.toBuilder()));
    for (OutboxEntry entry : Outbox.streamEntries(backupState.data()).toList()) {
      var continuation = continuations.get(entry.getTarget().getContinuationSequence());
      if (continuation != null && !entry.getDelivered()) {
        continuation.setOutcomes(
            entry.getTarget().getIndex(), getRestoredOutcome(new PendingMessage(sender, entry)));
      }
    }
    RestoredWork.Builder work = RestoredWork.newBuilder();
    continuations.values().forEach(work::addContinuations);
    Tasks.streamTasks(backupState.data()).forEach(work::addTasks);
    return work.build();
  }

  /** Returns the default instance for a call that is sent again. */
  private StoredOutcome getRestoredOutcome(PendingMessage call) {
    ByteString receipt = receipts.get(Inbox.getReceiptKey(call.getMessageKey()));
    if (receipt != null) {
      return Inbox.parseOutcome(receipt);
    }
    return isSelected(call.getReceiver())
        ? StoredOutcome.getDefaultInstance()
        : Continuations.createFailure(
            "restored", "The caller has been restored from a backup, and the callee has not");
  }

  /** Returns equal values for two plans that select the same cells. */
  long computeSelectionHash() {
    return options.deleteNewer()
        ? Hashing.sha256().hashString(options.filterText(), StandardCharsets.UTF_8).asLong()
        : getBackupCells().stream().mapToLong(CellId::hash).sum();
  }

  String formatDescription() {
    return "--from %s %s%s"
        .formatted(
            options.backupName(),
            Ascii.truncate(options.filterText(), MAX_FILTER_TEXT_LENGTH, "..."),
            options.deleteNewer() ? " --delete-newer" : "");
  }

  /** A receipt is released only after its sender has marked the entry as delivered. */
  private boolean hasTakenEffect(PendingMessage message) {
    return message.entry().getDelivered()
        || receipts.containsKey(Inbox.getReceiptKey(message.getMessageKey()));
  }

  private boolean crossesBoundary(PendingMessage message) {
    return isSelected(message.sender()) != isSelected(message.getReceiver());
  }
}
