package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/**
 * One request, from its headers until its response.
 *
 * <p>Invariant: every body byte that it holds is counted in the {@link RequestBudget}. A refused
 * request holds nothing, and the rest of its body is discarded.
 *
 * <p>Not thread-safe. The connection's I/O loop owns each instance.
 */
final class Exchange {
  final long startNanos = System.nanoTime();
  final HttpMethod method;
  final HttpVersion version;
  final RequestLabels labels;
  boolean awaitsContinue;
  boolean dispatched;
  boolean awaitsPacer;

  /** When the end of the body reached the socket, which may be long before it was read. */
  long receivedNanos;

  private final HttpLimits limits;
  private final RequestBudget budget;
  private final int uriBytes;
  private Route route;
  private ByteString body = ByteString.EMPTY;
  private int acquiredRequests;
  private long acquiredBytes;

  Exchange(HttpRequest request, Route route, HttpLimits limits, RequestBudget budget) {
    this.method = request.method();
    this.version = request.protocolVersion();
    this.labels = RequestLabels.forRequest(method, route);
    this.awaitsContinue = HttpUtil.is100ContinueExpected(request);
    this.uriBytes = request.uri().length();
    this.route = route;
    this.limits = limits;
    this.budget = budget;
    if (route instanceof Route.Handler) {
      reserveBudget(HttpUtil.getContentLength(request, 0L));
    }
  }

  Route getRoute() {
    return route;
  }

  boolean isCellRequest() {
    return route instanceof Route.MethodCall;
  }

  ByteString getBody() {
    return body;
  }

  void appendBody(ByteBuf chunk) {
    if (chunk.isReadable()
        && route instanceof Route.Handler
        && reserveBudget((long) body.size() + chunk.readableBytes())) {
      body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    }
  }

  void refuse(Problem problem) {
    route = problem;
    body = ByteString.EMPTY;
    releaseBudget();
  }

  /** Idempotent. */
  void releaseBudget() {
    budget.release(acquiredRequests, acquiredBytes);
    acquiredRequests = 0;
    acquiredBytes = 0;
  }

  /** Extends the reservation to a body of {@code bodyBytes}, or refuses the request. */
  private boolean reserveBudget(long bodyBytes) {
    if (bodyBytes > limits.maxBodyBytes()) {
      refuse(
          new Problem(
              HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
              "body_too_large",
              "The request body has at least %d bytes; the limit is %d"
                  .formatted(bodyBytes, limits.maxBodyBytes())));
      return false;
    }
    long missingBytes = uriBytes + bodyBytes - acquiredBytes;
    if (missingBytes > 0) {
      if (!budget.tryAcquire(1 - acquiredRequests, missingBytes)) {
        refuse(budget.describeOverload());
        return false;
      }
      acquiredRequests = 1;
      acquiredBytes += missingBytes;
    }
    return true;
  }
}
