package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.RejectionException;
import io.cellfleet.examples.Calendar;
import io.cellfleet.examples.Cart;
import io.cellfleet.examples.Inventory;
import io.cellfleet.examples.Order;
import io.cellfleet.examples.Page;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExamplesTest {
  private static final Page FIRST_PAGE = new Page(Optional.empty(), Optional.of(10_000));
  private static final Cart.OrderId ORDER_ID = new Cart.OrderId("order");

  private final TestFleet fleet = new TestFleet(Cart.class, Inventory.class, Calendar.class);
  private final TestCell<Cart> cart = fleet.getCell(Cart.class, "alice");
  private final TestCell<Calendar> calendar = fleet.getCell(Calendar.class, "room");

  @Test
  void refusesRequestsThatAreTooLargeForANode() {
    var addition = new Cart.Addition("tea", 1, Optional.empty());
    cart.withIdempotencyKey("k".repeat(256)).callMethod(Cart::addItem, addition);

    assertThatThrownBy(
            () -> cart.withIdempotencyKey("k".repeat(257)).callMethod(Cart::addItem, addition))
        .hasMessageContaining("idempotency key has 257 bytes");
    assertThatThrownBy(() ->
            cart.callMethod(
                Cart::addItem, new Cart.Addition("tea", 1, Optional.of("n".repeat(2 << 20)))))
        .hasMessageContaining("request body");
    assertThatThrownBy(() -> cart.callMethod(Cart::getItem, new Cart.Sku("s".repeat(16 << 10))))
        .hasMessageContaining("request line");
  }

  @ParameterizedTest
  @CsvSource({
    "2, card, CONFIRMED,, 3",
    "2,, CONFIRMED,, 3",
    "2, declined, REJECTED, payment_declined, 5",
    "9, card, REJECTED, insufficient_stock, 5"
  })
  void placesOrderOrReturnsItsStock(
      long cupCount,
      String paymentToken,
      Order.Status status,
      String rejectionCode,
      long remainingTea) {
    addStock("tea", 5);
    addStock("cup", 5);
    addItem(cart, "tea", 2);
    addItem(cart, "cup", cupCount);

    Order order =
        cart.callMethod(
            Cart::placeOrder,
            new Cart.Checkout(ORDER_ID.orderId(), Optional.ofNullable(paymentToken)));

    assertThat(order).isEqualTo(cart.callMethod(Cart::getOrder, ORDER_ID));
    assertThat(order.status()).isEqualTo(status);
    assertThat(order.rejectionCode()).isEqualTo(Optional.ofNullable(rejectionCode));
    assertThat(order.paymentId().isPresent())
        .isEqualTo(paymentToken != null && rejectionCode == null);
    assertThat(fleet.getCell(Inventory.class, "tea").callMethod(Inventory::getStock).available())
        .isEqualTo(remainingTea);
  }

  @ParameterizedTest
  @CsvSource({"5, card, CONFIRMED, 1", "5, declined, REJECTED, 3", "1, card, REJECTED, 3"})
  void returnsItemsOfRejectedSubmissionToCart(
      long stock, String paymentToken, Order.Status status, long expectedQuantity) {
    addStock("tea", stock);
    cart.callMethod(Cart::addItem, new Cart.Addition("tea", 2, Optional.of("gift")));

    cart.startCommand(Cart::submitCart, new Cart.Checkout("1", Optional.of(paymentToken)));
    addItem(cart, "tea", 1);
    assertThatThrownBy(
            () -> cart.callMethod(Cart::submitCart, new Cart.Checkout("2", Optional.empty())))
        .hasFieldOrPropertyWithValue("code", "checkout_in_progress");
    fleet.deliverMessages();
    fleet.runTasks();
    fleet.deliverMessages();

    Cart.Summary summary = cart.callMethod(Cart::getSummary);
    assertThat(summary.latestOrder()).map(Order::status).contains(status);
    Optional<String> note = Optional.of("gift").filter(_ -> status == Order.Status.REJECTED);
    assertThat(summary.items()).containsExactly(new Cart.Item("tea", expectedQuantity, note));
  }

  @Test
  void returnsNoItemsAfterRejectionOfPlaceOrder() {
    addItem(cart, "tea", 2);
    cart.callMethod(Cart::submitCart, new Cart.Checkout("1", Optional.empty()));

    cart.callMethod(Cart::placeOrder, new Cart.Checkout("2", Optional.empty()));

    assertThat(cart.callMethod(Cart::getSummary).items()).isEmpty();
  }

  @Test
  void refusesOrderIdThatDoesNotFitInReplyOfInventory() {
    String sku = "s".repeat(256);
    addStock(sku, 1);
    addItem(cart, sku, 1);

    assertThatThrownBy(() ->
            cart.callMethod(Cart::startCheckout, new Cart.OrderId("o".repeat((256 << 10) - 50))))
        .hasMessageContaining("expected at most 1024");

    // JSON needs 6 bytes for each of these characters.
    var longestId = new Cart.OrderId("\u0001".repeat(1_024));
    cart.callMethod(Cart::startCheckout, longestId);
    fleet.deliverMessages();
    assertThat(cart.callMethod(Cart::getOrder, longestId).status())
        .isEqualTo(Order.Status.CONFIRMED);
  }

  @Test
  void refusesEmptyIdempotencyKey() {
    assertThatThrownBy(() -> cart.withIdempotencyKey("")).hasMessageContaining("key is blank");
  }

  @Test
  void replaysRejectionUntilItsIdempotencyKeyExpires() {
    TestCell<Cart> retrying = cart.withIdempotencyKey("key");
    assertThatThrownBy(() -> retrying.callMethod(Cart::startCheckout, ORDER_ID))
        .isInstanceOf(RejectionException.class);
    addItem(cart, "tea", 2);

    fleet.advanceTime(Duration.ofMinutes(2));
    assertThatThrownBy(() -> retrying.callMethod(Cart::startCheckout, ORDER_ID))
        .isInstanceOf(RejectionException.class);
    assertThatThrownBy(() -> retrying.callMethod(Cart::deleteCart))
        .hasMessageContaining("already used");

    // Each replay starts the 2 minutes again.
    fleet.advanceTime(Duration.ofMinutes(2));
    assertThatThrownBy(() -> retrying.callMethod(Cart::startCheckout, ORDER_ID))
        .isInstanceOf(RejectionException.class);

    fleet.advanceTime(Duration.ofMinutes(3));
    assertThatThrownBy(() -> retrying.callMethod(Cart::startCheckout, ORDER_ID))
        .hasMessageContaining("outcome_expired")
        .hasMessageContaining("applied=false");
    assertThatThrownBy(() -> retrying.callMethod(Cart::deleteCart))
        .hasMessageContaining("already used");

    fleet.advanceTime(Duration.ofHours(24));
    assertThat(retrying.callMethod(Cart::startCheckout, ORDER_ID).status())
        .isEqualTo(Order.Status.PENDING);
  }

  @Test
  void checkoutReleasesReservedStockIfOneSkuIsUnavailable() {
    addStock("tea", 5);
    addItem(cart, "tea", 2);
    addItem(cart, "milk", 1);

    assertThat(cart.callMethod(Cart::startCheckout, ORDER_ID).status())
        .isEqualTo(Order.Status.PENDING);
    assertThatThrownBy(() -> cart.callMethod(Cart::deleteCart))
        .hasFieldOrPropertyWithValue("code", "checkout_in_progress");
    fleet.deliverMessages();

    Order order = cart.callMethod(Cart::getOrder, ORDER_ID);
    assertThat(order.status()).isEqualTo(Order.Status.REJECTED);
    assertThat(order.lines())
        .map(Order.Line::state)
        .containsExactly(Order.LineState.UNAVAILABLE, Order.LineState.RELEASED);
    assertThat(getStock("tea")).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void concurrentCheckoutsConserveStock(long seed) {
    Random random = new Random(seed);
    List<String> skus = List.of("a", "b", "c", "d");
    skus.forEach(sku -> addStock(sku, 100));
    List<TestCell<Cart>> carts =
        IntStream.range(0, 5).mapToObj(index -> fleet.getCell(Cart.class, "cart" + index)).toList();
    for (int index = 0; index < 100; index++) {
      TestCell<Cart> buyer = carts.get(random.nextInt(carts.size()));
      random
          .ints(3, 0, skus.size())
          .forEach(sku -> addItem(buyer, skus.get(sku), random.nextInt(1, 5)));
      buyer.callMethod(Cart::startCheckout, new Cart.OrderId("order" + index));
      if (random.nextInt(10) == 0) {
        fleet.deliverMessages();
      }
    }
    fleet.deliverMessages();

    List<Order> orders =
        carts.stream()
            .flatMap(buyer -> buyer.callMethod(Cart::listOrders, FIRST_PAGE).orders().stream())
            .toList();
    assertThat(orders)
        .hasSize(100)
        .map(Order::status)
        .containsOnly(Order.Status.CONFIRMED, Order.Status.REJECTED);
    for (String sku : skus) {
      long soldQuantity =
          orders.stream()
              .filter(order -> order.status() == Order.Status.CONFIRMED)
              .flatMap(order -> order.lines().stream())
              .filter(line -> line.sku().equals(sku))
              .mapToLong(Order.Line::quantity)
              .sum();
      assertThat(getStock(sku) + soldQuantity).isEqualTo(100);
    }
  }

  @Test
  void cartIsDeletedAtItsLatestExpiryTime() {
    addItem(cart, "tea", 2);
    cart.callMethod(Cart::setExpiry, new Cart.Timeout(10));
    cart.callMethod(Cart::setExpiry, new Cart.Timeout(60));

    fleet.advanceTime(Duration.ofSeconds(59));
    assertThat(cart.callMethod(Cart::listItems, FIRST_PAGE).items()).hasSize(1);
    fleet.advanceTime(Duration.ofSeconds(1));
    assertThat(cart.callMethod(Cart::listItems, FIRST_PAGE).items()).isEmpty();
    assertThat(cart.callMethod(Cart::getExpiry).expiresAt()).isEmpty();
  }

  @Test
  void holdExpiresUnlessConfirmedAndNeverCancelsLaterBooking() {
    for (String slot : List.of("confirmed", "expired", "rebooked")) {
      calendar.callMethod(Calendar::holdSlot, new Calendar.HoldRequest(slot, "alice", 30));
    }
    calendar.callMethod(Calendar::confirmHold, new Calendar.Slot("confirmed"));
    calendar.callMethod(Calendar::cancelBooking, new Calendar.Slot("rebooked"));
    calendar.callMethod(
        Calendar::bookSlot, new Calendar.Booking("rebooked", "bob", Optional.empty()));

    fleet.advanceTime(Duration.ofSeconds(30));

    assertThat(calendar.callMethod(Calendar::listBookings, FIRST_PAGE).bookings())
        .map(Calendar.Booking::slot)
        .containsExactly("confirmed", "rebooked");
    assertThatThrownBy(
            () -> calendar.callMethod(Calendar::confirmHold, new Calendar.Slot("expired")))
        .hasFieldOrPropertyWithValue("code", "hold_not_found");
  }

  private static void addItem(TestCell<Cart> cart, String sku, long quantity) {
    cart.callMethod(Cart::addItem, new Cart.Addition(sku, quantity, Optional.empty()));
  }

  private void addStock(String sku, long quantity) {
    fleet
        .getCell(Inventory.class, sku)
        .callMethod(Inventory::addStock, new Inventory.Amount(quantity));
  }

  private long getStock(String sku) {
    return fleet.getCell(Inventory.class, sku).callMethod(Inventory::getStock).available();
  }
}
