package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JSON in these tests is what a node reads and writes. */
class DomainTypesTest {
  sealed interface Payment {}

  sealed interface Electronic extends Payment {}

  record Card(String number, Optional<BigDecimal> limit) implements Electronic {}

  record Cash() implements Payment {}

  record Split(Set<Payment> parts) implements Payment {}

  record Order(Payment payment, Optional<Payment> refund, Map<String, Payment> tips, Card card) {}

  @SuppressWarnings("ArrayRecordComponent") // The test compares the array itself.
  record Times(
      LocalTime time,
      LocalDateTime local,
      OffsetDateTime offset,
      ZonedDateTime zoned,
      ZoneId zone,
      byte[] data) {}

  record Tags(Set<String> tags) {}

  private static final String TIMES_JSON =
      "{'time':'09:30:00','local':'2027-03-04T09:30:00','offset':'2027-03-04T09:30:00+05:30',"
          + "'zoned':'2027-03-04T09:30:00+01:00[Europe/Paris]','zone':'Europe/Paris','data':'+/8='}";

  private static final Times TIMES =
      new Times(
          LocalTime.of(9, 30),
          LocalDateTime.parse("2027-03-04T09:30"),
          OffsetDateTime.parse("2027-03-04T09:30+05:30"),
          ZonedDateTime.parse("2027-03-04T09:30+01:00[Europe/Paris]"),
          ZoneId.of("Europe/Paris"),
          new byte[] {-5, -1});

  @Test
  void namesRecordOnlyWhereItsTypeIsSealed() {
    var card = new Card("1", Optional.of(new BigDecimal("1.10")));
    var order =
        new Order(
            new Split(Set.of(new Cash(), card)), Optional.of(card), Map.of("a", new Cash()), card);
    String json =
        "{'payment':{'@type':'Split','parts':[{'@type':'Card','number':'1','limit':1.10},{'@type':'Cash'}]},"
            + "'refund':{'@type':'Card','number':'1','limit':1.10},'tips':{'a':{'@type':'Cash'}},"
            + "'card':{'number':'1','limit':1.10}}";

    assertThat(encodeBody(order)).isEqualTo(json);
    assertThat(readResult(json, Order.class)).isEqualTo(order);
  }

  @Test
  void readsSealedResult() {
    assertThat(readResult("{'@type':'Card','number':'1','limit':null}", Payment.class))
        .isEqualTo(new Card("1", Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'@type':'Voucher'}", "{'number':'1'}", "{'@type':'Card'}"})
  void failsOnUnknownOrIncompleteAlternative(String json) {
    assertThatThrownBy(() -> readResult(json, Payment.class))
        .hasMessageMatching("(?s).*(Voucher|@type|number).*");
  }

  @Test
  void keepsOffsetsAndZones() {
    assertThat(encodeBody(TIMES)).isEqualTo(TIMES_JSON);
    assertThat(readResult(TIMES_JSON, Times.class))
        .usingRecursiveComparison()
        .usingOverriddenEquals()
        .ignoringOverriddenEqualsForTypes(Times.class)
        .isEqualTo(TIMES);
    assertThat(Json.encodeParameters(TIMES))
        .contains(
            Map.entry("zoned", "2027-03-04T09:30:00+01:00[Europe/Paris]"),
            Map.entry("data", "+/8="));
  }

  @Test
  void sendsUnorderedSetSortedAndOrderedSetAsItIs() {
    List<String> tags = List.of("z", "b", "a", "p");

    assertThat(encodeBody(new Tags(new HashSet<>(tags)))).isEqualTo("{'tags':['a','b','p','z']}");
    assertThat(encodeBody(new Tags(new LinkedHashSet<>(tags))))
        .isEqualTo("{'tags':['z','b','a','p']}");
  }

  @Test
  void repeatsQueryParameterForEachElement() {
    assertThat(Json.encodeParameters(new Tags(Set.of("b", "a"))))
        .containsExactly(Map.entry("tags", "a"), Map.entry("tags", "b"));
  }

  private static String encodeBody(Object argument) {
    return Json.encodeBody(argument).replace('"', '\'');
  }

  private static <T> T readResult(String json, Class<T> type) {
    return ResultMembers.readResult(json.replace('\'', '"'), type, /* hasExplicitNulls= */ true);
  }
}
