package io.cellfleet.core.operations.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class MisdatedFailureTest {
  private final TestFleet fleet = new TestFleet();

  @Test
  void nodeThatStartedAtFutureDateIsCanaryOnlyOfRequestedVersion() {
    TestNode misdated = fleet.createNode("misdated", 1L << 30);
    misdated.dateOffsetSeconds = 120;
    misdated.start().kill();
    fleet.appVersion = "v2";
    TestNode observer = fleet.startNode("observer");
    fleet.startNode("peer");
    fleet.runSeconds(30);

    assertThat(listGateReasons(observer, Optional.empty())).isEmpty();
    assertThat(listGateReasons(observer, Optional.of("v1")))
        .singleElement()
        .asString()
        .contains("the canary of version v1");
  }

  private List<String> listGateReasons(TestNode observer, Optional<String> toVersion) {
    var query =
        new GateQuery(
            1,
            toVersion,
            /* allowRegressions= */ false,
            /* allowDowntime= */ false,
            /* allowStarting= */ false);
    return fleet.environment.loop.awaitResult(observer.node.checkRolloutGate(query)).reasons();
  }
}
