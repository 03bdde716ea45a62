package io.cellfleet.core.cluster.health;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Confirms for a health check that this incarnation is not fenced. Peers fence a silent node long
 * before its own clock shows its lease as lapsed, and such a node cannot be told.
 *
 * <p>Invariant: a check succeeds only on an answer to a request that was sent after its arrival.
 * This node's clock may have stopped, so it confirms nothing.
 */
public final class ReadinessProbe {
  /** Above the latency of a normal request to the store. */
  private static final Duration STORE_TIMEOUT = Duration.ofMillis(250);

  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  /** The checks that arrive within this interval share the next probe. */
  private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(100);

  /** With more peers, the health checks of the fleet are a large share of the store's reads. */
  private static final int MAX_SMALL_PEER_COUNT = 100;

  private final TaskScope scope;
  private final Bucket bucket;
  private final BucketBarrier barrier;
  private final Membership membership;
  private final PeerObserver observer;
  private final CoalescingTask probeTask;
  private CompletableFuture<Boolean> nextResult = new CompletableFuture<>();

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
    this.probeTask = new CoalescingTask(scope, MIN_PROBE_INTERVAL, this::startProbe);
  }

  /** Returns whether the store shows the lease as live, or half of the fleet knows of no fence. */
  public CompletableFuture<Boolean> confirmLease() {
    probeTask.requestRun();
    return nextResult;
  }

  private void startProbe() {
    CompletableFuture<Boolean> result = nextResult;
    nextResult = new CompletableFuture<>();
    // The GET of the lease precedes those of recoveries, and can take all of a throttled node's
    // rate.
    CompletableFuture<Boolean> probe =
        bucket.isReadThrottled() && membership.getMembers().size() > MAX_SMALL_PEER_COUNT
            ? askPeers(new CompletableFuture<>())
            : askStore();
    scope.spawn(probe.thenAccept(result::complete));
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
   * would know of it. With fewer than two peers, a slow store is often the only source, so the
   * check waits for it as long as a lease lasts.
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
    return scope.limitWait(confirmed, peers.size() < 2 ? LeaseKeeper.TTL : PEER_TIMEOUT, false);
  }
}
