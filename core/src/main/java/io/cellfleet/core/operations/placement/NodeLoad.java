package io.cellfleet.core.operations.placement;

/**
 * What {@link PlacementPolicy} knows about a node, including the source's moves in flight.
 *
 * @param weight see {@link io.cellfleet.core.cluster.membership.CapacityWeight}
 * @param share the node's fraction of the hash space
 * @param availableBytes the resident state that the node can add without evicting any
 * @param newerVersion whether the node runs a newer application version than the source
 * @param otherZone whether the node's zone differs from the source's
 * @param inboundTransferCount the source's moves in flight that still send state to the node
 */
record NodeLoad(
    String incarnation,
    long ageSeconds,
    double weight,
    double share,
    long requestRate,
    long availableBytes,
    boolean newerVersion,
    String zone,
    boolean otherZone,
    int inboundTransferCount) {

  /** Returns the requests per second and unit of weight, with {@code addedRate} more requests. */
  double computeUtilization(long addedRate) {
    return (requestRate + addedRate) / weight;
  }

  NodeLoad subtractSpareBytes(long bytes) {
    return new NodeLoad(
        incarnation,
        ageSeconds,
        weight,
        share,
        requestRate,
        availableBytes - bytes,
        newerVersion,
        zone,
        otherZone,
        inboundTransferCount);
  }
}
