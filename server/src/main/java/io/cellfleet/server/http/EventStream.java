package io.cellfleet.server.http;

import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.LinuxSockets;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The response to a subscription, which lasts as long as its connection.
 *
 * <p>Invariant: at most one result is being written, and at most one waits. A newer result replaces
 * the waiting one, so a slow reader skips results and holds a bounded amount of memory.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance, except for its {@code NodeSide}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class EventStream {
  /** Below the read timeouts of proxies, and lets both sides notice a dead connection. */
  private static final Duration COMMENT_INTERVAL = Duration.ofSeconds(15);

  /** An event in the socket's buffer cannot be skipped, and its memory is in no budget. */
  private static final int MAX_UNSENT_SOCKET_BYTES = 4 << 10;

  private final HttpServer server;
  private final Channel channel;
  private final Executor ioExecutor;
  private final EventStreamRoute route;
  private final LoopStreams loopStreams;
  private final UnaryOperator<FullHttpResponse> responseFilter;
  private final RequestLabels labels;
  private final long startNanos;
  private final long receivedNanos;
  private final NodeSide nodeSide = new NodeSide();

  private @Nullable SharedEvent waitingEvent;
  private boolean hasSentHead;
  private boolean isQueued;
  private boolean isWriting;
  private boolean hasEnded;
  private long lastWriteNanos = System.nanoTime();

  /** {@code ioExecutor} runs tasks of the event loop on the channel's I/O loop. */
  EventStream(
      HttpServer server,
      Channel channel,
      Executor ioExecutor,
      EventStreamRoute route,
      Exchange exchange) {
    this.server = server;
    this.channel = channel;
    this.ioExecutor = ioExecutor;
    this.route = route;
    this.loopStreams = route.streams().getLoopStreams(channel.eventLoop());
    this.responseFilter = exchange.responseFilter;
    this.labels = exchange.labels;
    this.startNanos = exchange.startNanos;
    this.receivedNanos = exchange.receivedNanos;
  }

  /** Starts a stream that {@link EventStreams#acquireStream} has counted. */
  void start() {
    EventStreams streams = route.streams();
    MemoryPool.Reservation reservation = streams.memory.forceReserve(EventStreams.STREAM_BYTES);
    loopStreams.streams.add(this);
    channel
        .closeFuture()
        .addListener(_ -> {
          hasEnded = true;
          replaceWaitingEvent(null);
          loopStreams.removeStream(this);
          reservation.close();
          streams.releaseStream();
          if (!server.loop.getNettyLoop().isShuttingDown()) {
            // In a later task, because the core is not reentrant.
            server.loop.execute(nodeSide::cancelSubscription);
          }
        });
    LinuxSockets.limitUnsentBytes(channel, MAX_UNSENT_SOCKET_BYTES);
    server.admissionQueue.submitRequest(
        AdmissionQueue.Source.CLIENT, route.query().tenantHash(), nodeSide);
  }

  void checkTimeouts(long nowNanos) {
    long silenceNanos = nowNanos - lastWriteNanos;
    if (isWriting || hasEnded) {
      if (silenceNanos > server.limits.transferTimeout().toNanos()) {
        channel.close();
      }
    } else if (hasSentHead && silenceNanos >= COMMENT_INTERVAL.toNanos()) {
      writeEvent(EventEncoder.encodeComment(), () -> {});
    }
    endIfUnauthorized();
  }

  /** Closes the connection without waiting for a slow reader, which must not delay the stop. */
  void endForStop() {
    endStream(ConnectionProblems.NODE_STOPPING);
    if (channel.isOpen()) {
      // Bypasses a TLS handler, which would wait until it has sent its close_notify.
      channel.pipeline().firstContext().close();
    }
  }

  private void endIfUnauthorized() {
    if (route.authorization() != null && !hasEnded) {
      route.authorization().findProblem().ifPresent(this::endStream);
    }
  }

  private void sendResult(CellReply result) {
    if (!hasEnded) {
      replaceWaitingEvent(loopStreams.encodeResult(result, channel.alloc()));
      queueIfWritable();
    }
  }

  private void queueIfWritable() {
    if (waitingEvent != null && !isWriting && !isQueued) {
      isQueued = true;
      loopStreams.queueWrite(this);
    }
  }

  private void replaceWaitingEvent(@Nullable SharedEvent event) {
    if (waitingEvent != null) {
      waitingEvent.release();
    }
    waitingEvent = event;
  }

  /** Called once for each {@link LoopStreams#queueWrite}. */
  void writeWaitingEvent() {
    isQueued = false;
    endIfUnauthorized();
    SharedEvent event = waitingEvent;
    if (event != null && !isWriting) {
      ByteBuf output = event.createView();
      if (!hasSentHead) {
        hasSentHead = true;
        channel.write(encodeResponse(EventEncoder.createHead()));
        output = Unpooled.wrappedBuffer(output, EventEncoder.encodeDefaultRetry());
      }
      waitingEvent = null;
      writeEvent(output, event::release);
    }
  }

  private void writeEvent(ByteBuf event, Runnable completionListener) {
    int bytes = event.readableBytes();
    isWriting = true;
    lastWriteNanos = System.nanoTime();
    ChannelFuture write = channel.writeAndFlush(event);
    if (!write.isDone()) {
      limitUnsentMemory(write, bytes);
    }
    write.addListener(_ -> {
      completionListener.run();
      isWriting = false;
      if (write.isSuccess()) {
        queueIfWritable();
      } else {
        channel.close();
      }
    });
  }

  /** Disconnects a reader whose socket is full if the memory for events is exhausted. */
  private void limitUnsentMemory(ChannelFuture write, int bytes) {
    MemoryPool memory = route.streams().memory;
    if (channel.pipeline().first() instanceof SslHandler) {
      // The encrypted copy is not shared.
      MemoryPool.Reservation reservation = memory.forceReserve(bytes);
      write.addListener(_ -> reservation.close());
    }
    if (memory.getAvailableBytes() < 0) {
      channel.close();
    }
  }

  private void endStream(Problem problem) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    replaceWaitingEvent(null);
    if (!isWriting) {
      lastWriteNanos = System.nanoTime();
    }
    ByteBuf output =
        hasSentHead
            ? EventEncoder.encodeEnd(
                route.authorization() == null ? problem : problem.withoutInternalDetail())
            : encodeResponse(problem.toResponse());
    channel.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
  }

  private ByteBuf encodeResponse(FullHttpResponse response) {
    server.observer.recordResponse(
        labels, response.status().code(), System.nanoTime() - startNanos);
    return ResponseEncoder.encodeResponse(
        channel, responseFilter.apply(response), "close", /* omitsBody= */ false);
  }

  /** The part of the stream that the node's event loop owns. */
  private final class NodeSide implements AdmissionQueue.Request, Subscriber {
    private Subscription subscription = Subscription.ENDED;

    @Override
    public void start(OverloadShedder.Permit permit) {
      permit.release(); // A stream has no end that a waiting request could expect.
      if (channel.isOpen()) {
        subscription =
            route.streams().node.subscribe(route.query(), System.nanoTime() - receivedNanos, this);
      }
    }

    @Override
    public void refuse() {
      ioExecutor.execute(() -> endStream(ConnectionProblems.OVERLOADED));
    }

    @Override
    public void acceptResult(CellReply result) {
      ioExecutor.execute(() -> sendResult(result));
    }

    @Override
    public void acceptFailure(CellError error) {
      ioExecutor.execute(() -> endStream(Problem.fromCellError(error)));
    }

    void cancelSubscription() {
      subscription.cancel();
    }
  }
}
