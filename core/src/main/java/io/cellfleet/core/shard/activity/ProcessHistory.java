package io.cellfleet.core.shard.activity;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.PeerRequest;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/** What a node remembers for operators and for the rollout gate across all of its incarnations. */
public record ProcessHistory(
    StartDates startDates, MethodStatistics methods, FailureHistory failures) {
  public static ProcessHistory createEmpty(TaskScope scope, StoreClock clock) {
    return new ProcessHistory(
        new StartDates(),
        new MethodStatistics(scope::readNanos),
        new FailureHistory(clock::getDateSeconds));
  }

  /** Is called when an incarnation has joined. The oldest peer has seen the most failures. */
  public CompletableFuture<Void> inheritFromPeers(
      String appVersion, Membership membership, PeerClient peers) {
    startDates.inheritVersionDate(appVersion, membership.getMembers());
    return membership.listMembers(Member::isReachable).stream()
        .min(Comparator.comparingLong(member -> member.getLease().getStartDateSeconds()))
        .map(oldest ->
            peers
                .sendControl(oldest, PeerRequest.newBuilder().setDescribeNode(true))
                .thenAccept(response ->
                    response
                        .getDescription()
                        .getRecentFailuresList()
                        .forEach(failures::addFailure)))
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }
}
