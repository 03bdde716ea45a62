package io.cellfleet.core.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.activity.MethodStatistics;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.MethodSamples;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Fetches the method samples of a {@link VersionPair}. A fleet of one version costs no call. */
public final class VersionCheck {
  /** The samples of one version's nodes, and whether all of those answered. */
  private record VersionSamples(List<MethodSamples> nodes, boolean complete) {}

  private final Lease ownLease;
  private final StoreClock clock;
  private final Membership membership;
  private final PeerClient peers;
  private final MethodStatistics methods;

  public VersionCheck(
      Lease ownLease,
      StoreClock clock,
      Membership membership,
      PeerClient peers,
      MethodStatistics methods) {
    this.ownLease = ownLease;
    this.clock = clock;
    this.membership = membership;
    this.peers = peers;
    this.methods = methods;
  }

  public CompletableFuture<GateDecision> checkVersion(Optional<String> toVersion) {
    List<Lease> leases =
        Stream.concat(
                membership.listMembers(Member::isReachable).stream().map(Member::getLease),
                Stream.of(ownLease))
            .toList();
    return VersionPair.selectVersions(leases, toVersion, clock.getDateSeconds())
        .map(this::compareVersions)
        .orElseGet(() -> completedFuture(GateDecision.OPEN));
  }

  private CompletableFuture<GateDecision> compareVersions(VersionPair versions) {
    long windowMillis = versions.getSampleWindowMillis();
    return fetchSamples(versions.candidate(), windowMillis)
        .thenCombine(
            fetchSamples(versions.baseline(), windowMillis),
            (candidate, baseline) ->
                candidate.complete() && baseline.complete()
                    ? versions.evaluateSamples(candidate.nodes(), baseline.nodes())
                    : GateDecision.forReasons(List.of("A node did not report its method samples")));
  }

  private CompletableFuture<VersionSamples> fetchSamples(String version, long windowMillis) {
    // A node with protocol revision 0 has no samples.
    List<Member> members =
        membership.listMembers(member ->
            member.isReachable()
                && member.getLease().getProtocolRevision() > 0
                && member.getLease().getAppVersion().equals(version));
    return Futures.mapAll(
            members,
            member ->
                peers.sendControl(
                    member, PeerRequest.newBuilder().setSampleWindowMillis(windowMillis)))
        .thenApply(responses -> {
          List<MethodSamples> nodes = new ArrayList<>();
          responses.forEach(response -> nodes.add(response.getMethodSamples()));
          if (ownLease.getAppVersion().equals(version)) {
            nodes.add(methods.buildSamples(Duration.ofMillis(windowMillis)));
          }
          return new VersionSamples(
              nodes, responses.stream().allMatch(PeerResponse::hasMethodSamples));
        });
  }
}
