package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one HTTP/1.1 connection, from their arrival until their responses are queued.
 *
 * <p>Invariant: requests run one at a time and are answered in order of arrival, and none runs
 * after a response with {@code Connection: close}.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance.
 */
final class RequestPipeline {
  static final int MAX_DEPTH = 256;

  private final HttpServer server;
  private final ConnectionGroup group;
  private final HttpConnection connection;
  private final DuplexChannel channel;
  private final ResponseWriter writer;
  private final Queue<Exchange> unanswered = new ArrayDeque<>(2);
  private final long acceptNanos = System.nanoTime();

  /** The request whose body is incomplete. If it was refused, it may be answered already. */
  private @Nullable Exchange receiving;

  private boolean acceptsRequests = true;

  RequestPipeline(
      HttpServer server,
      ConnectionGroup group,
      HttpConnection connection,
      DuplexChannel channel,
      ResponseWriter writer) {
    this.server = server;
    this.group = group;
    this.connection = connection;
    this.channel = channel;
    this.writer = writer;
  }

  boolean acceptsRequests() {
    return acceptsRequests;
  }

  void stopAcceptingRequests() {
    acceptsRequests = false;
  }

  /** Returns the request whose body is incomplete, if any. */
  @Nullable Exchange getReceivingRequest() {
    return receiving;
  }

  boolean hasUnansweredRequests() {
    return !unanswered.isEmpty();
  }

  /** Returns the memory that the requests hold outside the {@link RequestBudget}. */
  long countUnreservedBytes() {
    long bytes = 0;
    for (Exchange exchange : unanswered) {
      bytes += exchange.getUnreservedBytes();
    }
    return bytes;
  }

  /** Appends {@code request}, whose body follows. */
  Exchange addRequest(HttpRequest request) {
    receiving = new Exchange(request, findRoute(request), server.limits, server.budget);
    unanswered.add(receiving);
    acceptsRequests = HttpUtil.isKeepAlive(request) && unanswered.size() < MAX_DEPTH;
    return receiving;
  }

  /** {@code isFirstRead} is whether {@code chunk} came with the first read of the socket. */
  void appendBody(HttpContent chunk, boolean isFirstRead) {
    if (receiving == null) {
      return;
    }
    receiving.appendBody(chunk.content());
    if (chunk instanceof LastHttpContent) {
      receiving.finishBody();
      if (receiving.getRoute() instanceof Route.Handler
          || receiving.getRoute() instanceof EventStreamRoute) {
        receiving.receivedNanos = group.estimateArrivalNanos(channel, isFirstRead);
      }
      receiving.awaitsContinue = false;
      receiving = null;
    }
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
  void abortInput(Problem problem) {
    acceptsRequests = false;
    if (receiving != null) {
      receiving.refuse(problem);
      receiving = null;
    }
    advancePipeline();
  }

  void advancePipeline() {
    while (channel.isWritable()
        && !writer.isStreamingBody()
        && !unanswered.isEmpty()
        && !unanswered.element().dispatched) {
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
        case Route.Filtered _ ->
            throw new IllegalStateException("Exchange unwraps a filtered route");
        case Route.Handler _, EventStreamRoute _ when exchange.equals(receiving) -> {
          sendContinueIfAwaited(exchange);
          return;
        }
        case Route.Handler handler -> dispatchRequest(exchange, handler);
        case EventStreamRoute route -> startStream(exchange, route);
      }
    }
  }

  /** Gives the connection to a stream, or refuses {@code exchange}. Later requests are dropped. */
  private void startStream(Exchange exchange, EventStreamRoute route) {
    Optional<Problem> refusal;
    if (!exchange.getBody().isEmpty()) {
      refusal = Optional.of(MethodRouter.QUERY_WITH_BODY);
    } else if (server.isStopping()) {
      refusal = Optional.of(ConnectionProblems.NODE_STOPPING);
    } else if (server.admissionQueue.isFull(route.query().tenantHash(), exchange.isRetry)) {
      refusal = Optional.of(ConnectionProblems.OVERLOADED);
    } else {
      refusal =
          route.streams().acquireStream(server.limits.connections().maxAuthenticated().getAsInt());
    }
    if (refusal.isPresent()) {
      exchange.refuse(refusal.get());
      return;
    }
    Runnable permitReleaser = exchange.takePermit();
    var _ = channel.closeFuture().addListener(_ -> permitReleaser.run());
    dropWaitingRequests();
    connection.startStream(
        new EventStream(server, channel, group.responseExecutor, route, exchange));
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
    connection.recordDispatch();
    new DispatchedCall(
            server,
            channel,
            call,
            exchange.receivedNanos,
            exchange.isRetry,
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
  void expireRunningRequest(long nowNanos) {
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
    if (server.shouldEndConnection(acceptNanos)) {
      acceptsRequests = false;
    }
    connection.recordResponse(exchange, response);
    writer.sendResponse(exchange, response, /* isLast= */ !acceptsRequests && unanswered.isEmpty());
    connection.reportMemory();
  }

  void dropWaitingRequests() {
    acceptsRequests = false;
    receiving = null;
    // A dispatched request stays in the budget until the node has finished it.
    unanswered.stream().filter(exchange -> !exchange.dispatched).forEach(Exchange::releaseBudget);
    unanswered.removeIf(exchange -> !exchange.dispatched);
  }
}
