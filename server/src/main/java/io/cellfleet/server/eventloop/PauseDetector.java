package io.cellfleet.server.eventloop;

import io.cellfleet.core.spi.Clock;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the event loop or an I/O loop did not run for a long time, and serves as the core's
 * clock.
 *
 * <p>A request that waited in a socket during such a pause may be older than its idempotency
 * record, so running it could apply a command twice. The wall clock is consulted too, because the
 * monotonic clock can stop while a machine is suspended. If both stop, the store's date shows the
 * pause; a request that is dispatched before then gets its deadline from the old date. A false
 * positive only costs retries.
 *
 * <p>Invariant: a request that arrived before the end of a pause is either never dispatched, or the
 * core dates it before that pause and so finds its deadline expired.
 *
 * <p>The event loop owns each instance; only {@link #addPauseHandler} and {@link #setStoreDate} are
 * thread-safe.
 */
public final class PauseDetector implements Clock {
  /** Far above a garbage collection pause, and far below the 2-minute deduplication window. */
  public static final Duration DEFAULT_THRESHOLD = Duration.ofSeconds(20);

  private static final Logger LOG = LoggerFactory.getLogger(PauseDetector.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  private static final AttributeKey<Boolean> PREDATES_PAUSE = AttributeKey.valueOf("predatesPause");

  private final NodeEventLoop loop;
  private final List<Runnable> pauseHandlers = new CopyOnWriteArrayList<>();
  private final long thresholdMillis;
  private final Clock monotonicClock;
  private final InstantSource wallClock;
  private final StoreDateMonitor storeDateMonitor = new StoreDateMonitor();
  private volatile LongSupplier storeDateSeconds = () -> 0;
  private long heartbeatNanos;
  private long heartbeatWallMillis;
  private long checkedNanos;
  private long checkedWallMillis;
  private int pauseCount;
  private boolean heartbeatPending;
  private boolean dispatching;
  private boolean clockStep;

  public PauseDetector(
      NodeEventLoop loop, Duration threshold, Clock monotonicClock, InstantSource wallClock) {
    this.loop = loop;
    this.thresholdMillis = threshold.toMillis();
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    heartbeatNanos = monotonicClock.readNanos();
    heartbeatWallMillis = wallClock.millis();
    loop.scheduleRepeating(HEARTBEAT_INTERVAL, this::sendHeartbeat);
  }

  /** Registers a {@code handler} that stops the input of its connections before it returns. */
  public void addPauseHandler(Runnable handler) {
    pauseHandlers.add(handler);
  }

  /** Sets the source of the date from which the core computes deadlines. */
  public void setStoreDate(LongSupplier dateSeconds) {
    storeDateSeconds = dateSeconds;
  }

  /**
   * Checks for a pause, and then runs {@code dispatch} if {@code source} is open and not revoked.
   * Returns whether it ran.
   *
   * <p>During {@code dispatch}, {@link #readNanos} returns the time of the check. Otherwise a pause
   * between the check and the core's first clock reading would give an old request a new deadline.
   */
  public boolean dispatchUnlessPaused(Channel source, Runnable dispatch) {
    boolean nested = dispatching;
    if (!nested) {
      checkForPause();
    }
    if (!source.isOpen() || (pauseCount > 0 && source.hasAttr(PREDATES_PAUSE))) {
      return false;
    }
    dispatching = true;
    try {
      dispatch.run();
    } finally {
      dispatching = nested;
    }
    return true;
  }

  /** Prevents every later dispatch from {@code connection}, without waiting for its I/O loop. */
  static void revokeConnection(Channel connection) {
    connection.attr(PREDATES_PAUSE).set(true);
  }

  /**
   * Returns whether only the wall clock or the store shows the latest pause, so that the node may
   * have been running all along.
   */
  boolean isClockStep() {
    return clockStep;
  }

  @Override
  public long readNanos() {
    return dispatching ? checkedNanos : monotonicClock.readNanos();
  }

  @Override
  public long readWallMillis() {
    return wallClock.millis();
  }

  /**
   * A heartbeat counts once every I/O loop has run. A dispatch is no heartbeat, so several short
   * pauses within one loop iteration add up.
   */
  private void sendHeartbeat() {
    checkForPause();
    if (heartbeatPending) {
      return;
    }
    heartbeatPending = true;
    long sentNanos = checkedNanos;
    long sentWallMillis = checkedWallMillis;
    int sentPauseCount = pauseCount;
    CompletableFuture<?>[] answers =
        loop.getIoLoops().stream()
            .map(ioLoop ->
                CompletableFuture.runAsync(() -> {}, task -> NodeEventLoop.runOnLoop(ioLoop, task)))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(answers)
            .thenRunAsync(
                () -> {
                  heartbeatPending = false;
                  if (pauseCount == sentPauseCount) {
                    heartbeatNanos = sentNanos;
                    heartbeatWallMillis = sentWallMillis;
                  }
                },
                loop);
  }

  private void checkForPause() {
    checkedNanos = monotonicClock.readNanos();
    checkedWallMillis = wallClock.millis();
    long monotonicElapsedMillis = (checkedNanos - heartbeatNanos) / 1_000_000;
    long wallElapsedMillis = checkedWallMillis - heartbeatWallMillis;
    boolean storeDateJumped =
        storeDateMonitor.observeDate(storeDateSeconds.getAsLong(), checkedNanos);
    if (Math.max(monotonicElapsedMillis, wallElapsedMillis) > thresholdMillis || storeDateJumped) {
      pauseCount++;
      heartbeatNanos = checkedNanos;
      heartbeatWallMillis = checkedWallMillis;
      clockStep = monotonicElapsedMillis <= thresholdMillis;
      pauseHandlers.forEach(Runnable::run);
      LOG.warn(
          "Gave up all connections after a pause or a clock step: monotonicElapsedMillis={} wallElapsedMillis={} storeDateJumped={}",
          monotonicElapsedMillis,
          wallElapsedMillis,
          storeDateJumped);
    }
  }
}
