package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Records the spans of an application's calls. The defaults record nothing. Thread-safe.
 *
 * <p>Invariant: past its entry node, a request has a {@code trace_parent} only if it is sampled.
 */
public interface CallTracer {
  CallTracer NONE = new CallTracer() {};

  default boolean isEnabled() {
    return false;
  }

  /**
   * Starts the entry node's span below the {@code trace_parent} of {@code request}, and replaces
   * that field. The result takes the response, and ends the span.
   */
  default Consumer<CellResponse> startRequest(CellRequest.Builder request) {
    return _ -> {};
  }

  /** Runs {@code method} in a span, on a copy of {@code request} that names that span. */
  default ExecutionResult traceMethod(
      CellRequest request, Function<CellRequest, ExecutionResult> method) {
    return method.apply(request);
  }

  /** Exports the remaining spans, waiting less than a second. */
  default void close() {}
}
