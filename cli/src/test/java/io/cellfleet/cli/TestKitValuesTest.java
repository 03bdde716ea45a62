package io.cellfleet.cli;

import com.google.protobuf.ByteString;
import io.cellfleet.cli.ConformanceCell.Parameters;
import io.cellfleet.cli.ConformanceCell.Structures;
import io.cellfleet.executor.codec.ArgumentCodec;
import io.cellfleet.testkit.TestCell;
import io.cellfleet.testkit.TestFleet;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;

/** Runs the table of values through the test kit. A node's codec converts them to records. */
class TestKitValuesTest extends ValueConformanceSuite {
  private static final TestCell<ConformanceCell> CELL =
      new TestFleet(ConformanceCell.class).getCell(ConformanceCell.class, "a");

  TestKitValuesTest() {
    super(TestKitValuesTest::callMethod);
  }

  private static JsonNode callMethod(String method, JsonNode argument) {
    return switch (method) {
      case "echoBody" ->
          passAsRecord(
              argument,
              Parameters.class,
              value -> CELL.callMethod(ConformanceCell::echoBody, value));
      case "echoParameters" ->
          passAsRecord(
              argument,
              Parameters.class,
              value -> CELL.callMethod(ConformanceCell::echoParameters, value));
      default ->
          passAsRecord(
              argument,
              Structures.class,
              value -> CELL.callMethod(ConformanceCell::echoStructures, value));
    };
  }

  private static <T> JsonNode passAsRecord(
      JsonNode argument, Class<T> type, UnaryOperator<T> call) {
    ArgumentCodec codec = ArgumentCodec.forJsonBody(type);
    T record = type.cast(codec.decodeArgument(ByteString.copyFromUtf8(argument.toString())));
    return ClientDriver.MAPPER.readTree(codec.encodeArgument(call.apply(record)).toStringUtf8());
  }
}
