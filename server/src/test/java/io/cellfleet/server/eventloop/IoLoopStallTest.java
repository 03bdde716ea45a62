package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.server.testing.RawHttpClient;
import io.netty.channel.Channel;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An I/O loop stalls while the event loop runs, so its sockets can be neither read nor closed. */
final class IoLoopStallTest {
  @AutoClose private final NodeEventLoop loop = new NodeEventLoop(/* ioThreadCount= */ 1);
  private final AtomicLong clockNanos = new AtomicLong();
  private volatile Duration timePerReading = Duration.ZERO;
  private final PauseDetector detector =
      new PauseDetector(
          loop,
          PauseDetector.DEFAULT_THRESHOLD,
          () -> clockNanos.addAndGet(timePerReading.toNanos()),
          () -> Instant.EPOCH);

  @Test
  @Timeout(60)
  void revokesConnectionBeforeItsLoopClosesIt() throws Exception {
    var accepted = new CompletableFuture<Channel>();
    var resumed = new CompletableFuture<Void>();
    var detected = new CompletableFuture<Void>();
    var listener =
        new Listener(
            loop,
            loop.getIoLoops(),
            detector,
            RawHttpClient.ANY_PORT,
            ConnectionLimits.CELL,
            connection -> {
              accepted.complete(connection);
              resumed.join();
            });
    detector.addPauseHandler(() -> detected.complete(null));

    try (var _ = new RawHttpClient(listener.getAddress())) {
      Channel connection = accepted.get();
      assertThat(tryDispatch(connection)).isTrue();

      // The event loop sees no gap above the threshold between two of its own readings.
      timePerReading = PauseDetector.DEFAULT_THRESHOLD.dividedBy(3);
      detected.get();
      timePerReading = Duration.ZERO;

      assertThat(tryDispatch(connection)).isFalse();
      assertThat(connection.isOpen()).isTrue();
      resumed.complete(null);
      await().until(() -> !connection.isOpen());
    } finally {
      resumed.complete(null);
    }
  }

  private boolean tryDispatch(Channel connection) {
    return CompletableFuture.supplyAsync(
            () -> detector.dispatchUnlessPaused(connection, () -> {}), loop)
        .join();
  }
}
