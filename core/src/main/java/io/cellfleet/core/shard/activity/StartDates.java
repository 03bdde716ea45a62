package io.cellfleet.core.shard.activity;

import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.proto.Lease;
import java.util.Collection;

/**
 * When this process first joined the fleet, and since when the fleet has run its version.
 *
 * <p>Version labels have no order, so the rollout gate orders them by the second date. A node
 * inherits it from the running nodes of its version, so neither a rejoin nor a restart changes it.
 */
public final class StartDates {
  private long processDateSeconds = Long.MAX_VALUE;
  private long versionDateSeconds = Long.MAX_VALUE;

  /** Until a peer has sent a status, the date of its lease stands for both of its dates. */
  public static long getProcessDateSeconds(Member peer) {
    return peer.getStatus().hasProcessStartDateSeconds()
        ? peer.getStatus().getProcessStartDateSeconds()
        : peer.getLease().getStartDateSeconds();
  }

  public long getProcessDateSeconds() {
    return processDateSeconds;
  }

  public static long getVersionDateSeconds(Member peer) {
    return peer.getStatus().hasVersionStartDateSeconds()
        ? peer.getStatus().getVersionStartDateSeconds()
        : peer.getLease().getStartDateSeconds();
  }

  public long getVersionDateSeconds() {
    return versionDateSeconds;
  }

  public void recordOwnLease(Lease lease) {
    processDateSeconds = Math.min(processDateSeconds, lease.getStartDateSeconds());
    versionDateSeconds = Math.min(versionDateSeconds, processDateSeconds);
  }

  /** Skips unreachable peers, because the leases of a fleet that has crashed are still live. */
  void inheritVersionDate(String appVersion, Collection<Member> peers) {
    for (Member peer : peers) {
      if (peer.isReachable() && peer.getLease().getAppVersion().equals(appVersion)) {
        versionDateSeconds = Math.min(versionDateSeconds, getVersionDateSeconds(peer));
      }
    }
  }
}
