package io.cellfleet.core.shard.checkpoint;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains a node whose merges wait for a slow link to the store. */
class AbandonedMergeTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainDoesNotWaitForCompactionsOrSplits(boolean splitting) {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode source = fleet.startNode("source");
    fleet.runSeconds(15);
    // Each layer has a small and a large cell in different halves of its shard, so a split must
    // read it. The six shards occupy all slots for merges and splits.
    List<String> smallIds = IntStream.range(0, 6).mapToObj(index -> findId(2 * index)).toList();
    List<String> largeIds = IntStream.range(0, 6).mapToObj(index -> findId(2 * index + 1)).toList();
    List<String> ids = Stream.concat(smallIds.stream(), largeIds.stream()).toList();
    Runnable writeRun =
        () -> {
          smallIds.forEach(id -> source.sendRequest(buildWrite(id, 1)));
          largeIds.forEach(id -> source.sendRequest(buildWrite(id, 2 << 20)));
          fleet.runSeconds(10);
        };
    writeRun.run();
    var mergeCount = new AtomicInteger();
    source.delayStoreRequests(
        Duration.ofSeconds(60),
        request ->
            request instanceof StoreRequest.GetRange read
                && read.key().startsWith("layers/")
                && mergeCount.incrementAndGet() > 0);
    if (!splitting) {
      for (int runCount = 1; runCount < 4; runCount++) {
        writeRun.run();
      }
    }
    TestNode target = fleet.startNode("target");
    assertThat(mergeCount).hasValueGreaterThan(1);

    CompletableFuture<Void> drained = source.node.drain();
    fleet.runSeconds(10);
    assertThat(drained).isDone();

    fleet.runSeconds(120);
    assertThat(ids)
        .allMatch(id ->
            target.sendRequest(buildQuery(id)).getReply().getVersion() == (splitting ? 1 : 4));
  }

  /** Returns the id of a cell in the 32nd of the hashes that has {@code rangeIndex}. */
  private static String findId(int rangeIndex) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "cell" + index)
        .filter(id -> new ShardId(32 + rangeIndex).containsHash(CellId.computeHash("type", id)))
        .findFirst()
        .orElseThrow();
  }
}
