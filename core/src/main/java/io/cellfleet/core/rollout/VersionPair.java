package io.cellfleet.core.rollout;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.MethodSample;
import io.cellfleet.core.proto.MethodSamples;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The version being deployed and the fleet's oldest one.
 *
 * <p>Labels have no order, so a version is as old as its oldest node. The oldest version is never a
 * candidate, which lets a rollback pass. A third version is ignored, which lets a fix pass.
 *
 * @param candidateAge the time since the candidate's oldest node started
 */
record VersionPair(String candidate, String baseline, Duration candidateAge) {
  private static final Duration CANARY_PERIOD = Duration.ofSeconds(5);
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_SAMPLE_WINDOW = Duration.ofMinutes(10);

  /** Returns no pair if the version being deployed is the oldest, or has no node yet. */
  static Optional<VersionPair> selectVersions(
      List<Lease> leases, Optional<String> toVersion, long dateSeconds) {
    List<Lease> oldestFirst =
        leases.stream().sorted(Comparator.comparingLong(Lease::getStartDateSeconds)).toList();
    String baseline = oldestFirst.getFirst().getAppVersion();
    String candidate = toVersion.orElse(oldestFirst.getLast().getAppVersion());
    return oldestFirst.stream()
        .filter(lease -> lease.getAppVersion().equals(candidate) && !candidate.equals(baseline))
        .findFirst()
        // A wrong Date header can put a start date hours ahead, which must not hold the gate.
        .map(lease -> Duration.ofSeconds(Math.abs(dateSeconds - lease.getStartDateSeconds())))
        .map(age -> new VersionPair(candidate, baseline, age));
  }

  /** Both versions are sampled over the same period, so a change in traffic affects both. */
  long getSampleWindowMillis() {
    return Math.clamp(
        candidateAge.toMillis(), CANARY_PERIOD.toMillis(), MAX_SAMPLE_WINDOW.toMillis());
  }

  GateDecision evaluateSamples(
      List<MethodSamples> candidateNodes, List<MethodSamples> baselineNodes) {
    List<MethodSample> candidateSamples = listSamples(candidateNodes);
    List<MethodSample> baselineSamples = listSamples(baselineNodes);
    if (baselineSamples.isEmpty()) {
      return GateDecision.OPEN;
    }
    List<String> regressions =
        RegressionDetector.findRegressions(candidateSamples, baselineSamples).stream()
            .map(regression ->
                "In version %s, %s in version %s".formatted(candidate, regression, baseline))
            .toList();
    boolean observed =
        candidateSamples.isEmpty()
            ? candidateAge.compareTo(FIRST_REQUEST_TIMEOUT) >= 0
            : candidateNodes.stream()
                .anyMatch(node -> node.getServingMillis() >= CANARY_PERIOD.toMillis());
    return regressions.isEmpty() && !observed
        ? GateDecision.forReasons(
            List.of("The canary of version %s is being observed".formatted(candidate)))
        : new GateDecision(regressions, regressions);
  }

  private static List<MethodSample> listSamples(List<MethodSamples> nodes) {
    return nodes.stream().flatMap(node -> node.getMethodsList().stream()).toList();
  }
}
