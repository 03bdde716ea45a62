package io.cellfleet.server;

import com.google.common.collect.Comparators;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.http.EventStreams;
import io.cellfleet.server.http.HttpServer;
import io.cellfleet.server.http.ReadinessEndpoint;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long a stopping node keeps its cell port open.
 *
 * <p>A load balancer that polls the readiness stops sending by itself, but a silence does not show
 * that it has noticed the stop, so its detection time always passes. Any other load balancer needs
 * a refused connection, so only its open connections are waited for.
 *
 * <p>Invariant: the delay lasts at least as long as a configured {@code --shutdown-delay}. Only the
 * default ends early, once the clients have left, and only the default is extended for event
 * streams.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class ShutdownDelay {
  /** The state of the {@link HttpServer} for cells, and of the {@link ReadinessEndpoint}s. */
  record Traffic(boolean hasCeased, boolean haveClientsLeft, boolean isPolledAsReady) {}

  private static final Duration DEFAULT_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_DETECTION_TIME = NodeServer.DRAIN_DEADLINE.minusSeconds(1);

  /** The limit up to which the end of many event streams extends the default delay. */
  private static final Duration MAX_STREAM_PERIOD = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final long startNanos = System.nanoTime();
  private final NodeEventLoop loop;
  private final @Nullable Duration configuredDelay;
  private final HttpServer cellServer;
  private final List<ReadinessEndpoint> endpoints;

  /** The detection time, or else the period in which the event streams end, if that is longer. */
  private final Duration minDelay;

  /** Begins the delay, and makes {@code cellServer} end each connection with its next response. */
  ShutdownDelay(
      NodeEventLoop loop,
      @Nullable Duration configuredDelay,
      HttpServer cellServer,
      EventStreams streams,
      ReadinessEndpoint cellReadiness,
      ReadinessEndpoint adminReadiness) {
    this.loop = loop;
    this.configuredDelay = configuredDelay;
    this.cellServer = cellServer;
    endpoints = List.of(cellReadiness, adminReadiness);
    // Checks of the admin port get no estimate, because most of them route no traffic.
    Duration detectionTime =
        Comparators.min(
            MAX_DETECTION_TIME,
            Collections.max(
                List.of(
                    cellReadiness.estimateDetectionTime(),
                    cellReadiness.getDeclaredDetectionTime(),
                    adminReadiness.getDeclaredDetectionTime())));
    cellServer.beginStop(
        /* awaitsNewConnections= */ endpoints.stream().anyMatch(ReadinessEndpoint::isPolled));
    minDelay =
        streams.beginStop(
            Comparators.max(
                detectionTime, Objects.requireNonNullElse(configuredDelay, Duration.ZERO)),
            Comparators.max(
                detectionTime, Objects.requireNonNullElse(configuredDelay, MAX_STREAM_PERIOD)));
  }

  CompletableFuture<Void> awaitEnd() {
    var ended = new CompletableFuture<Void>();
    pollEnd(ended);
    return ended;
  }

  private void pollEnd(CompletableFuture<Void> ended) {
    var traffic =
        new Traffic(
            cellServer.hasTrafficCeased(),
            cellServer.haveClientsLeft(),
            endpoints.stream().anyMatch(ReadinessEndpoint::isPolledAsReady));
    if (hasEnded(
        Duration.ofNanos(System.nanoTime() - startNanos), configuredDelay, minDelay, traffic)) {
      ended.complete(null);
    } else {
      loop.schedule(POLL_INTERVAL, () -> pollEnd(ended));
    }
  }

  static boolean hasEnded(
      Duration elapsed, @Nullable Duration configuredDelay, Duration minDelay, Traffic traffic) {
    if (Duration.ZERO.equals(configuredDelay)) {
      return true;
    }
    boolean isDelayOver =
        elapsed.compareTo(Objects.requireNonNullElse(configuredDelay, DEFAULT_DELAY)) >= 0;
    // Before a health check has failed, a silence can only be a pause of the clients.
    boolean endsEarly =
        configuredDelay == null && traffic.haveClientsLeft() && !traffic.isPolledAsReady();
    return elapsed.compareTo(minDelay) >= 0 && (endsEarly || (isDelayOver && traffic.hasCeased()));
  }
}
