package io.cellfleet.faults;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/**
 * Expects every checkout to end, and each unit of stock to be available or in one confirmed order.
 * Demand exceeds supply, so some orders release what they have reserved.
 */
final class CheckoutClients implements CheckedClients {
  private static final int SKU_COUNT = 16;
  private static final int LINES_PER_ORDER = 2;
  private static final int MAX_LINE_QUANTITY = 4;
  private static final int SUPPLY_PER_ORDER = 3;

  private final FleetScenario scenario;
  private final Multiset<String> addedStock = ConcurrentHashMultiset.create();
  private final AtomicInteger orderCount = new AtomicInteger();

  CheckoutClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
    String sku = selectSku();
    scenario.callMethod(
        "inventory/" + sku + "/addStock", "{\"quantity\":%d}".formatted(SUPPLY_PER_ORDER));
    addedStock.add(sku, SUPPLY_PER_ORDER);
    for (int index = 0; index < LINES_PER_ORDER; index++) {
      int quantity = 1 + ThreadLocalRandom.current().nextInt(MAX_LINE_QUANTITY);
      scenario.callMethod(
          getCart(clientIndex) + "/addItem",
          "{\"sku\":\"%s\",\"quantity\":%d}".formatted(selectSku(), quantity));
    }
    scenario.callMethod(
        getCart(clientIndex) + "/startCheckout", "{\"orderId\":\"%d\"}".formatted(iteration));
    orderCount.incrementAndGet();
  }

  @Override
  public void checkFinalState() throws Exception {
    Multiset<String> statuses = HashMultiset.create();
    Multiset<String> stock = HashMultiset.create();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      for (JsonNode order :
          scenario.callMethod(getCart(index) + "/listOrders?limit=10000", "").required("orders")) {
        String status = order.required("status").asString();
        statuses.add(status);
        if (status.equals("CONFIRMED")) {
          for (JsonNode line : order.required("lines")) {
            stock.add(line.required("sku").asString(), line.required("quantity").asInt());
          }
        }
      }
    }
    for (int index = 0; index < SKU_COUNT; index++) {
      String sku = "sku-" + index;
      stock.add(
          sku,
          scenario.callMethod("inventory/" + sku + "/getStock", "").required("available").asInt());
    }
    Results results = scenario.results;
    results.recordCheck(
        "orders",
        "%d, expected %d".formatted(statuses.size(), orderCount.get()),
        statuses.size() == orderCount.get());
    results.expectAtLeast("confirmed orders", statuses.count("CONFIRMED"), 1);
    results.expectAtLeast("rejected orders", statuses.count("REJECTED"), 1);
    results.expectAtMost("pending orders", statuses.count("PENDING"), 0);
    boolean conserved = stock.equals(addedStock);
    results.recordCheck(
        "available and confirmed stock",
        conserved ? stock.size() : stock + ", expected " + addedStock,
        conserved);
  }

  private static String getCart(int clientIndex) {
    return "cart/buyer-" + clientIndex;
  }

  private static String selectSku() {
    return "sku-" + ThreadLocalRandom.current().nextInt(SKU_COUNT);
  }
}
