package io.cellfleet.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the cell API and retries them until they have a definite answer. The caller
 * selects the endpoints and decodes the responses; applications use {@link FleetClient}.
 *
 * <p>Invariant: all attempts of a command carry one idempotency key and start within the fleet's
 * deduplication window, so the command takes effect at most once.
 *
 * <p>Thread-safe. All callbacks of one request run in sequence on one event loop.
 */
public final class CellClient implements AutoCloseable {
  /** The requests of one time slice go to one event loop, so a burst costs one thread wake-up. */
  private static final long EVENT_LOOP_SLICE_NANOS = 250_000;

  /** Hashing the slice keeps a periodic caller from always using the same event loop. */
  private static final long SLICE_HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ClientOptions options;
  private final InstantSource wallClock;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final @Nullable RetryBudget retryBudget;
  private final EventLoopGroup eventLoops;
  private final List<ConnectionPools> poolsByEventLoop = new ArrayList<>();
  private final Set<CompletableFuture<?>> pendingCalls = ConcurrentHashMap.newKeySet();

  /** Creates a client without a {@link RetryBudget}, so that a load test's retries are all sent. */
  public CellClient(ClientOptions options) {
    this(options, InstantSource.system(), /* retryBudget= */ null);
  }

  CellClient(ClientOptions options, InstantSource wallClock, @Nullable RetryBudget retryBudget) {
    this.retryBudget = retryBudget;
    this.wallClock = wallClock;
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
   * @param listener receives every attempt when it ends or is abandoned; must not block
   * @return the deciding outcome, which is retryable only if the retry timeout passed
   */
  public CompletableFuture<Outcome> sendRequest(
      CellRequest request, EndpointSelector selector, Consumer<Attempt> listener) {
    long timeSlice = System.nanoTime() / EVENT_LOOP_SLICE_NANOS;
    ConnectionPools pools =
        poolsByEventLoop.get(
            Math.floorMod((timeSlice * SLICE_HASH_MULTIPLIER) >> 32, poolsByEventLoop.size()));
    var deadline = new CallDeadline(request, options.retryTimeout(), wallClock);
    var call =
        new Call(options, hedgeBudget, retryBudget, pools, request, deadline, selector, listener);
    trackCall(call.result);
    call.submitRequest();
    return call.result;
  }

  /**
   * Subscribes to {@code query} on a connection of its own, and reconnects when that ends. The
   * result completes after the final disconnection. Cancel it to end the subscription.
   */
  public CompletableFuture<Void> subscribe(
      CellRequest query, EndpointSelector selector, EventStreamListener listener) {
    ConnectionPools pools =
        poolsByEventLoop.get(ThreadLocalRandom.current().nextInt(poolsByEventLoop.size()));
    var call = new EventStreamCall(options, pools, query, selector, listener);
    trackCall(call.completion);
    call.submitRequest();
    return call.completion;
  }

  @SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
  private void trackCall(CompletableFuture<?> call) {
    pendingCalls.add(call);
    var unused = call.whenComplete((outcome, error) -> pendingCalls.remove(call));
  }

  /** Closes all connections and cancels the requests in flight, whose outcome is then unknown. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(10_000);
    pendingCalls.forEach(call -> call.cancel(false));
  }
}
