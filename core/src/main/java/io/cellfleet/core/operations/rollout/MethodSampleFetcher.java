package io.cellfleet.core.operations.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.MethodSamples;
import io.cellfleet.core.proto.NodeFailure;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.activity.FailureHistory;
import io.cellfleet.core.shard.activity.ProcessHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Fetches the method samples of a {@link VersionPair}. A fleet of one version costs no call. */
final class MethodSampleFetcher {
  /** The samples of one version's nodes, and whether all reachable ones, at least one, answered. */
  private record VersionSamples(List<MethodSamples> nodes, boolean complete) {}

  /** Exceeds the default of {@code rollout --gate-timeout}. */
  private static final Duration FAILED_CANARY_PERIOD = Duration.ofMinutes(10);

  /** By how much two nodes' estimates of the store's date can differ without a wrong header. */
  private static final long DATE_TOLERANCE_SECONDS = 5;

  private final Lease ownLease;
  private final StoreClock clock;
  private final Membership membership;
  private final PeerClient peers;
  private final ActivityMonitor activity;
  private final ProcessHistory history;

  MethodSampleFetcher(
      Lease ownLease,
      StoreClock clock,
      Membership membership,
      PeerClient peers,
      ActivityMonitor activity,
      ProcessHistory history) {
    this.ownLease = ownLease;
    this.clock = clock;
    this.membership = membership;
    this.peers = peers;
    this.activity = activity;
    this.history = history;
  }

  String getOwnVersion() {
    return ownLease.getAppVersion();
  }

  CompletableFuture<GateDecision> checkVersion(Optional<String> toVersion) {
    var ownVersion =
        new NodeVersion(
            ownLease.getNodeId(),
            ownLease.getAppVersion(),
            history.startDates().getProcessDateSeconds(),
            history.startDates().getVersionDateSeconds(),
            /* draining= */ false);
    List<NodeVersion> nodes =
        Stream.concat(
                membership.getMembers().stream().map(NodeVersion::describePeer),
                Stream.of(ownVersion))
            .toList();
    Optional<NodeFailure> failure = findFailedCanary(toVersion, nodes);
    if (failure.isPresent()) {
      return completedFuture(
          GateDecision.forReasons(
              List.of(
                  "Node %s, the canary of version %s, has failed and has not been started again"
                      .formatted(failure.get().getNodeId(), failure.get().getAppVersion()))));
    }
    return compareVersions(VersionPair.selectVersions(nodes, toVersion, clock.getDateSeconds()));
  }

  /**
   * Returns the failure of the only node of {@code toVersion}, or of any version if that is empty.
   * A node whose version is older than a running one is no canary, even if it has rejoined since.
   */
  private Optional<NodeFailure> findFailedCanary(
      Optional<String> toVersion, List<NodeVersion> nodes) {
    return history.failures().listRecentFailures().stream()
        .filter(failure ->
            toVersion
                .map(failure.getAppVersion()::equals)
                .orElseGet(() -> hasPlausibleDates(failure)))
        .filter(failure -> !failure.getRejoined())
        .filter(failure ->
            clock.getDateSeconds() - failure.getFailureDateSeconds()
                < FAILED_CANARY_PERIOD.toSeconds())
        .filter(failure ->
            nodes.stream()
                .noneMatch(node ->
                    node.version().equals(failure.getAppVersion())
                        || node.nodeId().equals(failure.getNodeId())
                        || node.versionDateSeconds()
                            > FailureHistory.getVersionDateSeconds(failure)))
        .findFirst();
  }

  /** A start after the failure stems from a wrong {@code Date}, and cannot order the versions. */
  private static boolean hasPlausibleDates(NodeFailure failure) {
    return FailureHistory.getVersionDateSeconds(failure)
        <= failure.getFailureDateSeconds() + DATE_TOLERANCE_SECONDS;
  }

  /**
   * Evaluates the first of {@code pairs} whose baseline has samples, which is the oldest such
   * version. A version that fixes a faulty one is then not compared with the faulty one.
   */
  private CompletableFuture<GateDecision> compareVersions(List<VersionPair> pairs) {
    if (pairs.isEmpty()) {
      return completedFuture(GateDecision.OPEN);
    }
    VersionPair versions = pairs.getFirst();
    long windowMillis = versions.getSampleWindowMillis();
    CompletableFuture<VersionSamples> baselineSamples =
        fetchSamples(versions.baseline(), windowMillis);
    return fetchSamples(versions.candidate(), windowMillis)
        .thenCompose(candidate ->
            baselineSamples.thenCompose(baseline -> {
              if (!candidate.complete() || !baseline.complete()) {
                return completedFuture(
                    GateDecision.forReasons(List.of("A node did not report its method samples")));
              }
              return pairs.size() > 1 && VersionPair.listSamples(baseline.nodes()).isEmpty()
                  ? compareVersions(pairs.subList(1, pairs.size()))
                  : completedFuture(versions.evaluateSamples(candidate.nodes(), baseline.nodes()));
            }));
  }

  private CompletableFuture<VersionSamples> fetchSamples(String version, long windowMillis) {
    List<Member> members =
        membership.listMembers(member -> member.getLease().getAppVersion().equals(version));
    return Futures.mapAll(
            members.stream().filter(Member::isReachable).toList(),
            member ->
                peers.sendControl(
                    member, PeerRequest.newBuilder().setSampleWindowMillis(windowMillis)))
        .thenApply(responses -> {
          List<MethodSamples> nodes = new ArrayList<>();
          responses.forEach(response -> nodes.add(response.getMethodSamples()));
          if (ownLease.getAppVersion().equals(version)) {
            nodes.add(activity.buildSamples(Duration.ofMillis(windowMillis)));
          }
          return new VersionSamples(
              nodes,
              responses.stream().allMatch(PeerResponse::hasMethodSamples)
                  && (members.isEmpty() || !nodes.isEmpty()));
        });
  }
}
