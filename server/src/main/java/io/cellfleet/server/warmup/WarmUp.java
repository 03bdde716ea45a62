package io.cellfleet.server.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellfleet.executor.Application;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link TemporaryFleet} in the background, so that the JVM loads and compiles the code that
 * the real node is about to need. {@code journal/jvm-warm-up.md} has the measurements.
 *
 * <p>Invariant: the temporary fleet shares only classes and the peer TLS contexts with the real
 * node. It has its own store, credentials, meters and threads, and its failure ends nothing but the
 * warm-up.
 *
 * <p>Invariant: none of the application's code runs, because it could have effects outside the
 * process. The fleet runs {@link SampleCell}, and the application's classes are only loaded.
 *
 * <p>Thread-safe. No method blocks.
 */
public final class WarmUp implements AutoCloseable {
  /** Starts an empty in-memory S3 server on loopback that serves only {@code bucketName}. */
  @FunctionalInterface
  public interface StoreFactory {
    TemporaryStore startStore(String bucketName) throws IOException;
  }

  /** The URL of a running S3 server, and the means to stop it. */
  public record TemporaryStore(URI endpoint, Closeable server) {}

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private final CompletableFuture<Void> stopSignal = new CompletableFuture<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final ThreadGroup threadGroup = new WarmUpThreads();

  private WarmUp() {}

  /** Starts a warm-up that lasts until {@link #close} or {@code timeout}. Zero starts nothing. */
  public static WarmUp start(StoreFactory stores, Duration timeout) {
    var warmUp = new WarmUp();
    if (timeout.isPositive()) {
      var _ = warmUp.stopSignal.completeOnTimeout(null, NANOSECONDS.convert(timeout), NANOSECONDS);
      warmUp.startThread("warm-up", () -> warmUp.runFleet(stores));
    } else {
      warmUp.close();
      warmUp.completion.complete(null);
    }
    return warmUp;
  }

  /** Loads the classes of {@code application} in the background, until the warm-up stops. */
  public void preloadClasses(Application application) {
    startThread("class-preloader", () -> application.preloadClasses(stopSignal::isDone));
  }

  /** Returns whether the calling thread works for a temporary fleet, and not for the real node. */
  public static boolean isWarmUpThread() {
    return Thread.currentThread().getThreadGroup() instanceof WarmUpThreads;
  }

  /** Returns the number of requests that cell code has answered so far. */
  long getAnswerCount() {
    return answerCount.sum();
  }

  /** Returns the number of subscriptions that have had their first event so far. */
  long getEventCount() {
    return eventCount.sum();
  }

  /** Completes normally when the warm-up has ended or failed. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /** Stops the load. The temporary fleet frees its sockets and threads in the background. */
  @Override
  public void close() {
    stopSignal.complete(null);
  }

  private void startThread(String name, Runnable task) {
    Thread.ofPlatform().group(threadGroup).daemon().name(name).start(task);
  }

  private void runFleet(StoreFactory stores) {
    Application application = Application.fromClasses(List.of(SampleCell.class));

    // As the bucket's name and the bearer token, it excludes this machine's other processes.
    String secret = UUID.randomUUID().toString();
    try {
      TemporaryStore store = stores.startStore(secret);
      try (var _ = store.server();
          var client = new SampleClient(application, secret, answerCount, eventCount);
          var fleet =
              new TemporaryFleet(application, store.endpoint(), secret, client, stopSignal)) {
        fleet.runRollingDeploy();
      }
      LOG.debug("The warm-up ends after {} answered requests", getAnswerCount());
      completion.complete(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A thread inherits the group of its creator, so this holds every thread of the warm-up. */
  private final class WarmUpThreads extends ThreadGroup {
    WarmUpThreads() {
      super("warm-up");
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
      if (stopSignal.complete(null)) {
        LOG.warn("The warm-up failed, so the node's first requests will be slow", failure);
      }
      completion.complete(null);
    }
  }
}
