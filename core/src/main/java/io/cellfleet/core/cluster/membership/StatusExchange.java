package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.proto.RouteList;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads each node's status, which carries its load and its routes, and doubles as the heartbeat.
 *
 * <p>A node sends all peers its status when its phase changes, and only the routes when its shards
 * change. Otherwise it calls a fixed number of peers per second in turn, whatever the size of the
 * fleet, which repairs any lost message.
 */
public final class StatusExchange {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_BROADCAST_INTERVAL = Duration.ofMillis(200);

  private static final Duration BROADCAST_INTERVAL_PER_PEER = Duration.ofMillis(2);
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(200);
  private static final Duration MIN_ROUTE_INTERVAL = Duration.ofMillis(10);
  private static final Duration ROUTE_INTERVAL_PER_PEER = Duration.ofNanos(400_000);

  /**
   * A node that has just started would miss its timeouts if it opened all its connections at once.
   */
  private static final int MAX_BROADCAST_CALLS = 96;

  private final TaskScope scope;
  private final Membership membership;
  private final PeerClient peers;
  private final Supplier<NodeStatus.Builder> ownStatus;
  private final Consumer<Route> routeListener;
  private final CoalescingTask broadcastTask;
  private final CoalescingTask routeTask;
  private final RouteList.Builder changedRoutes = RouteList.newBuilder();
  private final List<Member> heartbeatTargets = new ArrayList<>();
  private final WeightedSemaphore broadcastCalls = new WeightedSemaphore(MAX_BROADCAST_CALLS);
  private final Set<Member> refreshingMembers = new HashSet<>();
  private final Set<String> unreachableIncarnations = new HashSet<>();
  private final LeaseKeeper lease;
  private final SlownessDetector slowness;
  private final List<Function<Member, Consumer<NodeStatus>>> exchangeObservers = new ArrayList<>();
  private long sequence;

  public StatusExchange(
      TaskScope scope,
      Membership membership,
      PeerClient peers,
      LeaseKeeper lease,
      Supplier<NodeStatus.Builder> ownStatus,
      Consumer<Route> routeListener) {
    this.scope = scope;
    this.membership = membership;
    this.peers = peers;
    this.lease = lease;
    this.slowness = new SlownessDetector(scope, this::announceChange);
    this.ownStatus = ownStatus;
    this.routeListener = routeListener;
    this.broadcastTask =
        new CoalescingTask(
            scope,
            () -> computeInterval(MIN_BROADCAST_INTERVAL, BROADCAST_INTERVAL_PER_PEER),
            () -> scope.spawn(exchangeWithAll()));
    this.routeTask =
        new CoalescingTask(
            scope,
            () -> computeInterval(MIN_ROUTE_INTERVAL, ROUTE_INTERVAL_PER_PEER),
            this::broadcastRoutes);
  }

  /** Completes after the first exchange with every peer. */
  public CompletableFuture<Void> startExchanging() {
    membership.addListener(this::refreshIfReconnected);
    scope.repeat(HEARTBEAT_INTERVAL, this::sendHeartbeat);
    return exchangeWithAll();
  }

  /** Calls {@code observer} before each status request, and its result with the response. */
  void addExchangeObserver(Function<Member, Consumer<NodeStatus>> observer) {
    exchangeObservers.add(observer);
  }

  public boolean isSlow() {
    return slowness.isSlow();
  }

  /** Returns whether this node has stayed slow after losing its roles. */
  public boolean isSlownessConfirmed() {
    return slowness.isConfirmed();
  }

  /**
   * Tells all peers of a shard's new owner at once, because their requests may be waiting for it.
   */
  public void announceClaim(Route route) {
    changedRoutes.addRoutes(route);
    routeTask.requestRun();
  }

  public void announceChange() {
    broadcastTask.requestRun();
  }

  public CompletableFuture<Void> exchangeWithAll() {
    return Futures.runAll(
        membership.listMembers(Member::isReachable),
        member ->
            broadcastCalls.submit(
                1, () -> member.isReachable() ? exchangeWith(member) : completedFuture(null)));
  }

  /** Exchanges statuses with {@code incarnation} if it is reachable, at a bounded rate. */
  public void refreshStatus(String incarnation) {
    Member member = membership.findMember(incarnation);
    if (member != null && member.isReachable() && refreshingMembers.add(member)) {
      scope.spawn(
          CompletableFuture.allOf(
                  exchangeWith(member), scope.sleep(membership.scaleInterval(MIN_REFRESH_INTERVAL)))
              .thenRun(() -> refreshingMembers.remove(member)));
    }
  }

