package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LeaseList;
import io.cellfleet.core.proto.LeaseQuery;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Learns the leases of a fleet that this node joins. It reads a few from the bucket and asks a peer
 * for the rest, so that joins do not cost the bucket the square of the fleet's size.
 */
public final class FleetDiscovery {
  private static final int FIRST_READ_COUNT = 8;

  /** A peer that is slower than this delays the join more than further reads would. */
  private static final Duration QUERY_WAIT = Duration.ofMillis(300);

  private final TaskScope scope;
  private final Membership membership;
  private final PeerClient peers;

  public FleetDiscovery(TaskScope scope, Membership membership, PeerClient peers) {
    this.scope = scope;
    this.membership = membership;
    this.peers = peers;
  }

  public CompletableFuture<Void> discoverIncarnations(List<String> incarnations) {
    List<String> shuffled = new ArrayList<>(incarnations);
    Collections.shuffle(shuffled, scope.getRandom());
    return runRound(selectUnknown(shuffled), FIRST_READ_COUNT);
  }

  /**
   * Returns the known leases of the incarnations in a joining peer's {@code query}. Roll-ups are
   * omitted, because a recovery reads them from the lease in the bucket.
   */
  public LeaseList findLeases(LeaseQuery query) {
    LeaseList.Builder found = LeaseList.newBuilder();
    for (String incarnation : query.getIncarnationsList()) {
      Member member = membership.findMember(incarnation);
      if (member != null) {
        found.addLeases(member.getLease());
        if (member.proven) {
          found.putProvenIncarnations(incarnation, member.introductionKey);
        }
      }
      membership
          .findEndedLease(incarnation)
          .map(lease -> lease.toBuilder().clearSecret().clearRollUps().build())
          .ifPresent(found::addLeases);
    }
    return found.build();
  }

  /** Each round reads twice as many leases as the last, in case that no peer answers. */
  private CompletableFuture<Void> runRound(List<String> unknown, int readCount) {
    if (unknown.size() <= readCount) {
      return Futures.runAll(unknown, membership::discoverIncarnation);
    }
    List<String> remaining = unknown.subList(readCount, unknown.size());
    return Futures.runAll(unknown.subList(0, readCount), membership::discoverIncarnation)
        .thenCompose(_ -> queryWhileLearning(remaining))
        .thenCompose(_ -> runRound(selectUnknown(remaining), 2 * readCount));
  }

  /** Nodes that start together each know a few leases, which then spread by gossip. */
  private CompletableFuture<Void> queryWhileLearning(List<String> incarnations) {
    return queryRandomPeer(incarnations)
        .thenCompose(_ -> {
          List<String> unknown = selectUnknown(incarnations);
          return unknown.isEmpty() || unknown.size() == incarnations.size()
              ? completedFuture(null)
              : queryWhileLearning(unknown);
        });
  }

  private CompletableFuture<Void> queryRandomPeer(List<String> incarnations) {
    List<Member> candidates = membership.listMembers(Member::isReachable);
    if (candidates.isEmpty()) {
      return completedFuture(null);
    }
    CompletableFuture<PeerResponse> query =
        peers.sendControl(
            candidates.get(scope.getRandom().nextInt(candidates.size())),
            PeerRequest.newBuilder()
                .setLeaseQuery(LeaseQuery.newBuilder().addAllIncarnations(incarnations)));
    return scope
        .limitWait(query, QUERY_WAIT, PeerResponse.getDefaultInstance())
        .thenAccept(response -> addLeases(response.getLeases()));
  }

  private void addLeases(LeaseList list) {
    list.getLeasesList().forEach(membership::addUnknownLease);
    list.getProvenIncarnationsMap()
        .forEach((incarnation, introductionKey) -> {
          Member member = membership.findMember(incarnation);
          if (member != null && !member.foreign) {
            member.proven = true;
            member.introductionKey = introductionKey;
          }
        });
  }

  private List<String> selectUnknown(List<String> incarnations) {
    return incarnations.stream().filter(incarnation -> !membership.isKnown(incarnation)).toList();
  }
}
