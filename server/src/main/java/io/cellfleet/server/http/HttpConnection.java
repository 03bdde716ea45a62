package io.cellfleet.server.http;

import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.eventloop.TlsChannels;
import io.cellfleet.server.eventloop.UnauthenticatedConnections;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The events, timeouts and memory of one HTTP/1.1 connection. Its {@link RequestPipeline} runs the
 * requests.
 *
 * <p>Invariant: the socket is always read, so that a request waits only in the pipeline, where its
 * age is known.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements Listener.RequestRefuser {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Closing a socket with unread input resets it, which can destroy the last response. */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(1);

  /** Many connection pools do not read their idle connections, and so never close them. */
  private static final Duration IDLE_LINGER_TIMEOUT = Duration.ofMillis(50);

  /**
   * Replaces {@link HttpLimits#idleTimeout} after an authorized cell request. It exceeds Envoy's
   * hour, the longest default among load balancers, so that they close first.
   */
  private static final Duration KEEP_ALIVE_TIMEOUT = Duration.ofMinutes(65);

  /** How long after its accept a connection may send its first request during a stop. */
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final HttpServer server;
  private final ConnectionGroup group;
  private final DuplexChannel channel;
  private final ResponseWriter writer;
  private final RequestPipeline pipeline;

  /** Has the rest of the connection, and its own timeouts. */
  private @Nullable EventStream stream;

  /** Whether all authenticated requests have had a scoped token. */
  private boolean isScoped = true;

  private boolean isFirstRead = true;
  private boolean isAuthenticated;
  private long decoderBytes;
  private long waitingInputBytes;
  private boolean hasResponded;
  private boolean hasServedCell;
  private Duration lingerTimeout = LINGER_TIMEOUT;

  HttpConnection(HttpServer server, ConnectionGroup group, DuplexChannel channel) {
    super(HttpObject.class);
    this.server = server;
    this.group = group;
    this.channel = channel;
    this.writer = new ResponseWriter(server, channel, this::reportMemory, this::advancePipeline);
    this.pipeline = new RequestPipeline(server, group, this, channel, writer);
  }

  private void advancePipeline() {
    pipeline.advancePipeline();
  }

  /** Returns whether further input can be dropped without decoding it. */
  boolean isDiscardingInput() {
    return !pipeline.acceptsRequests() && pipeline.getReceivingRequest() == null;
  }

  /** Notes that the client is still sending, so it has not read the last response yet. */
  void recordDiscardedInput() {
    if (server.isStopping()) {
      lingerTimeout = HttpServer.ROUND_TRIP_TIMEOUT;
    }
  }

  /** Returns whether the connection only waits for its next request. */
  boolean isIdle() {
    return pipeline.acceptsRequests()
        && pipeline.getReceivingRequest() == null
        && !pipeline.hasUnansweredRequests()
        && !writer.hasUnsentResponses();
  }

  boolean isStreaming() {
    return stream != null;
  }

  boolean isScoped() {
    return isScoped;
  }

  void startStream(EventStream newStream) {
    stream = newStream;
    newStream.start();
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  void closeChannel() {
    channel.close();
  }

  /** Notes the memory of decoded input that waits for the verification of a token. */
  void setWaitingInputBytes(long bytes) {
    waitingInputBytes = bytes;
    reportMemory();
  }

  /** Notes the memory that the decoder holds after a read. */
  void setDecoderBytes(long bytes) {
    decoderBytes = bytes;
    reportMemory();
  }

  /**
   * Refuses the next request of an idle connection in advance. A request that is in transit, for
   * however long, takes that response for its own. A new connection may still send one request.
   */
  void advanceStop(long nowNanos) {
    if (stream != null) {
      stream.endForStop();
    } else if (isIdle()) {
      if (hasResponded
          || nowNanos - writer.getLastProgressNanos() >= FIRST_REQUEST_TIMEOUT.toNanos()) {
        pipeline.stopAcceptingRequests();
        lingerTimeout = IDLE_LINGER_TIMEOUT;
        writer.sendUnsolicitedResponse(ConnectionProblems.NODE_STOPPING.toResponse());
      }
    } else if (isDiscardingInput() && !pipeline.hasUnansweredRequests()) {
      writer.closeAfterLinger(nowNanos, lingerTimeout);
    }
  }

  void checkTimeouts(long nowNanos) {
    if (stream != null) {
      return;
    }
    pipeline.expireRunningRequest(nowNanos);
    Exchange receiving = pipeline.getReceivingRequest();
    Duration transferTimeout = server.limits.transferTimeout();
    if (receiving != null && nowNanos - receiving.startNanos > transferTimeout.toNanos()) {
      pipeline.abortInput(ConnectionProblems.describeTransferTimeout(transferTimeout));
    } else if (writer.hasUnsentResponses()) {
      writer.closeIfStalled(nowNanos, transferTimeout);
    } else if (isIdle()) {
      writer.closeIfStalled(
          nowNanos, hasServedCell ? KEEP_ALIVE_TIMEOUT : server.limits.idleTimeout());
    } else if (receiving == null && !pipeline.hasUnansweredRequests()) {
      writer.closeAfterLinger(nowNanos, lingerTimeout);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request && pipeline.acceptsRequests()) {
      Exchange exchange = pipeline.addRequest(request);
      isScoped &= exchange.hasScopedToken || !exchange.isAuthenticated;
      if (exchange.isAuthenticated && !isAuthenticated) {
        admitConnection(exchange);
      }
    }
    if (message.decoderResult().isFailure()) {
      pipeline.abortInput(ConnectionProblems.describeMalformedInput(message));
      return;
    }
    if (message instanceof HttpContent chunk) {
      pipeline.appendBody(chunk, isFirstRead);
    }
    pipeline.advancePipeline();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    isFirstRead = false;
    if (!isIdle()) {
      group.trackBusyConnection(this);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      pipeline.abortInput(ConnectionProblems.INCOMPLETE_BODY);
      if (stream != null) {
        channel.close();
      } else if (!pipeline.hasUnansweredRequests()) {
        writer.finishOutput();
      }
    } else if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.cause() instanceof NotSslRecordException) {
      writer.sendTlsRequired();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      channel.eventLoop().execute(pipeline::advancePipeline);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pipeline.dropWaitingRequests();
    reportMemory();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FatalErrors.escalateIfFatal(cause);
    LOG.atLevel(TlsChannels.isTransportFailure(cause) ? Level.DEBUG : Level.WARN)
        .setCause(TlsChannels.redactInput(cause))
        .log("Closing the HTTP connection from {}", channel.remoteAddress());
    channel.close();
  }

  /** Exempts this connection from the limits on unauthenticated ones, or refuses {@code first}. */
  private void admitConnection(Exchange first) {
    if (group.tryAdmitConnection(this)) {
      group.unauthenticatedBudget.setBytes(this, 0);
      isAuthenticated = true;
      UnauthenticatedConnections.markAuthenticated(channel);
    } else {
      pipeline.stopAcceptingRequests();
      first.refuse(ConnectionProblems.TOO_MANY_CONNECTIONS);
    }
  }

  void reportMemory() {
    long bytes =
        decoderBytes
            + waitingInputBytes
            + writer.getUnreservedBytes()
            + pipeline.countUnreservedBytes();
    (isAuthenticated ? group.authenticatedBudget : group.unauthenticatedBudget)
        .setBytes(this, isClosed() ? 0 : bytes);
  }

  /** Notes that a request has been passed to the event loop. */
  void recordDispatch() {
    if (!isAuthenticated) {
      UnauthenticatedConnections.markRequestDispatched(channel);
    }
  }

  /** Notes that {@code response} is about to be sent. */
  void recordResponse(Exchange exchange, FullHttpResponse response) {
    // A node that has no peer left to forward to gains nothing by waiting for more requests.
    if (exchange.isCellRequest()
        && !response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      server.recordTraffic(/* isReusedConnection= */ hasResponded);
      hasServedCell = true;
    }
    hasResponded = true;
    if (isAuthenticated) {
      group.recordActivity(this);
    }
  }
}
