package io.cellfleet.client;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An address, and whether this client can reach it.
 *
 * <p>Invariant: an unreachable endpoint becomes reachable only through a background probe, so no
 * request waits for a connect timeout to find out. At most one probe is in flight. Thread-safe.
 */
final class Endpoint {
  private static final long MIN_PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Seeds are few, and the only reachable one may be a node that has lost the store. */
  private static final long MAX_SEED_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final InetSocketAddress address;

  /** Whether the address comes from a route table. Unlike a seed, it is unreachable at first. */
  final boolean isDiscovered;

  private final Supplier<CompletableFuture<Boolean>> probe;
  private volatile boolean reachable;
  private volatile long lastResponseNanos = System.nanoTime();
  private boolean probing;
  private long nextProbeNanos = System.nanoTime();
  private long probeDelayNanos = MIN_PROBE_DELAY_NANOS;

  Endpoint(
      InetSocketAddress address, boolean isDiscovered, Supplier<CompletableFuture<Boolean>> probe) {
    this.address = address;
    this.isDiscovered = isDiscovered;
    this.reachable = !isDiscovered;
    this.probe = probe;
  }

  static Optional<Endpoint> selectReachable(
      Collection<Endpoint> endpoints, Predicate<Endpoint> filter) {
    List<Endpoint> candidates =
        endpoints.stream().filter(filter).filter(Endpoint::checkReachable).toList();
    return candidates.isEmpty() ? Optional.empty() : Optional.of(selectRandom(candidates));
  }

  static Endpoint selectRandom(List<Endpoint> endpoints) {
    return endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
  }

  /** A node can be both a seed and an entry of the table. */
  boolean hasSameAddress(Endpoint other) {
    return address.getPort() == other.address.getPort()
        && address.getHostString().equals(other.address.getHostString());
  }

  /** Returns whether the endpoint is reachable. If it is not, starts a probe when one is due. */
  boolean checkReachable() {
    if (!reachable) {
      startProbeIfDue();
    }
    return reachable;
  }

  void recordResponse() {
    lastResponseNanos = System.nanoTime();
  }

  /** An endpoint that answers other requests meanwhile is only waiting for a slow cell. */
  void markUnreachableIfSilentSince(long startNanos) {
    if (lastResponseNanos - startNanos < 0) {
      markUnreachable();
    }
  }

  void markUnreachable() {
    reachable = false;
  }

  private synchronized void startProbeIfDue() {
    if (!probing && System.nanoTime() - nextProbeNanos >= 0) {
      probing = true;
      var unused = probe.get().exceptionally(error -> false).thenAccept(this::completeProbe);
    }
  }

  private synchronized void completeProbe(boolean succeeded) {
    probing = false;
    reachable = succeeded;
    long maxDelayNanos = isDiscovered ? MAX_PROBE_DELAY_NANOS : MAX_SEED_PROBE_DELAY_NANOS;
    probeDelayNanos =
        succeeded ? MIN_PROBE_DELAY_NANOS : Math.min(2 * probeDelayNanos, maxDelayNanos);
    nextProbeNanos = System.nanoTime() + probeDelayNanos;
  }
}
