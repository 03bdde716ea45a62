package io.cellfleet.bench.checkout;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that stock is conserved, that every order has ended once, and that the provider has seen
 * one idempotency key for each order that reached its payment, and none for any other.
 */
final class CheckoutChecker {
  private CheckoutChecker() {}

  /** {@code soldBySku} has each product's initial stock minus its final one. */
  static List<String> listViolations(List<PlacedOrder> orders, Map<String, Long> soldBySku) {
    List<String> violations = new ArrayList<>();
    Map<String, Long> confirmedBySku = new HashMap<>();
    for (PlacedOrder order : orders) {
      findViolation(order).ifPresent(violation -> violations.add(violation + ": " + order));
      if (order.isConfirmed()) {
        order
            .quantitiesBySku()
            .forEach((sku, quantity) -> confirmedBySku.merge(sku, quantity, Long::sum));
      }
    }
    soldBySku.forEach((sku, sold) -> {
      long confirmed = confirmedBySku.getOrDefault(sku, 0L);
      if (sold != confirmed) {
        violations.add(
            "stock is not conserved: sku=%s has lost %d, and confirmed orders have %d"
                .formatted(sku, sold, confirmed));
      }
    });
    return violations;
  }

  private static Optional<String> findViolation(PlacedOrder order) {
    if (!order.reply().equals(order.stored())) {
      return Optional.of("the stored order differs from the reply");
    }
    String rejectionCode = order.stored().path("rejectionCode").asString("");
    boolean outOfStock = rejectionCode.equals("insufficient_stock");
    boolean declined = order.paymentToken().equals(MockPaymentProvider.DECLINED_TOKEN);
    if (!outOfStock
        && !(declined ? rejectionCode.equals("payment_declined") : order.isConfirmed())) {
      return Optional.of("the order has the wrong final status");
    }
    int expectedKeyCount = outOfStock || order.paymentToken().isEmpty() ? 0 : 1;
    if (order.providerKeys().size() != expectedKeyCount) {
      return Optional.of("the provider has not seen exactly %d keys".formatted(expectedKeyCount));
    }
    return order.isConfirmed()
            && expectedKeyCount == 1
            && !order.providerKeys().contains(order.stored().path("paymentId").asString(""))
        ? Optional.of("the order has another payment than the provider")
        : Optional.empty();
  }
}
