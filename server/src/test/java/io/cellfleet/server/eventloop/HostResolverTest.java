package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HostResolverTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void sharesConcurrentLookupsAndBoundsThreads() {
    var release = new CompletableFuture<Void>();
    Queue<Thread> lookupThreads = new ConcurrentLinkedQueue<>();
    var resolver =
        new HostResolver(_ -> {
          lookupThreads.add(Thread.currentThread());
          release.join();
          return new InetAddress[] {LOOPBACK};
        });

    var results =
        IntStream.range(0, 1200)
            .mapToObj(index -> resolver.resolveHost("node-" + index % 600))
            .toList();
    assertThat(resolver.resolveHost("127.0.0.1")).isDone();
    release.complete(null);

    results.forEach(result -> assertThat(result.join()).containsExactly(LOOPBACK));
    assertThat(lookupThreads).hasSize(600);
    assertThat(Set.copyOf(lookupThreads)).hasSize(HostResolver.MAX_THREADS);
  }

  @Test
  void repeatsLookupAfterFailure() {
    var registered = new AtomicBoolean();
    var resolver =
        new HostResolver(host -> {
          if (!registered.getAndSet(true)) {
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {LOOPBACK};
        });

    assertThatThrownBy(resolver.resolveHost("node")::join)
        .hasCauseInstanceOf(UnknownHostException.class);
    assertThat(resolver.resolveHost("node").join()).containsExactly(LOOPBACK);
  }
}
