package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.MassStartDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.segment.LogKeys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides on which side of a partition this node is.
 *
 * <p>A node without heartbeats delays its renewals and its own log, and one that most peers do not
 * answer suspends all writes for a moment, because each would make a fence or a seal fail. It then
 * sets {@code cut_off} in its lease, and suspends its writes again. A peer that sees that renewal
 * knows that the node runs, so its silence is no stall. If that peer reaches a majority, it may
 * fence the node without a {@link FailureVote}, and so regardless of the vote's limit and of
 * overloaded observers. The node must not fence itself, because its peers may all have failed.
 *
 * <p>None of this happens during a mass start, in which silence is normal ({@link
 * MassStartDetector}).
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class QuorumMonitor {
  private static final int SAMPLE_SIZE = 16;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** A vote normally fences the node and seals its logs within this time. */
  private static final Duration WRITE_SUSPENSION = Duration.ofMillis(600);

  /**
   * The ring's monitor reads the version of the lease that it will fence after this silence. The
   * answers to this node's own heartbeats end it, so it does not depend on being monitored.
   */
  private static final Duration MIN_VOTE_SILENCE = PeerObserver.HEARTBEAT_INTERVAL.plusMillis(30);

  private static final Duration MAX_VOTE_SILENCE = Duration.ofMillis(600);

  /** Requests that have entered at this node wait until it learns of its fence. */
  private static final Duration FENCE_POLL_INTERVAL = Duration.ofMillis(60);

  /** A throttled read is repeated until it succeeds, so polls could accumulate. */
  private static final int MAX_CONCURRENT_POLLS = 3;

  /** The first serves a vote, and the second a peer that has seen {@code cut_off} in the lease. */
  private static final int SUSPENSION_COUNT = 2;

  private final TaskScope scope;
  private final Membership membership;
  private final MassStartDetector massStart;
  private final PeerObserver observer;
  private final LeaseKeeper lease;
  private final SuspendableStore store;
  private final CoalescingTask probeTask;
  private boolean cutOff;
  private long changeCount;
  private int pollCount;

  public QuorumMonitor(
      TaskScope scope,
      Membership membership,
      MassStartDetector massStart,
      PeerObserver observer,
      LeaseKeeper lease,
      SuspendableStore store) {
    this.store = store;
    this.scope = scope;
    this.membership = membership;
    this.massStart = massStart;
    this.observer = observer;
    this.lease = lease;
    this.probeTask = new CoalescingTask(scope, PROBE_INTERVAL, this::probeSample);
  }

  public void startTimers() {
    store.setGate(
        LogKeys.getLogPrefix(LogDescriptor.newBuilder().setWriter(lease.getIncarnation()).build()),
        () -> mayBeVotedOut() ? scope.waitUntil(() -> !mayBeVotedOut()) : completedFuture(null));
    membership.addListener(incarnation -> {
      Member member = membership.findMember(incarnation);
      if (member != null && isSilent(member) && !massStart.isInProgress()) {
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

  /**
   * Returns whether peers may be holding a vote, whose fence or seals would conflict with a write.
   */
  private boolean mayBeVotedOut() {
    return scope.hasElapsed(observer.getContactNanos(), MIN_VOTE_SILENCE)
        && !scope.hasElapsed(observer.getContactNanos(), MAX_VOTE_SILENCE)
        && membership.listMembers(member -> !member.isGone()).size() >= 2
        && !massStart.isInProgress();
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
    cutOff =
        !massStart.isInProgress()
            && 2 * sample.stream().filter(QuorumMonitor::isSilent).count() > sample.size() + 1;
    if (cutOff != previous) {
      changeCount++;
      var _ = lease.updateLease(draft -> draft.setCutOff(cutOff));
      if (cutOff) {
        suspendWrites(changeCount, SUSPENSION_COUNT);
      } else {
        store.resumeWrites();
      }
    }
  }

  /** Each suspension ends with a renewal. A later change of {@code cutOff} cancels the rest. */
  private void suspendWrites(long change, int remainingCount) {
    if (change != changeCount || remainingCount == 0) {
      return;
    }
    store.suspendWrites();
    for (int index = 0; index < WRITE_SUSPENSION.dividedBy(FENCE_POLL_INTERVAL); index++) {
      scope.schedule(FENCE_POLL_INTERVAL.multipliedBy(index), () -> pollOwnLease(change));
    }
    scope.schedule(
        WRITE_SUSPENSION,
        () -> {
          if (change == changeCount) {
            store.resumeWrites();
            scope.spawn(
                lease
                    .updateLeaseNow(_ -> {})
                    .thenRun(() -> suspendWrites(change, remainingCount - 1)));
          }
        });
  }

  /** The next renewal ends the incarnation if its lease is damaged. */
  private void pollOwnLease(long change) {
    if (change == changeCount && pollCount < MAX_CONCURRENT_POLLS) {
      pollCount++;
      var _ =
          membership
              .refreshLease(lease.getIncarnation(), Priority.OWNERSHIP)
              .whenComplete((_, _) -> pollCount--)
              .thenAccept(stored -> {
                if (stored.value().getState() != LeaseState.LIVE) {
                  lease.handleFenced(stored.value());
                }
              });
    }
  }
}
