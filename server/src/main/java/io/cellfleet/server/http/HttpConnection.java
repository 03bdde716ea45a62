package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.eventloop.TlsChannels;
import io.cellfleet.server.eventloop.UnauthenticatedConnections;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The requests of one HTTP/1.1 connection, from their arrival until their responses are queued.
 *
 * <p>Invariant: requests run one at a time and are answered in order of arrival, and none runs
 * after a response with {@code Connection: close}. The socket is always read, so that a request
 * waits only here, where its age is known.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements Listener.RequestRefuser {
  static final int MAX_PIPELINE_DEPTH = 256;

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
  private final Queue<Exchange> unanswered = new ArrayDeque<>(2);

  /** The request whose body is incomplete. If it was refused, it may be answered already. */
  private @Nullable Exchange receiving;

  private boolean acceptsRequests = true;
  private boolean isFirstRead = true;
  private boolean isAuthenticated;
  private long decoderBytes;
  private boolean hasResponded;
  private boolean hasServedCell;
  private Duration lingerTimeout = LINGER_TIMEOUT;

  HttpConnection(HttpServer server, ConnectionGroup group, DuplexChannel channel) {
    super(HttpObject.class);
    this.server = server;
    this.group = group;
    this.channel = channel;
    this.writer = new ResponseWriter(server, channel, this::reportMemory);
  }

  /** Returns whether further input can be dropped without decoding it. */
  boolean isDiscardingInput() {
    return !acceptsRequests && receiving == null;
  }

  /** Notes that the client is still sending, so it has not read the last response yet. */
  void recordDiscardedInput() {
    if (server.isStopping()) {
      lingerTimeout = HttpServer.ROUND_TRIP_TIMEOUT;
    }
  }

  /** Returns whether the connection only waits for its next request. */
  boolean isIdle() {
    return acceptsRequests
        && receiving == null
        && unanswered.isEmpty()
        && !writer.hasUnsentResponses();
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  void closeChannel() {
    channel.close();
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
    if (isIdle()) {
      if (hasResponded
          || nowNanos - writer.getLastProgressNanos() >= FIRST_REQUEST_TIMEOUT.toNanos()) {
        acceptsRequests = false;
        lingerTimeout = IDLE_LINGER_TIMEOUT;
        writer.sendUnsolicitedResponse(ConnectionProblems.NODE_STOPPING.toResponse());
      }
    } else if (isDiscardingInput() && unanswered.isEmpty()) {
      writer.closeAfterLinger(nowNanos, lingerTimeout);
    }
  }

  void checkTimeouts(long nowNanos) {
    expireRunningRequest(nowNanos);
    Duration transferTimeout = server.limits.transferTimeout();
    if (receiving != null && nowNanos - receiving.startNanos > transferTimeout.toNanos()) {
      abortInput(ConnectionProblems.describeTransferTimeout(transferTimeout));
    } else if (writer.hasUnsentResponses()) {
      writer.closeIfStalled(nowNanos, transferTimeout);
    } else if (isIdle()) {
      writer.closeIfStalled(
          nowNanos, hasServedCell ? KEEP_ALIVE_TIMEOUT : server.limits.idleTimeout());
    } else if (receiving == null && unanswered.isEmpty()) {
      writer.closeAfterLinger(nowNanos, lingerTimeout);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request && acceptsRequests) {
      receiving = new Exchange(request, findRoute(request), server.limits, server.budget);
      unanswered.add(receiving);
      acceptsRequests = HttpUtil.isKeepAlive(request) && unanswered.size() < MAX_PIPELINE_DEPTH;
      if (receiving.isAuthenticated && !isAuthenticated) {
        admitConnection(receiving);
      }
    }
    if (message.decoderResult().isFailure()) {
      abortInput(ConnectionProblems.describeMalformedInput(message));
      return;
    }
    if (message instanceof HttpContent chunk && receiving != null) {
      receiving.appendBody(chunk.content());
      if (chunk instanceof LastHttpContent) {
        receiving.finishBody();
        if (receiving.getRoute() instanceof Route.Handler) {
          receiving.receivedNanos = group.estimateArrivalNanos(channel, isFirstRead);
        }
        receiving.awaitsContinue = false;
        receiving = null;
      }
    }
    advancePipeline();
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
      abortInput(ConnectionProblems.INCOMPLETE_BODY);
      if (unanswered.isEmpty()) {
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
      channel.eventLoop().execute(this::advancePipeline);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    dropWaitingRequests();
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
      acceptsRequests = false;
      first.refuse(ConnectionProblems.TOO_MANY_CONNECTIONS);
    }
  }

  private void reportMemory() {
    long bytes = decoderBytes + writer.getUnreservedBytes();
    for (Exchange exchange : unanswered) {
      bytes += exchange.getUnreservedBytes();
    }
    (isAuthenticated ? group.authenticatedBudget : group.unauthenticatedBudget)
        .setBytes(this, isClosed() ? 0 : bytes);
  }

  private Route findRoute(HttpRequest request) {
    if (!request.decoderResult().isSuccess()) {
      return ConnectionProblems.describeMalformedInput(request);
    }
    if (request.protocolVersion().equals(HttpVersion.HTTP_1_1) && !hasOneHost(request)) {
      return ConnectionProblems.INVALID_HOST;
    }
    return server.findRoute(request);
  }

  private static boolean hasOneHost(HttpRequest request) {
    var hosts = request.headers().valueCharSequenceIterator(HttpHeaderNames.HOST);
    return Iterators.size(hosts) == 1;
  }

  /** Reads no more, and refuses the incomplete request, if any, with {@code problem}. */
  private void abortInput(Problem problem) {
    acceptsRequests = false;
    if (receiving != null) {
      receiving.refuse(problem);
      receiving = null;
    }
    advancePipeline();
  }

  private void advancePipeline() {
    while (channel.isWritable() && !unanswered.isEmpty() && !unanswered.element().dispatched) {
      Exchange exchange = unanswered.element();
      switch (exchange.getRoute()) {
        case Problem problem when isOverloadRefusal(problem.status()) ->
            paceRefusal(exchange, problem.toResponse());
        case Problem problem -> sendResponse(exchange, problem.toResponse());

        case Route.Ping(String json) ->
            sendResponse(
                exchange,
                Responses.createJson(HttpResponseStatus.OK, Unpooled.copiedBuffer(json, UTF_8)));
        case ProblemResponse response -> sendResponse(exchange, response.retain());
        case Route.Handler _ when exchange.equals(receiving) -> {
          sendContinueIfAwaited(exchange);
          return;
        }
        case Route.Handler handler -> dispatchRequest(exchange, handler);
      }
    }
  }

  private void sendContinueIfAwaited(Exchange exchange) {
    if (exchange.awaitsContinue) {
      exchange.awaitsContinue = false;
      writer.sendContinue();
    }
  }

  private void dispatchRequest(Exchange exchange, Route.Handler handler) {
    long waitedNanos = System.nanoTime() - exchange.receivedNanos;
    if (waitedNanos > server.limits.pipelineTimeout().toNanos()) {
      exchange.refuse(ConnectionProblems.describePipelineTimeout(waitedNanos));
      return;
    }
    Call call = handler.prepareCall(exchange.getBody());
    exchange.dispatched = true;
    if (!isAuthenticated) {
      UnauthenticatedConnections.markRequestDispatched(channel);
    }
    new DispatchedCall(
            server,
            channel,
            call,
            exchange.receivedNanos,
            group.responseExecutor,
            response -> {
              if (isOverloadRefusal(response.status())) {
                paceRefusal(exchange, response);
              } else {
                finishRequest(exchange, response);
              }
            })
        .submitToEventLoop();
  }

  private static boolean isOverloadRefusal(HttpResponseStatus status) {
    return status.equals(HttpResponseStatus.TOO_MANY_REQUESTS);
  }

  private void paceRefusal(Exchange exchange, FullHttpResponse response) {
    exchange.dispatched = true;
    exchange.awaitsPacer = true;
    exchange.releaseBudget();
    group.refusalPacer.submitRefusal(() -> finishRequest(exchange, response));
  }

  private void finishRequest(Exchange exchange, FullHttpResponse response) {
    if (!exchange.equals(unanswered.peek())) {
      response.release(); // The request has expired.
      return;
    }
    if (response instanceof ProblemResponse refusal
        && refusal.problem.equals(ConnectionProblems.CLOCK_STEP)) {
      acceptsRequests = false;
      if (!channel.isOpen()) {
        // The request was dropped with its connection, so no refusal is counted.
        unanswered.remove().releaseBudget();
        return;
      }
    }
    sendResponse(exchange, response);
    if (!unanswered.isEmpty()) {
      // In a later task, because the core is not reentrant.
      channel.eventLoop().execute(this::advancePipeline);
    }
  }

  /** Keeps the deadline even if the event loop is too busy to apply the core's timeout. */
  private void expireRunningRequest(long nowNanos) {
    Exchange running = unanswered.peek();
    if (running == null || !running.dispatched || running.awaitsPacer) {
      return;
    }
    long ageNanos = nowNanos - running.receivedNanos;
    if (ageNanos > server.limits.responseTimeout().toNanos()) {
      sendResponse(running, ConnectionProblems.describeResponseTimeout(ageNanos).toResponse());
      advancePipeline();
    }
  }

  private void sendResponse(Exchange exchange, FullHttpResponse response) {
    unanswered.remove();
    exchange.releaseBudget();
    if (exchange.awaitsContinue) {
      // The client may or may not send the body now, so the next request's start is unknown.
      dropWaitingRequests();
    }
    if (server.isStopping()) {
      acceptsRequests = false;
    }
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
    writer.sendResponse(exchange, response, /* isLast= */ !acceptsRequests && unanswered.isEmpty());
    reportMemory();
  }

  private void dropWaitingRequests() {
    acceptsRequests = false;
    receiving = null;
    // A dispatched request stays in the budget until the node has finished it.
    unanswered.stream().filter(exchange -> !exchange.dispatched).forEach(Exchange::releaseBudget);
    unanswered.removeIf(exchange -> !exchange.dispatched);
  }
}
