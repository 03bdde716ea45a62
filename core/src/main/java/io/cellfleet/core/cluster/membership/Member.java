package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import java.util.concurrent.CompletableFuture;

/** A peer whose lease was live when this node last read it. */
public final class Member {

  private final PeerAddress address;
  final PendingList<CompletableFuture<PeerResult>> pendingCalls = new PendingList<>();
  final PeerLink link = new PeerLink();
  Lease lease;
  NodeStatus status = NodeStatus.getDefaultInstance();

  /** Whether the next tick of {@link LinkMonitor} visits this member. */
  boolean monitored;

  /** Whether the peer is known to use the same bucket; see {@link PeerAuthorizer}. */
  boolean proven;

  /** Whether the peer is known to use another bucket; see {@link BucketChallenger}. */
  boolean foreign;

  /** Whether the peer has answered a request for proof, and so is running. */
  boolean answeredProofRequest;

  long introductionKey;
  long renewalSeenNanos;
  boolean stalled;

  Member(Lease lease) {
    this.lease = lease;
    this.address = toAddress(lease);
  }

  public static PeerAddress toAddress(Lease lease) {
    return new PeerAddress(
        lease.getIncarnation(), lease.getHost(), lease.getPort(), lease.getSecret());
  }

  /** Returns what a peer needs to know of {@code lease}: everything but its logs. */
  static Lease summarizeLease(Lease lease) {
    return lease.toBuilder().clearRollUps().clearLogs().clearWrittenLogs().build();
  }

  public double computeWeight(StoreClock clock) {
    return CapacityWeight.computeWeight(lease, status.getSlow(), clock);
  }

  public static long computeAgeSeconds(Lease lease, StoreClock clock) {
    return clock.getDateSeconds() - lease.getStartDateSeconds();
  }

  public String getIncarnation() {
    return address.incarnation();
  }

  public Lease getLease() {
    return lease;
  }

  public NodeStatus getStatus() {
    return status;
  }

  public boolean isProven() {
    return proven;
  }

  /** Returns whether calls to this peer are worth sending, directly or through a relay. */
  public boolean isReachable() {
    return link.getState() == PeerLink.State.RESPONSIVE
        || link.getState() == PeerLink.State.SUSPECT;
  }

  /** Returns whether this peer is reachable, and no heartbeat to it is late. */
  public boolean isResponsive() {
    return link.getState() == PeerLink.State.RESPONSIVE;
  }

  /** Returns a number that stays the same for as long as this peer answers no call. */
  public long getAnswerEpoch() {
    return link.getEpoch();
  }

  /** Returns whether the peer's address refuses connections, or serves another incarnation. */
  public boolean isGone() {
    return link.getState() == PeerLink.State.GONE;
  }

  /** Returns whether the peer answers, but its statuses show that it does not renew its lease. */
  public boolean isStalled() {
    return stalled;
  }

  public boolean isAcceptingShards() {
    return isReachable() && !stalled && status.getAcceptingShards();
  }

  /** Returns whether the peer is healthy, but has not finished joining the fleet. */
  public boolean isJoining() {
    return isReachable()
        && !stalled
        && !status.getAcceptingShards()
        && !status.getDraining()
        && status.getIsolationDateSeconds() == 0;
  }

  /**
   * Version labels have no order, so a different one on a node that started later counts as newer.
   */
  public boolean runsNewerVersionThan(Lease other) {
    return !lease.getAppVersion().equals(other.getAppVersion())
        && lease.getStartDateSeconds() >= other.getStartDateSeconds();
  }

  public boolean isRelayed() {
    return link.getRelay() != null;
  }

  boolean isDirectlyReachable() {
    return isReachable() && !isRelayed();
  }

  /** Returns whether direct calls succeed in both directions. */
  boolean isConnected() {
    return isDirectlyReachable() && !status.getReceiverUnreachable();
  }

  int getReachablePeerCount() {
    return isReachable() ? status.getReachablePeerCount() : lease.getReachablePeerCount();
  }

  void abandonCalls(String reason) {
    pendingCalls
        .listElements()
        .forEach(call -> call.complete(new PeerResult.Indeterminate(reason)));
  }

  PeerAddress getAddress() {
    return address;
  }

  @Override
  public String toString() {
    return lease.getNodeId() + "/" + getIncarnation();
  }
}
