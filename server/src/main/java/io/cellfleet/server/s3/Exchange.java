package io.cellfleet.server.s3;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A signed request and the promise of its response. Failing the promise aborts the request, and the
 * promise fails once the transfer has made no progress for the timeout.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class Exchange {
  /** Fewer bytes do not restart the timeout, so a nearly stalled connection is still replaced. */
  private static final int MIN_PROGRESS_BYTES = 64 * 1024;

  private final EventLoop eventLoop;
  private final HttpRequest head;
  private final ByteString body;
  private final long maxResponseBytes;
  private final Duration timeout;
  private final Promise<S3Response> response;
  private Future<?> timer;
  private long progressNanos = System.nanoTime();
  private long bytesSinceProgress;

  Exchange(
      EventLoop eventLoop,
      HttpRequest head,
      ByteString body,
      long maxResponseBytes,
      Duration timeout) {
    this.eventLoop = eventLoop;
    this.head = head;
    this.body = body;
    this.maxResponseBytes = maxResponseBytes;
    this.timeout = timeout;
    response = eventLoop.newPromise();
    timer = eventLoop.schedule(this::checkProgress, timeout.toNanos(), TimeUnit.NANOSECONDS);
    var _ = response.addListener(_ -> timer.cancel(false));
  }

  HttpRequest getHead() {
    return head;
  }

  ByteString getBody() {
    return body;
  }

  long getMaxResponseBytes() {
    return maxResponseBytes;
  }

  Promise<S3Response> getResponse() {
    return response;
  }

  /** Notes that {@code byteCount} bytes of a body were sent or received. */
  void recordTransfer(int byteCount) {
    bytesSinceProgress += byteCount;
    if (bytesSinceProgress >= MIN_PROGRESS_BYTES) {
      bytesSinceProgress = 0;
      progressNanos = System.nanoTime();
    }
  }

  private void checkProgress() {
    long remainingNanos = timeout.toNanos() - (System.nanoTime() - progressNanos);
    if (remainingNanos > 0) {
      timer = eventLoop.schedule(this::checkProgress, remainingNanos, TimeUnit.NANOSECONDS);
    } else {
      response.tryFailure(new TimeoutException("No progress within " + timeout.toMillis() + " ms"));
    }
  }
}
