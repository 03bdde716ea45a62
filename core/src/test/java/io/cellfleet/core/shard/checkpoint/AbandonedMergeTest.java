package io.cellfleet.core.shard.checkpoint;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.LargeShard;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
    // The layers of these cells span both halves of their shard, so a split must read them.
    List<String> ids = LargeShard.listIds(12);
    Runnable writeRun =
        () -> {
          ids.forEach(id -> source.sendRequest(buildWrite(id, 30 << 10)));
          fleet.runSeconds(40);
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
    assertThat(mergeCount).hasPositiveValue();

    CompletableFuture<Void> drained = source.node.drain();
    fleet.runSeconds(10);
    assertThat(drained).isDone();

    fleet.runSeconds(120);
    assertThat(ids)
        .allMatch(id ->
            target.sendRequest(buildQuery(id)).getReply().getVersion() == (splitting ? 1 : 4));
  }
}
