package io.cellfleet.simulator.checkout;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Once no work is pending, each order has run its command and each handler once, with exactly the
 * outcomes that its callees have committed, so no product has a reservation that no order knows.
 * All replies to one key are equal to the order's final log.
 */
final class OrdersEndOnce {
  /** What the clients know about one order. */
  static final class Order {
    final long number;
    final int productCount;
    final CellRequest request;
    final Set<String> replies = new TreeSet<>();
    boolean reportedApplied;
    boolean reportedDiscarded;
    boolean answered;

    Order(long number, String cartId, List<String> productIds) {
      this.number = number;
      this.productCount = productIds.size();
      this.request = CheckoutCell.createOrder(cartId, number, productIds);
    }
  }

  private final TaskAttempts provider;
  private final boolean restores;
  private final boolean discards;

  /**
   * {@code restores} can undo an order, and {@code discards} can end one before its last handler.
   */
  OrdersEndOnce(TaskAttempts provider, boolean restores, boolean discards) {
    this.provider = provider;
    this.restores = restores;
    this.discards = discards;
  }

  void checkOrders(List<Order> orders, Map<CellId, CellState> cells) {
    Map<String, String> logs = CheckoutCell.readValues(cells, CheckoutCell.ORDER_PREFIX);
    Map<String, String> reservations =
        CheckoutCell.readValues(cells, CheckoutCell.RESERVATION_PREFIX);
    Set<String> taskKeys = new TreeSet<>();
    for (Order order : orders) {
      String log = logs.getOrDefault(Long.toString(order.number), "");
      List<String> reserved =
          IntStream.range(0, order.productCount)
              .mapToObj(index ->
                  reservations.getOrDefault(order.number + " " + index, CheckoutCell.REJECTED))
              .toList();
      checkReplies(order, log);
      checkLog(order, log, reserved);
      CheckoutCell.splitWords(log).stream()
          .filter(word -> word.startsWith(CheckoutCell.TASK_KEY_PREFIX))
          .forEach(taskKeys::add);
    }
    provider.checkKeys(taskKeys);
  }

  private void checkReplies(Order order, String log) {
    require(
        order.replies.size() + (order.reportedDiscarded ? 1 : 0) <= 1,
        "replies to one key differ",
        order,
        log);
    require(!order.reportedDiscarded || restores || discards, "a reply was discarded", order, log);
    if (!restores) {
      require(!order.reportedApplied || !log.isEmpty(), "an applied order is missing", order, log);
      require(
          order.replies.stream().allMatch(log::equals),
          "a reply is not the order's log",
          order,
          log);
      require(
          !order.reportedDiscarded || !log.endsWith(CheckoutCell.FINISHED),
          "a discarded handler has run",
          order,
          log);
    }
  }

  private void checkLog(Order order, String log, List<String> reserved) {
    if (log.isEmpty()) {
      require(
          reserved.stream().allMatch(CheckoutCell.REJECTED::equals),
          "a missing order has reservations",
          order,
          reserved.toString());
      return;
    }
    if (discards && log.equals(CheckoutCell.PLACED)) {
      return;
    }
    List<String> words = CheckoutCell.splitWords(log);
    List<String> expected = new ArrayList<>(List.of(CheckoutCell.PLACED));
    expected.addAll(reserved);
    if (order.number % 2 == 1) {
      String taskKey = words.size() > expected.size() ? words.get(expected.size()) : "";
      expected.add(taskKey);
      if (discards && words.equals(expected)) {
        return;
      }
      boolean failed = words.contains(CheckoutCell.FAILED);
      require(
          failed || provider.hasAttempt(taskKey),
          "a task has a result without an attempt",
          order,
          log);
      expected.add(failed ? CheckoutCell.FAILED : taskKey);
    }
    expected.add(CheckoutCell.FINISHED);
    require(
        words.equals(expected),
        "an order's steps are wrong",
        order,
        log + ", expected " + expected);
  }

  private static void require(boolean condition, String problem, Order order, String detail) {
    if (!condition) {
      throw new InvariantViolation(
          OrdersEndOnce.class,
          problem,
          "order=%d replies=%s log=%s".formatted(order.number, order.replies, detail));
    }
  }
}
