package io.cellfleet.core.operations.rollout;

import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.shard.activity.StartDates;
import java.util.Comparator;

/** A node's application version and its {@link StartDates}. */
record NodeVersion(
    String nodeId,
    String version,
    long processDateSeconds,
    long versionDateSeconds,
    boolean draining) {
  /** The label breaks ties, so that all nodes agree. */
  static final Comparator<NodeVersion> VERSION_ORDER =
      Comparator.comparingLong(NodeVersion::versionDateSeconds).thenComparing(NodeVersion::version);

  static NodeVersion describePeer(Member peer) {
    return new NodeVersion(
        peer.getLease().getNodeId(),
        peer.getLease().getAppVersion(),
        StartDates.getProcessDateSeconds(peer),
        StartDates.getVersionDateSeconds(peer),
        peer.getStatus().getDraining());
  }
}
