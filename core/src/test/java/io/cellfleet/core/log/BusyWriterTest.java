package io.cellfleet.core.log;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BusyWriterTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @Test
  void busyWriterGivesItsShardsAwayAndGetsOthersWhenIdle() {
    List<TestNode> nodes =
        IntStream.range(0, 10).mapToObj(index -> fleet.startNode("node" + index)).toList();
    fleet.runSeconds(120);
    assertThat(nodes).allMatch(node -> countShards(node) > 0);

    Map<PeerAddress, PeerRequest> appendCalls = new HashMap<>();
    for (TestNode node : nodes) {
      node.transport =
          (target, request) -> {
            if (request.hasAppend()) {
              appendCalls.put(target, request);
            }
            return fleet.deliverCall(target, request);
          };
    }
    IntStream.range(0, 10)
        .forEach(index -> nodes.getFirst().sendRequest(buildQuery("cell" + index)));
    Map.Entry<PeerAddress, PeerRequest> barrierCall =
        Iterables.getOnlyElement(appendCalls.entrySet());
    TestNode writer =
        Iterables.find(
            nodes, node -> node.getIncarnation().equals(barrierCall.getKey().incarnation()));

    // Repeating one call loads the writer like a large fleet, at a fraction of the test's CPU time.
    for (int step = 0; step < 300 && countShards(writer) > 0; step++) {
      for (int index = 0; index < 1_000; index++) {
        environment.scope.spawn(fleet.deliverCall(barrierCall.getKey(), barrierCall.getValue()));
      }
      environment.loop.runFor(Duration.ofMillis(80));
    }

    assertThat(nodes).filteredOn(node -> countShards(node) == 0).containsExactly(writer);
    fleet.runSeconds(480);
    assertThat(countShards(writer)).isPositive();
    assertThat(environment.invariantViolations).isEmpty();
  }

  private static int countShards(TestNode node) {
    return node.node.getReport().ownedShards().size();
  }
}
