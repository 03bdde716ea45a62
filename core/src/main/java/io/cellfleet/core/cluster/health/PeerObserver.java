package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.EventLoopMonitor;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.proto.Observation;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers heartbeats, and observes a peer on request by sending it some.
 *
 * <p>An observer blames the peer only if it had no trouble itself (Lifeguard, arXiv 1707.00788):
 * its timers ran on time and, if the peer reports a silent store, the store answered the observer,
 * and has recently failed none of its requests. A node whose lease is retired is no member, so it
 * must not complete a majority.
 */
public final class PeerObserver {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  private static final int HEARTBEAT_COUNT = 5;
  public static final Duration OBSERVATION_PERIOD =
      HEARTBEAT_INTERVAL.multipliedBy(HEARTBEAT_COUNT);

  /** A later result says more about the observer, or the path to it, than about the peer. */
  static final Duration OBSERVATION_TIMEOUT = OBSERVATION_PERIOD.plusMillis(100);

  private final TaskScope scope;
  private final Membership membership;
  private final PeerClient peers;
  private final EventLoopMonitor eventLoop;
  private final StoreMonitor store;
  private final LeaseKeeper lease;
  private final List<Consumer<Member>> suspicionListeners = new ArrayList<>();
  private long contactNanos;

  public PeerObserver(
      TaskScope scope,
      Membership membership,
      PeerClient peers,
      EventLoopMonitor eventLoop,
      StoreMonitor store,
      LeaseKeeper lease) {
    this.scope = scope;
    this.membership = membership;
    this.peers = peers;
    this.eventLoop = eventLoop;
    this.store = store;
    this.lease = lease;
  }

  /** Calls {@code listener} with each observed peer that has missed two heartbeats. */
  public void addSuspicionListener(Consumer<Member> listener) {
    suspicionListeners.add(listener);
  }

  /** Returns whether the store has failed a request of this node within the last few seconds. */
  public boolean hasRecentStoreFailure() {
    return store.hasRecentFailure();
  }

  /** Returns when this node last received a heartbeat, or an answer to one. */
  long getContactNanos() {
    return contactNanos;
  }

  public Heartbeat answerHeartbeat(HeartbeatRequest request) {
    contactNanos = scope.readNanos();
    Heartbeat.Builder answer =
        Heartbeat.newBuilder()
            .setStoreSilent(store.isSilent())
            .setOverloaded(eventLoop.isOverloaded())
            .setRetired(lease.isRetired());
    lease
        .findPublishedVersion()
        .filter(version ->
            request.hasKnownLeaseEtag() && !version.etag().equals(request.getKnownLeaseEtag()))
        .ifPresent(version -> answer.setLease(version.value()).setLeaseEtag(version.etag()));
    return answer.build();
  }

  public CompletableFuture<Observation> observePeer(String incarnation) {
    Member peer = membership.findMember(incarnation);
    if (peer == null || !peer.isProven()) {
      return completedFuture(Observation.INCONCLUSIVE);
    }
    var observation = new PendingObservation(peer);
    observation.sendHeartbeats(HEARTBEAT_COUNT);
    return observation.result;
  }

  CompletableFuture<Observation> requestObservation(Member observer, String incarnation) {
    return peers
        .sendControl(observer, PeerRequest.newBuilder().setObserveIncarnation(incarnation))
        .thenApply(PeerResponse::getObservation);
  }

  /** Returns the answer of {@code peer}, if any. */
  public CompletableFuture<Optional<Heartbeat>> sendHeartbeat(
      Member peer, HeartbeatRequest request) {
    return peers
        .sendControl(peer, PeerRequest.newBuilder().setHeartbeat(request))
        .thenApply(response -> {
          if (!response.hasHeartbeat()) {
            return Optional.empty();
          }
          contactNanos = scope.readNanos();
          return Optional.of(response.getHeartbeat());
        });
  }

  /**
   * Answers a peer that asks whether this node, too, finds the process of {@code incarnation} gone.
   */
  public CompletableFuture<Boolean> checkProcessGone(String incarnation) {
    Member peer = membership.findMember(incarnation);
    return peer == null
        ? completedFuture(false)
        : sendHeartbeat(peer, HeartbeatRequest.getDefaultInstance()).thenApply(_ -> peer.isGone());
  }

  /**
   * Returns whether {@code observer} finds the process of {@code incarnation} gone. If the
   * observer's own heartbeat gets no answer, the observer suspects {@code incarnation} too.
   */
  public CompletableFuture<Boolean> requestProcessCheck(Member observer, String incarnation) {
    return peers
        .sendRequest(
            observer,
            PeerRequest.newBuilder().setProbeIncarnation(incarnation),
            PeerClient.CONTROL_TIMEOUT.plusMillis(500))
        .thenApply(reply -> reply.response().getConfirmed());
  }

  private final class PendingObservation {
    final CompletableFuture<Observation> result = new CompletableFuture<>();
    private final long startNanos = scope.readNanos();
    private final Member peer;
    private @Nullable CompletableFuture<Boolean> storeProbe;

    PendingObservation(Member peer) {
      this.peer = peer;
    }

    void sendHeartbeats(int count) {
      if (count == 0) {
        boolean conclusive =
            !scope.hasElapsed(startNanos, OBSERVATION_TIMEOUT)
                && !eventLoop.isOverloaded()
                && !lease.isRetired()
                && (storeProbe == null || (storeProbe.getNow(false) && !store.hasRecentFailure()));
        result.complete(conclusive ? Observation.UNRESPONSIVE : Observation.INCONCLUSIVE);
      } else if (!result.isDone()) {
        if (count == HEARTBEAT_COUNT - 2) {
          suspicionListeners.forEach(listener -> listener.accept(peer));
        }
        scope.spawn(
            sendHeartbeat(peer, HeartbeatRequest.getDefaultInstance())
                .thenAccept(this::recordAnswer));
        scope.schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeats(count - 1));
      }
    }

    private void recordAnswer(Optional<Heartbeat> answer) {
      if (peer.isGone()) {
        result.complete(Observation.PROCESS_GONE);
      } else if (answer.isPresent() && !answer.get().getStoreSilent()) {
        result.complete(Observation.RESPONSIVE);
      } else if (answer.isPresent() && storeProbe == null) {
        storeProbe = store.probeStore();
      }
    }
  }
}