  public NodeStatus handleStatus(String sender, NodeStatus status) {
    status.getShardsList().forEach(routeListener);
    scope.spawn(
        membership
            .discoverIncarnation(sender)
            .thenRun(() -> {
              Member member = membership.findMember(sender);
              if (member != null) {
                membership.recordStatus(member, status);
                // The sender may have missed the announcement that its suspect has ended.
                for (String suspect : status.getSuspectsList()) {
                  membership
                      .findEndedLease(suspect)
                      .filter(LeaseStore::hasFinalRecords)
                      .ifPresent(ended -> scope.spawn(peers.sendEndedLease(member, ended)));
                }
              }
            }));
    return addressStatus(buildOwnStatus(), membership.findMember(sender));
  }

  public NodeStatus buildOwnStatus() {
    return ownStatus
        .get()
        .setSequence(++sequence)
        .setIntroductionKey(membership.introductionKey)
        .setRoundTripNanos(slowness.getRoundTripNanos())
        .setSlow(slowness.isSlow())
        .setSlownessUnconfirmed(slowness.isSlow() && !slowness.isConfirmed())
        .build();
  }

  public CompletableFuture<Void> exchangeWith(Member member) {
    PeerRequest.Builder request =
        PeerRequest.newBuilder().setStatus(addressStatus(buildOwnStatus(), member));
    if (member.getStatus().getSequence() == 0 && lease.isLive()) {
      request
          .setSenderLease(Member.summarizeLease(lease.getPublishedLease()))
          .setIntroductionKey(member.introductionKey);
    }
    List<Consumer<NodeStatus>> responseHandlers =
        exchangeObservers.stream().map(observer -> observer.apply(member)).toList();
    return peers
        .sendControl(member, request)
        .thenAccept(response -> {
          responseHandlers.forEach(handler -> handler.accept(response.getStatus()));
          membership.recordStatus(member, response.getStatus());
          response.getStatus().getShardsList().forEach(routeListener);
        });
  }

  /** Broadcasts skip a peer while it is unreachable. */
  private void refreshIfReconnected(String incarnation) {
    Member member = membership.findMember(incarnation);
    if (member != null && !member.isDirectlyReachable()) {
      unreachableIncarnations.add(incarnation);
      refreshStatus(incarnation);
    } else if (unreachableIncarnations.remove(incarnation)) {
      refreshStatus(incarnation);
    }
  }

  /** A status lists the routes too, so it repairs a lost message. */
  private void broadcastRoutes() {
    PeerRequest.Builder request = PeerRequest.newBuilder().setClaimedRoutes(changedRoutes);
    changedRoutes.clear();
    for (Member member : membership.listMembers(Member::isReachable)) {
      scope.spawn(
          peers
              .sendControl(member, request)
              .thenAccept(response -> {
                if (!response.getConfirmed()) {
                  refreshStatus(member.getIncarnation());
                }
              }));
    }
  }

  /** Returns an interval between broadcasts that bounds this node's calls per second. */
  private Duration computeInterval(Duration minInterval, Duration intervalPerPeer) {
    return Comparators.max(
        minInterval, intervalPerPeer.multipliedBy(membership.getMembers().size()));
  }

  private static NodeStatus addressStatus(NodeStatus status, @Nullable Member receiver) {
    if (receiver == null || receiver.isDirectlyReachable()) {
      return status;
    }
    Member relay = receiver.link.getRelay();
    return status.toBuilder()
        .setReceiverUnreachable(true)
        .setRelay(relay == null ? "" : relay.getIncarnation())
        .build();
  }

  private void sendHeartbeat() {
    heartbeatTargets.removeIf(member -> membership.findMember(member.getIncarnation()) == null);
    if (heartbeatTargets.isEmpty()) {
      heartbeatTargets.addAll(membership.getMembers());
      Collections.shuffle(heartbeatTargets, scope.getRandom());
    }
    if (!heartbeatTargets.isEmpty()) {
      Member target = heartbeatTargets.removeLast();
      slowness.sampleTimerLag(HEARTBEAT_INTERVAL);
      long startNanos = scope.readNanos();
      scope.spawn(
          exchangeWith(target)
              .thenRun(() -> {
                if (target.isResponsive() && target.isDirectlyReachable()) {
                  slowness.recordHeartbeat(
                      scope.readNanos() - startNanos, target.getStatus().getRoundTripNanos());
                }
              }));
    }
  }
}
