package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.IsolationDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Observation;
import io.cellfleet.core.spi.PeerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that has lost its lease unready for as long as its peers cannot reach it in time.
 */
public final class RejoinCheck {
  private static final Logger logger = LoggerFactory.getLogger(RejoinCheck.class);

  private static final int OBSERVER_COUNT = 3;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /**
   * How long the process must run without a stall before it rejoins. Observations alone are not
   * enough, because a process that stalls repeatedly answers in time between its stalls.
   */
  private static final Duration STALL_FREE_DURATION = Duration.ofMillis(1_200);

  private final TaskScope scope;
  private final Membership membership;
  private final PeerObserver observer;
  private final PeerAddress address;
  private final IsolationDetector isolation;
  private long pollNanos;
  private long stallNanos;
  private boolean warned;

  public RejoinCheck(
      TaskScope scope,
      Membership membership,
      PeerObserver observer,
      PeerAddress address,
      IsolationDetector isolation) {
    this.scope = scope;
    this.membership = membership;
    this.observer = observer;
    this.address = address;
    this.isolation = isolation;
  }

  /**
   * Completes once this node runs steadily and a peer finds it responsive, or none finds otherwise.
   * A node that is cut off has no peer to ask, and would claim shards that nobody can reach.
   */
  public CompletableFuture<Void> awaitReachability(BooleanSupplier cancelled) {
    return scope
        .waitUntil(() -> {
          boolean cutOff = isolation.isCutOff();
          if (cutOff) {
            warnOnce();
          }
          return cancelled.getAsBoolean() || !cutOff;
        })
        .thenCompose(_ -> awaitStallFreePeriod(cancelled))
        .thenCompose(_ -> awaitResponsiveness(cancelled));
  }

  /**
   * Completes after {@code STALL_FREE_DURATION} without a stall, or as soon as no peer accepts
   * shards, because a stalling owner is then better than none.
   */
  private CompletableFuture<Void> awaitStallFreePeriod(BooleanSupplier cancelled) {
    pollNanos = scope.readNanos();
    stallNanos = pollNanos;
    return scope.waitUntil(() -> {
      if (scope.hasElapsed(pollNanos, PeerObserver.OBSERVATION_TIMEOUT)) {
        stallNanos = scope.readNanos();
      }
      pollNanos = scope.readNanos();
      return cancelled.getAsBoolean()
          || scope.hasElapsed(stallNanos, STALL_FREE_DURATION)
          || membership.listMembers(Member::isAcceptingShards).isEmpty();
    });
  }

  private CompletableFuture<Void> awaitResponsiveness(BooleanSupplier cancelled) {
    List<Member> peers = new ArrayList<>(membership.listMembers(Member::isAcceptingShards));
    Collections.shuffle(peers, scope.getRandom());
    return Futures.mapAll(
            peers.stream().limit(OBSERVER_COUNT).toList(),
            peer -> observer.requestObservation(peer, address.incarnation()))
        .thenCompose(observations -> {
          if (cancelled.getAsBoolean()
              || observations.contains(Observation.RESPONSIVE)
              || observations.stream().allMatch(Observation.INCONCLUSIVE::equals)) {
            return completedFuture(null);
          }
          warnOnce();
          return scope.sleep(RETRY_INTERVAL).thenCompose(_ -> awaitResponsiveness(cancelled));
        });
  }

  private void warnOnce() {
    if (!warned) {
      warned = true;
      logger.warn(
          "Not ready, because peers get no timely answer from {}; check --advertise-host and the network",
          address);
    }
  }
}
