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
  private final PendingList<CompletableFuture<PeerResult>> pendingCalls = new PendingList<>();
  Lease lease;
  NodeStatus status = NodeStatus.getDefaultInstance();
  boolean reachable = true;
  boolean gone;

  /** Whether the peer is known to use the same bucket; see {@link PeerAuthorizer}. */
  boolean proven;

  /** Whether the peer is known to use another bucket; see {@link BucketChallenger}. */
  boolean foreign;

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

  /** Returns whether the latest completed call to this peer was answered. */
  public boolean isReachable() {
    return reachable;
  }

  /** Returns whether the latest completed call found that the peer's process has ended. */
  public boolean isGone() {
    return gone;
  }

  /** Returns whether the peer answers, but its statuses show that it does not renew its lease. */
  public boolean isStalled() {
    return stalled;
  }

  public boolean isAcceptingShards() {
    return reachable && !stalled && status.getAcceptingShards();
  }

  /** Returns whether the peer is healthy, but has not finished joining the fleet. */
  public boolean isJoining() {
    return reachable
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

  /** Returns whether calls succeed in both directions. */
  boolean isConnected() {
    return reachable && !status.getReceiverUnreachable();
  }

  int getReachablePeerCount() {
    return reachable ? status.getReachablePeerCount() : lease.getReachablePeerCount();
  }

  /** Returns the result of {@code call}, or an indeterminate one as soon as the peer is fenced. */
  CompletableFuture<PeerResult> trackCall(CompletableFuture<PeerResult> call) {
    var entry = pendingCalls.add(call);
    return call.whenComplete((_, _) -> entry.remove());
  }

  void abandonCalls() {
    pendingCalls
        .listElements()
        .forEach(call -> call.complete(new PeerResult.Indeterminate("The peer is fenced")));
  }

  PeerAddress getAddress() {
    return address;
  }

  @Override
  public String toString() {
    return lease.getNodeId() + "/" + getIncarnation();
  }
}
