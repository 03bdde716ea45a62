package io.cellfleet.server.http;

import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Call} on its way from an I/O loop to the event loop and back. Immutable.
 *
 * @param receivedNanos when the request reached its socket
 * @param isRetry whether the request repeats one that was refused
 * @param responseExecutor runs tasks of the event loop on the I/O loop
 * @param responseHandler called once, on the I/O loop
 */
record DispatchedCall(
    HttpServer server,
    Channel channel,
    Call call,
    long receivedNanos,
    boolean isRetry,
    Executor responseExecutor,
    Consumer<FullHttpResponse> responseHandler)
    implements AdmissionQueue.Request {
  private static final Logger LOG = LoggerFactory.getLogger(DispatchedCall.class);

  /** Encoded once, because every refusal takes CPU time from the admitted requests. */
  private static final FullHttpResponse OVERLOAD_RESPONSE =
      ConnectionProblems.OVERLOADED.toResponse();

  /**
   * A result of this size is encoded off the loops, and is sent in a task of its own. Hundreds of
   * coalesced queries complete in one task of the event loop, which may also be their I/O loop.
   */
  private static final int MIN_LARGE_BODY_BYTES = 64 << 10;

  void submitToEventLoop() {
    if (!call.needsAdmission()) {
      NodeEventLoop.runOnLoop(server.loop.getNettyLoop(), () -> start(OverloadShedder.NO_PERMIT));
    } else if (server.admissionQueue.isFull(call.tenantHash(), isRetry)) {
      responseHandler.accept(OVERLOAD_RESPONSE.retain());
    } else {
      server.admissionQueue.submitRequest(AdmissionQueue.Source.CLIENT, call.tenantHash(), this);
    }
  }

  @Override
  public void start(OverloadShedder.Permit permit) {
    if (!server.pauseDetector.dispatchUnlessPaused(channel, () -> runOperation(permit))) {
      permit.release();
      sendResult(new Call.Result(0, ConnectionProblems.CLOCK_STEP::toResponse));
    }
  }

  @Override
  public void refuse() {
    sendResult(new Call.Result(0, OVERLOAD_RESPONSE::retain));
  }

  private void runOperation(OverloadShedder.Permit permit) {
    try {
      var _ =
          call.operation()
              .apply(System.nanoTime() - receivedNanos)
              .whenComplete((result, failure) -> sendOutcome(permit, result, failure));
    } catch (Throwable failure) {
      sendOutcome(permit, null, failure);
    }
  }

  private void sendOutcome(
      OverloadShedder.Permit permit, Call.@Nullable Result result, Throwable failure) {
    permit.release();
    sendResult(result != null ? result : new Call.Result(0, () -> reportInternalError(failure)));
  }

  private void sendResult(Call.Result result) {
    MemoryPool.Reservation reservation =
        server.resultBudget.needsReservation(result.bodyBytes())
            ? server.resultBudget.forceReserve(result.bodyBytes())
            : null;
    if (result.bodyBytes() < MIN_LARGE_BODY_BYTES) {
      deliverResponse(() -> encodeResult(result), reservation);
    } else {
      var _ =
          server
              .loop
              .computeForClient(() -> encodeResult(result))
              .exceptionally(DispatchedCall::reportInternalError)
              .thenAccept(response -> deliverResponse(() -> response, reservation));
    }
  }

  private void deliverResponse(
      Supplier<FullHttpResponse> response, MemoryPool.@Nullable Reservation reservation) {
    responseExecutor.execute(() -> {
      try {
        responseHandler.accept(response.get());
      } finally {
        if (reservation != null) {
          reservation.close();
        }
      }
    });
  }

  private static FullHttpResponse encodeResult(Call.Result result) {
    try {
      return result.encoder().get();
    } catch (RuntimeException e) {
      return reportInternalError(e);
    }
  }

  private static FullHttpResponse reportInternalError(Throwable failure) {
    FatalErrors.escalateIfFatal(failure);
    LOG.error("A request handler failed", failure);
    return ConnectionProblems.INTERNAL_ERROR.toResponse();
  }
}
