package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Calls suspected peers, and asks other peers to do so. */
final class PeerProber {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private final TaskScope scope;
  private final Membership membership;
  private final PeerClient peers;
  private final StatusExchange statuses;
  private final Set<String> probedIncarnations = new HashSet<>();
  private final Set<String> slowIncarnations = new HashSet<>();
  private final List<Consumer<String>> slowProbeListeners = new ArrayList<>();

  PeerProber(TaskScope scope, Membership membership, PeerClient peers, StatusExchange statuses) {
    this.scope = scope;
    this.membership = membership;
    this.peers = peers;
    this.statuses = statuses;
  }

  /**
   * Answers a peer that asks whether this node, too, finds the process of {@code incarnation} gone.
   */
  CompletableFuture<Boolean> checkProcessGone(String incarnation) {
    Member member = membership.findMember(incarnation);
    return member == null
        ? completedFuture(false)
        : sendProbe(member).thenApply(_ -> member.isGone());
  }

  /**
   * Calls {@code listener} with each incarnation whose probe is late, well before that times out.
   */
  void addSlowProbeListener(Consumer<String> listener) {
    slowProbeListeners.add(listener);
  }

  boolean isSlow(String incarnation) {
    return slowIncarnations.contains(incarnation);
  }

  /** Calls the peer once, and then for as long as it does not answer. */
  void probePeer(String incarnation) {
    Member member = membership.findMember(incarnation);
    if (member != null && probedIncarnations.add(incarnation)) {
      scope.spawn(
          CompletableFuture.allOf(
                  sendProbe(member), scope.sleep(membership.scaleInterval(PROBE_INTERVAL)))
              .thenRun(() -> {
                probedIncarnations.remove(incarnation);
                if (!member.isReachable()) {
                  probePeer(incarnation);
                }
              }));
    }
  }

  /**
   * Returns whether {@code observer} finds the process of {@code incarnation} gone. If the
   * observer's own probe gets no answer, the observer suspects {@code incarnation} too.
   */
  CompletableFuture<Boolean> askObserver(Member observer, String incarnation) {
    return peers
        .sendRequest(
            observer,
            PeerRequest.newBuilder().setProbeIncarnation(incarnation),
            PeerClient.CONTROL_TIMEOUT.plusMillis(500))
        .thenApply(reply -> reply.response().getConfirmed());
  }

  private CompletableFuture<Void> sendProbe(Member member) {
    String incarnation = member.getIncarnation();
    Scheduler.Timer slowTimer =
        scope.schedule(
            PROBE_INTERVAL,
            () -> {
              slowIncarnations.add(incarnation);
              slowProbeListeners.forEach(listener -> listener.accept(incarnation));
            });
    return statuses
        .exchangeWith(member)
        .thenRun(() -> {
          slowTimer.cancel();
          slowIncarnations.remove(incarnation);
        });
  }
}
