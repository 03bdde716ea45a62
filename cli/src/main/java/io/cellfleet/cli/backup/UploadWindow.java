package io.cellfleet.cli.backup;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the requests of {@code restore} that are in flight. They share one link, and each must
 * arrive before its deadline, so their total size is limited to the bytes that were completed in
 * the last {@link #MEASUREMENT_PERIOD}. A request is always admitted alone. Thread-safe.
 */
final class UploadWindow {
  /** A request is a batch of up to 384 cells. */
  private static final int MAX_REQUEST_COUNT = 16;

  private static final int MIN_LIMIT_BYTES = 1 << 20;
  private static final int MAX_LIMIT_BYTES = 16 << 20;

  /** Completions come in bursts, so an upload can take a small multiple of this. */
  private static final Duration MEASUREMENT_PERIOD = Duration.ofSeconds(3);

  private record Completion(long timeNanos, int byteCount) {}

  private final Ticker ticker;
  private final Monitor monitor = new Monitor();
  private final Queue<Completion> recentCompletions = new ArrayDeque<>();
  private long recentBytes;
  private long bytesInFlight;
  private int requestCount;

  UploadWindow(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Blocks until a request of {@code byteCount} bytes may start. */
  void acquireBytes(int byteCount) {
    monitor.enterWhenUninterruptibly(monitor.newGuard(() -> hasCapacity(byteCount)));
    try {
      requestCount++;
      bytesInFlight += byteCount;
    } finally {
      monitor.leave();
    }
  }

  void releaseBytes(int byteCount) {
    monitor.enter();
    try {
      requestCount--;
      bytesInFlight -= byteCount;
      long nowNanos = ticker.read();
      recentCompletions.add(new Completion(nowNanos, byteCount));
      recentBytes += byteCount;
      while (nowNanos - recentCompletions.element().timeNanos() > MEASUREMENT_PERIOD.toNanos()) {
        recentBytes -= recentCompletions.remove().byteCount();
      }
    } finally {
      monitor.leave();
    }
  }

  /**
   * Blocks until an admitted request whose upload was too slow may start again. The link has
   * slowed, so the earlier completions no longer count.
   */
  void reacquireBytes(int byteCount) {
    releaseExpiredBytes(byteCount);
    acquireBytes(byteCount);
  }

  void releaseExpiredBytes(int byteCount) {
    monitor.enter();
    try {
      requestCount--;
      bytesInFlight -= byteCount;
      recentCompletions.clear();
      recentBytes = 0;
    } finally {
      monitor.leave();
    }
  }

  /** Returns whether {@link #acquireBytes} would return at once. */
  boolean hasCapacity(int byteCount) {
    monitor.enter();
    try {
      long limitBytes = Math.clamp(recentBytes, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
      return requestCount == 0
          || (requestCount < MAX_REQUEST_COUNT && bytesInFlight + byteCount <= limitBytes);
    } finally {
      monitor.leave();
    }
  }
}
