package io.cellfleet.core.operations.restore;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The cells that a restore selects, and the messages of those cells that had not taken effect at
 * the backup's cut. It holds no state of a cell, and is immutable once constructed.
 */
public final class RestorePlan {
  private static final int MAX_FILTER_TEXT_LENGTH = 1_000;

  private final RestoreOptions options;
  private final Set<CellId> backupCells = new LinkedHashSet<>();
  private final List<PendingMessage> pendingMessages = new ArrayList<>();
  private final Set<ByteString> receiptKeys = new HashSet<>();

  /**
   * {@code backup} must also have the cells that do not match the filter, unless {@code options}
   * allows external effects.
   */
  public RestorePlan(RestoreOptions options, CellSource backup) {
    this.options = options;
    backup.scanCells((cell, state) -> {
      if (options.filter().test(cell)) {
        backupCells.add(cell);
      }
      // Copy each key, because the original shares the array of its layer block and would keep that
      // whole block in memory.
      Inbox.streamReceiptKeys(state.data())
          .forEach(key -> receiptKeys.add(ByteString.copyFrom(key.toByteArray())));
      Outbox.streamEntries(state.data())
          .forEach(entry ->
              pendingMessages.add(
                  new PendingMessage(cell, entry.toBuilder().clearArgument().build())));
    });
    pendingMessages.removeIf(message ->
        hasTakenEffect(message)
            || !(isSelected(message.sender()) || isSelected(message.getReceiver())));
  }

  public RestoreOptions getOptions() {
    return options;
  }

  /** Returns the selected cells that the backup has. */
  public Set<CellId> getBackupCells() {
    return Collections.unmodifiableSet(backupCells);
  }

  public boolean isSelected(CellId cell) {
    return options.deleteNewer() ? options.filter().test(cell) : backupCells.contains(cell);
  }

  /**
   * Throws {@link RestoreException} if a message crosses the boundary of the selection at the cut.
   */
  public void checkBoundary() {
    checkBoundary(pendingMessages, "were pending at the backup");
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

  /** Returns equal values for two plans that select the same cells. */
  long computeSelectionHash() {
    return options.deleteNewer()
        ? Hashing.sha256().hashString(options.filterText(), StandardCharsets.UTF_8).asLong()
        : backupCells.stream().mapToLong(CellId::hash).sum();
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
        || receiptKeys.contains(Inbox.getReceiptKey(message.getMessageKey()));
  }

  private boolean crossesBoundary(PendingMessage message) {
    return isSelected(message.sender()) != isSelected(message.getReceiver());
  }
}
