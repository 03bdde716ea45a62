package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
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
