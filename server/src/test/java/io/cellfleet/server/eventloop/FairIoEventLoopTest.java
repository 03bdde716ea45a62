package io.cellfleet.server.eventloop;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class FairIoEventLoopTest {
  private static final Duration PASS_DURATION = Duration.ofMillis(300);

  @AutoClose private final NodeEventLoop loop = new NodeEventLoop();

  @Test
  @Timeout(60)
  void runsTaskBacklogForAsLongAsThePassOverSocketsTook() throws Exception {
    var acceptNanos = new LinkedBlockingQueue<Long>();
    var passEnded = new CompletableFuture<Void>();
    var listener =
        new Listener(
            loop,
            TestConfigs.createPauseDetector(loop),
            ANY_PORT,
            _ -> {
              acceptNanos.add(System.nanoTime());
              sleepUninterruptibly(PASS_DURATION);
              loop.execute(() -> passEnded.complete(null));
            });
    CompletableFuture.runAsync(this::resubmitTask, loop).join();

    new RawHttpClient(listener.getAddress()).close();
    passEnded.get();
    new RawHttpClient(listener.getAddress()).close();

    long firstAcceptNanos = acceptNanos.take();
    assertThat(Duration.ofNanos(acceptNanos.take() - firstAcceptNanos))
        .isGreaterThanOrEqualTo(PASS_DURATION.multipliedBy(2));
  }

  private void resubmitTask() {
    if (!loop.getNettyLoop().isShuttingDown()) {
      loop.execute(this::resubmitTask);
    }
  }
}
