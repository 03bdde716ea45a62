package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.health.FailureVote;
import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.cluster.membership.MassStartDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats to the next node in the ring of incarnation ids, and takes over from it if it
 * stops answering and a {@link FailureVote} agrees. While that node is suspect, the one after it is
 * monitored too. So every node has a monitor, at a cost per node that is the same in any fleet.
 *
 * <p>Lease expiry, in {@code FailureDetector}, covers the failures that no vote decides.
 */
final class HeartbeatMonitor {

  private static final int MAX_SUBJECT_COUNT = 8;

  private static final class Subject {
    final Member member;
    final HeartbeatHistory history;
    boolean voting;
    @Nullable Versioned<Lease> lease;

    Subject(Member member, long nowNanos) {
      this.member = member;
      history = new HeartbeatHistory(nowNanos);
    }
  }

  private final TaskScope scope;
  private final Membership membership;
  private final PeerObserver observer;
  private final FailureVote vote;
  private final LogRecovery recovery;
  private final Counters counters;
  private Map<Member, Subject> subjects = new HashMap<>();

  HeartbeatMonitor(
      TaskScope scope,
      Membership membership,
      MassStartDetector massStart,
      PeerObserver observer,
      LogRecovery recovery,
      Counters counters) {
    this.scope = scope;
    this.membership = membership;
    this.observer = observer;
    this.vote = new FailureVote(scope, membership, massStart, observer);
    this.recovery = recovery;
    this.counters = counters;
  }

  void startTimers() {
    // A killed process refuses connections, which need not wait for the next heartbeat.
    membership.addListener(incarnation ->
        Optional.ofNullable(membership.findMember(incarnation))
            .map(subjects::get)
            .ifPresent(this::voteIfSuspect));
    sendHeartbeats();
  }

  private void sendHeartbeats() {
    scope.schedule(scope.alignDelay(PeerObserver.HEARTBEAT_INTERVAL), this::sendHeartbeats);
    Map<Member, Subject> previous = subjects;
    subjects = new HashMap<>();
    for (Member member :
        membership
            .streamSuccessors()
            .filter(HeartbeatMonitor::isServing)
            .limit(MAX_SUBJECT_COUNT)
            .toList()) {
      Subject subject =
          previous.computeIfAbsent(member, _ -> new Subject(member, scope.readNanos()));
      subjects.put(member, subject);
      sendHeartbeat(subject);
      if (!isSuspect(subject) || !vote.isVoteAllowed(member)) {
        return;
      }
      voteIfSuspect(subject);
    }
  }

  private static boolean isServing(Member member) {
    return member.getStatus().getAcceptingShards() || member.getStatus().getShardsCount() > 0;
  }

  private void sendHeartbeat(Subject subject) {
    long sendNanos = scope.readNanos();
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder()
            .setKnownLeaseEtag(subject.lease == null ? "" : subject.lease.etag())
            .build();
    scope.spawn(
        observer
            .sendHeartbeat(subject.member, request)
            .thenAccept(answer ->
                answer.ifPresent(heartbeat -> recordAnswer(subject, heartbeat, sendNanos))));
  }

  private void recordAnswer(Subject subject, Heartbeat answer, long sendNanos) {
    subject.history.recordAnswer(answer, sendNanos, scope.readNanos());
    if (answer.hasLease()) {
      subject.lease = new Versioned<>(answer.getLease(), answer.getLeaseEtag());
    }
  }

  private boolean isSuspect(Subject subject) {
    return subject.member.isGone() || subject.history.isSuspect(scope.readNanos());
  }

  private void voteIfSuspect(Subject subject) {
    if (subject.voting || !isSuspect(subject) || !vote.isVoteAllowed(subject.member)) {
      return;
    }
    subject.voting = true;
    counters.increment(Counters.Event.FAILURE_VOTES);
    CompletableFuture<Takeover> prepared =
        membership
            .refreshLease(subject.member.getIncarnation(), Priority.OWNERSHIP)
            .thenApply(recovery::prepareTakeover);
    CompletableFuture<Void> decision =
        vote.holdVote(subject.member)
            .thenCompose(reason ->
                reason.isPresent() && isSuspect(subject)
                    ? takeOver(subject, prepared, reason.get())
                    : completedFuture(null));
    // The failure detector repeats a recovery that meets damage, and reports it.
    scope.spawn(
        CompletableFuture.allOf(
                CorruptObjectException.handleWith(decision, _ -> {}),
                scope.sleep(PeerObserver.OBSERVATION_PERIOD))
            .thenRun(() -> subject.voting = false));
  }

  private CompletableFuture<Void> takeOver(
      Subject subject, CompletableFuture<Takeover> prepared, String reason) {
    return (prepared.isDone() || subject.lease == null
            ? prepared
            : completedFuture(recovery.prepareTakeover(subject.lease)))
        .thenCompose(takeover -> recovery.takeOver(takeover, reason));
  }
}
