package io.cellfleet.examples;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.DurableFuture;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A shopping cart, with one line per SKU.
 *
 * <p>A checkout asks the {@link Inventory} of each SKU for stock. If any of them has too little,
 * the cart releases what the others have reserved. {@link #placeOrder} does that with calls, takes
 * a payment and returns the result. {@link #startCheckout} uses messages, and returns at once.
 * {@link #submitCart} is the checkout of the shop page, which also keeps a rejected order's items.
 */
@Cell("cart")
public final class Cart {
  public record Addition(String sku, @Range(min = 1) long quantity, Optional<String> note) {}

  public record Sku(String sku) {}

  public record Total(String sku, long quantity) {}

  public record Item(@ElementKey String sku, long quantity, Optional<String> note) {}

  public record Items(List<Item> items) {}

  public record OrderId(String orderId) {}

  public record Checkout(String orderId, Optional<String> paymentToken) {}

  public record Charge(String orderId, String paymentToken) {}

  public record Payment(String paymentId) {}

  public record Cancellation(String orderId, String code) {}

  public record Orders(List<Order> orders) {}

  public record LineUpdate(String orderId, String sku, Order.LineState state) {}

  public record Timeout(@Range(min = 0) int seconds) {}

  public record Expiry(Optional<Instant> expiresAt) {}

  /** {@code latestOrder} is that of the latest {@link #submitCart}. */
  public record Summary(List<Item> items, Optional<Order> latestOrder) {}

  /** Has the items, because an order does not have their notes. */
  private record Submission(Optional<String> orderId, List<Item> items) {
    static final Submission NONE = new Submission(Optional.empty(), List.of());
  }

  private record Line(long quantity, Optional<String> note) {
    static final Line EMPTY = new Line(0, Optional.empty());

    Item toItem(String sku) {
      return new Item(sku, quantity, note);
    }
  }

  private static final String EXPIRY_ALARM = "expiry";

  /** An order is one value, which each reply rewrites. */
  private static final int MAX_ORDER_LINES = 100;

  /** An order id is in each reservation and each reply, which must fit in a message. */
  private static final int MAX_ORDER_ID_LENGTH = 1_024;

  private final CellContext context;
  private final StoredMap<String, Line> lines;

  public Cart(CellContext context) {
    this.context = context;
    lines = context.openMap("lines", String.class, Line.class);
  }

  @Command
  public Total addItem(Addition addition) {
    Line line = lines.get(addition.sku()).orElse(Line.EMPTY);
    long quantity = Quantities.addQuantity(line.quantity(), addition.quantity());
    lines.put(addition.sku(), new Line(quantity, addition.note().or(line::note)));
    return new Total(addition.sku(), quantity);
  }

  @Command
  public Total removeItem(Sku request) {
    if (!lines.remove(request.sku())) {
      throw new RejectionException("item_not_found", "The cart has no item with this sku");
    }
    return new Total(request.sku(), 0);
  }

  @Query
  public Item getItem(Sku request) {
    return lines.get(request.sku()).orElse(Line.EMPTY).toItem(request.sku());
  }

  @Query
  public Items listItems(Page page) {
    return new Items(
        page.scanEntries(lines).stream().map(entry -> entry.value().toItem(entry.key())).toList());
  }

  /**
   * Moves every line to a new order, reserves its stock, and charges {@code paymentToken} if that
   * is present. Returns the order once it is confirmed or rejected.
   */
  @Command
  public CommandReply<Order> placeOrder(Checkout checkout) {
    Order order = createOrder(new OrderId(checkout.orderId()));
    var reservations =
        order.lines().stream()
            .map(line ->
                context.callCell(
                    line.sku(), Inventory::reserveStock, new Inventory.Amount(line.quantity())))
            .toList();
    return context.deferReply(
        context.gatherOutcomes(reservations), Cart::recordReservations, checkout);
  }

  /**
   * Like {@link #placeOrder}, for a customer: a rejected order's items return to the cart, {@link
   * #getSummary} reports the order, and the next one is refused until this one has ended.
   */
  @Command
  public CommandReply<Order> submitCart(Checkout checkout) {
    Summary summary = getSummary();
    if (summary.latestOrder().filter(order -> order.status() == Order.Status.PENDING).isPresent()) {
      throw new RejectionException("checkout_in_progress", "The cart has a pending order");
    }
    openSubmission().set(new Submission(Optional.of(checkout.orderId()), summary.items()));
    return placeOrder(checkout);
  }

  @Query
  public Summary getSummary() {
    return new Summary(
        listItems(new Page(Optional.empty(), Optional.of(MAX_ORDER_LINES))).items(),
        openSubmission().get().orderId().flatMap(openOrders()::get));
  }

  @Handler
  public CommandReply<Order> recordReservations(
      Checkout checkout, List<Outcome<Inventory.Stock>> outcomes) {
    Order order = openOrders().get(checkout.orderId()).orElseThrow();
    List<Order.Line> orderLines = new ArrayList<>();
    for (int index = 0; index < outcomes.size(); index++) {
      boolean reserved = outcomes.get(index) instanceof Outcome.Success;
      orderLines.add(
          order
              .lines()
              .get(index)
              .withState(reserved ? Order.LineState.RESERVED : Order.LineState.UNAVAILABLE));
    }
    order = order.withLines(orderLines);
    if (Order.containsState(orderLines, Order.LineState.UNAVAILABLE)) {
      return cancelOrder(order, "insufficient_stock");
    }
    if (checkout.paymentToken().isEmpty()) {
      return CommandReply.of(saveOrder(order.confirmOrder(Optional.empty())));
    }
    saveOrder(order);
    var charge = new Charge(order.orderId(), checkout.paymentToken().get());
    return context.deferReply(
        context.scheduleTask(Cart::chargeCard, charge),
        Cart::recordPayment,
        new OrderId(order.orderId()));
  }

  @Task(timeoutSeconds = 5)
  public static Payment chargeCard(Charge charge, TaskContext task)
      throws IOException, InterruptedException {
    return PaymentProvider.createCharge(charge.orderId(), charge.paymentToken(), task)
        .map(Payment::new)
        .orElseThrow(() ->
            new RejectionException("payment_declined", "The provider has declined the payment"));
  }

  @Handler
  public CommandReply<Order> recordPayment(OrderId request, Outcome<Payment> outcome) {
    Order order = getOrder(request);
    if (outcome instanceof Outcome.Success<Payment> success) {
      return CommandReply.of(
          saveOrder(order.confirmOrder(Optional.of(success.result().paymentId()))));
    }
    // After a Failure the card may have been charged, so a shop checks such orders with its
    // provider.
    return cancelOrder(
        order,
        outcome instanceof Outcome.Rejection<Payment> rejection
            ? rejection.code()
            : "payment_unknown");
  }

  /** Returns the reserved stock of {@code order}, and then rejects the order with {@code code}. */
  private CommandReply<Order> cancelOrder(Order order, String code) {
    List<DurableFuture<Outcome<Inventory.Stock>>> releases = new ArrayList<>();
    for (Order.Line line : order.lines()) {
      if (line.state() == Order.LineState.RESERVED) {
        releases.add(
            context.callCell(
                line.sku(), Inventory::addStock, new Inventory.Amount(line.quantity())));
      }
    }
    saveOrder(order.replaceState(Order.LineState.RESERVED, Order.LineState.RELEASING));
    return context.deferReply(
        context.gatherOutcomes(releases),
        Cart::recordReleases,
        new Cancellation(order.orderId(), code));
  }

  @Handler
  public CommandReply<Order> recordReleases(
      Cancellation cancellation, List<Outcome<Inventory.Stock>> outcomes) {
    Order order = openOrders().get(cancellation.orderId()).orElseThrow();
    Submission submission = openSubmission().get();
    if (submission.orderId().equals(Optional.of(order.orderId()))) {
      submission.items().forEach(this::restoreItem);
    }
    return CommandReply.of(
        saveOrder(
            order
                .replaceState(Order.LineState.RELEASING, Order.LineState.RELEASED)
                .rejectOrder(cancellation.code())));
  }

  /** Limits the quantity instead of throwing, because a handler that throws is retried forever. */
  private void restoreItem(Item item) {
    Line line = lines.get(item.sku()).orElse(Line.EMPTY);
    long quantity = line.quantity() + Math.min(item.quantity(), Long.MAX_VALUE - line.quantity());
    lines.put(item.sku(), new Line(quantity, line.note().or(item::note)));
  }

  /** Moves every line to a new order, whose outcome {@link #getOrder} reports. */
  @Command
  public Order startCheckout(OrderId request) {
    Order order = createOrder(request);
    for (Order.Line line : order.lines()) {
      context.sendMessage(
          line.sku(), Inventory::reserveForOrder, createReservation(order.orderId(), line));
    }
    return order;
  }

  /** Moves every line to a new pending order. */
  private Order createOrder(OrderId request) {
    if (request.orderId().length() > MAX_ORDER_ID_LENGTH) {
      throw new InvalidArgumentException(
          "orderId has %d characters, expected at most %d"
              .formatted(request.orderId().length(), MAX_ORDER_ID_LENGTH));
    }
    if (openOrders().containsKey(request.orderId())) {
      throw new RejectionException("order_exists", "The cart has an order with this orderId");
    }
    if (lines.size() == 0) {
      throw new RejectionException("cart_empty", "The cart has no items");
    }
    if (lines.size() > MAX_ORDER_LINES) {
      throw new RejectionException(
          "too_many_items",
          "The cart has %d items, expected at most %d".formatted(lines.size(), MAX_ORDER_LINES));
    }
    List<Order.Line> orderLines = new ArrayList<>();
    for (StoredMap.Entry<String, Line> entry : lines.scanFirst(MAX_ORDER_LINES)) {
      var line = new Order.Line(entry.key(), entry.value().quantity(), Order.LineState.RESERVING);

      lines.remove(line.sku());
      orderLines.add(line);
    }
    return saveOrder(Order.fromLines(request.orderId(), orderLines));
  }

  /** Receives the reply of an inventory. */
  @Handler
  public void updateOrderLine(LineUpdate update) {
    List<Order.Line> orderLines =
        new ArrayList<>(openOrders().get(update.orderId()).orElseThrow().lines());
    orderLines.replaceAll(
        line -> line.sku().equals(update.sku()) ? line.withState(update.state()) : line);
    if (Order.containsState(orderLines, Order.LineState.UNAVAILABLE)) {
      orderLines.replaceAll(line -> releaseIfReserved(update.orderId(), line));
    }
    saveOrder(Order.fromLines(update.orderId(), orderLines));
  }

  @Query
  public Order getOrder(OrderId request) {
    return openOrders()
        .get(request.orderId())
        .orElseThrow(() ->
            new RejectionException("order_not_found", "The cart has no order with this orderId"));
  }

  @Query
  public Orders listOrders(Page page) {
    return new Orders(page.scanEntries(openOrders()).stream().map(StoredMap.Entry::value).toList());
  }

  /** Schedules the cart's deletion, replacing an earlier schedule. */
  @Command
  public Expiry setExpiry(Timeout timeout) {
    context.setAlarm(
        EXPIRY_ALARM, context.getCurrentTime().plusSeconds(timeout.seconds()), Cart::expireCart);
    return getExpiry();
  }

  @Command
  public void cancelExpiry() {
    if (!context.cancelAlarm(EXPIRY_ALARM)) {
      throw new RejectionException("expiry_not_set", "The cart has no expiry time");
    }
  }

  @Query
  public Expiry getExpiry() {
    return new Expiry(context.getAlarmTime(EXPIRY_ALARM));
  }

  @Handler
  public void expireCart() {
    if (hasPendingOrder()) {
      setExpiry(new Timeout(1));
    } else {
      context.deleteCell();
    }
  }

  /** Deletes the items, the orders and the expiry time. */
  @Command
  public void deleteCart() {
    if (hasPendingOrder()) {
      throw new RejectionException("checkout_in_progress", "The cart has a pending order");
    }
    context.deleteCell();
  }

  /** Deleting a pending order would leak the stock that it still has to release. */
  private boolean hasPendingOrder() {
    return openPendingOrderIds().size() > 0;
  }

  private Order saveOrder(Order order) {
    openOrders().put(order.orderId(), order);
    if (order.status() == Order.Status.PENDING) {
      openPendingOrderIds().put(order.orderId(), true);
    } else {
      openPendingOrderIds().remove(order.orderId());
    }
    return order;
  }

  private Order.Line releaseIfReserved(String orderId, Order.Line line) {
    if (line.state() != Order.LineState.RESERVED) {
      return line;
    }
    context.sendMessage(line.sku(), Inventory::releaseForOrder, createReservation(orderId, line));
    return line.withState(Order.LineState.RELEASING);
  }

  private Inventory.Reservation createReservation(String orderId, Order.Line line) {
    return new Inventory.Reservation(context.getCellId(), orderId, line.quantity());
  }

  /** Opened on demand, because most requests need only the lines. */
  private StoredMap<String, Order> openOrders() {
    return context.openMap("orders", String.class, Order.class);
  }

  private StoredValue<Submission> openSubmission() {
    return context.openValue("submission", Submission.class, Submission.NONE);
  }

  private StoredMap<String, Boolean> openPendingOrderIds() {
    return context.openMap("pendingOrderIds", String.class, Boolean.class);
  }
}
