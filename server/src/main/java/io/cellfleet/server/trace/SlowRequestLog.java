package io.cellfleet.server.trace;

import com.google.common.net.UrlEscapers;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Logs the requests that took longer than any normal store latency explains.
 *
 * <p>Invariant: each such request is counted in exactly one line, and an interval has at most
 * {@link #MAX_LINES} lines, which describe its slowest requests.
 *
 * <p>Thread-safe.
 */
final class SlowRequestLog {
  static final Duration MIN_DURATION = Duration.ofMillis(500);
  static final Duration INTERVAL = Duration.ofSeconds(1);
  static final int MAX_LINES = 3;

  private static final Logger LOG = LoggerFactory.getLogger(SlowRequestLog.class);

  private final Scheduler scheduler;

  /** The head is the fastest. */
  private final Queue<RequestTrace> slowest =
      new PriorityQueue<>(Comparator.comparingLong(trace -> trace.durations().sumMicros()));

  private int omittedCount;

  SlowRequestLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void offerRequest(RequestTrace trace) {
    if (1_000 * trace.durations().sumMicros() >= MIN_DURATION.toNanos()) {
      addRequest(trace.omitPayloads());
    }
  }

  private synchronized void addRequest(RequestTrace trace) {
    if (slowest.isEmpty()) {
      scheduler.schedule(INTERVAL, this::flushRequests);
    }
    slowest.add(trace);
    if (slowest.size() > MAX_LINES) {
      slowest.remove();
      omittedCount++;
    }
  }

  private synchronized void flushRequests() {
    while (!slowest.isEmpty()) {
      LoggingEventBuilder event = describeRequest(slowest.remove());
      if (slowest.isEmpty() && omittedCount > 0) {
        event = event.addKeyValue("omitted_count", omittedCount);
      }
      event.log("Slow request");
    }
    omittedCount = 0;
  }

  private static LoggingEventBuilder describeRequest(RequestTrace trace) {
    CellRequest request = trace.request();
    var fields = new LinkedHashMap<String, Object>();
    fields.put("trace_id", request.getTraceId());
    // Encoded as in the URL, because a quote in an id could otherwise forge a field of a text line.
    fields.put(
        "cell",
        request.getType() + "/" + UrlEscapers.urlPathSegmentEscaper().escape(request.getId()));
    fields.put("method", request.getMethod());
    fields.put("error", trace.response().getError().getCode());
    fields.put("owner", trace.response().getReply().getOwnerNodeId());
    fields.put("writer", trace.response().getStages().getWriterNodeId());
    fields.put("young_jvm", trace.listMarkedRoles(JvmMonitor.YOUNG_JVM));
    fields.put("gc_pause", trace.listMarkedRoles(JvmMonitor.COLLECTOR_PAUSE));
    fields.values().removeIf(""::equals);
    fields.put("total_ms", trace.durations().sumMicros() / 1_000);
    for (Stage stage : Stage.ALL) {
      int millis = trace.durations().getMicros(stage) / 1_000;
      if (millis > 0) {
        fields.put(stage.getLabel() + "_ms", millis);
      }
    }
    LoggingEventBuilder event = LOG.atWarn().addKeyValue("event", "slow_request");
    for (Map.Entry<String, Object> field : fields.entrySet()) {
      event = event.addKeyValue(field.getKey(), field.getValue());
    }
    return event;
  }
}
