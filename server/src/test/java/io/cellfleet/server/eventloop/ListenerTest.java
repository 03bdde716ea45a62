package io.cellfleet.server.eventloop;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellfleet.server.testing.TestConfigs;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  @Test
  @Timeout(60)
  void completesPendingHandshakeButRefusesNewOneWhenStopping() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var accepted = new LinkedBlockingQueue<Channel>();
    var listener =
        new Listener(loop, TestConfigs.createPauseDetector(loop), ANY_PORT, accepted::add);
    int port = listener.getAddress().getPort();
    new Socket(ANY_PORT.getAddress(), port).close();
    // The kernel now ignores the last ACK of a handshake until data follows, as if it were delayed.
    accepted.take().parent().config().setOption(EpollChannelOption.TCP_DEFER_ACCEPT, 60);

    try (var client = new Socket(ANY_PORT.getAddress(), port)) {
      var closed = new CompletableFuture<Void>();
      var _ =
          loop.getNettyLoop()
              .submit(() -> {
                var _ = listener.stopAccepting(Duration.ofMinutes(2)).thenAccept(closed::complete);
              })
              .sync();

      assertThatThrownBy(() -> new Socket(ANY_PORT.getAddress(), port).close())
          .isInstanceOf(ConnectException.class);
      assertThatThrownBy(() -> closed.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      client.getOutputStream().write(1);
      closed.get();
      assertThat(accepted)
          .extracting(Channel::remoteAddress)
          .containsExactly(client.getLocalSocketAddress());
    }
  }
}
