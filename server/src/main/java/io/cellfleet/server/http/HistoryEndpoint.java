package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.operations.history.HistoryException;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.executor.codec.PercentEncoding;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The change feed of the cell API, and the history's status in the admin API.
 *
 * <p>Routes are found on any thread. They run on the node's event loop, which owns the count.
 */
final class HistoryEndpoint {
  static final String FEED_PATH = "/v1/changes";
  static final String STATUS_PATH = "/v1/history";

  /** Each holds a page and the chunks that it is reading. */
  private static final int MAX_CONCURRENT_READS = 4;

  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  /** Below the listener's timeout. The read goes on, and keeps its share of the limit. */
  private static final Duration PAGE_TIMEOUT = RequestDeadline.RESPONSE_TIMEOUT.minusSeconds(1);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(30);

  /** A page with more JSON is encoded twice: for its length, and again while it is sent. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private static final Set<String> PARAMETER_NAMES =
      Set.of("cursor", "start", "type", "idPrefix", "wait");

  private static final Problem TOO_MANY_READS =
      new Problem(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "too_many_feeds",
          "This node already serves %d requests for the change feed"
              .formatted(MAX_CONCURRENT_READS));
  private static final Problem NO_MEMORY =
      new Problem(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "too_many_feeds",
          "The page does not fit beside the large responses that this node is still sending");
  private static final Problem STORE_TIMEOUT =
      new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "history_unavailable",
          "This node cannot read the history from the bucket in time");
  private static final Problem PAGE_PENDING =
      new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "history_unavailable",
          "This node is still reading the page from the bucket; repeat the request to get it");

  private final Node node;
  private final Scheduler scheduler;
  private final ResultBudget resultBudget;
  private final PendingPages pendingPages;
  private int readCount;

  HistoryEndpoint(Node node, Scheduler scheduler, ResultBudget resultBudget) {
    this.node = node;
    this.scheduler = scheduler;
    this.resultBudget = resultBudget;
    this.pendingPages = new PendingPages(scheduler);
  }

  Route findFeedRoute(String query) {
    FeedPosition position;
    Duration maxWait;
    try {
      Map<String, String> parameters = parseQuery(query);
      maxWait =
          Optional.ofNullable(parameters.remove("wait"))
              .map(HistoryEndpoint::parseWait)
              .orElse(MAX_WAIT);
      position = parsePosition(parameters);
    } catch (IllegalArgumentException failure) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST, "invalid_argument", String.valueOf(failure.getMessage()));
    }
    return (Route.Endpoint)
        _ ->
            serveRead(
                node,
                feed -> awaitPage(position, () -> readPage(feed, position, maxWait), PAGE_TIMEOUT));
  }

  static CompletableFuture<FullHttpResponse> describeHistory(Node node) {
    return serveRead(
        node,
        feed ->
            feed.scope()
                .limitWait(
                    feed.readStatus()
                        .thenApply(HistoryEndpoint::encodeStatus)
                        .exceptionally(HistoryEndpoint::describeFailure)
                        .thenApply(Optional::of),
                    STATUS_TIMEOUT,
                    Optional.<FullHttpResponse>empty())
                .thenApply(response -> response.orElseGet(STORE_TIMEOUT::toResponse)));
  }

  private static FullHttpResponse encodeStatus(HistoryStatus status) {
    return createJson(
        HistoryJson.describeStatus(status).toString().getBytes(StandardCharsets.UTF_8));
  }

  private static Map<String, String> parseQuery(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(query)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(parameter);
      checkArgument(
          parts.size() == 2
              && PARAMETER_NAMES.contains(parts.getFirst())
              && parameters.put(parts.getFirst(), PercentEncoding.decodeParameter(parts.getLast()))
                  == null,
          "The query has '%s', expected cursor, start, type, idPrefix or wait, once each",
          parameter);
    }
    return parameters;
  }

  private static Duration parseWait(String text) {
    Long seconds = Longs.tryParse(text);
    checkArgument(
        seconds != null && seconds >= 0 && seconds <= MAX_WAIT.toSeconds(),
        "The wait is '%s', expected whole seconds from 0 to %s",
        text,
        MAX_WAIT.toSeconds());
    return Duration.ofSeconds(seconds);
  }

  private static FeedPosition parsePosition(Map<String, String> parameters) {
    String cursor = parameters.get("cursor");
    if (cursor != null) {
      checkArgument(
          parameters.size() == 1,
          "The cursor holds its filter, so it takes no other parameter than wait");
      return new FeedPosition.Cursor(cursor);
    }
    String type = parameters.getOrDefault("type", "");
    checkArgument(
        type.isEmpty() || Names.isValidName(type),
        "The type is '%s', expected a cell type's name",
        type);
    String idPrefix = parameters.getOrDefault("idPrefix", "");
    if (!idPrefix.isEmpty()) {
      Names.checkId("idPrefix", idPrefix);
    }
    return switch (parameters.getOrDefault("start", "")) {
      case "snapshot" -> new FeedPosition.Snapshot(type, idPrefix);
      case "now" -> new FeedPosition.Now(type, idPrefix);
      default ->
          throw new IllegalArgumentException(
              "The query needs start=snapshot, start=now or a cursor");
    };
  }

  /** Continues an earlier request's read of {@code position}, or else starts {@code read}. */
  CompletableFuture<FullHttpResponse> awaitPage(
      FeedPosition position, Supplier<CompletableFuture<FullHttpResponse>> read, Duration timeout) {
    CompletableFuture<FullHttpResponse> page = pendingPages.takePage(position).orElseGet(read);
    CompletableFuture<FullHttpResponse> response = page.copy();
    Scheduler.Timer timer =
        scheduler.schedule(
            timeout,
            () -> {
              pendingPages.addPage(position, page);
              response.complete(PAGE_PENDING.toResponse());
            });
    return response.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<FullHttpResponse> readPage(
      ChangeFeed feed, FeedPosition position, Duration maxWait) {
    if (!node.isReady()) {
      return completedFuture(
          ReadinessEndpoint.describeNotReady(node.getReport().state()).toResponse());
    }
    if (readCount == MAX_CONCURRENT_READS) {
      return completedFuture(TOO_MANY_READS.toResponse());
    }
    readCount++;
    // A stopping node must not wait for long polls.
    return feed.readPage(position, () -> node.isReady() ? maxWait : Duration.ZERO)
        .thenCompose(this::encodePage)
        .exceptionally(HistoryEndpoint::describeFailure)
        .whenComplete((_, _) -> readCount--);
  }

  /** {@code readCount} does not include the pages that wait for a slow consumer. */
  CompletableFuture<FullHttpResponse> encodePage(FeedPage page) {
    MemoryPool.Reservation reservation = tryReserve(page.countBytes());
    return reservation == null
        ? completedFuture(NO_MEMORY.toResponse())
        : scheduler
            .computeForClient(() -> createPageResponse(page, reservation))
            .whenComplete((response, _) -> {
              if (!(response instanceof StreamedResponse)) {
                reservation.close();
              }
            });
  }

  private MemoryPool.@Nullable Reservation tryReserve(long bytes) {
    MemoryPool.Reservation reservation = resultBudget.tryReserve(bytes);
    if (reservation != null) {
      return reservation;
    }
    pendingPages.removeCompletePages();
    return resultBudget.tryReserve(bytes);
  }

  private static FullHttpResponse createPageResponse(
      FeedPage page, MemoryPool.Reservation reservation) {
    ByteString bufferedJson = ByteString.EMPTY;
    long bodyBytes = 0;
    for (Iterator<ByteString> parts = new FeedPageEncoder(page); parts.hasNext(); ) {
      ByteString part = parts.next();
      bodyBytes += part.size();
      if (bodyBytes <= MAX_BUFFERED_BYTES) {
        bufferedJson = bufferedJson.concat(part);
      }
    }
    return bodyBytes <= MAX_BUFFERED_BYTES
        ? createJson(bufferedJson.toByteArray())
        : Responses.createStreamedJson(new FeedPageEncoder(page), bodyBytes, reservation);
  }

  private static CompletableFuture<FullHttpResponse> serveRead(
      Node node, Function<ChangeFeed, CompletableFuture<FullHttpResponse>> read) {
    return node.findChangeFeed()
        .map(read)
        .orElseGet(() -> completedFuture(STORE_TIMEOUT.toResponse()));
  }

  private static FullHttpResponse describeFailure(Throwable failure) {
    return switch (Futures.unwrapFailure(failure)) {
      case HistoryException refusal ->
          new Problem(
                  getStatus(refusal.getReason()),
                  refusal.getReason().name().toLowerCase(Locale.ROOT),
                  refusal.getMessage())
              .toResponse();
      case CorruptObjectException corruption ->
          Problem.fromCellError(CellErrors.buildCorruptionResponse(corruption).getError())
              .toResponse();
      case Throwable unexpected -> throw new CompletionException(unexpected);
    };
  }

  private static HttpResponseStatus getStatus(HistoryException.Reason reason) {
    return switch (reason) {
      case HISTORY_DISABLED -> HttpResponseStatus.CONFLICT;
      case HISTORY_STARTING -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case INVALID_CURSOR, TIME_OUT_OF_RANGE -> HttpResponseStatus.BAD_REQUEST;
      case CURSOR_EXPIRED -> HttpResponseStatus.GONE;
    };
  }

  private static FullHttpResponse createJson(byte[] json) {
    return Responses.createJson(HttpResponseStatus.OK, Unpooled.wrappedBuffer(json));
  }
}
