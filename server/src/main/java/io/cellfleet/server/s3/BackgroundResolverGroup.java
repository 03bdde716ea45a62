package io.cellfleet.server.s3;

import io.cellfleet.server.eventloop.HostResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.resolver.RoundRobinInetAddressResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Adapts a {@link HostResolver} to Netty, and spreads connections over all addresses of the
 * preferred address family. It serves one host, and falls back on that host's previous addresses
 * while a lookup is slow or fails.
 */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  private static final long FALLBACK_DELAY_MILLIS = 20;

  private final Function<String, CompletableFuture<List<InetAddress>>> lookup;
  private volatile List<InetAddress> latestAddresses = List.of();

  BackgroundResolverGroup(Function<String, CompletableFuture<List<InetAddress>>> lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    List<InetAddress> fallback = latestAddresses;
    CompletableFuture<List<InetAddress>> current =
        lookup
            .apply(host)
            .thenApply(addresses -> {
              latestAddresses = addresses;
              return addresses;
            });
    return fallback.isEmpty()
        ? current
        : current
            .exceptionally(_ -> fallback)
            .completeOnTimeout(fallback, FALLBACK_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    InetNameResolver resolver =
        new InetNameResolver(eventLoop) {
          @Override
          protected void doResolve(String host, Promise<InetAddress> promise) {
            startLookup(host, promise, List::getFirst);
          }

          @Override
          protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
            startLookup(host, promise, Function.identity());
          }
        };
    return new RoundRobinInetAddressResolver(eventLoop, resolver).asAddressResolver();
  }

  private <T> void startLookup(
      String host, Promise<T> promise, Function<List<InetAddress>, T> selector) {
    var _ =
        resolveHost(host)
            .whenComplete((addresses, failure) -> {
              if (failure == null) {
                promise.trySuccess(selector.apply(addresses));
              } else {
                promise.tryFailure(failure);
              }
            });
  }
}
