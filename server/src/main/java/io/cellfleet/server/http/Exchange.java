package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its headers until its response.
 *
 * <p>Invariant: every body byte that it holds is counted in the {@link RequestBudget}, and none
 * that has only been announced. A refused or public request holds nothing of that budget, and the
 * rest of its body is discarded.
 *
 * <p>Not thread-safe. The connection's I/O loop owns each instance.
 */
final class Exchange {
  /** The objects that represent a request, without its text. */
  private static final int OVERHEAD_BYTES = 256;

  /** Marks a later attempt of a call, which an overloaded node refuses before first attempts. */
  private static final AsciiString CELL_RETRY = AsciiString.cached("Cell-Retry");

  private static final int DECODED_CHUNK_BYTES = 64 << 10;

  final long startNanos = System.nanoTime();
  final boolean isHead;
  final boolean isKeepAliveDefault;
  final boolean isAuthenticated;
  final boolean isRetry;
  final boolean hasScopedToken;
  final UnaryOperator<FullHttpResponse> responseFilter;
  final RequestLabels labels;
  boolean awaitsContinue;
  boolean dispatched;
  boolean awaitsPacer;

  /** When the end of the body reached the socket, which may be long before it was read. */
  long receivedNanos;

  private final HttpLimits limits;
  private final RequestBudget budget;
  private final MemoryPool.Reservation reservation;
  private final int uriBytes;
  private final List<String> contentEncodings;
  private Route route;
  private @Nullable Runnable permitReleaser;
  private ByteString body = ByteString.EMPTY;

  /** Whether it holds one of the budget's request permits. */
  private boolean counted;

  Exchange(HttpRequest request, Route outerRoute, HttpLimits limits, RequestBudget budget) {
    if (outerRoute instanceof Route.Filtered filtered) {
      this.route = filtered.route();
      this.responseFilter = filtered.responseFilter();
      this.permitReleaser = filtered.permitReleaser();
    } else {
      this.route = outerRoute;
      this.responseFilter = UnaryOperator.identity();
    }
    this.hasScopedToken = permitReleaser != null;
    this.isHead = request.method().equals(HttpMethod.HEAD);
    this.isKeepAliveDefault = request.protocolVersion().isKeepAliveDefault();
    this.isAuthenticated = route.isAuthenticated();
    this.isRetry = request.headers().contains(CELL_RETRY);
    this.labels = RequestLabels.forRequest(request.method(), route);
    this.awaitsContinue = HttpUtil.is100ContinueExpected(request);
    this.uriBytes = request.uri().length();
    this.contentEncodings =
        route.isAuthenticated() ? ContentEncoding.listEncodings(request) : List.of();
    this.limits = limits;
    this.budget = budget;
    this.reservation = budget.bytes.openReservation();
    if (needsBody()) {
      reserveBudget(0, HttpUtil.getContentLength(request, 0L));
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

  /** Returns the memory that it holds outside the {@link RequestBudget}. */
  long getUnreservedBytes() {
    if (route instanceof Problem problem) {
      return OVERHEAD_BYTES + (long) Character.BYTES * problem.detail().length();
    }
    return counted ? 0 : OVERHEAD_BYTES;
  }

  void appendBody(ByteBuf chunk) {
    long bodyBytes = (long) body.size() + chunk.readableBytes();
    if (chunk.isReadable() && needsBody() && reserveBudget(bodyBytes, bodyBytes)) {
      body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    }
  }

  /** Decodes the complete body. The limit and the budget apply to its decoded size too. */
  void finishBody() {
    if (contentEncodings.isEmpty() || body.isEmpty()) {
      return;
    }
    if (!ContentEncoding.isGzip(contentEncodings)) {
      refuse(ContentEncoding.describeUnsupported(contentEncodings));
      return;
    }
    try (InputStream input = ContentEncoding.openGzip(body)) {
      body = ByteString.EMPTY;
      byte[] chunk;
      do {
        chunk = input.readNBytes(DECODED_CHUNK_BYTES);
        long bodyBytes = (long) body.size() + chunk.length;
        if (!reserveBudget(bodyBytes, bodyBytes)) {
          return;
        }
        body = body.concat(UnsafeByteOperations.unsafeWrap(chunk));
      } while (chunk.length > 0);
    } catch (IOException failure) {
      refuse(ContentEncoding.describeInvalidGzip(failure));
    }
  }

  void refuse(Problem problem) {
    route = problem;
    body = ByteString.EMPTY;
    releaseBudget();
  }

  /** Returns the action that releases the permit of the token's subject, if it has not run. */
  Runnable takePermit() {
    Runnable releaser = permitReleaser;
    permitReleaser = null;
    return releaser == null ? () -> {} : releaser;
  }

  /** Idempotent. */
  void releaseBudget() {
    takePermit().run();
    reservation.close();
    if (counted) {
      counted = false;
      budget.requests.release();
    }
  }

  private boolean needsBody() {
    return route.isAuthenticated();
  }

  /**
   * Extends the reservation to a body of {@code receivedBytes}. Refuses the request instead if
   * {@code expectedBytes} would not fit now.
   */
  private boolean reserveBudget(long receivedBytes, long expectedBytes) {
    if (expectedBytes > limits.maxBodyBytes()) {
      refuse(
          new Problem(
              HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
              "body_too_large",
              "The request body has at least %d bytes; the limit is %d"
                  .formatted(expectedBytes, limits.maxBodyBytes())));
      return false;
    }
    counted = counted || budget.requests.tryAcquire();
    if (!counted
        || (expectedBytes > receivedBytes && !budget.hasCapacityFor(0, uriBytes + expectedBytes))
        || !reservation.growOrClose(uriBytes + receivedBytes, /* minAvailableBytes= */ 0)) {
      refuse(budget.describeOverload());
      return false;
    }
    return true;
  }
}
