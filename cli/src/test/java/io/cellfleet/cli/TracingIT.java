package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.cli.dev.DevPorts;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Exports the spans of real nodes to a mock OTLP collector on loopback. */
class TracingIT {
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String CLIENT_SPAN_ID = "00f067aa0ba902b7";
  private static final String UNSAMPLED_PARENT =
      "00-" + "1".repeat(32) + "-" + CLIENT_SPAN_ID + "-00";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  private final List<ResourceSpans> exports = new CopyOnWriteArrayList<>();
  private HttpServer collector;

  @BeforeEach
  void startCollector() throws IOException {
    collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          try (exchange) {
            exports.addAll(
                ExportTraceServiceRequest.parseFrom(exchange.getRequestBody())
                    .getResourceSpansList());
            exchange.sendResponseHeaders(200, -1);
          }
        });
    collector.start();
  }

  @AfterEach
  void stopCollector() {
    collector.stop(0);
  }

  @Test
  void exportsRequestMethodCommitAndMessageAsOneTrace() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(2);
    try (DevProcess dev = startFleet(ports, Map.of("OTEL_BSP_SCHEDULE_DELAY", "100"))) {
      dev.waitUntilReady();
      assertThat(callMethod(ports, 0, "sendText", UNSAMPLED_PARENT)).isEqualTo(200);
      String parent = "00-%s-%s-01".formatted(TRACE_ID, CLIENT_SPAN_ID);
      assertThat(callMethod(ports, 1, "sendText", parent)).isEqualTo(200);
      assertThat(callMethod(ports, 0, "throwException", "malformed")).isEqualTo(500);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(listSpans())
                  .extracting(Span::getName)
                  .contains(
                      "traced.sendText",
                      "run traced.sendText",
                      "commit",
                      "process traced.storeText",
                      "task traced.copyText",
                      "traced.throwException",
                      "run traced.throwException"));
      dev.getHandle().destroy();
      dev.waitForExit(0);
    }

    Span request = getChild(ByteString.fromHex(CLIENT_SPAN_ID), "traced.sendText");
    assertThat(HexFormat.of().formatHex(request.getTraceId().toByteArray())).isEqualTo(TRACE_ID);
    assertThat(request.getKind()).isEqualTo(Span.SpanKind.SPAN_KIND_SERVER);
    assertThat(request.toString()).contains("cellfleet.cell.id", "alice");
    Span commit = getChild(request.getSpanId(), "commit");
    assertThat(commit.getEndTimeUnixNano()).isGreaterThan(commit.getStartTimeUnixNano());
    Span method = getChild(request.getSpanId(), "run traced.sendText");
    Span message = getChild(method.getSpanId(), "process traced.storeText");
    assertThat(message.getTraceId()).isEqualTo(request.getTraceId());
    assertThat(message.toString()).contains("bob");
    assertThat(getChild(message.getSpanId(), "task traced.copyText").toString())
        .contains("cellfleet.task.attempt");

    Span failure = getChild(ByteString.EMPTY, "traced.throwException");
    assertThat(failure.getStatus().getCode()).isEqualTo(Status.StatusCode.STATUS_CODE_ERROR);
    assertThat(getChild(failure.getSpanId(), "run traced.throwException").toString())
        .contains("cell_exception");

    // This excludes the unsampled request, its message and the requests of the warm-up.
    assertThat(listSpans())
        .extracting(Span::getTraceId)
        .containsOnly(request.getTraceId(), failure.getTraceId());
    assertThat(exports.toString())
        .contains("\"cellfleet\"")
        .containsPattern("service.instance.id\"\\s+value \\{\\s+string_value: \"node-1\"")
        .doesNotContain("private text");
  }

  @Test
  void servesWithoutTracingWhenVariableIsInvalid() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(1);
    try (DevProcess dev = startFleet(ports, Map.of("OTEL_TRACES_SAMPLER", "mistyped"))) {
      dev.waitUntilReady();
      assertThat(callMethod(ports, 0, "sendText", "")).isEqualTo(200);
      dev.getHandle().destroy();
      dev.waitForExit(0);
    }

    assertThat(directory.resolve(".cellfleet/dev/logs/node-0.log"))
        .content()
        .containsPattern("Tracing is off.*mistyped");
    assertThat(exports).isEmpty();
  }

  private DevProcess startFleet(DevPorts ports, Map<String, String> variables) throws IOException {
    var script =
        new StringBuilder("#!/bin/sh\nexport OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:")
            .append(collector.getAddress().getPort());
    variables.forEach((name, value) -> script.append(" %s=%s".formatted(name, value)));
    script.append("\nexec '%s' \"$@\"\n".formatted(System.getProperty("cellfleet.launcher")));
    Path launcher = Files.writeString(directory.resolve("launcher"), script);
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path jar = TestProcesses.writeApplicationJar(directory, TracedCell.class);
    return new DevProcess(launcher, directory, ports, "--app=" + jar);
  }

  private int callMethod(DevPorts ports, int nodeIndex, String method, String traceParent)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                ports.getCellUrl(nodeIndex).resolve("/v1/cells/traced/alice/" + method))
            .version(HttpClient.Version.HTTP_1_1)
            .header("traceparent", traceParent)
            .POST(BodyPublishers.ofString("{\"value\": \"private text\"}"))
            .build();
    return client.send(request, BodyHandlers.discarding()).statusCode();
  }

  private List<Span> listSpans() {
    return exports.stream()
        .flatMap(resource -> resource.getScopeSpansList().stream())
        .flatMap(scope -> scope.getSpansList().stream())
        .toList();
  }

  private Span getChild(ByteString parentId, String name) {
    return listSpans().stream()
        .filter(span -> span.getParentSpanId().equals(parentId) && span.getName().equals(name))
        .collect(MoreCollectors.onlyElement());
  }
}
