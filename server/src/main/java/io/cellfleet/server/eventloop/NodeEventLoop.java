package io.cellfleet.server.eventloop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellfleet.core.spi.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that runs a node's core and all of its sockets, and a small pool for CPU-bound
 * work. Tasks without a delay run in submission order. No task may block.
 *
 * <p>Thread-safe, except that a {@link Timer} is cancelled on the event loop.
 */
public final class NodeEventLoop implements Scheduler, Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeEventLoop.class);

  private final SingleThreadIoEventLoop nettyLoop = new FairIoEventLoop();

  private final ExecutorService computePool =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4),
          new DefaultThreadFactory("compute", /* daemon= */ true));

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
    long nanos = interval.toNanos();
    Future<?> scheduled =
        nettyLoop.scheduleWithFixedDelay(new CancellableTask(task), nanos, nanos, NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    var result = new CompletableFuture<T>();
    computePool.execute(() -> {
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
    nettyLoop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(500);
    computePool.shutdownNow();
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
      if (cancelled) {
        return;
      }
      try {
        task.run();
      } catch (Throwable failure) {
        FatalErrors.escalateIfFatal(failure);
        // Netty would store the exception in a future that nothing reads.
        LOG.error("A scheduled task failed", failure);
      }
    }
  }
}
