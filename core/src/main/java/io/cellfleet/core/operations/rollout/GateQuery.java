package io.cellfleet.core.operations.rollout;

import java.util.Optional;

/**
 * The parameters of a request to the rollout gate.
 *
 * @param maxUnavailable how many nodes may be draining, starting or catching up at once, the next
 *     one included
 * @param toVersion the version being deployed; if empty, that of the most recently started node
 * @param allowRegressions whether to skip the comparison of versions
 * @param allowDowntime whether the last ready node may be drained
 * @param allowStarting whether to ignore the nodes that own no shard and accept none yet, such as
 *     the successors that a surge starts ahead
 */
public record GateQuery(
    int maxUnavailable,
    Optional<String> toVersion,
    boolean allowRegressions,
    boolean allowDowntime,
    boolean allowStarting) {
  public GateQuery(
      int maxUnavailable,
      Optional<String> toVersion,
      boolean allowRegressions,
      boolean allowDowntime) {
    this(maxUnavailable, toVersion, allowRegressions, allowDowntime, /* allowStarting= */ false);
  }
}
