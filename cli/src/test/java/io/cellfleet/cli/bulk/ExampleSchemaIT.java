package io.cellfleet.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.cli.inspection.ExampleSchema;
import io.cellfleet.core.proto.RecordedSchema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Needs the packaged JAR of the examples. */
class ExampleSchemaIT {
  private static final String PROPERTY_NAME = "cellfleet.examples";

  private final String previousJar = System.getProperty(PROPERTY_NAME, "");

  @AfterEach
  void restoreProperty() {
    System.setProperty(PROPERTY_NAME, previousJar);
  }

  @Test
  void checksLinesForFleetOfExampleTypes() {
    System.setProperty(PROPERTY_NAME, "../examples/target/cellfleet-examples.jar");
    RecordedSchema schema = ExampleSchema.replaceIfEmpty(RecordedSchema.getDefaultInstance());
    var parser =
        new ExportLineParser(new SchemaChecker(schema, /* allowsOutdatedOffsets= */ false));
    String line =
        """
        {"cell": {"type": "inventory", "id": "tea"}, "values": {"available": %s}}\
        """;

    assertThat(parser.parseLine(line.formatted("40")).id()).isEqualTo("tea");
    assertThatThrownBy(() -> parser.parseLine(line.formatted("\"forty\"")))
        .hasMessageContaining("inventory.available is no long");
  }
}
