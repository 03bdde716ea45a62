package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.PeerResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the {@link PeerLink} of every peer: sends a heartbeat when calls get no answer, and looks
 * for a relay when the heartbeat gets none. A link without pending calls costs nothing while its
 * direct path works.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
final class LinkMonitor {
  private static final Logger logger = LoggerFactory.getLogger(LinkMonitor.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** The minimum time between the direct heartbeats on a failed link. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** Replaces {@code PROBE_INTERVAL} for a peer that is gone or that has a relay. */
  private static final Duration SLOW_PROBE_INTERVAL = Duration.ofSeconds(1);

  /** A path whose heartbeat takes longer does not replace another. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(150);

  /** A peer that resumes from a pause answers on both paths within this time. */
  private static final Duration SWITCH_DELAY = Duration.ofMillis(100);

  /** Both relays of a search may have lost the peer too, as between two zones. */
  private static final Duration MIN_SEARCH_INTERVAL = Duration.ofMillis(125);

  private static final int MAX_SEARCH_DOUBLINGS = 3;
  private static final int MAX_FAST_SEARCH_LINK_COUNT = 32;

  /**
   * Each silent or relayed link beyond that count lengthens the interval of all probes by this
   * much, and each silent one that of searches. Their calls could otherwise sustain the congestion
   * that has made the links silent.
   */
  private static final Duration PROBE_INTERVAL_PER_LINK = Duration.ofMillis(20);

  private static final Duration SEARCH_INTERVAL_PER_LINK = Duration.ofMillis(50);

  /** If more links than this have failed, refused connections mean crashes and not a firewall. */
  private static final int MAX_REFUSING_LINK_COUNT = 16;

  private static final int RELAY_CANDIDATE_COUNT = 8;
  private static final int RELAY_ATTEMPT_COUNT = 2;

  /** Sends a heartbeat through {@code relay}, or directly if that is null. */
  interface HeartbeatSender {
    CompletableFuture<PeerResult> sendHeartbeat(Member target, @Nullable Member relay);
  }

  /** The repair of a link that is not both responsive and direct. */
  private static final class Repair {
    boolean probing;
    long probeNanos;
    long searchNanos;
    int searchCount;
  }

  private final TaskScope scope;
  private final Membership membership;
  private final MassStartDetector massStart;
  private final HeartbeatSender sender;

  /**
   * The members whose {@code monitored} field is true. A tick is scheduled unless this is empty.
   */
  private List<Member> monitoredMembers = new ArrayList<>();

  private final Map<Member, Repair> repairs = new HashMap<>();

  /**
   * The silent or relayed links beyond {@code MAX_FAST_SEARCH_LINK_COUNT}, as of the latest tick.
   */
  private long excessLinkCount;

  private long excessSilentLinkCount;

  LinkMonitor(
      TaskScope scope, Membership membership, MassStartDetector massStart, HeartbeatSender sender) {
    this.scope = scope;
    this.membership = membership;
    this.massStart = massStart;
    this.sender = sender;
  }

  /**
   * Returns the result of {@code call}, which has just started on the current path to {@code
   * target}. The result is indeterminate as soon as the peer is fenced or that path is given up.
   *
   * @param heartbeat whether the peer answers the request without waiting for anything
   */
  CompletableFuture<PeerResult> trackCall(
      Member target, boolean heartbeat, CompletableFuture<PeerResult> call) {
    PeerLink link = target.link;
    long epoch = link.getEpoch();
    Member relay = link.getRelay();
    link.recordCall(heartbeat);
    monitorMember(target);
    var entry = target.pendingCalls.add(call);
    return call.thenApply(result -> {
      entry.remove();
      if (Objects.equals(relay, link.getRelay())) {
        PeerLink.State previous = link.getState();
        link.recordResult(result, epoch, heartbeat);
        reportChange(target, previous);
        if (!heartbeat) {
          sendHeartbeatIfDue(target);
        }
      }
      return result;
    });
  }

  private void monitorMember(Member member) {
    if (!member.monitored) {
      member.monitored = true;
      if (monitoredMembers.isEmpty()) {
        scope.schedule(scope.alignDelay(TICK_INTERVAL), this::runTick);
      }
      monitoredMembers.add(member);
    }
  }

  private void reportChange(Member member, PeerLink.State previous) {
    if (member.link.getState() != previous) {
      monitorMember(member);
      membership.reportLinkChange(member);
    }
  }

  private void runTick() {
    List<Member> members = monitoredMembers;
    monitoredMembers = new ArrayList<>();
    excessLinkCount = countExcessLinks(member -> !member.isGone());
    excessSilentLinkCount = countExcessLinks(member -> !member.isGone() && !member.isResponsive());
    for (Member member : members) {
      member.monitored = false;
      if (!membership.isCurrent(member)) {
        repairs.remove(member);
        continue;
      }
      if (member.pendingCalls.getSize() > 0 || member.link.hasUnansweredHeartbeat()) {
        monitorMember(member);
        PeerLink.State previous = member.link.getState();
        member.link.recordTick();
        reportChange(member, previous);
      }
      sendHeartbeatIfDue(member);
      if (!member.isResponsive() || member.link.getRelay() != null) {
        monitorMember(member);
        repairLink(member, repairs.computeIfAbsent(member, _ -> new Repair()));
      } else if (!repairs.isEmpty()) {
        repairs.remove(member);
      }
    }
  }

  private long countExcessLinks(Predicate<Member> filter) {
    return repairs.size() <= MAX_FAST_SEARCH_LINK_COUNT
        ? 0
        : Math.max(
            0, repairs.keySet().stream().filter(filter).count() - MAX_FAST_SEARCH_LINK_COUNT);
  }

  /** A heartbeat that is merely late, like many others, would be as late through a relay. */
  private boolean isCongested(Member member) {
    return member.isReachable() && (excessLinkCount > 0 || massStart.isInProgress());
  }

  private void sendHeartbeatIfDue(Member member) {
    if (member.link.isHeartbeatDue() && member.isReachable() && membership.isCurrent(member)) {
      scope.spawn(sender.sendHeartbeat(member, member.link.getRelay()));
    }
  }

  private void repairLink(Member member, Repair repair) {
    boolean relayed = member.link.getRelay() != null;
    Duration probeInterval = relayed || member.isGone() ? SLOW_PROBE_INTERVAL : PROBE_INTERVAL;
    if (!repair.probing
        && (relayed || !member.isReachable())
        && scope.hasElapsed(
            repair.probeNanos,
            membership
                .scaleInterval(probeInterval)
                .plus(PROBE_INTERVAL_PER_LINK.multipliedBy(excessLinkCount)))) {
      repair.probing = true;
      repair.probeNanos = scope.readNanos();
      scope.spawn(
          testPath(member, /* relay= */ null)
              .thenAccept(timely -> {
                repair.probing = false;
                if (timely && member.link.getRelay() != null) {
                  switchPath(member, /* relay= */ null);
                }
              }));
    }
    if (member.isResponsive()) {
      repair.searchNanos = 0;
      repair.searchCount = 0;
    } else if (!member.foreign
        && !isCongested(member)
        && !(member.isGone() && repairs.size() > MAX_REFUSING_LINK_COUNT)
        && scope.hasElapsed(repair.searchNanos, computeSearchInterval(repair))) {
      repair.searchCount++;
      repair.searchNanos = scope.readNanos();
      selectRelays(member).forEach(relay -> tryRelay(member, relay));
    }
  }

  /** Many failed links mean failed peers, which are soon fenced, and need no relay. */
  private Duration computeSearchInterval(Repair repair) {
    int doublingCount =
        repairs.size() > MAX_FAST_SEARCH_LINK_COUNT
            ? MAX_SEARCH_DOUBLINGS
            : Math.clamp(repair.searchCount - 1, 0, MAX_SEARCH_DOUBLINGS);
    return membership
        .scaleInterval(MIN_SEARCH_INTERVAL.multipliedBy(1L << doublingCount))
        .plus(SEARCH_INTERVAL_PER_LINK.multipliedBy(excessSilentLinkCount));
  }

  /**
   * Each node has other successors, so the relays of a fleet's broken links differ. The relay that
   * {@code target} uses for this node comes first, because it may be the only one that reaches it.
   */
  private List<Member> selectRelays(Member target) {
    List<Member> candidates =
        membership
            .streamSuccessors()
            .filter(relay -> PeerRelay.canRelay(relay) && !relay.equals(target.link.getRelay()))
            .limit(RELAY_CANDIDATE_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(candidates, scope.getRandom());
    Member reverseRelay = membership.findMember(target.getStatus().getRelay());
    if (reverseRelay != null
        && PeerRelay.canRelay(reverseRelay)
        && !reverseRelay.equals(target.link.getRelay())) {
      candidates.remove(reverseRelay);
      candidates.addFirst(reverseRelay);
    }
    return candidates.subList(0, Math.min(candidates.size(), RELAY_ATTEMPT_COUNT));
  }

  private void tryRelay(Member target, Member relay) {
    long epoch = target.link.getEpoch();
    scope.spawn(
        testPath(target, relay)
            .thenAccept(timely -> {
              if (timely) {
                scope.schedule(
                    target.isReachable() ? SWITCH_DELAY : Duration.ZERO,
                    () -> {
                      if (target.link.getEpoch() == epoch) {
                        switchPath(target, relay);
                      }
                    });
              }
            }));
  }

  private CompletableFuture<Boolean> testPath(Member target, @Nullable Member relay) {
    long startNanos = scope.readNanos();
    return sender
        .sendHeartbeat(target, relay)
        .thenApply(result ->
            result instanceof PeerResult.Answered && !scope.hasElapsed(startNanos, MAX_ROUND_TRIP));
  }

  private void switchPath(Member member, @Nullable Member relay) {
    if (!membership.isCurrent(member)) {
      return;
    }
    logger.info("Calling {} {}", member, relay == null ? "directly again" : "through " + relay);
    boolean failed = !member.isResponsive();
    member.link.switchPath(relay);
    if (failed) {
      member.abandonCalls("The path to the peer has failed");
    }
    membership.reportLinkChange(member);
  }
}
