package io.cellfleet.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.http.RefusalLog;
import io.cellfleet.server.trace.RequestTracer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class LoggingTest {
  private static final String USER_TEXT = "a\"\\ {} %n é\u001b[2J\r\n2030-01-01 ERROR forged";

  private final Logger logger = (Logger) LoggerFactory.getLogger("io.cellfleet.server");
  private final OutputStreamAppender<ILoggingEvent> appender = new OutputStreamAppender<>();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @AfterEach
  void restoreLogger() {
    logger.detachAppender(appender);
    logger.setAdditive(true);
  }

  @Test
  void writesKeyValuePairsAsJsonMembersAndKeepsUserText() {
    captureLog(Logging.Format.JSON);

    logUserText();

    assertThat(parseEvents())
        .singleElement()
        .satisfies(event -> {
          assertThat(event.required("level").asString()).isEqualTo("WARN");
          assertThat(event.required("message").asString()).isEqualTo("Cell " + USER_TEXT);
          assertThat(event.required("cell_id").asString()).isEqualTo(USER_TEXT);
          assertThat(event.required("count").intValue()).isEqualTo(3);
          assertThat(event.at("/throwable/message").asString()).isEqualTo(USER_TEXT);
        });
  }

  @Test
  void startsNoTextLineWithUserText() {
    captureLog(Logging.Format.TEXT);

    logUserText();
    logger.warn("plain");

    List<String> events =
        output.toString(UTF_8).lines().filter(line -> !line.startsWith("  ")).toList();
    assertThat(events).hasSize(2);
    assertThat(events.getFirst()).contains("forged cell_id=").endsWith("count=\"3\"");
    assertThat(events.getLast()).endsWith("server: plain");
    assertThat(output.toString(UTF_8))
        .contains("\n  java.io.IOException", "\n  \tat ")
        .doesNotContain("\u001b");
  }

  @Test
  void countsEveryRefusalInFewLines() {
    captureLog(Logging.Format.JSON);
    try (var loop = new NodeEventLoop()) {
      var refusals = new RefusalLog(loop, (_, _, _) -> {});

      loop.execute(() -> {
        for (int index = 0; index < 100_000; index++) {
          refusals.recordRefusal(503, "reason_" + index % 10, "detail");
        }
      });
      await().until(() -> parseEvents().size() == 5);
      loop.execute(() -> refusals.recordRefusal(429, "overloaded", "detail"));
      await().until(() -> parseEvents().size() == 6);
    }

    assertThat(parseEvents())
        .map(event -> event.required("reason").asString() + "=" + event.required("count"))
        .containsExactly(
            "reason_0=10000",
            "reason_1=10000",
            "reason_2=10000",
            "reason_3=10000",
            "other=60000",
            "overloaded=1");
  }

  @Test
  void logsSlowestRequestsWithStagesAndCountsTheOthers() {
    captureLog(Logging.Format.JSON);
    CellRequest request =
        CellRequest.newBuilder()
            .setType("cart")
            .setId("a\" owner=\"b\n")
            .setTraceId("4bf9")
            .build();
    try (var loop = new NodeEventLoop()) {
      var tracer = new RequestTracer(loop, JvmMonitor.NONE, (_, _) -> {});

      loop.execute(() -> {
        for (long millis = 1_000; millis > 0; millis--) {
          tracer.finishRequest(request, CellResponse.getDefaultInstance(), 0, millis * 1_000_000);
        }
      });
      await().until(() -> parseEvents().size() == 3);
    }

    assertThat(parseEvents())
        .map(event -> event.required("entry_ms").asInt())
        .containsExactly(998, 999, 1_000);
    JsonNode slowest = parseEvents().getLast();
    assertThat(slowest.required("omitted_count").asInt()).isEqualTo(498);
    assertThat(slowest.required("trace_id").asString()).isEqualTo("4bf9");
    assertThat(slowest.required("cell").asString()).isEqualTo("cart/a%22%20owner=%22b%0A");
  }

  private void logUserText() {
    logger
        .atWarn()
        .addKeyValue("cell_id", USER_TEXT)
        .addKeyValue("count", 3)
        .setCause(new IOException(USER_TEXT))
        .log("Cell {}", USER_TEXT);
  }

  private List<JsonNode> parseEvents() {
    return output.toString(UTF_8).lines().map(JsonMapper.shared()::readTree).toList();
  }

  private void captureLog(Logging.Format format) {
    appender.setContext(logger.getLoggerContext());
    appender.setEncoder(Logging.createEncoder(logger.getLoggerContext(), format));
    appender.setOutputStream(output);
    appender.start();
    logger.addAppender(appender);
    logger.setAdditive(false);
  }
}
