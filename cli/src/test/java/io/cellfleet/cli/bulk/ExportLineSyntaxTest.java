package io.cellfleet.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.RecordedSchema;
import org.junit.jupiter.api.Test;

/** Parses lines without a schema, so only their own structure and text matter. */
class ExportLineSyntaxTest {
  private final ExportLineParser parser =
      new ExportLineParser(new SchemaChecker(RecordedSchema.getDefaultInstance()));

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
