package io.cellfleet.bench.scenario;

import java.util.Arrays;
import java.util.Optional;

/** The ways in which a node fails. */
enum FaultKind {
  KILL("kill"),
  PAUSE("pause"),
  MACHINE_LOSS("lose"),
  STUTTER("stutter"),
  STORE_CUT("cut"),
  PEER_CUT("cut-peers"),
  LINK_CUT("cut-link"),
  ISOLATION("isolate"),
  LINK_DELAY("delay");

  final String stepName;

  FaultKind(String stepName) {
    this.stepName = stepName;
  }

  static Optional<FaultKind> findByStepName(String name) {
    return Arrays.stream(values()).filter(kind -> kind.stepName.equals(name)).findFirst();
  }

  boolean needsRelay() {
    return this == PEER_CUT || this == LINK_CUT || this == ISOLATION || this == LINK_DELAY;
  }

  boolean cutsStore() {
    return this == STORE_CUT || this == ISOLATION;
  }
}
