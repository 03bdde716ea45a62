package io.cellfleet.server.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellRequestOrBuilder;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.executor.CallTracer;
import io.cellfleet.executor.TransactionRunner;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import io.opentelemetry.sdk.resources.Resource;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Exports spans through the OpenTelemetry SDK, which the standard {@code OTEL_*} variables
 * configure. Thread-safe.
 *
 * <p>Invariant: no span has an argument, a result or an error's detail, and no call waits for the
 * collector. The SDK drops spans while its queue is full.
 */
final class OpenTelemetryTracer implements CallTracer {
  private static final String TRACEPARENT = "traceparent";

  /** The node must exit within 40 s, of which its own shutdown can take 39 s. */
  private static final long FLUSH_TIMEOUT_MILLIS = 700;

  /** A field, because the JDK would otherwise discard the logger with its handler. */
  private static final Logger SDK_LOGGER = Logger.getLogger("io.opentelemetry");

  /** Reads a carrier that consists of the {@code traceparent} alone. */
  private static final TextMapGetter<String> PARENT_GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(String traceParent) {
          return List.of(TRACEPARENT);
        }

        @Override
        public @Nullable String get(@Nullable String traceParent, String key) {
          return key.equals(TRACEPARENT) && !"".equals(traceParent) ? traceParent : null;
        }
      };

  private final OpenTelemetrySdk sdk;
  private final Tracer tracer;

  private OpenTelemetryTracer(OpenTelemetrySdk sdk) {
    this.sdk = sdk;
    tracer = sdk.getTracer("io.cellfleet");
  }

  /** The variables may be meant for a Java agent, so an invalid one does not stop the node. */
  static CallTracer configureTracer(String nodeId) {
    SDK_LOGGER.setUseParentHandlers(false);
    SDK_LOGGER.addHandler(new SLF4JBridgeHandler());

    try {
      return new OpenTelemetryTracer(
          AutoConfiguredOpenTelemetrySdk.builder()
              .addPropertiesSupplier(() -> Map.of("otel.exporter.otlp.protocol", "http/protobuf"))
              .addPropertiesCustomizer(_ ->
                  Map.of(
                      "otel.metrics.exporter", "none",
                      "otel.logs.exporter", "none",
                      "otel.propagators", "none"))
              .addResourceCustomizer((resource, config) ->
                  setDefaultInstanceId(setDefaultName(resource), config, nodeId))
              .disableShutdownHook()
              .build()
              .getOpenTelemetrySdk());
    } catch (ConfigurationException | IllegalArgumentException failure) {
      LoggerFactory.getLogger(OpenTelemetryTracer.class)
          .error("Tracing is off, because an OTEL_* variable is invalid: {}", failure.getMessage());
      return CallTracer.NONE;
    }
  }

  /** Replaces the random id that the SDK generates unless a variable sets one. */
  private static Resource setDefaultInstanceId(
      Resource resource, ConfigProperties config, String nodeId) {
    String key = "service.instance.id";
    return config.getMap("otel.resource.attributes").containsKey(key)
        ? resource
        : resource.toBuilder().put(key, nodeId).build();
  }

  private static Resource setDefaultName(Resource resource) {
    var key = AttributeKey.stringKey("service.name");
    return Objects.equals(resource.getAttribute(key), Resource.getDefault().getAttribute(key))
        ? resource.toBuilder().put(key, "cellfleet").build()
        : resource;
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  @Override
  public Consumer<CellResponse> startRequest(CellRequest.Builder request) {
    // A client chooses the names in a refused request, and span names must be few.
    String name = request.hasRefusal() ? "unknown_method" : formatMethod(request);
    Span span = buildSpan(name, request).setSpanKind(SpanKind.SERVER).startSpan();
    request.clearTraceParent();
    if (!span.isRecording()) {
      return _ -> {};
    }
    setParent(request, span);
    return response -> endRequest(span, response);
  }

  @Override
  public ExecutionResult traceMethod(
      CellRequest request, Function<CellRequest, ExecutionResult> method) {
    Span span =
        buildSpan(getSpanPrefix(request) + formatMethod(request), request)
            .setSpanKind(request.hasDelivery() ? SpanKind.CONSUMER : SpanKind.INTERNAL)
            .startSpan();
    if (!span.isRecording()) {
      return method.apply(request);
    }
    if (request.hasTaskStep()) {
      span.setAttribute("cellfleet.task.attempt", request.getTaskStep().getClaimedAttemptNumber());
    }
    try {
      ExecutionResult result = method.apply(setParent(request.toBuilder(), span).build());
      if (TransactionRunner.isRepeatedRun(result)) {
        span.setAttribute("cellfleet.repeated", true);
      } else if (result instanceof ExecutionResult.Failed failed) {
        recordError(span, failed.error());
      } else {
        span.setAttribute("cellfleet.rejected", result instanceof ExecutionResult.Rejected);
      }
      return result;
    } finally {
      span.end();
    }
  }

  @Override
  public void close() {
    sdk.shutdown().join(FLUSH_TIMEOUT_MILLIS, MILLISECONDS);
  }

  private void endRequest(Span span, CellResponse response) {
    StageDurations durations = StageDurations.decodeStages(response.getStages());
    for (Stage stage : Stage.ALL) {
      if (durations.getMicros(stage) > 0) {
        span.setAttribute(
            "cellfleet.stage." + stage.getLabel() + "_us", durations.getMicros(stage));
      }
    }
    if (response.hasReply()) {
      span.setAttribute("cellfleet.owner", response.getReply().getOwnerNodeId());
      span.setAttribute("cellfleet.rejected", response.getReply().getRejected());
      span.setAttribute("cellfleet.replayed", response.getReply().getReplayed());
    } else {
      recordError(span, response.getError());
    }
    recordCommit(span, durations);
    span.end();
  }

  /**
   * The owner reports durations only. The commit is its last stage, so that ended half a forwarding
   * round trip ago.
   */
  private void recordCommit(Span parent, StageDurations durations) {
    long commitMicros =
        (long) durations.getMicros(Stage.WRITER_CHANGE)
            + durations.getMicros(Stage.LOG_HOP)
            + durations.getMicros(Stage.STORE);
    if (commitMicros > 0) {
      Instant end = Instant.now().minus(durations.getMicros(Stage.FORWARD) / 2, ChronoUnit.MICROS);
      tracer
          .spanBuilder("commit")
          .setParent(Context.root().with(parent))
          .setStartTimestamp(end.minus(commitMicros, ChronoUnit.MICROS))
          .startSpan()
          .end(end);
    }
  }

  private static String getSpanPrefix(CellRequest request) {
    return switch (request.getTriggerCase()) {
      case DELIVERY -> "process ";
      case TASK_STEP -> "task ";
      default -> "run ";
    };
  }

  private SpanBuilder buildSpan(String name, CellRequestOrBuilder request) {
    return tracer
        .spanBuilder(name)
        .setParent(
            W3CTraceContextPropagator.getInstance()
                .extract(Context.root(), request.getTraceParent(), PARENT_GETTER))
        .setAttribute("cellfleet.cell.type", request.getType())
        .setAttribute("cellfleet.cell.id", request.getId())
        .setAttribute("cellfleet.method", request.getMethod());
  }

  private static CellRequest.Builder setParent(CellRequest.Builder request, Span span) {
    W3CTraceContextPropagator.getInstance()
        .inject(Context.root().with(span), request, (_, _, value) -> request.setTraceParent(value));
    return request.setTraceId(span.getSpanContext().getTraceId());
  }

  private static void recordError(Span span, CellError error) {
    span.setAttribute("error.type", error.getCode());
    span.setStatus(StatusCode.ERROR);
  }

  private static String formatMethod(CellRequestOrBuilder request) {
    return request.getType() + "." + request.getMethod();
  }
}
