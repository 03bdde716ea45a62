package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The successive connections of one subscription. It reconnects until a permanent error, or until
 * no connection has delivered a result for the retry timeout.
 *
 * <p>Invariant: at most one connection is open, and the listener hears of the end of each once.
 *
 * <p>Not thread-safe, except for {@link #completion}. The event loop of its pools owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class EventStreamCall {
  private static final long INITIAL_BACKOFF_MS = 100;
  private static final long MAX_BACKOFF_MS = 5_000;

  /** Completes after the final disconnection. Cancelling it ends the subscription. */
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final ClientOptions options;
  private final ConnectionPools pools;
  private final CellRequest request;
  private final EndpointSelector selector;
  private final EventStreamListener listener;

  private @Nullable Channel channel;
  private int attemptCount;
  private long backoffMs = INITIAL_BACKOFF_MS;

  /** The start of the call, or the end of the last connection that delivered a result. */
  private long outageStartNanos = System.nanoTime();

  EventStreamCall(
      ClientOptions options,
      ConnectionPools pools,
      CellRequest query,
      EndpointSelector selector,
      EventStreamListener listener) {
    this.options = options;
    this.pools = pools;
    this.request = query.copyWithHeaders(Map.of("Accept", EventStreamDecoder.CONTENT_TYPE));
    this.selector = selector;
    this.listener = listener;
  }

  /** Any thread may call it. */
  void submitRequest() {
    completion.whenComplete((result, failure) -> runOnEventLoop(this::closeChannel));
    runOnEventLoop(this::prepareAttempt);
  }

  private void closeChannel() {
    if (channel != null) {
      channel.close();
    }
  }

  private void prepareAttempt() {
    selector
        .prepareAttempt(request)
        .thenAccept(failure ->
            runOnEventLoop(() ->
                failure.ifPresentOrElse(
                    outcome -> scheduleRetry(Attempt.createUnsent(null, outcome), 0),
                    this::startAttempt)));
  }

  private void startAttempt() {
    if (completion.isDone()) {
      return;
    }
    InetSocketAddress endpoint = selector.selectEndpoint(attemptCount++);
    if (endpoint == null) {
      var failure = new Failure(FailureKind.NOT_SENT, "no endpoint is available");
      scheduleRetry(Attempt.createUnsent(null, failure), 0);
    } else {
      new Connection(endpoint).connect();
    }
  }

  /** {@code nodeRetryMs} is the delay that a node has asked for, or 0. */
  private void scheduleRetry(Attempt attempt, long nodeRetryMs) {
    if (completion.isDone()) {
      return;
    }
    long delayMs =
        nodeRetryMs > 0
            ? nodeRetryMs
            : ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs);
    backoffMs = Math.min(backoffMs * 2, MAX_BACKOFF_MS);
    long outageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - outageStartNanos);
    boolean isFinal =
        !selector.shouldRetry(attempt) || outageMs + delayMs >= options.retryTimeout().toMillis();
    listener.acceptDisconnection(attempt, isFinal);
    if (isFinal) {
      completion.complete(null);
    } else {
      pools.eventLoop.schedule(this::prepareAttempt, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private void runOnEventLoop(Runnable action) {
    try {
      pools.eventLoop.execute(action);
    } catch (RejectedExecutionException e) {
      completion.cancel(false); // The client is closed.
    }
  }

  /** One attempt. Its connection is not pooled, because a stream ends with its connection. */
  private final class Connection {
    private final InetSocketAddress endpoint;
    private final long startNanos = System.nanoTime();
    private final EventStreamDecoder decoder = new EventStreamDecoder(this::handleEvent);
    private final boolean isDiscovered = selector.isEndpointDiscovered();
    private boolean hasResult;
    private boolean hasEnded;

    Connection(InetSocketAddress endpoint) {
      this.endpoint = endpoint;
    }

    void connect() {
      var transmission =
          new Transmission(endpoint, isDiscovered, request, selector.getHeaders(), Optional::empty);
      ChannelFuture connection = pools.openUnpooledChannel(endpoint, decoder);
      channel = connection.channel();
      connection.addListener(ignored -> {
        if (connection.isSuccess()) {
          new AttemptSender(options, transmission, connection.channel(), this::handleResponse)
              .startAttempt();
        } else {
          handleResponse(
              Attempt.createUnsent(
                  endpoint, new Failure(FailureKind.NOT_SENT, connection.cause().toString())));
        }
      });
    }

    private void handleResponse(Attempt received) {
      // An unrelated server may have taken a node's address. A stream's head has no Cell-Version.
      Attempt attempt =
          received.outcome() instanceof Response refusal
                  && refusal.status() != 200
                  && isDiscovered
                  && !refusal.isFromNode()
              ? received.discardResponse(refusal)
              : received;
      selector.recordAttempt(attempt);
      if (decoder.isStreaming() && channel != null) {
        // In a later task, because the decoder passes on the last bytes after the close.
        Failure lost = new Failure(FailureKind.CONNECTION_LOST, "the event stream has ended");
        channel.closeFuture().addListener(ignored -> runOnEventLoop(() -> endAttempt(lost, 0)));
      } else if (attempt.outcome() instanceof Response response && response.status() == 200) {
        endAttempt(new Failure(FailureKind.CONNECTION_LOST, "the response is no event stream"), 0);
      } else {
        endAttempt(attempt.outcome(), 0);
      }
    }

    private void handleEvent(Map<String, String> fields) {
      if (hasEnded || completion.isDone()) {
        return;
      }
      String type = fields.getOrDefault("event", "");
      String data = fields.getOrDefault("data", "");
      String id = fields.get("id");
      if (type.equals("problem")) {
        endAttempt(Response.fromProblem(data), Long.parseLong(fields.getOrDefault("retry", "0")));
      } else if (id != null) {
        var event =
            new EventStreamListener.Event(
                endpoint,
                !hasResult,
                startNanos,
                Long.parseLong(id),
                type.equals("rejection"),
                data);
        hasResult = true;
        listener.acceptEvent(event);
      }
    }

    private void endAttempt(Outcome outcome, long nodeRetryMs) {
      if (hasEnded) {
        return;
      }
      hasEnded = true;
      closeChannel();
      if (hasResult) {
        outageStartNanos = System.nanoTime();
        backoffMs = INITIAL_BACKOFF_MS;
      }
      scheduleRetry(new Attempt(endpoint, startNanos, System.nanoTime(), outcome), nodeRetryMs);
    }
  }
}
