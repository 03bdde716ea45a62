package io.cellfleet.bench.checkout;

import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * One checkout, as the benchmark has sent it and as the fleet has answered.
 *
 * @param paymentToken empty for an order without a payment
 * @param reply the result of {@code placeOrder}
 * @param stored the result of {@code getOrder} after the run
 * @param providerKeys the idempotency keys that the provider has seen for the order
 */
record PlacedOrder(
    String cartId,
    Map<String, Long> quantitiesBySku,
    String paymentToken,
    JsonNode reply,
    JsonNode stored,
    Set<String> providerKeys) {

  boolean isConfirmed() {
    return stored.path("status").asString("").equals("CONFIRMED");
  }
}
