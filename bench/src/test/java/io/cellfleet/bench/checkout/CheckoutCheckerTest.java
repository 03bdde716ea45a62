package io.cellfleet.bench.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.history.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckoutCheckerTest {
  private static final String PAID = "{\"status\": \"CONFIRMED\", \"paymentId\": \"key\"}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          card     | CONFIRMED | key       | 2 |
          card     | CONFIRMED | key       | 4 | stock is not conserved
          card     | CONFIRMED | key other | 2 | not seen exactly 1 keys
          card     | CONFIRMED | other     | 2 | another payment
          ''       | CONFIRMED | key       | 2 | not seen exactly 0 keys
          declined | CONFIRMED | key       | 2 | wrong final status
          card     | PENDING   | key       | 0 | differs from the reply
          """)
  void reportsEachKindOfViolation(
      String paymentToken,
      String storedStatus,
      String keys,
      long soldCount,
      String expectedViolation) {
    var order =
        new PlacedOrder(
            "cart",
            Map.of("tea", 2L),
            paymentToken,
            Json.MAPPER.readTree(PAID),
            Json.MAPPER.readTree(PAID.replace("CONFIRMED", storedStatus)),
            Set.of(keys.split(" ")));

    List<String> violations =
        CheckoutChecker.listViolations(List.of(order), Map.of("tea", soldCount));

    if (expectedViolation == null) {
      assertThat(violations).isEmpty();
    } else {
      assertThat(violations).singleElement().asString().contains(expectedViolation);
    }
  }
}
