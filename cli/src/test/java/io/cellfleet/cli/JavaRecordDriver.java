package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellfleet.cli.ConformanceCell.Parameters;
import io.cellfleet.cli.ConformanceCell.Structures;
import io.cellfleet.client.CellReference;
import io.cellfleet.client.FleetClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Passes the argument of an echo method through the Java client as the cell's own record: first as
 * a result, and then as an argument. It also runs as a process on Java 17.
 */
final class JavaRecordDriver implements ClientDriver {
  public static void main(String[] arguments) throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var output = new PrintStream(System.out, /* autoFlush= */ true, UTF_8);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode json = MAPPER.readTree(line);
      var invocation = new Invocation(json.path("url").asString());
      invocation.isCommand = json.path("isCommand").asBoolean();
      invocation.method = json.path("method").asString();
      invocation.argument = MAPPER.readerForMapOf(Object.class).readValue(json.path("argument"));
      output.println(new JavaRecordDriver().invokeMethod(invocation).json());
    }
  }

  @Override
  public Outcome invokeMethod(Invocation invocation) {
    Class<?> type =
        invocation.method.equals("echoStructures") ? Structures.class : Parameters.class;
    var json = MAPPER.createObjectNode();
    try (FleetClient client = FleetClient.builder(invocation.url).apiToken(API_TOKEN).build()) {
      CellReference cell = client.getCell("conformance", invocation.cellId);
      Object record = callMethod(cell, invocation, invocation.argument, type);
      Object value = callMethod(cell, invocation, record, Map.class);
      json.put("kind", Kind.SUCCESS.name()).set("value", MAPPER.valueToTree(value));
    } catch (RuntimeException e) {
      json.put("kind", Kind.FAILED.name()).put("message", e.toString());
    }
    return new Outcome(json);
  }

  private static Object callMethod(
      CellReference cell, Invocation invocation, Object argument, Class<?> resultType) {
    return invocation.isCommand
        ? cell.sendCommand(invocation.method, argument, resultType).value()
        : cell.sendQuery(invocation.method, argument, resultType).value();
  }
}
