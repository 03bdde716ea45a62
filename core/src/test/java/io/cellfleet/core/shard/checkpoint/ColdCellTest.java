package io.cellfleet.core.shard.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.LargeShard;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the reads of layers by nodes whose memory holds a small part of the stored cells. */
class ColdCellTest {
  private static final long MEMORY_LIMIT_BYTES = 4 << 20;

  private final LargeShard shard = new LargeShard(/* postponesFinalization= */ false);
  private int readCount;

  @BeforeEach
  void restartWithLittleMemory() {
    shard.owner.stop();
    shard.owner = shard.fleet.createNode("small", MEMORY_LIMIT_BYTES).start();
    shard.fleet.runSeconds(30);
    shard.store.handler =
        request -> {
          if (request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/")) {
            readCount++;
          }
          return shard.store.applyRequest(request);
        };
  }

  @Test
  void newCellCostsNoReadAndDormantCellOne() {
    List<String> ids = LargeShard.listIds(LargeShard.CELL_COUNT + 50);

    assertThat(ids.subList(LargeShard.CELL_COUNT, ids.size()))
        .allMatch(id -> queryVersion(shard.owner, id) == 0);
    assertThat(readCount).isZero();

    assertThat(ids.subList(0, 20)).allMatch(id -> queryVersion(shard.owner, id) == 1);
    assertThat(readCount).isEqualTo(20);
  }

  @Test
  void targetOfHandoffReadsNoIndex() {
    TestNode target = shard.fleet.createNode("target", MEMORY_LIMIT_BYTES).start();
    shard.fleet.runSeconds(60);
    readCount = 0;

    shard.owner.stop();
    TestNode last = shard.fleet.createNode("last", MEMORY_LIMIT_BYTES).startFor(Duration.ZERO);
    shard.fleet.environment.loop.awaitResult(
        shard.fleet.environment.scope.waitUntil(last.node::isReady));
    shard.fleet.runSeconds(1);
    target.stop();

    assertThat(shard.ids.subList(0, 20)).allMatch(id -> queryVersion(last, id) == 1);
    assertThat(readCount).isEqualTo(20);
  }

  private static long queryVersion(TestNode node, String id) {
    CellResponse response = node.sendRequest(TestFleet.buildQuery(id));
    assertThat(response.hasReply()).as("%s", response).isTrue();
    return response.getReply().getVersion();
  }
}
