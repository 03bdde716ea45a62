package io.cellfleet.core.shard.ownership;

import static java.util.Objects.requireNonNull;

import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The latest known owner of every hash. Routes are hints: a wrong one costs a redirect, because an
 * owner runs a request only under the generation that the request names.
 *
 * <p>Shards only split and generations only grow, so hints merge in any order.
 */
public final class RouteTable {
  private final NavigableMap<Long, Route> routesByStartHash =
      new TreeMap<>(Map.of(0L, Route.newBuilder().setShard(ShardId.ROOT.bits()).build()));

  /** The number of hashes routed to each owner. */
  private final Map<String, Long> hashCounts = new LinkedHashMap<>();

  private final List<Runnable> listeners = new ArrayList<>();

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public Route findRoute(long hash) {
    return requireNonNull(routesByStartHash.floorEntry(hash)).getValue();
  }

  public Collection<Route> getRoutes() {
    return routesByStartHash.values();
  }

  /** Returns every incarnation that a route names. */
  public Set<String> getOwners() {
    return hashCounts.keySet();
  }

  /** Returns the fraction of all hashes whose route has {@link ShardOwner.None}. */
  public double getUnownedShare() {
    long ownedHashCount = hashCounts.values().stream().mapToLong(Long::longValue).sum();
    return (double) (ShardId.ROOT.getEndHash() - ownedHashCount) / ShardId.ROOT.getEndHash();
  }

  /** Returns the fraction of all hashes that is routed to {@code owner}. */
  public double getShare(String owner) {
    return (double) hashCounts.getOrDefault(owner, 0L) / ShardId.ROOT.getEndHash();
  }

  /** Notes that {@code shard} exists. New routes start with the hint of their ancestor. */
  public void addShard(ShardId shard) {
    for (Route route = findRoute(shard.getStartHash());
        ShardId.of(route).getDepth() < shard.getDepth();
        route = findRoute(shard.getStartHash())) {
      for (ShardId child : ShardId.of(route).getChildren()) {
        routesByStartHash.put(
            child.getStartHash(), route.toBuilder().setShard(child.bits()).build());
      }
    }
  }

  public void updateRoute(Route hint) {
    ShardId shard = ShardId.of(hint);
    addShard(shard);
    Route known = findRoute(shard.getStartHash());
    if (known.getShard() == hint.getShard() && known.getGeneration() < hint.getGeneration()) {
      routesByStartHash.put(shard.getStartHash(), hint);
      long hashCount = shard.getEndHash() - shard.getStartHash();
      addHashes(ShardOwner.of(hint), hashCount);
      addHashes(ShardOwner.of(known), -hashCount);
      listeners.forEach(Runnable::run);
    }
  }

  private void addHashes(ShardOwner owner, long hashCount) {
    if (owner instanceof ShardOwner.Assigned(String incarnation)) {
      hashCounts.merge(incarnation, hashCount, Long::sum);
      hashCounts.remove(incarnation, 0L);
    }
  }
}
