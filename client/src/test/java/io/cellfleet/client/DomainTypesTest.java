package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.client.jackson.databind.PropertyNamingStrategies;
import io.cellfleet.client.jackson.databind.annotation.JsonNaming;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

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

  record Primitives(
      OptionalDouble ratio,
      OptionalLong count,
      OptionalInt index,
      Optional<double[]> doubles,
      Optional<float[]> floats,
      Optional<long[]> longs) {}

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
  void keepsOrderOfSetInResultAndBehindViewOrSealedElementType() {
    String json = "{'tags':['XS','S','M','L','XL','XXL']}";
    Tags result = readResult(json, Tags.class);
    var parts = new LinkedHashSet<Payment>(List.of(new Cash(), new Card("1", Optional.empty())));

    assertThat(encodeBody(result)).isEqualTo(json);
    assertThat(encodeBody(new Tags(Collections.unmodifiableSet(result.tags())))).isEqualTo(json);
    assertThat(encodeBody(new Split(parts))).containsSubsequence("Cash", "Card");
    assertThat(encodeBody(Map.of("days", EnumSet.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY))))
        .isEqualTo("{'days':['MONDAY','FRIDAY']}")
        .isEqualTo(encodeBody(Map.of("days", Set.of(DayOfWeek.FRIDAY, DayOfWeek.MONDAY))));
  }

  @Test
  void appliesNamingAnnotationOfAnotherJacksonVersion() {
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Balance(long totalCents) {}

    assertThat(encodeBody(new Balance(5))).isEqualTo("{'total_cents':5}");
    assertThat(readResult("{'total_cents':5}", Balance.class)).isEqualTo(new Balance(5));
  }

  @Test
  void marksEmptyListInQuery() {
    assertThat(Json.encodeParameters(new Tags(Set.of()))).containsExactly(Map.entry("tags[]", ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'ratio':123456789012345678.91}",
        "{'ratio':'1'}",
        "{'count':1.5}",
        "{'count':'1'}",
        "{'index':3000000000}",
        "{'doubles':[9007199254740993]}",
        "{'floats':[16777217]}",
        "{'longs':[1.5]}"
      })
  void refusesNumberThatPrimitiveContainerWouldChange(String json) {
    assertThatThrownBy(() -> readResult(json, Primitives.class))
        .isInstanceOf(JacksonException.class);
  }

  @Test
  void readsPrimitiveContainers() {
    Primitives result =
        readResult(
            "{'ratio':0.1,'count':null,'doubles':[2.0E23],'floats':[0.1]}", Primitives.class);

    assertThat(result.ratio()).hasValue(0.1);
    assertThat(result.count()).isEmpty();
    assertThat(result.index()).isEmpty();
    assertThat(result.doubles().orElseThrow()).containsExactly(2e23);
    assertThat(result.floats().orElseThrow()).containsExactly(0.1f);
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
