package io.cellfleet.server.eventloop;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ListenerTest {
  private static final int CONNECTION_COUNT = 100;

  @AutoClose private final NodeEventLoop loop = new NodeEventLoop();

  @Test
  void acceptsWaitingConnectionsInOneIteration() throws IOException {
    var acceptedCount = new AtomicInteger();
    var countAfterFirstIteration = new CompletableFuture<Integer>();
    var listener =
        new Listener(
            loop,
            TestConfigs.createPauseDetector(loop),
            ANY_PORT,
            _ -> {
              acceptedCount.incrementAndGet();
              loop.execute(() -> countAfterFirstIteration.complete(acceptedCount.get()));
            });

    // Connecting from the event loop keeps it from accepting meanwhile.
    var _ =
        loop.getNettyLoop()
            .submit(() -> {
              for (int index = 0; index < CONNECTION_COUNT; index++) {
                new Socket(ANY_PORT.getAddress(), listener.getAddress().getPort()).close();
              }
              return null;
            })
            .syncUninterruptibly();

    assertThat(countAfterFirstIteration)
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(CONNECTION_COUNT);
  }
}
