package io.cellfleet.examples;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;

/** The stock of one product. Its cell id is the SKU. */
@Cell("inventory")
public final class Inventory {
  public record Amount(@Range(min = 1) long quantity) {}

  public record Stock(long available) {}

  public record Description(String description) {}

  public record Reservation(String cartId, String orderId, @Range(min = 1) long quantity) {}

  private final CellContext context;
  private final StoredValue<Long> available;
  private final StoredValue<String> description;

  public Inventory(CellContext context) {
    this.context = context;
    available = context.openValue("available", Long.class, 0L);
    description = context.openValue("description", String.class, "");
  }

  @Command
  public Stock addStock(Amount amount) {
    available.set(Quantities.addQuantity(available.get(), amount.quantity()));
    return getStock();
  }

  @Command
  public Stock reserveStock(Amount amount) {
    if (amount.quantity() > available.get()) {
      throw new RejectionException("insufficient_stock", "Available stock is " + available.get());
    }
    available.set(available.get() - amount.quantity());
    return getStock();
  }

  @Command
  public Stock setDescription(Description request) {
    description.set(request.description());
    return getStock();
  }

  @Query
  public Stock getStock() {
    return new Stock(available.get());
  }

  @Query
  public Description getDescription() {
    return new Description(description.get());
  }

  /** A rejection would roll back the reply too, so insufficient stock is reported in the reply. */
  @Handler
  public void reserveForOrder(Reservation reservation) {
    long remaining = available.get() - reservation.quantity();
    if (remaining < 0) {
      sendReply(reservation, Order.LineState.UNAVAILABLE);
    } else {
      available.set(remaining);
      sendReply(reservation, Order.LineState.RESERVED);
    }
  }

  /** Needs no check for duplicates, because a message takes effect exactly once. */
  @Handler
  public void releaseForOrder(Reservation reservation) {
    addStock(new Amount(reservation.quantity()));
    sendReply(reservation, Order.LineState.RELEASED);
  }

  private void sendReply(Reservation reservation, Order.LineState state) {
    context.sendMessage(
        reservation.cartId(),
        Cart::updateOrderLine,
        new Cart.LineUpdate(reservation.orderId(), context.getCellId(), state));
  }
}
