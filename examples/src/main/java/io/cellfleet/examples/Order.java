package io.cellfleet.examples;

import io.cellfleet.api.ElementKey;
import java.util.List;

/**
 * A checkout and the progress of each of its lines.
 *
 * <p>Invariant: a confirmed order holds the stock of all its lines, and a rejected order holds
 * none. No message about either is in flight.
 */
public record Order(String orderId, Status status, List<Line> lines) {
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

  static boolean containsState(List<Line> lines, LineState state) {
    return lines.stream().anyMatch(line -> line.state() == state);
  }
}
