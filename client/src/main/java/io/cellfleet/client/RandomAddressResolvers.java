package io.cellfleet.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.resolver.RoundRobinInetAddressResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Gives each connection a random address of its host name, since the first one may be down. A
 * lookup blocks, so it runs on its own thread, which all connections to that host share.
 */
final class RandomAddressResolvers extends AddressResolverGroup<InetSocketAddress> {
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("cell-client-dns", true));

  static final RandomAddressResolvers INSTANCE =
      new RandomAddressResolvers(InetAddress::getAllByName);

  interface HostLookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final HostLookup lookup;
  private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups =
      new ConcurrentHashMap<>();

  RandomAddressResolvers(HostLookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    var resolver =
        new InetNameResolver(executor) {
          @Override
          protected void doResolve(String host, Promise<InetAddress> promise) {
            resolveHost(host, promise, addresses -> addresses.get(0));
          }

          @Override
          protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
            resolveHost(host, promise, Function.identity());
          }
        };
    return new RoundRobinInetAddressResolver(executor, resolver).asAddressResolver();
  }

  private <T> void resolveHost(
      String host, Promise<T> promise, Function<List<InetAddress>, T> selector) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      promise.trySuccess(selector.apply(List.of(literal)));
      return;
    }
    var unused =
        startLookup(host)
            .whenComplete((addresses, failure) -> {
              if (failure == null) {
                promise.trySuccess(selector.apply(addresses));
              } else {
                promise.tryFailure(failure);
              }
            });
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    var addresses = new CompletableFuture<List<InetAddress>>();
    var pending = pendingLookups.putIfAbsent(host, addresses);
    if (pending != null) {
      return pending;
    }
    LOOKUP_THREADS.execute(() -> {
      try {
        addresses.complete(List.of(lookup.findAddresses(host)));
      } catch (UnknownHostException | RuntimeException e) {
        addresses.completeExceptionally(e);
      } finally {
        var unused = pendingLookups.remove(host);
      }
    });
    return addresses;
  }
}
