package io.cellfleet.simulator.restore;

import com.google.common.collect.Sets;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * While no restore is unfinished, every amount is in one {@link StockCell} or in one message that
 * has yet to take effect. A restore brings back the backup's transfers, undoes the later ones, and
 * undoes none that starts after it.
 */
final class StockConserved {
  private StockConserved() {}

  /** {@code cells} were all read at one instant. */
  static void checkTotal(Map<CellId, CellState> cells) {
    long total = 0;
    for (Map.Entry<CellId, CellState> cell : cells.entrySet()) {
      total += StockCell.readBalance(cell.getValue().data());
      total +=
          Outbox.streamEntries(cell.getValue().data())
              .filter(entry -> isInTransit(cell.getKey(), entry, cells))
              .mapToLong(entry -> StockCell.parseAmount(entry.getArgument()))
              .sum();
    }
    if (total != 0) {
      throw new InvariantViolation(
          StockConserved.class,
          "stock is lost or duplicated",
          "total=%d, expected 0".formatted(total));
    }
    checkMessageBalances(cells);
  }

  /** No message leaves {@code cells}, so a restore that selects them must find no difference. */
  private static void checkMessageBalances(Map<CellId, CellState> cells) {
    long sum = 0;
    for (Map.Entry<CellId, CellState> cell : cells.entrySet()) {
      sum += MessageBalance.readBalance(cell.getValue().data());
      sum +=
          Outbox.streamEntries(cell.getValue().data())
              .filter(entry -> !entry.getDelivered() && !isInTransit(cell.getKey(), entry, cells))
              .mapToLong(
                  entry -> MessageBalance.hashMessage(Inbox.getMessageKey(cell.getKey(), entry)))
              .sum();
    }
    if (sum != 0) {
      throw new InvariantViolation(
          StockConserved.class,
          "the message balances do not cancel out",
          "sum=%d, expected 0".formatted(sum));
    }
  }

  static void checkPresent(Map<CellId, CellState> cells, Set<Long> transfers) {
    Set<Long> missing = Sets.difference(transfers, listTransfers(cells));
    if (!missing.isEmpty()) {
      throw new InvariantViolation(
          StockConserved.class, "a transfer is missing", "amounts=" + missing);
    }
  }

  static void checkAbsent(Map<CellId, CellState> cells, Set<Long> transfers) {
    Set<Long> remaining = Sets.intersection(listTransfers(cells), transfers);
    if (!remaining.isEmpty()) {
      throw new InvariantViolation(
          StockConserved.class, "a restore has not undone a transfer", "amounts=" + remaining);
    }
  }

  static Set<Long> listTransfers(Map<CellId, CellState> cells) {
    return cells.values().stream()
        .flatMap(state -> StockCell.streamTransfers(state.data()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean isInTransit(
      CellId sender, OutboxEntry entry, Map<CellId, CellState> cells) {
    var receiver = new CellId(Outbox.getReceiverHash(entry), entry.getType(), entry.getId());
    return !entry.getDelivered()
        && !Inbox.isReceived(
            cells.getOrDefault(receiver, CellState.EMPTY), Inbox.getMessageKey(sender, entry));
  }
}
