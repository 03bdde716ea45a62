package io.cellfleet.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.RecordedSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parses lines without a schema, so only their own structure and text matter. */
class ExportLineSyntaxTest {
  private final ExportLineParser parser =
      new ExportLineParser(
          new SchemaChecker(
              RecordedSchema.getDefaultInstance(), /* allowsOutdatedOffsets= */ false));

  @Test
  void keepsTextOfNumbers() {
    String numbers = "[-0.0,1.0E10,1E+3,4.9E-324,1.50,123456789012345678901234567890]";

    ExportLineParser.ExportedCell cell =
        parser.parseLine(
            """
            {"cell": {"type": "cart", "id": "a"}, "values": {"numbers": %s}}\
            """
                .formatted(numbers));

    assertThat(cell.run().toStringUtf8()).contains(numbers);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"cell": {"type": "cart", "id": "a"}}]                                   | JSON type ARRAY
          {"cell": {"type": "cart", "id": "a", "values": {"total": 1}}}             | [type, id, values]
          {"cell": {"type": "cart", "id": "a", "version": "7"}}                     | cell.version
          {"cell": {"type": "cart", "id": "a"}, "values": {"a": null}}              | value null
          {"cell": {"type": "cart", "id": "a"}, "values": {"a": [{"b": "\\ud83d"}]}} | not valid Unicode
          {"cell": {"type": "cart", "id": "a"}, "values": {"a": {"\\udc00": 1}}}      | surrogate
          {"cell": {"type": "cart", "id": "a"}, "maps": {"a": {"entries": [], "b": {}}}} | [entries, b]
          {"cell": {"type": "cart", "id": "a"}, "maps": {"a": {"entries": [{"key": 1, "value": {}, "b": 2}]}}} | [key, value, b]
          """)
  void refusesLineThatWouldLoseDataOrBeUnreadable(String line, String expectedMessage) {
    assertThatThrownBy(() -> parser.parseLine(line)).hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesMemberNameAndCellAboveLimits() {
    String line =
        "{\"cell\": {\"type\": \"cart\", \"id\": \"a\"}, \"values\": {\"a\": {\"%s\": \"%s\"}}}";

    assertThatThrownBy(() -> parser.parseLine(line.formatted("é".repeat(30_000), "")))
        .hasMessageContaining("limit of 50000");
    assertThatThrownBy(() -> parser.parseLine(line.formatted("b", "x".repeat(32 << 20))))
        .hasMessageContaining("limit of 33554432");
  }

  @Test
  void refusesAlarmWithMistypedMember() {
    String line =
        """
        {"cell": {"type": "cart", "id": "a"}, "alarms": {"entries": [
          {"name": "a", "time": "2027-01-10T00:00:00Z", "method": "expire", "arguments": {}}]}}\
        """;

    assertThatThrownBy(() -> parser.parseLine(line)).hasMessageContaining("arguments");
  }
}
