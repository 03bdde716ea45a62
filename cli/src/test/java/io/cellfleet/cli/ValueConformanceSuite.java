package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.cellfleet.cli.ClientDriver.Invocation;
import io.cellfleet.cli.ClientDriver.Kind;
import io.cellfleet.cli.ClientDriver.Outcome;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Each value of {@code conformance-values.json} must arrive as it was sent: in a command's
 * argument, in a query's argument if its type permits that, and in a result.
 */
abstract class ValueConformanceSuite {
  /** Calls an echo method of {@link ConformanceCell}, and returns its result. */
  @FunctionalInterface
  interface Echo {
    JsonNode callMethod(String method, JsonNode argument) throws IOException;
  }

  private final Echo echo;

  ValueConformanceSuite(Echo echo) {
    this.echo = echo;
  }

  static Echo createEcho(ClientDriver driver, URI nodeUrl) {
    return (method, argument) -> {
      var invocation = new Invocation(nodeUrl.toString());
      invocation.method = method;
      invocation.isCommand = !method.equals("echoParameters");
      invocation.argument = JsonMapper.shared().readerForMapOf(Object.class).readValue(argument);
      Outcome outcome = driver.invokeMethod(invocation);
      assertThat(outcome.getKind()).as("%s", outcome).isEqualTo(Kind.SUCCESS);
      return outcome.json().path("value");
    };
  }

  /** Returns a method and an argument with one member for each value of the table. */
  static Stream<Arguments> listCalls() throws IOException {
    JsonNode table =
        JsonMapper.shared()
            .readTree(Resources.toString(Resources.getResource("conformance-values.json"), UTF_8));
    return Stream.of(
            streamCalls("echoBody", table.path("parameters")),
            streamCalls("echoParameters", table.path("parameters")),
            streamCalls("echoStructures", table.path("structures")))
        .flatMap(calls -> calls);
  }

  @ParameterizedTest
  @MethodSource("listCalls")
  void returnsArgumentUnchanged(String method, JsonNode argument) throws IOException {
    JsonNode result = echo.callMethod(method, argument);

    assertThat(argument.equals((left, right) -> isSameScalar(left, right) ? 0 : 1, result))
        .as("result=%s", result)
        .isTrue();
  }

  private static Stream<Arguments> streamCalls(String method, JsonNode valuesByMember) {
    return valuesByMember
        .propertyStream()
        .flatMap(row ->
            row.getValue()
                .valueStream()
                .map(value -> JsonMapper.shared().createObjectNode().set(row.getKey(), value)))
        .map(argument -> Arguments.of(method, argument));
  }

  /** The table quotes each decimal, which a Java client returns as a number. */
  @SuppressWarnings("BigDecimalEquals") // The scale is part of the value.
  private static boolean isSameScalar(JsonNode expected, JsonNode actual) {
    if (!actual.isNumber()) {
      return expected.equals(actual);
    }
    if (expected.isString()) {
      return new BigDecimal(expected.asString()).equals(actual.decimalValue());
    }
    return expected.isIntegralNumber()
        ? expected.decimalValue().equals(actual.decimalValue())
        : expected.doubleValue() == Double.parseDouble(actual.asString());
  }
}
