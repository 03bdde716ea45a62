package io.cellfleet.executor.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.StoredAs;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DomainTypeCodecTest {
  sealed interface Expression {}

  sealed interface Leaf extends Expression {}

  @StoredAs("Constant")
  record Amount(BigDecimal value) implements Leaf {}

  record Zero() implements Leaf {}

  record Sum(Expression left, Expression right) implements Expression {}

  record Formula(Expression root) {}

  record Link(Optional<Link> next) {}

  record Scalars(
      Optional<LocalTime> time,
      Optional<LocalDateTime> local,
      Optional<OffsetDateTime> offset,
      Optional<ZonedDateTime> zoned,
      Optional<ZoneId> zone,
      Optional<Instant> instant,
      Optional<byte[]> data) {}

  record Filter(Set<String> tags, List<Long> ids, Optional<Set<String>> owners) {}

  private static final Formula FORMULA =
      new Formula(new Sum(new Amount(new BigDecimal("1.10")), new Zero()));

  private static final String FORMULA_JSON =
      "{'root':{'@type':'Sum','left':{'@type':'Amount','value':1.10},'right':{'@type':'Zero'}}}";

  @Test
  void namesAlternativeByItsJavaNameForClientsAndItsStoredNameInState() {
    ByteString stored = ValueCodec.forState(Formula.class).encodeValue(FORMULA, null);

    assertThat(encodeResult(FORMULA)).isEqualTo(FORMULA_JSON);
    assertThat(decodeBody(Formula.class, FORMULA_JSON)).isEqualTo(FORMULA);
    assertThat(stored).isEqualTo(toJson(FORMULA_JSON.replace("Amount", "Constant")));
    assertThat(ValueCodec.forState(Formula.class).decodeValue(stored, "a")).isEqualTo(FORMULA);
  }

  @Test
  void readsTypeMemberAtAnyPosition() {
    String json =
        "{'root': { 'left':{'value':1.10,'@type':'Amount'}, '@type' : 'Sum', 'right':{ '@type':'Zero'}}}";

    assertThat(decodeBody(Formula.class, json)).isEqualTo(FORMULA);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'value':1}                      | root.@type: required, but missing; expected one of [
          {'@type':'Amounts'}              | root.@type: expected one of [
          {'@type':1}                      | root.@type: expected one of [
          'Zero'                           | root: expected an object with the member @type
          {'@type':'Zero','@type':'Sum'}   | root.@type: given more than once
          {'@type':'Zero','value':1}       | root.value: unknown name
          {'@type':'Amount'}               | root.value: required, but missing
          {'value':1,                      | The body is not valid JSON
          """)
  void refusesInvalidAlternative(String json, String expectedMessage) {
    assertThatThrownBy(() -> decodeBody(Formula.class, "{'root':" + json + "}"))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void convertsDecimalsWithinAlternatives() {
    DecimalQuoter quoter = DecimalQuoter.findQuoter(Formula.class).orElseThrow();

    assertThat(quoter.quoteDecimals(toJson(FORMULA_JSON)))
        .isEqualTo(toJson(FORMULA_JSON.replace("1.10", "'1.10'")));
    assertThat(DecimalQuoter.findQuoter(Link.class)).isEmpty();
  }

  @Test
  void limitsNestingOfArgumentsAndValues() {
    int limit = Json.MAX_NESTING_DEPTH;
    var deepest = (Link) decodeBody(Link.class, createLinks(limit));
    ValueCodec<Link> codec = ValueCodec.forState(Link.class);
    var wrapped = new Link(Optional.of(deepest));

    assertThat(codec.encodeValue(deepest, null)).isEqualTo(toJson(createLinks(limit)));
    assertThat(encodeResult(wrapped)).isEqualTo(createLinks(limit + 1));
    assertThatThrownBy(() -> encodeResult(codec.decodeValue(toJson(createLinks(401)), "a")))
        .hasMessageContaining("more than 400 levels");
    assertThatThrownBy(() -> codec.encodeValue(wrapped, null))
        .isInstanceOf(Json.DocumentTooLargeException.class)
        .hasMessageContaining("more than 200 levels");
    for (int depth : new int[] {limit + 1, 100_000}) {
      assertThatThrownBy(() -> decodeBody(Link.class, createLinks(depth)))
          .isInstanceOf(InvalidArgumentException.class)
          .hasMessageEndingWith("expected at most 200 levels of nested objects and arrays")
          .message()
          .hasSizeLessThan(1000);
    }
  }

  /** A query string reads an unescaped plus sign as a space. */
  @ParameterizedTest
  @CsvSource({
    "time, 09:30, 09:30:00",
    "time, 23:59:59.5, 23:59:59.5",
    "local, 2027-03-04T09:30, 2027-03-04T09:30:00",
    "local, 2027-03-04 09:30:01, 2027-03-04T09:30:01",
    "offset, 2027-03-04T09:30+05:30, 2027-03-04T09:30:00+05:30",
    "offset, 2027-03-04 09:30:00Z, 2027-03-04T09:30:00Z",
    "zoned, 2027-03-04T09:30+01:00[Europe/Paris], 2027-03-04T09:30:00+01:00[Europe/Paris]",
    "zoned, 2027-03-04T08:30Z[Europe/Paris], 2027-03-04T09:30:00+01:00[Europe/Paris]",
    "zoned, 2027-10-31T02:30+01:00[Europe/Paris], 2027-10-31T02:30:00+01:00[Europe/Paris]",
    "zoned, 2027-10-31T02:30+02:00[Europe/Paris], 2027-10-31T02:30:00+02:00[Europe/Paris]",
    "zone, Etc/GMT+1, Etc/GMT+1",
    "instant, 2027-03-04T09:30:00+01:00, 2027-03-04T08:30:00Z",
    "data, +/8=, +/8=",
    "data, -_8, +/8="
  })
  void readsScalarFromBodyAndQueryString(String name, String text, String expected) {
    String expectedJson = "{'%s':'%s'}".formatted(name, expected);

    assertThat(encodeResult(decodeBody(Scalars.class, "{'%s':'%s'}".formatted(name, text))))
        .isEqualTo(expectedJson);
    assertThat(encodeResult(decodeQuery(Scalars.class, name + "=" + text))).isEqualTo(expectedJson);
  }

  @ParameterizedTest
  @CsvSource({
    "time, 9:30, such as 09:30:00",
    "time, 09:30Z, such as 09:30:00",
    "local, 2027-03-04T09:30:00Z, without an offset",
    "offset, 2027-03-04T09:30:00, with an offset",
    "zoned, 2027-03-04T09:30[Europe/Paris], with an offset and a time zone",
    "zoned, 2027-07-04T09:30+01:00[Europe/Paris], 'the offset +02:00, which Europe/Paris has'",
    "zone, Europe/Atlantis, such as Europe/Paris",
    "data, hello world, Base64",
    "data, a!, Base64"
  })
  void refusesMalformedScalar(String name, String text, String expectedMessage) {
    assertThatThrownBy(() -> decodeBody(Scalars.class, "{'%s':'%s'}".formatted(name, text)))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageContainingAll(name + ": expected", expectedMessage);
  }

  @Test
  void storedTimeKeepsItsInstantIfTheZoneRulesHaveChanged() {
    ZonedDateTime time =
        ValueCodec.forState(ZonedDateTime.class)
            .decodeValue(toJson("'2027-07-04T09:30:00+01:00[Europe/Paris]'"), "time");

    assertThat(time.toInstant()).isEqualTo(Instant.parse("2027-07-04T08:30:00Z"));
  }

  @Test
  void setKeepsTheOrderOfItsFirstOccurrences() {
    assertThat(encodeResult(decodeBody(Filter.class, "{'tags':['z','a','z'],'ids':[1,1]}")))
        .isEqualTo("{'tags':['z','a'],'ids':[1,1]}");
  }

  @Test
  void queryStringRepeatsParameterOfCollection() {
    var filter = new Filter(Set.of("a,b"), List.of(2L, 1L, 2L), Optional.of(Set.of("x")));
    ArgumentCodec codec = ArgumentCodec.forQueryString(Filter.class);

    assertThat(decodeQuery(Filter.class, "ids=2&tags=a,b&ids=1&owners=x&ids=2")).isEqualTo(filter);
    assertThat(codec.decodeArgument(codec.encodeArgument(filter))).isEqualTo(filter);
    assertThat(decodeQuery(Filter.class, ""))
        .isEqualTo(new Filter(Set.of(), List.of(), Optional.empty()));
    assertThatThrownBy(() -> decodeBody(Filter.class, "")).hasMessageContaining("tags: required");
  }

  @Test
  void queryStringDistinguishesEmptyCollectionFromAbsentOne() {
    var filter = new Filter(Set.of(), List.of(), Optional.of(Set.of()));
    ArgumentCodec codec = ArgumentCodec.forQueryString(Filter.class);

    assertThat(decodeQuery(Filter.class, "owners[]&tags%5B%5D=")).isEqualTo(filter);
    assertThat(codec.decodeArgument(codec.encodeArgument(filter))).isEqualTo(filter);
  }

  @ParameterizedTest
  @ValueSource(strings = {"owners[]=a", "owners[]&owners=a", "owners=a&owners[]", "other[]", "[]"})
  void refusesEmptyListWithElementOrUnknownName(String query) {
    assertThatThrownBy(() -> decodeQuery(Filter.class, query))
        .isInstanceOf(InvalidArgumentException.class);
  }

  @Test
  void ignoresZoneOfInstantOnlyInRequest() {
    record Start(Instant time) {}
    String text = "2027-10-26T17:00:00+02:00[Europe/Berlin]";

    assertThat(decodeBody(Start.class, "{'time':'" + text + "'}"))
        .isEqualTo(new Start(Instant.parse("2027-10-26T15:00:00Z")));
    assertThatThrownBy(
            () -> ValueCodec.forState(Instant.class).decodeValue(toJson("'" + text + "'"), "time"))
        .hasMessageContaining("instant");
  }

  sealed interface Mixed {}

  enum Color implements Mixed {
    RED
  }

  sealed interface Event {}

  record Opened(@ElementKey long id) implements Event {}

  record Closed(long id) implements Event {}

  @Test
  void refusesTypesWithoutAStableForm() {
    record Events(List<Event> events) {}
    record EventSet(Set<Event> events) {}
    record Blobs(Set<byte[]> blobs) {}

    assertThatThrownBy(() -> new ValueCodec<>(Mixed.class))
        .hasMessageContainingAll("Color", "expected only records");
    assertThatThrownBy(() -> new ValueCodec<>(Blobs.class)).hasMessageContaining("use a List");
    assertThatThrownBy(() -> ValueCodec.forState(Events.class))
        .hasMessageContainingAll("Closed", "no @ElementKey");
    assertThat(StoredTypes.isStorable(EventSet.class)).isTrue();
    assertThatThrownBy(() -> ArgumentCodec.forQueryString(Formula.class))
        .hasMessageContaining("query parameter root");
  }

  @Test
  void listsMembersOfRecursiveTypeOnce() {
    assertThat(StoredTypes.listMembers("f", Formula.class))
        .extracting(member -> member.getPath() + member.getTypesList())
        .containsExactlyInAnyOrder(
            "f.root[sealed]",
            "f.root.Constant[]",
            "f.root.Constant.value[BigDecimal]",
            "f.root.Zero[]",
            "f.root.Sum[]",
            "f.root.Sum.left[recursive(2)]",
            "f.root.Sum.right[recursive(2)]");
  }

  @Test
  void describesSealedTypeWithADiscriminator() {
    record Receipt(Event event, Closed last) {}
    var registry = new SchemaRegistry();
    var _ = registry.describeType(Receipt.class);
    var _ = registry.describeType(Link.class);
    String prefix = "DomainTypeCodecTest";
    String opened = "#/components/schemas/" + prefix + "Opened";
    String closed = "#/components/schemas/" + prefix + "Closed";
    Map<String, Object> id = Map.of("type", "integer", "format", "int64");

    assertThat(registry.getSchemas())
        .containsEntry(
            prefix + "Event",
            Map.of(
                "oneOf",
                List.of(Map.of("$ref", opened), Map.of("$ref", closed)),
                "discriminator",
                Map.of(
                    "propertyName",
                    "@type",
                    "mapping",
                    Map.of("Opened", opened, "Closed", closed))))
        .containsEntry(
            prefix + "Closed",
            Map.of(
                "type",
                "object",
                "properties",
                Map.of("@type", Map.of("type", "string", "enum", List.of("Closed")), "id", id),
                "required",
                List.of("@type", "id")))
        .containsEntry(
            prefix + "Closed2",
            Map.of("type", "object", "properties", Map.of("id", id), "required", List.of("id")))
        .containsEntry(
            prefix + "Link",
            Map.of(
                "type",
                "object",
                "properties",
                Map.of("next", Map.of("$ref", "#/components/schemas/" + prefix + "Link"))));
  }

  private static String createLinks(int depth) {
    return "{'next':".repeat(depth - 1) + "{}" + "}".repeat(depth - 1);
  }

  private static ByteString toJson(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  private static Object decodeBody(Class<?> type, String json) {
    return ArgumentCodec.forJsonBody(type).decodeArgument(toJson(json));
  }

  private static Object decodeQuery(Class<?> type, String query) {
    return ArgumentCodec.forQueryString(type).decodeArgument(ByteString.copyFromUtf8(query));
  }

  private static String encodeResult(Object value) {
    return new ValueCodec<>(value.getClass())
        .encodeResult(value, ResultFormat.DEFAULT, _ -> {})
        .toStringUtf8()
        .replace('"', '\'');
  }
}
