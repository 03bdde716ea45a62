package io.cellfleet.core.operations.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.recovery.OrphanScanner;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether the next node may be drained, from statuses that are fetched for the question.
 *
 * <p>The gate keeps the work that one drain causes from stacking on the next. It is advisory: every
 * promise also holds for a drain that ignores it.
 */
public final class RolloutGate {
  private final String nodeId;
  private final LeaseKeeper ownLease;
  private final Membership membership;
  private final StatusExchange statuses;
  private final OrphanScanner orphans;
  private final MethodSampleFetcher versions;
  private CompletableFuture<Void> previousRefresh = completedFuture(null);
  private CompletableFuture<Void> latestRefresh = completedFuture(null);

  RolloutGate(
      String nodeId,
      LeaseKeeper ownLease,
      Membership membership,
      StatusExchange statuses,
      OrphanScanner orphans,
      MethodSampleFetcher versions) {
    this.versions = versions;
    this.orphans = orphans;
    this.nodeId = nodeId;
    this.ownLease = ownLease;
    this.membership = membership;
    this.statuses = statuses;
  }

  /** Versions are compared last, so that polling during a drain fetches no method samples. */
  public CompletableFuture<GateDecision> checkGate(GateQuery query) {
    return refreshStatuses()
        .thenApply(_ -> listReasons(query))
        .thenCompose(reasons ->
            reasons.isEmpty() && !query.allowRegressions()
                ? versions.checkVersion(query.toVersion())
                : completedFuture(GateDecision.forReasons(reasons)));
  }

  private List<String> listReasons(GateQuery query) {
    NodeStatus ownStatus = statuses.buildOwnStatus();
    List<NodeStatus> fleet = new ArrayList<>(List.of(ownStatus));
    List<String> reasons = new ArrayList<>(listViolations(nodeId, ownStatus));
    ListMultimap<String, NodeStatus> fleetByVersion = ArrayListMultimap.create();
    fleetByVersion.put(versions.getOwnVersion(), ownStatus);
    for (Member member : membership.listMembers(Member::isReachable)) {
      if (query.allowStarting() && isStarting(member.getStatus())) {
        continue;
      }
      fleet.add(member.getStatus());
      fleetByVersion.put(member.getLease().getAppVersion(), member.getStatus());
      reasons.addAll(listViolations(member.getLease().getNodeId(), member.getStatus()));
    }
    // A suspect counts once, however many nodes report it.
    List<String> suspects =
        fleet.stream()
            .flatMap(status -> status.getSuspectsList().stream())
            .distinct()
            .filter(suspect -> membership.findEndedLease(suspect).isEmpty())
            .toList();
    suspects.forEach(suspect -> reasons.add(describeSuspect(suspect)));
    if (fleet.stream().filter(status -> status.getGateViolationsCount() > 0).count()
            + suspects.size()
        < query.maxUnavailable()) {
      reasons.clear();
    }
    ownStatus
        .getSuspectsList()
        .forEach(suspect ->
            membership
                .findEndedLease(suspect)
                .ifPresent(fenced ->
                    reasons.add("Node %s is being recovered".formatted(fenced.getNodeId()))));
    if (orphans.countOrphans() > 0) {
      reasons.add("Node %s knows no owner of %d shards".formatted(nodeId, orphans.countOrphans()));
    }
    List<NodeStatus> readyNodes = fleet.stream().filter(NodeStatus::getAcceptingShards).toList();
    if (readyNodes.size() < 2 && !query.allowDowntime()) {
      reasons.add("Node %s is the last ready node".formatted(nodeId));
    }
    checkCapacity(Multimaps.filterValues(fleetByVersion, NodeStatus::getAcceptingShards), query)
        .ifPresent(reasons::add);
    return reasons;
  }

  /** A node is also suspected if it answers but cannot renew its lease, as in a store outage. */
  private String describeSuspect(String incarnation) {
    Member member = membership.findMember(incarnation);
    boolean isSelf = incarnation.equals(membership.getOwnIncarnation());
    boolean isOwnLeaseOverdue = !ownLease.isRenewedWithin(LeaseKeeper.OVERDUE_AGE);
    boolean isLeaseOverdue =
        member == null
            ? isSelf && isOwnLeaseOverdue
            : member.isResponsive() && (member.isStalled() || isOwnLeaseOverdue);
    return "Node %s %s"
        .formatted(
            isSelf ? nodeId : Objects.toString(member, incarnation),
            isLeaseOverdue
                ? "is late in renewing its lease in the store"
                : "does not answer all of its peers");
  }

  /**
   * Callers that arrive during one round of calls share the next, so polling cannot multiply the
   * fan-out.
   */
  private CompletableFuture<Void> refreshStatuses() {
    if (previousRefresh.isDone()) {
      previousRefresh = latestRefresh;
      latestRefresh = previousRefresh.thenCompose(_ -> statuses.exchangeWithAll());
    }
    return latestRefresh;
  }

  private static boolean isStarting(NodeStatus status) {
    return !status.getAcceptingShards() && !status.getDraining() && status.getShardsCount() == 0;
  }

  private static List<String> listViolations(String nodeId, NodeStatus status) {
    return Lists.transform(
        status.getGateViolationsList(), violation -> "Node " + nodeId + " " + violation);
  }

  /**
   * Objects if the working set fits the fleet, but not the fleet without the largest nodes that
   * remain to be restarted. So a version with less memory does not close the gate for its rollback.
   */
  public static Optional<String> checkCapacity(
      Multimap<String, NodeStatus> nodesByVersion, GateQuery query) {
    Collection<NodeStatus> nodes = nodesByVersion.values();
    // A fleet that already serves from full caches gains nothing by waiting.
    if (nodes.size() < 2
        || nodes.stream().anyMatch(status -> MemoryBudget.computeSpareBytes(status) < 0)) {
      return Optional.empty();
    }
    var limits = nodes.stream().mapToLong(NodeStatus::getMemoryLimitBytes).summaryStatistics();
    long restartedBytes =
        nodesByVersion.entries().stream()
            .filter(node -> query.toVersion().filter(node.getKey()::equals).isEmpty())
            .mapToLong(node -> node.getValue().getMemoryLimitBytes())
            .max()
            .orElse(limits.getMax());
    long remainingBytes =
        limits.getSum() - Math.min(query.maxUnavailable(), nodes.size() - 1) * restartedBytes;
    long workingSetBytes = nodes.stream().mapToLong(NodeStatus::getWorkingSetBytes).sum();
    return workingSetBytes <= remainingBytes
        ? Optional.empty()
        : Optional.of(
            "The working set of %d bytes exceeds the %d bytes of memory that remain during a restart"
                .formatted(workingSetBytes, remainingBytes));
  }
}
