package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.spi.ExecutionResult;
import java.net.URLEncoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cells and handlers that are refused because they exceeded a limit. Owned by the event loop.
 *
 * <p>Invariant: an alarm or message quarantines only its own handler. It is retried without end, so
 * it would otherwise keep its whole cell quarantined.
 */
final class Quarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
  private static final int MAX_SCOPES = 10_000;

  /** The alarms and messages of {@code cell} for {@code handler}, or all its requests if null. */
  record Scope(Invocation.CellKey cell, @Nullable String handler) {
    boolean contains(Scope other) {
      return cell.equals(other.cell) && (handler == null || handler.equals(other.handler));
    }
  }

  private final Duration duration;
  private final Cache<Scope, ExecutionResult> refusals;

  Quarantine(Duration duration) {
    this.duration = duration;
    refusals =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_SCOPES)
            .expireAfterWrite(duration)
            .build();
  }

  /** Quarantines {@code scope}, and returns the result with which its requests are refused. */
  ExecutionResult addScope(Scope scope, CellError cause) {
    String detail =
        "The %s is quarantined for %d s because %s"
            .formatted(
                scope.handler() == null ? "cell" : "handler",
                duration.toSeconds(),
                cause.getDetail());
    Invocation.CellKey cell = scope.cell();
    LOGGER.warn("{}: type={} id={}", detail, cell.type(), URLEncoder.encode(cell.id(), UTF_8));
    ExecutionResult refusal = Failure.CELL_QUARANTINED.createResult(detail);
    refusals.put(scope, refusal);
    return refusal;
  }

  @Nullable ExecutionResult findRefusal(Scope scope) {
    if (refusals.size() == 0) {
      return null;
    }
    ExecutionResult refusal = refusals.getIfPresent(scope);
    return refusal != null || scope.handler() == null
        ? refusal
        : refusals.getIfPresent(new Scope(scope.cell(), null));
  }

  /** Prevents code that ignores cancellation from taking more workers after each quarantine. */
  void extendScope(Scope scope) {
    ExecutionResult refusal = findRefusal(scope);
    if (refusal != null) {
      refusals.put(scope, refusal);
    }
  }
}
