package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node runs on while it announces its retirement, but is no member of the fleet any more. */
class RetiredVoterTest {
  private final TestFleet fleet = new TestFleet();

  /** The retiring node monitors only one of its two peers, which the incarnation ids determine. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void retiredNodeFormsNoMajorityAgainstUnreachablePeer(int unreachableIndex) {
    List<TestNode> nodes = Stream.of("a", "b", "c").map(fleet::startNode).toList();
    TestNode unreachable = nodes.get(unreachableIndex);
    String incarnation = unreachable.getIncarnation();
    var partitioned = new AtomicBoolean();
    for (TestNode node : nodes) {
      node.transport =
          (target, request) -> {
            partitioned.compareAndSet(false, request.hasEndedLease());
            return partitioned.get() && target.incarnation().equals(incarnation)
                ? new CompletableFuture<>()
                : fleet.deliverCall(target, request);
          };
    }

    nodes.getFirst().stop();
    fleet.runSeconds(2);

    assertThat(partitioned).isTrue();
    assertThat(unreachable.node.getPeerAddress())
        .hasValueSatisfying(address -> assertThat(address.incarnation()).isEqualTo(incarnation));
  }
}
