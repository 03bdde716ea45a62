package io.cellfleet.server.http;

import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryShare;
import io.cellfleet.executor.RequestLimits;
import io.cellfleet.server.eventloop.ConnectionLimits;
import java.time.Duration;

/**
 * The bounds of one HTTP listener.
 *
 * @param maxRequestsInProgress further requests get 429
 * @param maxBytesInProgress the same, for the bytes of authenticated requests and of their small
 *     unsent responses
 * @param transferTimeout the time in which a client must send a body, or read a response
 * @param pipelineTimeout how long a request may wait in its socket and behind earlier ones
 * @param responseTimeout the time from the arrival of a request to a 504, if it is still running
 * @param idleTimeout the time in which the next request's headers must be complete, on a connection
 *     that has had no cell request
 */
public record HttpLimits(
    int maxBodyBytes,
    int maxRequestsInProgress,
    long maxBytesInProgress,
    Duration transferTimeout,
    Duration pipelineTimeout,
    Duration responseTimeout,
    Duration idleTimeout,
    ConnectionLimits connections) {
  /** A sixteenth of the heap by default. */
  private static final MemoryShare REQUEST_SHARE =
      new MemoryShare("requests", 5.0 / 48, 8L << 20, 256L << 20);

  /**
   * The transfer timeout and the request's deadline add up to less than the deduplication window.
   */
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          RequestLimits.MAX_BODY_BYTES,
          Math.clamp(2048L * Runtime.getRuntime().availableProcessors(), 8192, 16_384),
          REQUEST_SHARE.maxBytes(),
          Duration.ofSeconds(20),
          RequestDeadline.SOCKET_TIMEOUT,
          RequestDeadline.RESPONSE_TIMEOUT,
          Duration.ofSeconds(75),
          ConnectionLimits.CELL);

  /**
   * A drain request is answered only when the drain ends, however long that takes. The body of a
   * restore can be a whole cell with its pending messages.
   */
  public static final HttpLimits ADMIN =
      new HttpLimits(
          Math.toIntExact(2 * Tuning.DEFAULT.maxCellBytes()),
          DEFAULT.maxRequestsInProgress,
          2 * Tuning.DEFAULT.maxCellBytes(),
          DEFAULT.transferTimeout,
          DEFAULT.pipelineTimeout,
          Duration.ofNanos(Long.MAX_VALUE),
          DEFAULT.idleTimeout,
          ConnectionLimits.ADMIN);

  /** Returns {@link #DEFAULT} with the bytes that {@code plan} has for requests. */
  public static HttpLimits createForCellListener(MemoryPlan plan) {
    return new HttpLimits(
        DEFAULT.maxBodyBytes,
        DEFAULT.maxRequestsInProgress,
        plan.addShare(REQUEST_SHARE),
        DEFAULT.transferTimeout,
        DEFAULT.pipelineTimeout,
        DEFAULT.responseTimeout,
        DEFAULT.idleTimeout,
        DEFAULT.connections);
  }

  HttpLimits withResponseTimeout(Duration timeout) {
    return new HttpLimits(
        maxBodyBytes,
        maxRequestsInProgress,
        maxBytesInProgress,
        transferTimeout,
        pipelineTimeout,
        timeout,
        idleTimeout,
        connections);
  }
}
