package io.cellfleet.core.operations.placement;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A shard of a young node gets 8,000 queries/s, beside idle nodes of full weight, in virtual time.
 */
class HotCellTest {
  private static final int SHARED_HASH_BITS = 8;

  private final TestFleet fleet = new TestFleet();

  /** A shard does not return to the one that it has come from. */
  private final List<TestNode> oldNodes = List.of(fleet.startNode("old1"), fleet.startNode("old2"));

  private TestNode youngNode;

  /** The ids of cells in one shard. */
  private List<String> ids;

  @BeforeEach
  void startYoungNode() {
    fleet.runSeconds(400);
    youngNode = fleet.startNode("young");
    fleet.runSeconds(10);
    long prefix = computeHashPrefix(fleet.findCellOwnedBy("young", youngNode));
    ids =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "hot" + index)
            .filter(id -> computeHashPrefix(id) == prefix)
            .limit(20)
            .toList();
    ids.forEach(id -> youngNode.sendRequest(TestFleet.buildCommand(id)));
  }

  @Test
  void neitherMovesNorSplitsShardThatOneCellDominates() {
    long splitCount = countSplits();

    sendQueries(/* cellCount= */ 1);

    assertThat(findOwner()).isEqualTo("young");
    assertThat(countSplits()).isEqualTo(splitCount);
  }

  @Test
  void movesAndSplitsShardWhoseLoadIsSpread() {
    long splitCount = countSplits();

    sendQueries(/* cellCount= */ ids.size());

    assertThat(findOwner()).startsWith("old");
    assertThat(countSplits()).isGreaterThan(splitCount);
  }

  /** A pause of 400 ms at 15,000 commands/s leaves such a backlog. */
  @Test
  void refusesNoCommandOfBacklogThatHandoffReleases() {
    fleet.environment.scope.spawn(youngNode.node.drain());
    var command = TestFleet.buildCommand(ids.getFirst()).build();

    List<CellResponse> responses =
        fleet.environment.loop.awaitResult(
            Futures.mapAll(
                Collections.nCopies(6_000, command),
                oldNodes.getFirst().node::handleClientRequest));

    assertThat(responses).extracting(response -> response.getError().getDetail()).containsOnly("");
    assertThat(responses)
        .extracting(response -> response.getReply().getVersion())
        .doesNotHaveDuplicates();
  }

  /** The arguments differ, so that no query is coalesced. */
  private void sendQueries(int cellCount) {
    for (int index = 0; index < 16 * 8_000; index++) {
      var query =
          buildQuery(ids.get(index % cellCount))
              .setArgument(ByteString.copyFromUtf8(Integer.toString(index)));
      fleet.environment.scope.spawn(youngNode.node.handleClientRequest(query.build()));
      if (index % 80 == 0) {
        fleet.environment.loop.runFor(Duration.ofMillis(10));
      }
    }
  }

  private String findOwner() {
    return youngNode.sendRequest(buildQuery(ids.getFirst())).getReply().getOwnerNodeId();
  }

  private long countSplits() {
    return oldNodes.stream().mapToLong(node -> node.getCounter("shards_split")).sum()
        + youngNode.getCounter("shards_split");
  }

  private static long computeHashPrefix(String id) {
    return CellId.computeHash("type", id) >>> (CellId.HASH_BITS - SHARED_HASH_BITS);
  }
}
