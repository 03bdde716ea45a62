package io.cellfleet.core.cluster.health;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides on which side of a partition this node is.
 *
 * <p>A node that most peers do not answer first suspends its writes for a moment, because each
 * would make a fence or a seal fail. It then sets {@code cut_off} in its lease, and renews that
 * more often. A peer that sees those renewals knows that the node runs, so its silence is no stall.
 * If that peer reaches a majority, it may fence the node without a {@link FailureVote}, and so
 * regardless of the vote's limit and of overloaded observers. The node must not fence itself,
 * because its peers may all have failed.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class QuorumMonitor {
  private static final int SAMPLE_SIZE = 16;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** A vote normally fences the node and seals its logs within this time. */
  private static final Duration WRITE_SUSPENSION = Duration.ofMillis(500);

  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(400);

  /** Peers fence the node within this time, if they can. Further renewals would gain nothing. */
  private static final Duration FAST_RENEWAL_PERIOD = Duration.ofSeconds(3);

  private final TaskScope scope;
  private final Membership membership;
  private final PeerObserver observer;
  private final LeaseKeeper lease;
  private final SuspendableStore store;
  private final CoalescingTask probeTask;
  private Scheduler.Timer renewalTimer = () -> {};
  private boolean cutOff;
  private long changeNanos;

  public QuorumMonitor(
      TaskScope scope,
      Membership membership,
      PeerObserver observer,
      LeaseKeeper lease,
      SuspendableStore store) {
    this.store = store;
    this.scope = scope;
    this.membership = membership;
    this.observer = observer;
    this.lease = lease;
    this.probeTask = new CoalescingTask(scope, PROBE_INTERVAL, this::probeSample);
  }

  public void startTimers() {
    membership.addListener(incarnation -> {
      Member member = membership.findMember(incarnation);
      if (member != null && isSilent(member)) {
        probeTask.requestRun();
      }
      updateCutOff();
    });
    updateCutOff();
  }

  /**
   * Returns whether this node and the peers that answer a heartbeat now are a majority, in which
   * {@code suspect} counts as a vote for itself.
   */
  public CompletableFuture<Boolean> confirmMajority(Member suspect) {
    List<Member> voters = FailureVote.selectObservers(membership, suspect);
    var missingCount = new AtomicInteger(FailureVote.computeMajority(voters.size() + 1) - 1);
    var confirmed = new CompletableFuture<Boolean>();
    for (Member voter : voters) {
      scope.spawn(
          observer
              .sendHeartbeat(voter, HeartbeatRequest.getDefaultInstance())
              .thenAccept(answer -> {
                if (answer.filter(QuorumMonitor::isVote).isPresent()
                    && missingCount.decrementAndGet() == 0) {
                  confirmed.complete(!lease.isRetired());
                }
              }));
    }
    return scope.limitWait(confirmed, PeerObserver.OBSERVATION_TIMEOUT, false);
  }

  private static boolean isVote(Heartbeat answer) {
    return !answer.getRetired() && !answer.getCallerFenced();
  }

  /** A refused connection shows that the network works. */
  private static boolean isSilent(Member member) {
    return !member.isResponsive() && !member.isGone();
  }

  private List<Member> selectSample() {
    return membership.streamSuccessors().limit(SAMPLE_SIZE).toList();
  }

  /** In an idle fleet, no other call would reveal the state of these links. */
  private void probeSample() {
    for (Member member : selectSample()) {
      if (member.isResponsive()) {
        scope.spawn(observer.sendHeartbeat(member, HeartbeatRequest.getDefaultInstance()));
      }
    }
  }

  private void updateCutOff() {
    List<Member> sample = selectSample();
    boolean previous = cutOff;
    cutOff = 2 * sample.stream().filter(QuorumMonitor::isSilent).count() > sample.size() + 1;
    if (cutOff != previous) {
      changeNanos = scope.readNanos();
      var _ = lease.updateLease(draft -> draft.setCutOff(cutOff));
      renewalTimer.cancel();
      if (cutOff) {
        store.suspendWrites();
        renewalTimer = scope.schedule(WRITE_SUSPENSION, this::renewLease);
      } else {
        store.resumeWrites();
      }
    }
  }

  /** A renewal is also how this node learns that it has been fenced. */
  private void renewLease() {
    store.resumeWrites();
    if (!scope.hasElapsed(changeNanos, FAST_RENEWAL_PERIOD)) {
      var _ = lease.updateLeaseNow(_ -> {});
      renewalTimer = scope.schedule(RENEWAL_INTERVAL, this::renewLease);
    }
  }
}
