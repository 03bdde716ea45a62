package io.cellfleet.server.http;

import static io.cellfleet.server.http.ResponseEncoder.encodeResponse;

import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.LinuxSockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The output of one connection, and the time at which it last made progress.
 *
 * <p>Invariant: every unsent response is counted. A large body for an authenticated request is in
 * the {@link ResultBudget}, where it stops only further large results, and a small one in the
 * {@link RequestBudget}. The response to any other request is in {@link #getUnreservedBytes}.
 *
 * <p>Not thread-safe. The connection's I/O loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ResponseWriter {
  private final HttpServer server;
  private final DuplexChannel channel;
  private final Runnable completionListener;
  private final Runnable streamEndListener;
  private long unreservedBytes;
  private int unsentCount;
  private boolean finishing;
  private boolean streamingBody;
  private long lastProgressNanos = System.nanoTime();
  private long lastProgressWallMillis = System.currentTimeMillis();

  /**
   * {@code completionListener} runs whenever the write of a response has ended, and {@code
   * streamEndListener} when {@link #isStreamingBody} has become false.
   */
  ResponseWriter(
      HttpServer server,
      DuplexChannel channel,
      Runnable completionListener,
      Runnable streamEndListener) {
    this.streamEndListener = streamEndListener;
    this.completionListener = completionListener;
    this.server = server;
    this.channel = channel;
  }

  long getUnreservedBytes() {
    return unreservedBytes;
  }

  boolean hasUnsentResponses() {
    return unsentCount > 0;
  }

  /** Returns whether a body is incomplete, so that no other response may be sent. */
  boolean isStreamingBody() {
    return streamingBody;
  }

  /** Returns when the connection was accepted, or a response was last queued or sent. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Sends {@code response}, and then ends the output if it {@code isLast}. */
  void sendResponse(Exchange exchange, FullHttpResponse response, boolean isLast) {
    recordProgress();
    int status = response.status().code();
    if (!(exchange.getRoute() instanceof Route.Ping
        || exchange.getRoute() instanceof ReadinessEndpoint.Check)) {
      server.observer.recordResponse(
          exchange.labels, status, lastProgressNanos - exchange.startNanos);
      if (response instanceof ProblemResponse refusal && refusal.problem.isRetryable()) {
        server.observer.recordRefusal(status, refusal.problem.code(), refusal.problem.detail());
      }
    }
    int bodyBytes = response.content().readableBytes();
    String keepAlive = exchange.isKeepAliveDefault ? null : "keep-alive";
    StreamedResponse streamed =
        response instanceof StreamedResponse candidate && !exchange.isHead ? candidate : null;
    if (streamed != null) {
      streamed.retain();
    }
    ByteBuf encoded;
    try {
      encoded =
          encodeResponse(
              channel,
              exchange.responseFilter.apply(response),
              isLast ? "close" : keepAlive,
              exchange.isHead);
    } catch (OutOfMemoryError e) {
      // The client would take the next response for this one.
      channel.close();
      throw e;
    }
    if (streamed != null) {
      streamBody(encoded, streamed, isLast);
      return;
    }
    writeResponse(
        encoded,
        exchange.isAuthenticated ? reserveBody(bodyBytes) : countUnreserved(encoded),
        isLast);
  }

  /** Sends {@code response} although no request has arrived, and then ends the output. */
  void sendUnsolicitedResponse(FullHttpResponse response) {
    recordProgress();
    ByteBuf encoded = encodeResponse(channel, response, "close", /* omitsBody= */ false);
    writeResponse(encoded, countUnreserved(encoded), /* isLast= */ true);
  }

  private void streamBody(ByteBuf head, StreamedResponse response, boolean isLast) {
    streamingBody = true;
    trackWrite(
        () -> new BodyStream(channel, response.getParts(), this::recordProgress).startWriting(head),
        () -> {
          response.release();
          streamingBody = false;
          channel.eventLoop().execute(streamEndListener);
        },
        isLast);
  }

  private void writeResponse(ByteBuf encoded, Runnable releaseBody, boolean isLast) {
    trackWrite(() -> channel.writeAndFlush(encoded), releaseBody, isLast);
  }

  private void trackWrite(
      Supplier<ChannelFuture> writeStarter, Runnable releaseBody, boolean isLast) {
    unsentCount++;
    finishing |= isLast;
    writeStarter
        .get()
        .addListener(write -> {
          releaseBody.run();
          unsentCount--;
          recordProgress();
          if (!write.isSuccess()) {
            channel.close();
          } else if (finishing) {
            finishOutput();
          }
          completionListener.run();
        });
  }

  /** Returns the action that releases the bytes. */
  private Runnable countUnreserved(ByteBuf encoded) {
    int bytes = encoded.capacity();
    unreservedBytes += bytes;
    return () -> unreservedBytes -= bytes;
  }

  /** Returns the action that releases the bytes. */
  private Runnable reserveBody(int bodyBytes) {
    if (server.resultBudget.needsReservation(bodyBytes)) {
      return server.resultBudget.forceReserve(bodyBytes)::close;
    }
    return server.budget.bytes.forceReserve(bodyBytes)::close;
  }

  void sendContinue() {
    channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), "HTTP/1.1 100 Continue\r\n\r\n"));
  }

  /** Answers plain HTTP on a TLS port. Bypasses the TLS handler, which closes the channel next. */
  void sendTlsRequired() {
    FullHttpResponse response = ConnectionProblems.TLS_REQUIRED.toResponse();
    channel
        .pipeline()
        .firstContext()
        .writeAndFlush(encodeResponse(channel, response, "close", /* omitsBody= */ false));
  }

  /** Ends the output once every response is sent, and the connection if the input has ended too. */
  void finishOutput() {
    finishing = true;
    if (hasUnsentResponses()) {
      return;
    }
    if (channel.isInputShutdown()) {
      channel.close();
    } else if (channel.pipeline().first() instanceof SslHandler tls) {
      tls.closeOutbound().addListener(_ -> channel.shutdownOutput());
    } else {
      channel.shutdownOutput();
    }
  }

  /**
   * Both clocks must agree, because closing early races with a client that reuses the connection.
   */
  void closeIfStalled(long nowNanos, Duration timeout) {
    if (nowNanos - lastProgressNanos > timeout.toNanos()
        && Math.abs(System.currentTimeMillis() - lastProgressWallMillis) > timeout.toMillis()) {
      channel.close();
    }
  }

  /**
   * Closes the connection {@code timeout} after its last response. Waits longer while that response
   * is in transit or awaits the TLS handshake, because a reset would end its retransmission.
   */
  void closeAfterLinger(long nowNanos, Duration timeout) {
    if (LinuxSockets.hasUnacknowledgedFin(channel)
        || (channel.pipeline().first() instanceof SslHandler tls
            && !tls.handshakeFuture().isDone())) {
      closeIfStalled(nowNanos, HttpServer.ROUND_TRIP_TIMEOUT);
    } else if (!hasUnsentResponses()) {
      closeIfStalled(nowNanos, timeout);
    }
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
    lastProgressWallMillis = System.currentTimeMillis();
  }
}
