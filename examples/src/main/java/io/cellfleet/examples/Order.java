package io.cellfleet.examples;

import io.cellfleet.api.ElementKey;
import java.util.List;
import java.util.Optional;

/**
 * A checkout and the progress of each of its lines.
 *
 * <p>Invariant: a confirmed order holds the stock of all its lines, and a rejected order holds
 * none. No message about either is in flight.
 *
 * @param paymentId the provider's id, once the order has been paid
 * @param rejectionCode why {@link Cart#placeOrder} has rejected the order
 */
public record Order(
    String orderId,
    Status status,
    List<Line> lines,
    Optional<String> paymentId,
    Optional<String> rejectionCode) {
  public Order(String orderId, Status status, List<Line> lines) {
    this(orderId, status, lines, Optional.empty(), Optional.empty());
  }

  /** {@code CONFIRMED} and {@code REJECTED} are final. */
  public enum Status {
    PENDING,
    CONFIRMED,
    REJECTED
  }

  /** In {@code RESERVING} and {@code RELEASING}, the line waits for a reply from its inventory. */
  public enum LineState {
    RESERVING,
    RESERVED,
    UNAVAILABLE,
    RELEASING,
    RELEASED
  }

  public record Line(@ElementKey String sku, long quantity, LineState state) {
    Line withState(LineState newState) {
      return new Line(sku, quantity, newState);
    }
  }

  static Order fromLines(String orderId, List<Line> lines) {
    if (containsState(lines, LineState.RESERVING) || containsState(lines, LineState.RELEASING)) {
      return new Order(orderId, Status.PENDING, lines);
    }
    return new Order(
        orderId,
        containsState(lines, LineState.UNAVAILABLE) ? Status.REJECTED : Status.CONFIRMED,
        lines);
  }

  Order withLines(List<Line> newLines) {
    return new Order(orderId, status, newLines, paymentId, rejectionCode);
  }

  Order replaceState(LineState oldState, LineState newState) {
    return withLines(
        lines.stream()
            .map(line -> line.state() == oldState ? line.withState(newState) : line)
            .toList());
  }

  Order confirmOrder(Optional<String> newPaymentId) {
    return new Order(orderId, Status.CONFIRMED, lines, newPaymentId, Optional.empty());
  }

  Order rejectOrder(String code) {
    return new Order(orderId, Status.REJECTED, lines, Optional.empty(), Optional.of(code));
  }

  static boolean containsState(List<Line> lines, LineState state) {
    return lines.stream().anyMatch(line -> line.state() == state);
  }
}
