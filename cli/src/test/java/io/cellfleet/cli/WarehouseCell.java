package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;

/**
 * Ships stock to other warehouses by message, and counts the orders that await their confirmation.
 * A closed warehouse fails its deliveries, which therefore stay pending.
 */
@Cell("warehouse")
public final class WarehouseCell {
  public record Shipment(String warehouse, long quantity) {}

  public record Closure(boolean closed) {}

  public record Summary(long stock, long pendingOrderCount) {}

  private final CellContext context;
  private final StoredValue<Long> stock;
  private final StoredValue<Long> pendingOrderCount;
  private final StoredValue<Boolean> closed;

  public WarehouseCell(CellContext context) {
    this.context = context;
    stock = context.openValue("stock", Long.class, 0L);
    pendingOrderCount = context.openValue("pendingOrderCount", Long.class, 0L);
    closed = context.openValue("closed", Boolean.class, false);
  }

  @Command
  public void setClosed(Closure closure) {
    closed.set(closure.closed());
  }

  /**
   * The stock may become negative, so the sum over all warehouses is 0 once no order is pending.
   */
  @Command
  public void shipOrder(Shipment shipment) {
    stock.set(stock.get() - shipment.quantity());
    pendingOrderCount.set(pendingOrderCount.get() + 1);
    context.sendMessage(
        shipment.warehouse(),
        WarehouseCell::receiveOrder,
        new Shipment(context.getCellId(), shipment.quantity()));
  }

  @Handler
  public void receiveOrder(Shipment shipment) {
    if (closed.get()) {
      throw new IllegalStateException("The warehouse is closed");
    }
    stock.set(stock.get() + shipment.quantity());
    context.sendMessage(shipment.warehouse(), WarehouseCell::confirmOrder);
  }

  @Handler
  public void confirmOrder() {
    pendingOrderCount.set(pendingOrderCount.get() - 1);
  }

  @Query
  public Summary getSummary() {
    return new Summary(stock.get(), pendingOrderCount.get());
  }
}
