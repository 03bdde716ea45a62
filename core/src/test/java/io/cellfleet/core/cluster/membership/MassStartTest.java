package io.cellfleet.core.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many nodes start together. */
class MassStartTest {
  private final TestFleet fleet = new TestFleet();

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  /** Every joining node reads the lowest leases first, so all would recover the same ones. */
  @Test
  void recoversNoLeaseUntilItKnowsTheFleet() {
    List<TestNode> crashed = startNodes(70);
    crashed.forEach(TestNode::kill);
    Set<String> delayedKeys =
        crashed.stream()
            .map(node -> "leases/" + node.getIncarnation())
            .sorted()
            .skip(8)
            .collect(Collectors.toSet());
    TestNode joining = fleet.createNode("joining", 1L << 30);
    var delayEnd = new CompletableFuture<Void>();
    joining.store =
        (request, pool, timeout) ->
            request instanceof StoreRequest.Get get && delayedKeys.contains(get.key())
                ? delayEnd.thenCompose(_ -> fleet.environment.store.send(request, pool, timeout))
                : fleet.environment.store.send(request, pool, timeout);

    joining.startFor(Duration.ofSeconds(10));
    assertThat(joining.getCounter("peers_fenced")).isZero();

    delayEnd.complete(null);
    fleet.runSeconds(20);
    assertThat(joining.getCounter("recoveries")).isEqualTo(crashed.size());
    assertThat(joining.node.isReady()).isTrue();
  }

  @Test
  void fencesOnlyForAnExpiredLeaseUntilMostNodesAreOld() {
    List<TestNode> nodes = startNodes(MassStartDetector.MAX_ORDINARY_START_COUNT + 5);

    dropCallsForTwoSeconds(nodes, nodes.getFirst());
    assertThat(countFences(nodes)).isZero();

    // Neither its peers nor the store answer this node again.
    TestNode lost = nodes.getLast();
    lost.delayStoreRequests(Duration.ofHours(1), _ -> true);
    dropCalls(nodes, lost);
    fleet.runSeconds(8);
    assertThat(countFences(nodes)).isEqualTo(1);

    for (TestNode node : nodes) {
      node.dateOffsetSeconds = MassStartDetector.MAX_YOUNG_AGE.toSeconds();
      node.wallOffsetSeconds = MassStartDetector.MAX_YOUNG_AGE.toSeconds();
    }
    fleet.runSeconds(3);
    dropCallsForTwoSeconds(nodes.subList(0, nodes.size() - 1), nodes.getFirst());
    assertThat(countFences(nodes)).isEqualTo(2);
  }

  private List<TestNode> startNodes(int count) {
    List<TestNode> nodes =
        IntStream.range(0, count)
            .mapToObj(
                index -> fleet.createNode("node" + index, 1L << 30).startFor(Duration.ofMillis(20)))
            .toList();
    fleet.runSeconds(3);
    assertThat(nodes).allMatch(node -> node.node.isReady());
    return nodes;
  }

  private void dropCallsForTwoSeconds(List<TestNode> nodes, TestNode silent) {
    dropCalls(nodes, silent);
    fleet.runSeconds(2);
    nodes.forEach(node -> node.transport = fleet::deliverCall);
    fleet.runSeconds(1);
  }

  /** Makes the calls from and to {@code silent} end with their timeouts. */
  private void dropCalls(List<TestNode> nodes, TestNode silent) {
    String incarnation = silent.getIncarnation();
    for (TestNode node : nodes) {
      node.transport =
          (target, request) ->
              node.equals(silent) || target.incarnation().equals(incarnation)
                  ? new CompletableFuture<>()
                  : fleet.deliverCall(target, request);
    }
  }

  private static long countFences(List<TestNode> nodes) {
    return nodes.stream().mapToLong(node -> node.getCounter("peers_fenced")).sum();
  }
}
