package io.cellfleet.core.operations.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreReply;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Outbox;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The first phase of a restore: locks the selected cells, and collects their outbox entries.
 *
 * <p>Clients go on creating cells, so the newer cells are locked in rounds, each after a scan of
 * the fleet. The rounds end when no unlocked selected cell can have exchanged a message with a
 * locked one. The remaining ones count as created after the restore, and so does a cell without
 * messages that a client has created since the run started. Not thread-safe.
 */
final class CellLocker {
  private static final int MAX_SCAN_COUNT = 8;

  private final RestorePlan plan;
  private final RestoreTarget target;
  private final CellSource fleet;
  private final Predicate<CellId> existedAtStart;
  private final RestoreStep lockStep;
  private final Set<CellId> lockedCells = new LinkedHashSet<>();
  private final List<PendingMessage> outboxEntries = new ArrayList<>();

  /** The cells that were locked after the previous scan had begun. */
  private Set<CellId> recentCells = Set.of();

  /**
   * Whether the previous scan may have missed a cell that has exchanged a message with {@code
   * recentCells}.
   */
  private boolean needsRound = true;

  private final Set<Long> receiptHashes = new HashSet<>();
  private long taskCount;
  private long balanceSum;
  private boolean hasAllBalances = true;

  CellLocker(
      RestorePlan plan,
      RestoreTarget target,
      CellSource fleet,
      Predicate<CellId> existedAtStart,
      long number) {
    this.existedAtStart = existedAtStart;
    this.plan = plan;
    this.target = target;
    this.fleet = fleet;
    this.lockStep =
        RestoreStep.newBuilder().setNumber(number).setPhase(RestorePhase.RESTORE_LOCKED).build();
  }

  Set<CellId> getLockedCells() {
    return lockedCells;
  }

  /** Returns the entries of all locked cells, including those that are marked as delivered. */
  List<PendingMessage> getOutboxEntries() {
    return outboxEntries;
  }

  /** Returns the number of tasks in all locked cells. */
  long getTaskCount() {
    return taskCount;
  }

  /** Returns whether a locked cell has reported a receipt for {@code message}. */
  boolean hasReceipt(PendingMessage message) {
    return receiptHashes.contains(message.computeHash());
  }

  /**
   * Returns the sum of the balances of the locked cells, as if each had acknowledged the messages
   * that another has received. Returns nothing if an owner runs a release without balances.
   */
  OptionalLong computeBalanceSum() {
    return hasAllBalances
        ? OptionalLong.of(
            balanceSum
                + outboxEntries.stream()
                    .filter(message -> !message.entry().getDelivered() && hasReceipt(message))
                    .mapToLong(PendingMessage::computeHash)
                    .sum())
        : OptionalLong.empty();
  }

  CompletableFuture<Void> lockSelectedCells() {
    return lockCells(plan.getBackupCells())
        .thenCompose(
            _ -> plan.getOptions().deleteNewer() ? lockNewerCells(1) : completedFuture(null));
  }

  private CompletableFuture<Void> lockCells(Set<CellId> cells) {
    recentCells = cells;
    lockedCells.addAll(cells);
    return target.sendRequests(
        sender ->
            cells.forEach(cell -> sender.accept(RestoreRun.buildRequest(cell, lockStep).build())),
        (cell, body) -> {
          RestoreReply reply = RestoreRun.parseReply(body);
          needsRound |= reply.getHasFinishedMessages();
          taskCount += reply.getTaskCount();
          balanceSum += reply.getMessageBalance();
          hasAllBalances &= reply.hasMessageBalance();
          receiptHashes.addAll(reply.getReceiptHashesList());
          reply
              .getOutboxEntriesList()
              .forEach(entry -> outboxEntries.add(new PendingMessage(cell, entry)));
        });
  }

  private CompletableFuture<Void> lockNewerCells(int scanCount) {
    // A delivery that is still in the network can create its receiver after any scan.
    Set<CellId> newerCells = new LinkedHashSet<>();
    outboxEntries.stream()
        .map(PendingMessage::getReceiver)
        .filter(this::needsLock)
        .forEach(newerCells::add);
    needsRound |= !newerCells.isEmpty();
    fleet.scanCells((cell, state) -> {
      if (needsLock(cell)
          && (existedAtStart.test(cell) || MessageBalance.mayHaveMessages(state.data()))) {
        newerCells.add(cell);
        needsRound |= mayHaveSentToRecentCell(cell, state);
      }
    });
    if (newerCells.isEmpty() || !needsRound) {
      return completedFuture(null);
    }
    if (scanCount < MAX_SCAN_COUNT) {
      needsRound = false;
      return lockCells(newerCells).thenCompose(_ -> lockNewerCells(scanCount + 1));
    }
    if (!plan.getOptions().allowExternalEffects()) {
      throw new RestoreException(
          ("each of %d scans has found new selected cells that exchange messages. Stop the clients"
                  + " that create them, or pass --allow-external-effects to keep the last %d")
              .formatted(scanCount, newerCells.size()));
    }
    return completedFuture(null);
  }

  private boolean needsLock(CellId cell) {
    return plan.isSelected(cell) && !lockedCells.contains(cell);
  }

  private boolean mayHaveSentToRecentCell(CellId sender, CellState state) {
    return Outbox.hasFinishedMessages(state.data())
        || Outbox.streamEntries(state.data())
            .anyMatch(
                entry -> recentCells.contains(new PendingMessage(sender, entry).getReceiver()));
  }
}
