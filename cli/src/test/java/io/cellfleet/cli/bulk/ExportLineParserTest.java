package io.cellfleet.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.executor.codec.StoredTypes;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportLineParserTest {
  public enum Status {
    OPEN
  }

  public record Line(int quantity, Optional<BigDecimal> price) {}

  public record Order(LocalDate date, Optional<Status> status, List<Line> lines) {}

  public sealed interface Rule {}

  public record Opening(LocalTime time) implements Rule {}

  public record AnyOf(Set<Rule> rules) implements Rule {}

  public record Shop(
      Optional<Rule> rule, Optional<ZoneId> zone, Optional<byte[]> logo, Optional<Shop> parent) {}

  public record Booking(Optional<ZonedDateTime> start, Set<String> tags) {}

  private final ExportLineParser parser =
      new ExportLineParser(new SchemaChecker(buildSchema(), /* allowsOutdatedOffsets= */ false));

  @Test
  void acceptsOffsetThatZoneLacksOnlyIfAllowed() {
    String line =
        """
        {"cell": {"type": "cart", "id": "a"}, "values": {"booking": {"start": "%s[Europe/Paris]"}}}\
        """;
    String wrongLine = line.formatted("2027-07-04T09:30:00+01:00");
    var tolerantParser =
        new ExportLineParser(new SchemaChecker(buildSchema(), /* allowsOutdatedOffsets= */ true));

    assertThat(parser.parseLine(line.formatted("2027-07-04T09:30:00+02:00")).id()).isEqualTo("a");
    assertThatThrownBy(() -> parser.parseLine(wrongLine))
        .hasMessageContainingAll("cart.booking.start", "--allow-outdated-offsets");
    assertThat(tolerantParser.parseLine(wrongLine).run().toStringUtf8()).contains("09:30:00+01:00");
  }

  @Test
  void keepsDigitsOfDecimalAndAcceptsComputedName() {
    ExportLineParser.ExportedCell cell =
        parseSections(
            """
            "values": {"order": {"date": "2027-01-10", "status": "OPEN",
                                 "lines": [{"quantity": 2, "price": 0.10000000000000000000010}]}},
            "maps": {"year-2027": {"entries": [{"key": -5, "value": {"quantity": 1}}]}}\
            """);

    assertThat(cell.run().toStringUtf8()).contains("0.10000000000000000000010", "year-2027");
  }

  @Test
  void acceptsSealedAndRecursiveTypesSetsBytesAndTimes() {
    ExportLineParser.ExportedCell cell =
        parseSections(
            """
            "values": {"shop": {"parent": {"parent": {"zone": "Europe/Paris", "logo": "AQID"}},
                                "rule": {"@type": "AnyOf", "rules": [{"time": "09:30:00", "@type": "Opening"}]}}}\
            """);

    assertThat(cell.run().toStringUtf8()).contains("Europe/Paris", "AQID", "09:30:00");
  }

  @Test
  void acceptsAlarmArgumentWithoutMembersThatHaveEmptyValue() {
    ExportLineParser.ExportedCell cell =
        parseSections(
            """
            "alarms": {"entries": [{"name": "a", "method": "ship", "time": "2027-01-10T00:00:00Z",
                                    "argument": {"date": "2027-01-11", "status": "OPEN"}}]}\
            """);

    assertThat(cell.run().toStringUtf8()).contains("2027-01-11");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "value": {}                                                          | members are among
          "values": {"ordre": {}}                                              | no cart.ordre
          "values": {"order": {}}                                              | lacks its member date
          "values": {"order": {"date": "yesterday"}}                           | cart.order.date
          "values": {"order": {"date": "2027-01-10", "status": "SHUT"}}        | cart.order.status.SHUT
          "values": {"order": {"date": "2027-01-10", "lines": {}}}             | expected List
          "values": {"order": {"date": "2027-01-10", "lines": [{"count": 1}]}} | cart.order.lines.count
          "maps": {"year-1": {"entries": [{"key": "1", "value": {}}]}}         | cart.year-1[String]
          "maps": {"year-1": {"entries": [{"key": 1, "value": {"quantity": 1.5}}]}} | is no int
          "maps": {"year-1": {"size": 2, "entries": [{"key": 1, "value": {}}]}} | size=2
          "maps": {"year-1": {"entries": [{"key": 1, "value": {}}, {"key": 1, "value": {}}]}} | twice
          "values": {"shop": {"rule": {"time": "09:30"}}}                      | lacks its member @type
          "values": {"shop": {"rule": {"@type": "Closing"}}}                   | no cart.shop.rule.Closing
          "values": {"shop": {"rule": {"@type": "AnyOf", "rules": [{"@type": "Opening"}]}}} | lacks its member time
          "values": {"shop": {"parent": {"zone": "Atlantis"}}}                 | cart.shop.zone is no ZoneId
          "values": {"shop": {"parent": {"@type": "Shop"}}}                    | no cart.shop.@type
          "values": {"order": {"date": "2027-01-10", "lines.quantity": 1}}     | no member 'lines.quantity'
          "values": {"booking": {"tags": ["a", "b", "a"]}}                     | twice
          "alarms": {"entries": [{"name": "a", "method": "charge"}]}           | no alarm can call it
          "alarms": {"entries": [{"name": "a", "method": "record"}]}           | no alarm can call it
          "alarms": {"entries": [{"name": "a", "method": "expire"}]}           | no cart.expire()
          "alarms": {"entries": [{"name": "a", "method": "ship", "time": "2027-01-10T00:00:00Z"}]} | cart.ship() lacks its member date
          """)
  void refusesLineThatNodeWouldMisread(String sections, String expectedMessage) {
    assertThatThrownBy(() -> parseSections(sections)).hasMessageContaining(expectedMessage);
  }

  private ExportLineParser.ExportedCell parseSections(String sections) {
    return parser.parseLine("{\"cell\": {\"type\": \"cart\", \"id\": \"a\"}, " + sections + "}");
  }

  private static RecordedSchema buildSchema() {
    RecordedSchema.Builder schema = RecordedSchema.newBuilder();
    schema.addMembersBuilder().getMemberBuilder().setPath("cart");
    addState(schema, "cart.order", Order.class);
    addState(schema, "cart.booking", Booking.class);
    for (String path :
        List.of("cart.charge()", "cart.record()", "cart.record()" + SchemaPaths.OUTCOME_SUFFIX)) {
      schema.addMembersBuilder().getMemberBuilder().setPath(path);
    }
    schema.addMethodsBuilder().setPath("cart.charge()").setTask(true);
    addState(schema, "cart.shop", Shop.class);
    addState(schema, "cart.year-*[Long]", Line.class);
    schema
        .addMembersBuilder()
        .getMemberBuilder()
        .setPath("cart.ship()")
        .setKind(SchemaMember.Kind.METHOD);
    // A node records no component of an argument as required.
    StoredTypes.listMembers("cart.ship()", Order.class)
        .forEach(
            member -> schema.addMembersBuilder().setMember(member.toBuilder().clearRequired()));
    return schema.build();
  }

  private static void addState(RecordedSchema.Builder schema, String path, Class<?> type) {
    schema
        .addMembersBuilder()
        .getMemberBuilder()
        .setPath(path)
        .setKind(SchemaMember.Kind.STATE)
        .addTypes(StoredTypes.formatType(type));
    StoredTypes.listMembers(path, type)
        .forEach(member -> schema.addMembersBuilder().setMember(member));
  }
}
