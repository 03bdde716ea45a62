package io.cellfleet.server.eventloop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellfleet.core.spi.Scheduler;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's threads. The event loop runs the core and the peer sockets. I/O loops run the clients'
 * sockets, and a store loop the bucket's, so that no lease renewal waits behind a client. Two small
 * pools run CPU-bound work. Tasks without a delay run in submission order. No task may block.
 *
 * <p>Thread-safe, except that a {@link Timer} is cancelled on the event loop.
 */
public final class NodeEventLoop implements Scheduler, Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeEventLoop.class);

  /** Any positive delay lets the event loop poll its sockets first. */
  public static final Duration AFTER_NEXT_POLL = Duration.ofNanos(1);

  /** With fewer cores, a further thread adds only wakeups; see {@code journal/threads.md}. */
  private static final int MIN_CORES_FOR_IO_THREADS = 4;

  /** These many saturate the event loop, with TLS too. */
  private static final int MAX_IO_THREADS = 6;

  private final SingleThreadIoEventLoop nettyLoop = new FairIoEventLoop("event-loop");
  private final List<EventLoop> ioLoops;
  private final EventLoop storeLoop;

  private final ExecutorService computePool =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4),
          new DefaultThreadFactory("compute", /* daemon= */ true));

  /** Separate, so that no commit, load or handoff waits behind the responses of clients. */
  private final ExecutorService encodingPool =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          new DefaultThreadFactory("encoding", /* daemon= */ true));

  /** Creates an event loop that is its own I/O loop and store loop. */
  public NodeEventLoop() {
    this(0);
  }

  public NodeEventLoop(int ioThreadCount) {
    this(ioThreadCount, /* hasStoreThread= */ ioThreadCount > 0);
  }

  private NodeEventLoop(int ioThreadCount, boolean hasStoreThread) {
    ioLoops =
        ioThreadCount == 0
            ? List.of(nettyLoop)
            : Stream.<EventLoop>generate(() -> new FairIoEventLoop("io-loop"))
                .limit(ioThreadCount)
                .toList();
    storeLoop = hasStoreThread ? new FairIoEventLoop("store-loop") : nettyLoop;
  }

  /**
   * A second core already gets a store thread. Only a log's writer wakes it often, and the event
   * loop of that node delays every request of the fleet.
   */
  public static NodeEventLoop createForCores(int coreCount) {
    return new NodeEventLoop(
        coreCount < MIN_CORES_FOR_IO_THREADS ? 0 : Math.min(coreCount / 2, MAX_IO_THREADS),
        /* hasStoreThread= */ coreCount > 1);
  }

  /** Runs {@code task} now if the caller is on {@code target}, and otherwise submits it. */
  public static void runOnLoop(EventLoop target, Runnable task) {
    if (target.inEventLoop()) {
      task.run();
    } else if (!target.isShuttingDown()) {
      target.execute(task);
    }
  }

  public List<EventLoop> getIoLoops() {
    return ioLoops;
  }

  public EventLoop getStoreLoop() {
    return storeLoop;
  }

  public SingleThreadIoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  /** Opens an unconnected TCP socket. Must be called on the event loop. */
  public Channel openSocket() {
    Channel socket = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    return nettyLoop.register(socket).channel();
  }

  @Override
  public void execute(Runnable task) {
    nettyLoop.execute(task);
  }

  /** Starts an asynchronous {@code operation} on the event loop, and returns its outcome. */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, this);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    var cancellable = new CancellableTask(task);
    if (!delay.isPositive()) {
      nettyLoop.execute(cancellable);
      return cancellable;
    }
    Future<?> scheduled = nettyLoop.schedule(cancellable, NANOSECONDS.convert(delay), NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /** Runs {@code task} repeatedly. Runs that a pause prevented are skipped, not made up. */
  public Timer scheduleRepeating(Duration interval, Runnable task) {
    return scheduleRepeating(nettyLoop, interval, task);
  }

  /** Runs {@code task} repeatedly on {@code target}. */
  public static Timer scheduleRepeating(EventLoop target, Duration interval, Runnable task) {
    var cancellable = new CancellableTask(task);
    scheduleNextRun(target, interval, cancellable);
    return cancellable;
  }

  private static void scheduleNextRun(EventLoop target, Duration interval, CancellableTask task) {
    var _ =
        target.schedule(
            () -> {
              task.run();
              if (!task.cancelled && !target.isShuttingDown()) {
                scheduleNextRun(target, interval, task);
              }
            },
            TimerGrid.alignDelay(System.nanoTime(), interval).toNanos(),
            NANOSECONDS);
  }

  @Override
  public Duration alignDelay(Duration delay) {
    return TimerGrid.alignDelay(System.nanoTime(), delay);
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return computeOnPool(computePool, work);
  }

  @Override
  public <T> CompletableFuture<T> computeForClient(Supplier<T> work) {
    return computeOnPool(encodingPool, work);
  }

  private <T> CompletableFuture<T> computeOnPool(Executor pool, Supplier<T> work) {
    var result = new CompletableFuture<T>();
    pool.execute(() -> {
      try {
        T value = work.get();
        execute(() -> result.complete(value));
      } catch (Throwable failure) {
        FatalErrors.escalateIfFatal(failure);
        if (!nettyLoop.isShuttingDown()) {
          execute(() -> result.completeExceptionally(failure));
        }
      }
    });
    return result;
  }

  /** Closes every socket and ends the threads. Waits at most 500 ms; not for the event loop. */
  @Override
  public void close() {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();
    Stream.concat(Stream.of(nettyLoop, storeLoop), ioLoops.stream())
        .map(loop -> loop.shutdownGracefully(0, 0, SECONDS))
        .toList()
        .forEach(
            ended -> ended.awaitUninterruptibly(deadlineNanos - System.nanoTime(), NANOSECONDS));
    computePool.shutdownNow();
    encodingPool.shutdownNow();
  }

  private static final class CancellableTask implements Runnable, Timer {
    private final Runnable task;
    private boolean cancelled;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    @Override
    public void run() {
      if (!cancelled) {
        runGuarded(task);
      }
    }
  }

  /** Runs {@code task} and logs its failure, which a future or a batch would otherwise hide. */
  public static void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      FatalErrors.escalateIfFatal(failure);
      LOG.error("A scheduled task failed", failure);
    }
  }
}
