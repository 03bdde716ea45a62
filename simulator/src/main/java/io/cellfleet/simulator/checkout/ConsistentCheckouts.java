package io.cellfleet.simulator.checkout;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * In a cut, each call is pending or done on both sides: a reservation has its order, a recorded
 * outcome has its reservation, and a call that will be delivered again finds its receipt. Each
 * unfinished order has its handler, and each task has the order that scheduled it.
 */
final class ConsistentCheckouts {
  private final Map<CellId, CellState> cells;
  private final Map<String, String> logs;
  private final Map<String, String> reservations;

  ConsistentCheckouts(Map<CellId, CellState> cells) {
    this.cells = cells;
    logs = CheckoutCell.readValues(cells, CheckoutCell.ORDER_PREFIX);
    reservations = CheckoutCell.readValues(cells, CheckoutCell.RESERVATION_PREFIX);
  }

  /** No work of the cells may have been discarded. */
  void checkCut() {
    for (String call : reservations.keySet()) {
      require(
          logs.containsKey(CheckoutCell.splitWords(call).getFirst()),
          "a cut has a reservation without its order",
          call);
    }
    logs.forEach(this::checkOutcomes);
    checkReceipts();
    checkPendingWork();
  }

  /** The outcomes of the calls follow the first word of {@code log}. */
  private void checkOutcomes(String orderNumber, String log) {
    List<String> words = CheckoutCell.splitWords(log);
    for (int index = 1; index < words.size(); index++) {
      String word = words.get(index);
      String call = orderNumber + " " + (index - 1);
      require(
          !Character.isDigit(word.charAt(0)) || word.equals(reservations.get(call)),
          "a cut has an outcome without its reservation",
          call);
    }
  }

  private void checkReceipts() {
    Set<ByteString> receiptKeys =
        cells.values().stream()
            .flatMap(state -> Inbox.streamReceipts(state.data()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    cells.forEach((cell, state) ->
        Outbox.streamEntries(state.data())
            .filter(entry -> !entry.getDelivered())
            .forEach(entry -> {
              String call = entry.getArgument().toStringUtf8();
              ByteString receiptKey = Inbox.getReceiptKey(Inbox.getMessageKey(cell, entry));
              require(
                  !reservations.containsKey(call) || receiptKeys.contains(receiptKey),
                  "a cut would deliver a call twice",
                  call);
            }));
  }

  private void checkPendingWork() {
    Set<String> awaitedOrders =
        cells.values().stream()
            .flatMap(state -> Continuations.streamContinuations(state.data()))
            .map(stored -> stored.getContinuation().getArgument().toStringUtf8())
            .collect(Collectors.toSet());
    logs.forEach((orderNumber, log) ->
        require(
            log.endsWith(CheckoutCell.FINISHED) || awaitedOrders.contains(orderNumber),
            "a cut has an unfinished order without a handler",
            orderNumber));
    cells.values().stream()
        .flatMap(state -> Tasks.streamTasks(state.data()))
        .map(StoredTask::getIdempotencyKey)
        .forEach(taskKey ->
            require(
                logs.values().stream().anyMatch(log -> log.contains(taskKey)),
                "a cut has a task without its order",
                taskKey));
  }

  private static void require(boolean condition, String problem, String detail) {
    if (!condition) {
      throw new InvariantViolation(ConsistentCheckouts.class, problem, detail);
    }
  }
}
