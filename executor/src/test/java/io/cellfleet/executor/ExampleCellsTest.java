package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExampleCellsTest {
  private static Application application;

  @AutoClose private final TestHost host = new TestHost(application, ExecutionLimits.DEFAULT);

  @BeforeAll
  static void loadExamples(@TempDir Path directory) throws IOException {
    application =
        Application.load(List.of(TestJars.createJar(directory, "io.cellfleet.examples.")));
  }

  private void assertResponse(String path, String argument, String expected) {
    assertThat(host.callMethod(path, argument)).isEqualTo(expected);
  }

  @Test
  void runsBatchedCommandOnTheStateOfItsPredecessor() {
    assertThat(host.callBatch("inventory/a/addStock", "{'quantity':2}", "{'quantity':3}"))
        .containsExactly("{'available':2}", "{'available':5}");
  }

  @Test
  void runsNoCellCodeForSkippedCommandOfBatch() {
    CellRequest keyedCommand =
        host.createRequest("inventory/a/addStock", "{'quantity':2}").toBuilder()
            .setIdempotencyKey("key")
            .build();

    assertThat(host.callBatch(List.of(keyedCommand, keyedCommand)))
        .containsExactly("{'available':2}", "");
  }

  @Test
  void endsBatchBeforeCommandThatFails() {
    assertThat(
            host.callBatch(
                "inventory/a/addStock", "{'quantity':2}", "{'quantity':-1}", "{'quantity':3}"))
        .containsExactly("{'available':2}");
  }

  @Test
  void refusesOnlyMethodThatReadsUnconfirmedTime() {
    host.dateUnconfirmed = true;
    assertResponse("cart/1/addItem", "{'sku':'a','quantity':1}", "{'sku':'a','quantity':1}");
    assertThat(host.callMethod("cart/1/setExpiry", "{'seconds':60}"))
        .startsWith("UNAVAILABLE time_unavailable");
  }

  @Test
  void discoversTypesAndMethods() {
    assertThat(application.listClientMethods())
        .map(CellMethod::toString)
        .isSorted()
        .contains("calendar.bookSlot", "cart.getItem", "inventory.addStock")
        .doesNotContain("cart.expireCart");
    assertThat(host.callMethod("cart/1/expireCart", ""))
        .startsWith("UNAVAILABLE method_unavailable");
    assertThat(host.callMethod("cart/1/toString", "")).startsWith("UNAVAILABLE method_unavailable");
    assertThat(host.callMethod("absent/1/getItem", ""))
        .startsWith("UNAVAILABLE method_unavailable");
  }

  @Test
  void cartAccumulatesQuantityAndKeepsNoteUntilReplaced() {
    assertResponse(
        "cart/1/addItem", "{'sku':'a b','quantity':2,'note':'x'}", "{'sku':'a b','quantity':2}");
    assertResponse(
        "cart/1/addItem", "{'sku':'a b','quantity':3,'note':null}", "{'sku':'a b','quantity':5}");
    assertResponse("cart/1/getItem", "sku=a%20b", "{'sku':'a b','quantity':5,'note':'x'}");
    host.callMethod("cart/1/addItem", "{'sku':'a b','quantity':1,'note':''}");
    assertResponse("cart/1/getItem", "sku=a+b&", "{'sku':'a b','quantity':6,'note':''}");
    assertResponse("cart/1/removeItem", "{'sku':'a b'}", "{'sku':'a b','quantity':0}");
    assertResponse("cart/1/getItem", "sku=a+b", "{'sku':'a b','quantity':0}");
    assertThat(host.callMethod("cart/1/removeItem", "{'sku':'a b'}"))
        .contains("'code':'item_not_found'");
  }

  @Test
  void cartListsInUtf8OrderWhereUtf16OrderDiffers() {
    for (String sku : List.of("😀", "ｚ", "a")) {
      host.callMethod("cart/1/addItem", "{'quantity':1,'sku':'" + sku + "'}");
    }
    assertResponse(
        "cart/1/listItems",
        "from=%EF%BD%9A",
        "{'items':[{'sku':'ｚ','quantity':1},{'sku':'😀','quantity':1}]}");
    assertResponse("cart/1/listItems", "limit=1", "{'items':[{'sku':'a','quantity':1}]}");
  }

  @Test
  void smallWriteToLargeCartMutatesOneSmallKey() {
    String note = "n".repeat(200_000);
    for (int sku = 100; sku <= 200; sku++) {
      host.callMethod(
          "cart/1/addItem", "{'sku':'%d','quantity':1,'note':'%s'}".formatted(sku, note));
    }
    host.callMethod("cart/1/addItem", "{'sku':'a','quantity':1}");

    var result =
        (ExecutionResult.Returned)
            host.submitRequest("cart/1/addItem", "{'sku':'a','quantity':1}").join();

    assertThat(result.mutations())
        .isEqualTo(
            Map.of(
                ByteString.copyFromUtf8("lines\0sa"),
                Optional.of(ByteString.copyFromUtf8("{\"quantity\":2}"))));
    assertThat(host.callMethod("cart/1/listItems", "").replace(note, "N"))
        .endsWith("{'sku':'199','quantity':1,'note':'N'}]}");
  }

  @Test
  void inventoryNeverReservesMoreThanAvailable() {
    assertResponse("inventory/1/getDescription", "", "{'description':''}");
    assertResponse("inventory/1/addStock", "{'quantity':5}", "{'available':5}");
    assertResponse(
        "inventory/1/reserveStock",
        "{'quantity':6}",
        "{'type':'about:blank','title':'Conflict','status':409,'detail':'Available stock is 5',"
            + "'code':'insufficient_stock','retryable':false}");
    assertResponse("inventory/1/setDescription", "{'description':'d'}", "{'available':5}");
    assertResponse("inventory/1/reserveStock", "{'quantity':5}", "{'available':0}");
    assertResponse("inventory/1/getDescription", "", "{'description':'d'}");
  }

  @Test
  void refusesQuantityThatOverflowsTotal() {
    host.callMethod("inventory/1/addStock", "{'quantity':9223372036854775807}");
    assertThat(host.callMethod("inventory/1/addStock", "{'quantity':1}"))
        .startsWith("INVALID_ARGUMENT")
        .contains("overflows");
    assertResponse("inventory/1/getStock", "", "{'available':9223372036854775807}");
  }

  @Test
  void calendarBooksEachSlotOnce() {
    assertResponse(
        "calendar/1/bookSlot", "{'slot':'b','customer':'x'}", "{'slot':'b','bookingCount':1}");
    assertResponse(
        "calendar/1/bookSlot",
        "{'slot':'a','customer':'y','note':'n'}",
        "{'slot':'a','bookingCount':2}");
    assertThat(host.callMethod("calendar/1/bookSlot", "{'slot':'a','customer':'z'}"))
        .contains("'code':'slot_taken'");
    assertResponse(
        "calendar/1/listBookings",
        "limit=1",
        "{'bookingCount':2,'bookings':[{'slot':'a','customer':'y','note':'n'}]}");
    assertResponse("calendar/1/cancelBooking", "{'slot':'a'}", "{'slot':'a','bookingCount':1}");
    assertThat(host.callMethod("calendar/1/cancelBooking", "{'slot':'a'}"))
        .contains("'code':'booking_not_found'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          addItem   | {'sku':'a','quantity':0}                   | quantity: expected at least 1, got 0
          addItem   | {'sku':'a','quantity':1.5}                 | quantity: expected a 64-bit integer
          addItem   | {'sku':'a','quantity':9223372036854775808} | quantity: expected a 64-bit integer
          addItem   | {'sku':'a','quantity':'1'}                 | got the string "1"
          addItem   | {'sku':null,'quantity':1}                  | sku: expected a Unicode string
          addItem   | {'sku':'\\ud800','quantity':1}             | sku: expected a Unicode string
          addItem   | {'sku':'a'}                                | quantity: required
          addItem   | ``                                         | sku: required
          addItem   | {'sku':'a','sku':'b'}                      | sku: given more than once
          addItem   | {'sku':'a','quantity':1,'noet':'x'}        | noet: unknown name
          addItem   | {'sku':'a','quantity':1}{}                 | expected the end of the body
          addItem   | {'sku':'a'                                 | not valid JSON
          addItem   | sku=a                                      | not valid JSON
          addItem   | []                                         | expected an object, got an array
          getItem   | ``                                         | sku: required
          getItem   | sku=%zz                                    | expected valid percent-encoding
          getItem   | sku=a&sku=b                                | sku: given more than once
          listItems | limit=10001                                | limit: expected at most 10000
          listItems | limit=-1                                   | limit: expected at least 0
          listItems | limit=ten                                  | limit: expected a 32-bit integer
          """)
  void namesCauseOfInvalidArgument(String method, String argument, String expectedDetail) {
    assertThat(host.callMethod("cart/1/" + method, argument))
        .startsWith("INVALID_ARGUMENT")
        .contains(expectedDetail);
  }

  @Test
  void sampleRequestsSucceedForEveryMethodAndOnlyCommandsWrite() {
    Random random = new Random(1);
    Set<String> succeededMethods = new HashSet<>();
    for (int round = 0; round < 500; round++) {
      for (CellRequest request : application.createSampleRequests(random)) {
        ExecutionResult result = host.submitRequest(request).join();
        assertThat(result).isNotInstanceOf(ExecutionResult.Failed.class);
        if (result instanceof ExecutionResult.Returned returned) {
          assertThat(!returned.mutations().isEmpty()).isEqualTo(request.getCommand());
          succeededMethods.add(request.getMethod());
        }
      }
    }
    assertThat(succeededMethods).hasSameSizeAs(application.listClientMethods());
  }
}
