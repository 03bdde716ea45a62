package io.cellfleet.core.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestedNetworkTest {
  private final TestFleet fleet = new TestFleet();

  /** Without a limit, the node would hold three votes a second on each of eight peers. */
  @Test
  void holdsFewVotesWhileNoneEnds() {
    List<TestNode> nodes =
        IntStream.range(0, FailureVote.MAX_OBSERVER_COUNT + 2)
            .mapToObj(index ->
                fleet.createNode("node" + index, 1L << 30).startFor(Duration.ofMillis(100)))
            .toList();
    fleet.runSeconds(2);
    TestNode monitor = nodes.getFirst();
    long initialCount = monitor.getCounter("failure_votes");

    monitor.transport = (_, _) -> new CompletableFuture<>();
    fleet.runSeconds(5);

    assertThat(monitor.getCounter("incarnations_started")).isEqualTo(1);
    assertThat(monitor.getCounter("failure_votes") - initialCount).isBetween(3L, 12L);
  }
}
