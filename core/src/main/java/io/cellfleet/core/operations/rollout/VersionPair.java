package io.cellfleet.core.operations.rollout;

import com.google.common.collect.Lists;
import io.cellfleet.core.proto.MethodSample;
import io.cellfleet.core.proto.MethodSamples;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The version being deployed and an older one.
 *
 * <p>Labels have no order, so versions are ordered by the date since which the fleet has run them.
 * The oldest version is never a candidate, which lets a rollback pass.
 *
 * @param candidateAge the time since the candidate's first node started
 */
record VersionPair(String candidate, String baseline, Duration candidateAge) {
  private static final Duration CANARY_PERIOD = Duration.ofSeconds(5);
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_SAMPLE_WINDOW = Duration.ofMinutes(10);

  /**
   * Returns a pair for each older version that has a node which is not draining, oldest first.
   * Returns none if the version being deployed has no node yet.
   */
  static List<VersionPair> selectVersions(
      List<NodeVersion> nodes, Optional<String> toVersion, long dateSeconds) {
    String candidate =
        toVersion.orElseGet(() ->
            Collections.max(
                    nodes,
                    Comparator.comparingLong(NodeVersion::processDateSeconds)
                        .thenComparing(NodeVersion.VERSION_ORDER))
                .version());
    List<NodeVersion> oldestFirst = nodes.stream().sorted(NodeVersion.VERSION_ORDER).toList();
    List<String> versions = Lists.transform(oldestFirst, NodeVersion::version);
    int candidateIndex = versions.indexOf(candidate);
    if (candidateIndex < 0) {
      return List.of();
    }
    // A wrong Date header can put a start date hours ahead, which must not hold the gate.
    Duration age =
        Duration.ofSeconds(
            Math.abs(dateSeconds - oldestFirst.get(candidateIndex).versionDateSeconds()));
    return versions.stream()
        .limit(candidateIndex)
        .distinct()
        .filter(version ->
            nodes.stream().anyMatch(node -> node.version().equals(version) && !node.draining()))
        .map(baseline -> new VersionPair(candidate, baseline, age))
        .toList();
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
      return checkFailuresWithoutBaseline(candidateSamples, baselineNodes);
    }
    boolean observed =
        candidateSamples.isEmpty()
            ? hasFirstRequestTimedOut(candidateNodes)
            : hasServedCanaryPeriod(candidateNodes);
    // A canary that owns no cell yet has only refusals, even of a method that it has.
    List<String> regressions =
        RegressionDetector.findRegressions(
                observed ? listSamplesAndRefusals(candidateNodes) : candidateSamples,
                listSamplesAndRefusals(baselineNodes))
            .stream()
            .map(regression ->
                "In version %s, %s in version %s".formatted(candidate, regression, baseline))
            .toList();
    if (!regressions.isEmpty()) {
      return new GateDecision(regressions, regressions);
    }
    if (!observed) {
      return GateDecision.forReasons(
          List.of("The canary of version %s is being observed".formatted(candidate)));
    }
    return hasServedCanaryPeriod(baselineNodes)
        ? GateDecision.OPEN
        : checkFailuresWithoutBaseline(candidateSamples, baselineNodes);
  }

  private static List<MethodSample> listSamplesAndRefusals(List<MethodSamples> nodes) {
    return Stream.concat(
            listSamples(nodes).stream(),
            nodes.stream().flatMap(node -> node.getRefusalsList().stream()))
        .toList();
  }

  /**
   * Nodes of the baseline that have just been restarted have too few samples, so a candidate that
   * often fails waits for more.
   */
  private GateDecision checkFailuresWithoutBaseline(
      List<MethodSample> candidateSamples, List<MethodSamples> baselineNodes) {
    List<MethodSample> withoutFailures =
        Lists.transform(candidateSamples, sample -> sample.toBuilder().clearFailureCount().build());
    return baselineNodes.isEmpty()
            || RegressionDetector.findRegressions(candidateSamples, withoutFailures).isEmpty()
        ? GateDecision.OPEN
        : GateDecision.forReasons(
            List.of(
                "A method fails in version %s, and version %s has too few samples for a comparison"
                    .formatted(candidate, baseline)));
  }

  /**
   * Returns whether a candidate node joined at least {@code FIRST_REQUEST_TIMEOUT} ago. This uses
   * {@code joined_millis}, because the join itself can outlast the timeout, and {@code
   * candidateAge} only if no node has reported that field.
   */
  private boolean hasFirstRequestTimedOut(List<MethodSamples> nodes) {
    return nodes.stream()
            .filter(MethodSamples::hasJoinedMillis)
            .mapToLong(MethodSamples::getJoinedMillis)
            .max()
            .orElse(candidateAge.toMillis())
        >= FIRST_REQUEST_TIMEOUT.toMillis();
  }

  private static boolean hasServedCanaryPeriod(List<MethodSamples> nodes) {
    return nodes.stream().anyMatch(node -> node.getServingMillis() >= CANARY_PERIOD.toMillis());
  }

  static List<MethodSample> listSamples(List<MethodSamples> nodes) {
    return nodes.stream().flatMap(node -> node.getMethodsList().stream()).toList();
  }
}
