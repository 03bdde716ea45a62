package io.cellfleet.core.operations.placement;

import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;

/**
 * What {@link PlacementPolicy} knows about a shard.
 *
 * @param recentOwners the incarnations that the shard has recently left
 */
record ShardLoad(ShardId id, long requestRate, long heapBytes, List<String> recentOwners) {
  boolean wouldReturnTo(NodeLoad target) {
    return recentOwners.contains(target.incarnation());
  }

  boolean fitsWithoutReturning(NodeLoad target) {
    return heapBytes <= target.availableBytes() && !wouldReturnTo(target);
  }

  double computeNewShare(NodeLoad target) {
    return target.share() + id.getShare();
  }
}
