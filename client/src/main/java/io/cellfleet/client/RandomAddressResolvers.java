package io.cellfleet.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.resolver.RoundRobinInetAddressResolver;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;

/** Gives each connection a random address of its host name, since the first one may be down. */
final class RandomAddressResolvers extends AddressResolverGroup<InetSocketAddress> {
  static final RandomAddressResolvers INSTANCE = new RandomAddressResolvers();

  private RandomAddressResolvers() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new RoundRobinInetAddressResolver(executor, new DefaultNameResolver(executor))
        .asAddressResolver();
  }
}
