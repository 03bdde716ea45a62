package io.cellfleet.server.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Logs the refusals of one listener, and passes every response on to another observer.
 *
 * <p>Invariant: each refusal is counted in exactly one line, and an interval has at most {@code
 * MAX_REASONS + 1} lines.
 *
 * <p>Thread-safe.
 */
public final class RefusalLog implements HttpServer.Observer {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_REASONS = 4;

  private record Reason(int status, String code) {}

  private final Scheduler scheduler;
  private final HttpServer.Observer delegate;
  private final Multiset<Reason> counts = HashMultiset.create();
  private final Map<Reason, String> firstDetails = new LinkedHashMap<>();
  private int otherCount;

  public RefusalLog(Scheduler scheduler, HttpServer.Observer delegate) {
    this.scheduler = scheduler;
    this.delegate = delegate;
  }

  @Override
  public void recordResponse(RequestLabels request, int status, long durationNanos) {
    delegate.recordResponse(request, status, durationNanos);
  }

  @Override
  public synchronized void recordRefusal(int status, String code, String detail) {
    if (counts.isEmpty()) {
      scheduler.schedule(INTERVAL, this::flushCounts);
    }
    var reason = new Reason(status, code);
    if (firstDetails.size() < MAX_REASONS || counts.contains(reason)) {
      firstDetails.putIfAbsent(reason, detail);
      counts.add(reason);
    } else {
      otherCount++;
    }
  }

  /** Logs the refusals since the last call. */
  public synchronized void flushCounts() {
    firstDetails.forEach((reason, detail) ->
        startEvent(reason.code(), counts.count(reason))
            .addKeyValue("status", reason.status())
            .log("Refused requests; the first: {}", detail));
    if (otherCount > 0) {
      startEvent("other", otherCount).log("Refused requests for further reasons");
    }
    counts.clear();
    firstDetails.clear();
    otherCount = 0;
  }

  private static LoggingEventBuilder startEvent(String reason, int count) {
    return LOG.atWarn()
        .addKeyValue("event", "refusal")
        .addKeyValue("reason", reason)
        .addKeyValue("count", count);
  }
}
