package io.cellfleet.server.eventloop;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the system's blocking name resolution on a bounded pool, whose threads end when idle.
 *
 * <p>Invariant: a host has at most one lookup in progress, so a name whose lookup stalls occupies
 * one thread however often it is retried. Results are cached only by the JDK.
 *
 * <p>Thread-safe. No method blocks.
 */
public final class HostResolver {
  /** Returns at least one address. */
  @FunctionalInterface
  interface BlockingLookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  static final int MAX_THREADS = 16;
  private static final int MAX_QUEUED_LOOKUPS = 4096;

  private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups =
      new ConcurrentHashMap<>();
  private final BlockingLookup lookup;
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          MAX_THREADS,
          MAX_THREADS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(MAX_QUEUED_LOOKUPS),
          Thread.ofPlatform().daemon().name("host-resolver-", 0).factory());

  public HostResolver() {
    this(InetAddress::getAllByName);
  }

  HostResolver(BlockingLookup lookup) {
    this.lookup = lookup;
    pool.allowCoreThreadTimeOut(true);
  }

  /**
   * Makes the JDK cache an address for one second instead of 30, so that the connection that
   * replaces a failed one follows a change in DNS. An explicit JVM setting takes precedence. Call
   * this before the process's first lookup.
   */
  public static void shortenJdkCache() {
    System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
  }

  /** Completes, on any thread, with the addresses of {@code host} in the preferred family. */
  public CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    var result = new CompletableFuture<List<InetAddress>>();
    CompletableFuture<List<InetAddress>> pending = pendingLookups.putIfAbsent(host, result);
    if (pending != null) {
      return pending;
    }
    try {
      pool.execute(() -> runLookup(host, result));
    } catch (RejectedExecutionException e) {
      failLookup(host, result, e);
    }
    return result;
  }

  private void runLookup(String host, CompletableFuture<List<InetAddress>> result) {
    try {
      InetAddress[] addresses = lookup.findAddresses(host);
      Class<?> preferredFamily = addresses[0].getClass();
      pendingLookups.remove(host, result);
      result.complete(Arrays.stream(addresses).filter(preferredFamily::isInstance).toList());
    } catch (UnknownHostException | RuntimeException e) {
      failLookup(host, result, e);
    }
  }

  private void failLookup(
      String host, CompletableFuture<List<InetAddress>> result, Exception cause) {
    pendingLookups.remove(host, result);
    result.completeExceptionally(cause);
  }
}
