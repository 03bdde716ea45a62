package io.cellfleet.core.operations.rollout;

import java.util.List;

/**
 * The response of the rollout gate.
 *
 * @param reasons why no further node may be drained now; empty if the gate is open
 * @param regressions those reasons that name a method which is worse in the new version
 */
public record GateDecision(List<String> reasons, List<String> regressions) {
  static final GateDecision OPEN = forReasons(List.of());

  public static GateDecision forReasons(List<String> reasons) {
    return new GateDecision(reasons, List.of());
  }
}
