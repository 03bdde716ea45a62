package io.cellfleet.core.shard.recovery;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColdStartTest {
  private static final int NODE_COUNT = 4;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  /** On cold JVMs, the peers of the first node need seconds to prove themselves. */
  @Test
  void firstNodeLeavesShardsToPeersThatJoinSlowly() {
    stopRunningFleet();
    List<TestNode> nodes = new ArrayList<>();
    nodes.add(fleet.createNode("first", 1L << 30).startFor(Duration.ofMillis(700)));
    for (int index = 1; index < NODE_COUNT; index++) {
      TestNode peer = fleet.createNode("peer" + index, 1L << 30);
      peer.delayStoreRequests(
          Duration.ofSeconds(1),
          request ->
              request instanceof StoreRequest.ListKeys list && list.prefix().equals("shards/"));
      nodes.add(peer.startFor(Duration.ZERO));
    }
    fleet.runSeconds(6);

    List<Long> claimCounts = nodes.stream().map(node -> node.getCounter("shards_claimed")).toList();
    long totalCount = claimCounts.stream().mapToLong(Long::longValue).sum();
    assertThat(nodes).allMatch(node -> node.node.isReady());
    assertThat(claimCounts.getFirst()).as("%s", claimCounts).isBetween(1L, totalCount * 2 / 5);
  }

  @Test
  void singleNodeServesAllShardsOfLargerFleet() {
    stopRunningFleet();

    TestNode node = fleet.createNode("single", 1L << 30).startFor(Duration.ofSeconds(4));

    assertThat(node.node.isReady()).isTrue();
    assertThat(IntStream.range(0, 100))
        .allMatch(index -> node.sendRequest(buildCommand("cell" + index)).hasReply());
  }

  private void stopRunningFleet() {
    List<TestNode> nodes =
        IntStream.range(0, NODE_COUNT).mapToObj(index -> fleet.startNode("old" + index)).toList();
    fleet.runSeconds(120);
    environment.loop.awaitResult(
        CompletableFuture.allOf(
            nodes.stream().map(node -> node.node.stop()).toArray(CompletableFuture[]::new)));
    nodes.forEach(TestNode::kill);
  }
}
