package io.cellfleet.core.shard.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestFleet;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Makes more checkpoints due than a node can write, in virtual time. */
class CheckpointOrderTest {
  private static final int SHARD_COUNT = 16;

  @Test
  void checkpointsQuietShardWhileLargerOnesAreAlwaysDue() {
    var fleet = new TestFleet();
    fleet.cellMethod = TestFleet::writeZeros;
    TestFleet.TestNode node = fleet.startNode("a");
    fleet.runSeconds(15);
    // Six slots then complete 8 checkpoints per minute, and 15 busy shards need more.
    node.delayStoreRequests(
        Duration.ofSeconds(45),
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("layers/"));
    List<String> ids =
        IntStream.range(0, SHARD_COUNT).mapToObj(CheckpointOrderTest::findCellOfShard).toList();

    for (int round = 0; round < 70; round++) {
      for (String id : ids.subList(1, SHARD_COUNT)) {
        assertThat(node.sendRequest(TestFleet.buildWrite(id, 2_000)).hasReply()).isTrue();
      }
      if (round == 15) {
        assertThat(node.sendRequest(TestFleet.buildWrite(ids.getFirst(), 1)).hasReply()).isTrue();
      }
      fleet.runSeconds(3);
    }

    assertThat(fleet.environment.store.objects.subMap("layers/", "layers0").values())
        .anyMatch(layer -> layer.toStringUtf8().contains(ids.getFirst()));
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  private static String findCellOfShard(int index) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "cell" + number + "-of-shard")
        .filter(id -> new ShardId(SHARD_COUNT + index).containsHash(CellId.computeHash("type", id)))
        .findFirst()
        .orElseThrow();
  }
}
