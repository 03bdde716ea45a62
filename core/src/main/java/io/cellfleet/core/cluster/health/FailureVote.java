package io.cellfleet.core.cluster.health;

import io.cellfleet.core.base.async.DecayingRate;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.MassStartDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the fleet decide whether a suspect has failed.
 *
 * <p>A majority must find it unresponsive, and nobody responsive. So a node cannot fence others
 * because of its own trouble, and in a partition only the larger side can. A sample stands for a
 * large fleet, which bounds the cost of a vote.
 */
public final class FailureVote {
  static final int MAX_OBSERVER_COUNT = 32;

  /** Within this time, votes fence at most a third of the fleet, so a wrong one cannot cascade. */
  private static final Duration FENCE_LIMIT_PERIOD = Duration.ofSeconds(30);

  /**
   * A vote costs up to 192 calls and a read of the store. If the network is congested, every node
   * has suspects and no vote ends, so votes would keep it congested. A node therefore holds at most
   * this many votes per second that reach their timeout, on average over {@code
   * TIMEOUT_RATE_PERIOD}.
   */
  private static final double MAX_TIMEOUT_RATE = 0.1;

  private static final Duration TIMEOUT_RATE_PERIOD = Duration.ofSeconds(30);

  private final TaskScope scope;
  private final Membership membership;
  private final MassStartDetector massStart;
  private final PeerObserver observer;

  /** By node id, so that a node that keeps failing counts once. */
  private final Map<String, Long> fenceNanos = new HashMap<>();

  private final DecayingRate timeoutRate = new DecayingRate(TIMEOUT_RATE_PERIOD);

  public FailureVote(
      TaskScope scope, Membership membership, MassStartDetector massStart, PeerObserver observer) {
    this.scope = scope;
    this.membership = membership;
    this.massStart = massStart;
    this.observer = observer;
    membership.addFenceListener(member -> {
      // The fence of a process that is gone cannot be wrong.
      if (member.isProven() && !member.isGone()) {
        fenceNanos.put(member.getLease().getNodeId(), scope.readNanos());
      }
    });
  }

  /** Votes in a small fleet, and on a process that is gone, need few calls. */
  public boolean isVoteAllowed(Member suspect) {
    return suspect.isGone()
        || membership.getMembers().size() <= MAX_OBSERVER_COUNT
        || (timeoutRate.getRate(scope.readNanos()) <= MAX_TIMEOUT_RATE
            && !massStart.isInProgress());
  }

  /** Returns the reason to fence {@code suspect}, if the vote finds one. */
  public CompletableFuture<Optional<String>> holdVote(Member suspect) {

    List<CompletableFuture<Observation>> observations = new ArrayList<>();
    observations.add(observer.observePeer(suspect.getIncarnation()));
    selectObservers(membership, suspect)
        .forEach(member ->
            observations.add(observer.requestObservation(member, suspect.getIncarnation())));

    int majority = computeMajority(observations.size());
    var reason = new CompletableFuture<Optional<String>>();
    List<Observation> results = new ArrayList<>();
    for (CompletableFuture<Observation> observation : observations) {
      scope.spawn(
          observation.thenAccept(result -> {
            results.add(result);
            int goneCount = Collections.frequency(results, Observation.PROCESS_GONE);
            int failedCount = goneCount + Collections.frequency(results, Observation.UNRESPONSIVE);
            if (result == Observation.RESPONSIVE) {
              reason.complete(Optional.empty());
            } else if (goneCount >= majority) {
              reason.complete(Optional.of(goneCount + " nodes find its process gone"));
            } else if (failedCount >= majority && isBelowFenceLimit(suspect)) {
              reason.complete(
                  Optional.of(
                      failedCount + " nodes find it unresponsive or cut off from the store"));
            }
          }));
    }
    return scope
        .limitWait(reason, PeerObserver.OBSERVATION_TIMEOUT, Optional.empty())
        .whenComplete((_, _) -> timeoutRate.addEvents(reason.isDone() ? 0 : 1, scope.readNanos()));
  }

  static List<Member> selectObservers(Membership membership, Member suspect) {
    return membership
        .streamSuccessors()
        .filter(member -> !member.equals(suspect))
        .limit(MAX_OBSERVER_COUNT)
        .toList();
  }

  /** The suspect is not among {@code voterCount}, and counts as a vote for itself. */
  static int computeMajority(int voterCount) {
    return (voterCount + 1) / 2 + 1;
  }

  private boolean isBelowFenceLimit(Member suspect) {
    fenceNanos.values().removeIf(nanos -> scope.hasElapsed(nanos, FENCE_LIMIT_PERIOD));
    Set<String> fenced = new HashSet<>(fenceNanos.keySet());
    fenced.add(suspect.getLease().getNodeId());
    Set<String> peers = new HashSet<>(fenced);
    membership.getMembers().forEach(member -> peers.add(member.getLease().getNodeId()));
    return fenced.size() <= Math.ceilDiv(peers.size() + 1, 3);
  }
}
