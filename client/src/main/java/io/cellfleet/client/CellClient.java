package io.cellfleet.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends requests to the cell API and retries them until they have a definite answer. The caller
 * selects the endpoints and decodes the responses; applications use {@link FleetClient}.
 *
 * <p>Invariant: all attempts of a command carry one idempotency key and start within the fleet's
 * deduplication window, so the command takes effect at most once.
 *
 * <p>Thread-safe. All attempts and callbacks of one request run in sequence on one event loop.
 */
public final class CellClient implements AutoCloseable {
  // Retry-After has a resolution of one second, several times the duration of a handoff. The
  // backoff therefore starts lower. It ends higher, so that a backlog does not multiply the load.
  private static final long INITIAL_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 10_000;

  /** The requests of one time slice go to one event loop, so a burst costs one thread wake-up. */
  private static final long EVENT_LOOP_SLICE_NANOS = 250_000;

  /** Hashing the slice keeps a periodic caller from always using the same event loop. */
  private static final long SLICE_HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ClientOptions options;
  private final EventLoopGroup eventLoops;
  private final List<ConnectionPools> poolsByEventLoop = new ArrayList<>();
  private final Set<Call> pendingCalls = ConcurrentHashMap.newKeySet();

  public CellClient(ClientOptions options) {
    this.options = options;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            options.threadCount(),
            new DefaultThreadFactory("cell-client", true),
            NioIoHandler.newFactory());
    eventLoops.forEach(
        loop -> poolsByEventLoop.add(new ConnectionPools((EventLoop) loop, options)));
  }

  /**
   * Sends a request. Cancelling the result stops the retries.
   *
   * @param listener receives every attempt, the last one included; must not block
   * @return the outcome of the last attempt, which is retryable only if the retry timeout passed
   */
  public CompletableFuture<Outcome> sendRequest(
      CellRequest request, EndpointSelector selector, Consumer<Attempt> listener) {
    long timeSlice = System.nanoTime() / EVENT_LOOP_SLICE_NANOS;
    ConnectionPools pools =
        poolsByEventLoop.get(
            Math.floorMod((timeSlice * SLICE_HASH_MULTIPLIER) >> 32, poolsByEventLoop.size()));
    var call = new Call(pools, request, selector, listener);
    pendingCalls.add(call);
    call.runGuarded(() -> pools.eventLoop.execute(call::startAttempt));
    return call.result;
  }

  /** Closes all connections and cancels the requests in flight, whose outcome is then unknown. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(10_000);
    pendingCalls.forEach(call -> call.result.cancel(false));
  }

  private final class Call {
    private final ConnectionPools pools;
    private final CellRequest request;
    private final EndpointSelector selector;
    private final Consumer<Attempt> listener;
    private final CompletableFuture<Outcome> result = new CompletableFuture<>();
    private final long submitNanos = System.nanoTime();
    private final long submitEpochMs = System.currentTimeMillis();
    private long backoffMs = INITIAL_BACKOFF_MS;
    private int attemptCount;

    Call(
        ConnectionPools pools,
        CellRequest request,
        EndpointSelector selector,
        Consumer<Attempt> listener) {
      this.pools = pools;
      this.request = request;
      this.selector = selector;
      this.listener = listener;
    }

    void startAttempt() {
      Consumer<Attempt> callback = attempt -> runGuarded(() -> handleAttempt(attempt));
      runGuarded(
          () -> pools.sendAttempt(selector.selectEndpoint(attemptCount++), request, callback));
    }

    private void handleAttempt(Attempt attempt) {
      listener.accept(attempt);
      selector.recordAttempt(attempt);
      if (options.retryTimeout().isZero() || !selector.shouldRetry(attempt)) {
        completeCall(attempt.outcome());
        return;
      }
      long delayMs =
          Math.min(
              ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs), computeRemainingMs());
      backoffMs = Math.min(backoffMs * 3 / 2, MAX_BACKOFF_MS);
      var _ =
          pools.eventLoop.schedule(
              () -> retryRequest(attempt.outcome()), delayMs, TimeUnit.MILLISECONDS);
    }

    /** Checks the timeout after the backoff, because this process may have been paused in it. */
    private void retryRequest(Outcome lastOutcome) {
      if (computeRemainingMs() > 0 && !result.isCancelled()) {
        startAttempt();
      } else {
        completeCall(lastOutcome);
      }
    }

    /** Reads both clocks, because the monotonic one stops while the machine is suspended. */
    private long computeRemainingMs() {
      long elapsedMs =
          Math.max(
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - submitNanos),
              System.currentTimeMillis() - submitEpochMs);
      return options.retryTimeout().toMillis() - elapsedMs;
    }

    private void completeCall(Outcome outcome) {
      pendingCalls.remove(this);
      result.complete(outcome);
    }

    void runGuarded(Runnable action) {
      try {
        action.run();
      } catch (RuntimeException e) {
        pendingCalls.remove(this);
        result.completeExceptionally(e);
      }
    }
  }
}
