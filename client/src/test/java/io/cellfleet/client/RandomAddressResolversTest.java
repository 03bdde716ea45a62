package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RandomAddressResolversTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void keepsEventLoopRunningDuringLookup() {
    var eventLoop = new DefaultEventExecutor();
    var addresses = new CompletableFuture<InetAddress[]>();
    try (var resolvers = new RandomAddressResolvers(_ -> addresses.join())) {
      var unresolved = InetSocketAddress.createUnresolved("node", 80);

      var resolution =
          eventLoop.submit(() -> List.of(resolvers.getResolver(eventLoop).resolve(unresolved)));

      assertThat(resolution).succeedsWithin(TIMEOUT);
      addresses.complete(new InetAddress[] {InetAddress.getLoopbackAddress()});
      assertThat(resolution.getNow().getFirst())
          .succeedsWithin(TIMEOUT)
          .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 80));
    } finally {
      addresses.cancel(false);
      var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
