package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BackgroundResolverGroupTest {
  @Test
  void usesLatestAddressesWhileLookupIsSlowOrFails() {
    List<InetAddress> first = List.of(InetAddress.ofLiteral("127.0.0.2"));
    List<InetAddress> second = List.of(InetAddress.ofLiteral("127.0.0.3"));
    var slowLookup = new CompletableFuture<List<InetAddress>>();
    Iterator<CompletableFuture<List<InetAddress>>> lookups =
        List.of(
                CompletableFuture.completedFuture(first),
                slowLookup,
                CompletableFuture.<List<InetAddress>>failedFuture(new UnknownHostException()))
            .iterator();

    try (var resolver = new BackgroundResolverGroup(_ -> lookups.next())) {
      assertThat(resolver.resolveHost("store.test").join()).isEqualTo(first);
      assertThat(resolver.resolveHost("store.test").join()).isEqualTo(first);
      slowLookup.complete(second);
      assertThat(resolver.resolveHost("store.test").join()).isEqualTo(second);
    }
  }
}
