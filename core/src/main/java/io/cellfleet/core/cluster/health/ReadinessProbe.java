package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.lease.BucketBarrier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Confirms for a health check that this incarnation is not fenced. Peers fence a silent node long
 * before its own clock shows its lease as lapsed, and such a node cannot be told.
 */
public final class ReadinessProbe {
  /** Above the latency of a normal request to the store. */
  private static final Duration STORE_TIMEOUT = Duration.ofMillis(250);

  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  /**
   * How long {@code result} is reused. It is shorter than the observation period of a {@link
   * FailureVote}.
   */
  private static final Duration RESULT_TTL = Duration.ofMillis(200);

  /** With more peers, the health checks of the fleet are a large share of the store's reads. */
  private static final int MAX_SMALL_PEER_COUNT = 100;

  private final TaskScope scope;
  private final Bucket bucket;
  private final BucketBarrier barrier;
  private final Membership membership;
  private final PeerObserver observer;
  private CompletableFuture<Boolean> result = completedFuture(false);
  private long startNanos;

  public ReadinessProbe(
      TaskScope scope,
      Bucket bucket,
      BucketBarrier barrier,
      Membership membership,
      PeerObserver observer) {
    this.scope = scope;
    this.bucket = bucket;
    this.barrier = barrier;
    this.membership = membership;
    this.observer = observer;
  }

  /** Returns whether the store shows the lease as live, or half of the fleet knows of no fence. */
  public CompletableFuture<Boolean> confirmLease() {
    if (result.isDone() && scope.hasElapsed(startNanos, RESULT_TTL)) {
      startNanos = scope.readNanos();
      // The GET of the lease precedes those of recoveries, and can take all of a throttled node's
      // rate.
      result =
          bucket.isReadThrottled() && membership.getMembers().size() > MAX_SMALL_PEER_COUNT
              ? askPeers(new CompletableFuture<>())
              : askStore();
    }
    return result;
  }

  private CompletableFuture<Boolean> askStore() {
    CompletableFuture<Boolean> confirmed = barrier.confirmOwnership().thenApply(_ -> true);
    return scope
        .limitWait(confirmed, STORE_TIMEOUT, false)
        .thenCompose(live -> live ? confirmed : askPeers(confirmed));
  }

  /**
   * Completes {@code confirmed} with true once half of the sampled peers have answered a heartbeat
   * without {@code caller_fenced}. A {@link FailureVote} needs a majority, so one of those peers
   * would know of it. With fewer than two peers no vote can succeed, so silence leaves the decision
   * to the lease's expiry. That is the last resort, because this node's clock may have stopped.
   */
  private CompletableFuture<Boolean> askPeers(CompletableFuture<Boolean> confirmed) {
    List<Member> peers =
        membership.streamSuccessors().limit(FailureVote.MAX_OBSERVER_COUNT).toList();
    var missingAnswerCount = new AtomicInteger(Math.max(1, peers.size() / 2));
    Consumer<Heartbeat> recordAnswer =
        heartbeat -> {
          if (heartbeat.getCallerFenced()) {
            confirmed.complete(false);
          } else if (missingAnswerCount.decrementAndGet() == 0) {
            confirmed.complete(true);
          }
        };
    peers.forEach(peer ->
        scope.spawn(
            observer
                .sendHeartbeat(peer, HeartbeatRequest.getDefaultInstance())
                .thenAccept(answer -> answer.ifPresent(recordAnswer))));
    return scope.limitWait(confirmed, PEER_TIMEOUT, peers.size() < 2);
  }
}
