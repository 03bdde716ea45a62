package io.cellfleet.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies latency and faults around the backend.
 *
 * <p>A request takes effect at a random point within its latency, even if its client has
 * disconnected by then. The backend's own time counts toward the latency. Thread-safe.
 */
final class RequestProcessor {
  private static final Logger logger = LoggerFactory.getLogger(RequestProcessor.class);
  private static final long LATE_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * A response that is due.
   *
   * @param lost whether the connection must close instead of sending {@code response}
   * @param transferNanos the time over which the body is sent
   */
  record Reply(FullHttpResponse response, boolean lost, long transferNanos) {}

  private final Backend backend;
  private final StoreStatistics statistics;
  private final OperationParser parser;
  private final FaultInjector faultInjector;
  private final ControlApi controlApi;
  private final double transferNanosPerByte;
  private final LatencyDistribution latencyDistribution;

  private final @Nullable PartitionRouter router;

  /** {@code router} is null unless the bucket is partitioned. */
  RequestProcessor(
      LocalStoreConfig config,
      Backend backend,
      StoreStatistics statistics,
      FaultInjector faultInjector,
      @Nullable PartitionRouter router) {
    this.router = router;
    latencyDistribution = config.latencyDistribution();
    this.backend = backend;
    this.statistics = statistics;
    parser = new OperationParser(config.bucket());
    this.faultInjector = faultInjector;
    controlApi = new ControlApi(faultInjector, statistics);
    transferNanosPerByte =
        config.connectionBytesPerSecond() == 0 ? 0 : 1e9 / config.connectionBytesPerSecond();
  }

  /** The result completes normally, on any thread. Timers run on {@code eventLoop}. */
  CompletableFuture<Reply> processRequest(ReceivedRequest request, EventLoop eventLoop) {
    if (PartitionClient.isForwarded(request) || isControlRequest(request)) {
      return CompletableFuture.completedFuture(request)
          .thenCompose(_ -> processWithoutFaults(request, eventLoop))
          .exceptionally(failure -> reportFailure(request, failure))
          .thenApply(response -> new Reply(response, false, 0));
    }
    long uploadEndNanos = System.nanoTime() + computeTransferNanos(request.body());
    S3Operation operation = parser.parseOperation(request);
    FaultInjector.Decision decision =
        faultInjector.decideFault(request.getAccessKeyId(), operation);
    if (decision.fault() != FaultInjector.Fault.NONE) {
      statistics.recordFault(operation.key(), decision.fault());
    }
    Supplier<CompletableFuture<FullHttpResponse>> effect =
        prepareEffect(operation, request, decision);
    return waitUntil(uploadEndNanos + decision.effectDelayNanos(), eventLoop)
        .thenCompose(_ -> effect.get())
        .exceptionally(failure -> reportFailure(request, failure))
        .thenCompose(response -> {
          if (operation instanceof S3Operation.GetObject && response.status().code() < 300) {
            statistics.recordBytesRead(operation.key(), response.content().readableBytes());
          }
          long replyNanos = uploadEndNanos + decision.latencyNanos();
          Reply reply =
              new Reply(
                  response,
                  decision.fault() == FaultInjector.Fault.LOST_RESPONSE,
                  computeTransferNanos(response.content()));
          return waitUntil(replyNanos, eventLoop)
              .thenApply(_ -> {
                if (System.nanoTime() - replyNanos > LATE_RESPONSE_NANOS) {
                  statistics.recordLateResponse(operation.key());
                }
                return reply;
              });
        });
  }

  private static boolean isControlRequest(ReceivedRequest request) {
    return request.head().uri().startsWith(ControlApi.PATH_PREFIX);
  }

  private CompletableFuture<FullHttpResponse> processWithoutFaults(
      ReceivedRequest request, EventLoop eventLoop) {
    if (PartitionClient.isForwarded(request)) {
      requireNonNull(router, "This store was started without --partitions")
          .client()
          .checkTarget(request);
    } else if (router != null) {
      return controlApi.broadcastRequest(request, router.client());
    }
    if (isControlRequest(request)) {
      return CompletableFuture.completedFuture(controlApi.handleRequest(request));
    }
    var effect = backend.prepareOperation(parser.parseOperation(request), request);
    return waitUntil(System.nanoTime() + PartitionClient.getEffectDelayNanos(request), eventLoop)
        .thenCompose(_ -> effect.get());
  }

  private Supplier<CompletableFuture<FullHttpResponse>> prepareOperation(
      S3Operation operation, ReceivedRequest request, long effectDelayNanos) {
    try {
      // Half the delay leaves the rest of the latency for the transfer between partitions.
      Optional<CompletableFuture<FullHttpResponse>> routed =
          router == null
              ? Optional.empty()
              : router.routeOperation(operation, request, effectDelayNanos / 2);
      return routed.isPresent() ? routed::get : backend.prepareOperation(operation, request);
    } catch (S3Exception e) {
      return () -> CompletableFuture.completedFuture(e.createResponse());
    }
  }

  private Supplier<CompletableFuture<FullHttpResponse>> prepareEffect(
      S3Operation operation, ReceivedRequest request, FaultInjector.Decision decision) {
    FaultInjector.Fault fault = decision.fault();
    if (fault != FaultInjector.Fault.UNAVAILABLE && fault != FaultInjector.Fault.THROTTLED) {
      statistics.recordAdmission(operation, request.body().readableBytes());
    }
    return switch (fault) {
      case NONE, LOST_RESPONSE -> prepareOperation(operation, request, decision.effectDelayNanos());
      case UNAVAILABLE -> prepareError(S3Error.SERVICE_UNAVAILABLE, "Injected outage");
      case THROTTLED -> prepareError(S3Error.SLOW_DOWN, "The request rate exceeds the limit");
      case INTERNAL_ERROR -> prepareError(S3Error.INTERNAL_ERROR, "Injected error");
    };
  }

  private static Supplier<CompletableFuture<FullHttpResponse>> prepareError(
      S3Error error, String message) {
    return () -> CompletableFuture.completedFuture(error.createResponse(message));
  }

  private static FullHttpResponse reportFailure(ReceivedRequest request, Throwable failure) {
    String cause = Throwables.getRootCause(failure).toString();
    logger.warn("{} {} failed: {}", request.head().method(), request.head().uri(), cause);
    return S3Error.INTERNAL_ERROR.createResponse(cause);
  }

  private long computeTransferNanos(ByteBuf body) {
    return (long)
        Math.max(
            transferNanosPerByte * body.readableBytes(),
            1e6 * latencyDistribution.computeTransferMillis(body.readableBytes()));
  }

  /**
   * A shutdown, which cancels timers, also ends the wait, so that the request's buffers are
   * released.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer's task cannot fail.
  static CompletableFuture<Boolean> waitUntil(long deadlineNanos, EventLoop eventLoop) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    long delayNanos = deadlineNanos - System.nanoTime();
    if (delayNanos <= 0 || eventLoop.isShuttingDown()) {
      elapsed.complete(true);
    } else {
      eventLoop
          .schedule(() -> {}, delayNanos, TimeUnit.NANOSECONDS)
          .addListener(_ -> elapsed.complete(true));
    }
    return elapsed;
  }
}
