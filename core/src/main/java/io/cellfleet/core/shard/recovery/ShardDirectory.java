package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.ShardList;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a joining node which shards exist, if the statuses of its peers do not cover them all.
 *
 * <p>The listing grows with the fleet, so in a large fleet one peer lists for all; see {@link
 * FleetDiscovery}. An outdated list is harmless, because the record of a split shard names its
 * children.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class ShardDirectory {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);

  /**
   * The listing of a large fleet can outlast a query while the store throttles. If each node then
   * listed the shards itself, all listings would be slower still.
   */
  private static final int MAX_QUERY_COUNT = 4;

  private static final Duration LISTING_TTL = Duration.ofSeconds(10);

  private final TaskScope scope;
  private final OwnershipStore store;
  private final RouteTable routes;
  private final FleetDiscovery discovery;
  private final PeerClient peers;
  private @Nullable CompletableFuture<ShardList> listing;

  ShardDirectory(
      TaskScope scope,
      OwnershipStore store,
      RouteTable routes,
      FleetDiscovery discovery,
      PeerClient peers) {
    this.scope = scope;
    this.store = store;
    this.routes = routes;
    this.discovery = discovery;
    this.peers = peers;
  }

  /** Adds all shards to the route table. */
  public CompletableFuture<Void> discoverShards() {
    return fetchShards(MAX_QUERY_COUNT)
        .thenAccept(
            list -> list.getShardsList().forEach(bits -> routes.addShard(new ShardId(bits))));
  }

  /** Returns a recent listing of the bucket. */
  CompletableFuture<ShardList> listShards() {
    if (listing == null) {
      listing =
          store
              .listShards()
              .thenApply(shards -> {
                scope.schedule(LISTING_TTL, () -> listing = null);
                return ShardList.newBuilder()
                    .addAllShards(Lists.transform(shards, ShardId::bits))
                    .build();
              });
    }
    return listing;
  }

  private CompletableFuture<ShardList> fetchShards(int remainingQueryCount) {
    return discovery
        .findLowerDirectory()
        .filter(_ -> remainingQueryCount > 0)
        .map(directory -> queryDirectory(directory, remainingQueryCount))
        .orElseGet(this::listShards);
  }

  private CompletableFuture<ShardList> queryDirectory(Member directory, int remainingQueryCount) {
    return peers
        .sendRequest(directory, PeerRequest.newBuilder().setListShards(true), QUERY_TIMEOUT)
        .thenCompose(reply ->
            reply.response().hasShards()
                ? completedFuture(reply.response().getShards())
                : fetchShards(remainingQueryCount - 1));
  }
}
