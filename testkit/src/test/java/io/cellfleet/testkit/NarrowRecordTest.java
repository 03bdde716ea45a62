package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One command opens a state with a full record, and with one that lacks a field. */
class NarrowRecordTest {
  @Cell("order")
  record OrderCell(CellContext context) {
    record Customer(String name, long points) {}

    record Order(Customer customer, String status) {}

    record CustomerName(String name) {}

    record Header(CustomerName customer, String status) {}

    record Request(boolean rebuildsHeader, int writeCount) {}

    record Deletion(String operation) {}

    @Command
    public Customer deleteAndKeepName(Deletion deletion) {
      var alice = new Customer("alice", 100);
      StoredValue<Customer> value = context.openValue("value", Customer.class, alice);
      StoredMap<Long, Customer> map = context.openMap("map", Long.class, Customer.class);
      var nameValue = context.openValue("value", CustomerName.class, new CustomerName(""));
      var nameMap = context.openMap("map", Long.class, CustomerName.class);
      value.set(alice);
      map.put(1L, alice);
      if (deletion.operation().equals("remove")) {
        CustomerName name = nameMap.get(1L).orElseThrow();
        map.remove(1L);
        nameMap.put(1L, name);
        return map.get(1L).orElseThrow();
      }
      CustomerName name = nameValue.get();
      if (deletion.operation().equals("clear")) {
        value.clear();
      } else {
        context.deleteCell();
      }
      nameValue.set(name);
      return value.get();
    }

    /** Reads 2 MB between the read and the write of a header. */
    @Command
    public Order copyHeaderAfterManyReads() {
      StoredMap<Long, Order> orders = context.openMap("orders", Long.class, Order.class);
      StoredMap<Long, Header> headers = context.openMap("orders", Long.class, Header.class);
      orders.put(1L, new Order(new Customer("alice", 100), "open"));
      orders.put(2L, new Order(new Customer("bob", 7), "x".repeat(100_000)));
      Header header = headers.get(1L).orElseThrow();
      for (int count = 0; count < 20; count++) {
        var _ = headers.get(2L);
      }
      headers.put(2L, header);
      return orders.get(2L).orElseThrow();
    }

    @Command
    public Order renameAllCustomers() {
      StoredMap<Long, Order> orders = context.openMap("orders", Long.class, Order.class);
      StoredMap<Long, Header> headers = context.openMap("orders", Long.class, Header.class);
      orders.put(1L, new Order(new Customer("alice", 100), "open"));
      orders.put(2L, new Order(new Customer("bob", 7), "open"));
      for (StoredMap.Entry<Long, Header> entry : headers.scanFirst(2)) {
        headers.put(entry.key(), new Header(new CustomerName("carol"), entry.value().status()));
      }
      return orders.get(2L).orElseThrow();
    }

    record Sale(@ElementKey String sku, long quantity, String buyer) {}

    record Sales(List<Sale> items) {}

    record Quantity(@ElementKey String sku, long quantity) {}

    record Quantities(List<Quantity> items) {}

    record Rewrite(List<Long> quantities) {}

    @Command
    public Sales rewriteQuantities(Rewrite rewrite) {
      StoredValue<Sales> sales = context.openValue("sales", Sales.class, new Sales(List.of()));
      sales.set(new Sales(List.of(new Sale("tea", 1, "alice"), new Sale("tea", 2, "bob"))));
      context
          .openValue("sales", Quantities.class, new Quantities(List.of()))
          .set(
              new Quantities(
                  rewrite.quantities().stream().map(count -> new Quantity("tea", count)).toList()));
      return sales.get();
    }

    @Command
    public Order payOrder(Request request) {
      StoredMap<Long, Order> orders = context.openMap("orders", Long.class, Order.class);
      StoredMap<Long, Header> headers = context.openMap("orders", Long.class, Header.class);
      orders.put(1L, new Order(new Customer("alice", 0), "open"));
      Header header = headers.get(1L).orElseThrow();
      orders.put(1L, new Order(new Customer("alice", 100), "open"));
      for (int count = 0; count < request.writeCount(); count++) {
        headers.put(1L, request.rebuildsHeader() ? new Header(header.customer(), "paid") : header);
      }
      return orders.get(1L).orElseThrow();
    }
  }

  @Test
  void narrowInstanceKeepsItsFieldsAfterManyReads() {
    TestCell<OrderCell> cell = new TestFleet(OrderCell.class).getCell(OrderCell.class, "a");
    assertThat(cell.callMethod(OrderCell::copyHeaderAfterManyReads))
        .isEqualTo(new OrderCell.Order(new OrderCell.Customer("alice", 100), "open"));
  }

  @Test
  void narrowUpdatesOfSeveralKeysKeepTheFieldsOfEachKey() {
    TestCell<OrderCell> cell = new TestFleet(OrderCell.class).getCell(OrderCell.class, "a");
    assertThat(cell.callMethod(OrderCell::renameAllCustomers))
        .isEqualTo(new OrderCell.Order(new OrderCell.Customer("carol", 7), "open"));
  }

  @Test
  void narrowElementsWithEqualKeysAreMatchedOnlyByIndex() {
    TestCell<OrderCell> cell = new TestFleet(OrderCell.class).getCell(OrderCell.class, "a");
    assertThat(
            cell.callMethod(OrderCell::rewriteQuantities, new OrderCell.Rewrite(List.of(2L, 3L)))
                .items())
        .containsExactly(
            new OrderCell.Sale("tea", 2, "alice"), new OrderCell.Sale("tea", 3, "bob"));
    for (List<Long> quantities : List.of(List.of(2L, 1L), List.of(2L))) {
      assertThatThrownBy(() ->
              cell.callMethod(OrderCell::rewriteQuantities, new OrderCell.Rewrite(quantities)))
          .hasMessageContainingAll("order.sales.items.buyer", "unique @ElementKey");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"clear", "remove", "deleteCell"})
  void narrowWriteRestoresNoFieldThatTheCommandHasDeleted(String operation) {
    TestCell<OrderCell> cell = new TestFleet(OrderCell.class).getCell(OrderCell.class, "a");
    assertThat(cell.callMethod(OrderCell::deleteAndKeepName, new OrderCell.Deletion(operation)))
        .isEqualTo(new OrderCell.Customer("alice", 0));
  }

  @ParameterizedTest
  @CsvSource({"true, 1, paid", "false, 1, open", "true, 3, paid"})
  void narrowWriteKeepsAnEarlierWriteOfTheCommand(
      boolean rebuildsHeader, int writeCount, String expectedStatus) {
    TestCell<OrderCell> cell = new TestFleet(OrderCell.class).getCell(OrderCell.class, "a");
    assertThat(
            cell.callMethod(OrderCell::payOrder, new OrderCell.Request(rebuildsHeader, writeCount)))
        .isEqualTo(new OrderCell.Order(new OrderCell.Customer("alice", 100), expectedStatus));
  }
}
