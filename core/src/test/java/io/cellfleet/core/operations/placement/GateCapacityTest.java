package io.cellfleet.core.operations.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.operations.rollout.RolloutGate;
import io.cellfleet.core.proto.NodeStatus;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateCapacityTest {
  @ParameterizedTest(name = "toVersion={0}")
  @CsvSource({"v2, false", "v1, true", "v3, false", ", false"})
  void subtractsOnlyNodeThatRemainsToBeRestarted(String toVersion, boolean expectedOpen) {
    var nodes = ImmutableListMultimap.of("v1", createStatus(128, 60), "v2", createStatus(64, 30));
    var query = new GateQuery(1, Optional.ofNullable(toVersion), false, false);

    assertThat(RolloutGate.checkCapacity(nodes, query).isEmpty()).isEqualTo(expectedOpen);
  }

  private static NodeStatus createStatus(long limitMiB, long workingSetMiB) {
    return NodeStatus.newBuilder()
        .setMemoryLimitBytes(limitMiB << 20)
        .setWorkingSetBytes(workingSetMiB << 20)
        .build();
  }
}
