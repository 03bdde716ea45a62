package io.cellfleet.cli.rollout;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellfleet.cli.operator.FleetView;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The intent and the progress of the fleet's latest rollout, which is stored as JSON.
 *
 * <p>Invariant: a node enters the phase of a command before that command starts, and leaves it only
 * if the command has succeeded. So a command that failed or was interrupted is known as one that
 * may still take effect.
 *
 * @param fromVersion the version that the rollout replaces, or null if the fleet ran no other
 * @param rollback whether {@code toVersion} is the older version
 * @param nodes the selected nodes, in the order of their replacement
 * @param earlierNodes the other nodes of earlier runs to {@code toVersion}
 */
record RolloutRecord(
    String toVersion,
    @Nullable String fromVersion,
    boolean rollback,
    State state,
    @Nullable String stopReason,
    List<NodeProgress> nodes,
    List<NodeProgress> earlierNodes) {
  enum State {
    /** The run has not ended, or it was interrupted. */
    @JsonProperty("running")
    RUNNING,
    @JsonProperty("stopped")
    STOPPED,
    /** The selected nodes are replaced, but others run another version. */
    @JsonProperty("partial")
    PARTIAL,
    @JsonProperty("complete")
    COMPLETE
  }

  enum Phase {
    /** The node already ran {@code toVersion}, or an earlier run has replaced it. */
    @JsonProperty("skipped")
    SKIPPED,
    /** An earlier run has started the successor, which is not in the fleet. It is stopped first. */
    @JsonProperty("stale_successor")
    STALE_SUCCESSOR,
    @JsonProperty("needs_successor")
    NEEDS_SUCCESSOR,
    @JsonProperty("starting_successor")
    STARTING_SUCCESSOR,
    @JsonProperty("awaiting_drain")
    AWAITING_DRAIN,
    /**
     * Like {@code AWAITING_DRAIN}, but a restart by an earlier run has not been seen to succeed.
     */
    @JsonProperty("awaiting_retry")
    AWAITING_RETRY,
    /** The node is being restarted or, in a surge, stopped. */
    @JsonProperty("replacing")
    REPLACING,
    @JsonProperty("done")
    DONE
  }

  /** {@code successorId} runs {@code toVersion} afterwards. Without surge it is {@code nodeId}. */
  record NodeProgress(String nodeId, String successorId, Phase phase) {
    boolean hasSuccessor() {
      return !successorId.equals(nodeId);
    }

    boolean hasPhase(Phase... phases) {
      return Set.of(phases).contains(phase);
    }
  }

  List<NodeProgress> listNodes(Phase... phases) {
    return nodes.stream().filter(node -> node.hasPhase(phases)).toList();
  }

  /** Returns the selected nodes that this run has not skipped. */
  List<NodeProgress> listReplacements() {
    return nodes.stream().filter(node -> node.phase() != Phase.SKIPPED).toList();
  }

  /** Returns the nodes that a restart may have stopped, or may yet stop. */
  List<String> listUnfinishedRestarts() {
    return listNodes(Phase.REPLACING, Phase.AWAITING_RETRY).stream()
        .filter(node -> !node.hasSuccessor())
        .map(NodeProgress::nodeId)
        .toList();
  }

  List<NodeProgress> listAllNodes() {
    return Stream.concat(nodes.stream(), earlierNodes.stream()).toList();
  }

  /**
   * Returns false if {@code fleet} runs none of this record's nodes with one of its two versions.
   */
  boolean concernsFleet(FleetView fleet) {
    return fleet.nodes().stream()
        .filter(
            node -> node.appVersion().equals(toVersion) || node.appVersion().equals(fromVersion))
        .map(FleetView.Node::nodeId)
        .anyMatch(id ->
            listAllNodes().stream()
                .anyMatch(node -> node.nodeId().equals(id) || node.successorId().equals(id)));
  }

  /** Returns the version to which a rollback leads, unless the fleet has since left it. */
  Optional<String> findStableVersion() {
    return rollback || state == State.COMPLETE
        ? Optional.of(toVersion)
        : Optional.ofNullable(fromVersion);
  }

  RolloutRecord withPhase(String nodeId, Phase phase) {
    List<NodeProgress> updated =
        nodes.stream()
            .map(node ->
                node.nodeId().equals(nodeId)
                    ? new NodeProgress(nodeId, node.successorId(), phase)
                    : node)
            .toList();
    return new RolloutRecord(
        toVersion, fromVersion, rollback, state, stopReason, updated, earlierNodes);
  }

  RolloutRecord withState(State newState, @Nullable String newStopReason) {
    return new RolloutRecord(
        toVersion, fromVersion, rollback, newState, newStopReason, nodes, earlierNodes);
  }
}
