package io.cellfleet.server.trace;

import com.google.common.base.Strings;
import io.cellfleet.executor.CallTracer;
import java.util.Map;
import java.util.stream.Stream;

/** Decides whether a node exports spans. If it does not, it loads no class of OpenTelemetry. */
public final class TracerFactory {
  private TracerFactory() {}

  /** Returns an exporting tracer if {@code environment} names an OTLP endpoint for traces. */
  public static CallTracer createTracer(Map<String, String> environment, String nodeId) {
    boolean hasEndpoint =
        Stream.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .anyMatch(variable -> !Strings.isNullOrEmpty(environment.get(variable)));
    return hasEndpoint ? OpenTelemetryTracer.configureTracer(nodeId) : CallTracer.NONE;
  }
}
