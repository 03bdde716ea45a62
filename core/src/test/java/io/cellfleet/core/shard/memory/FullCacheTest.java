package io.cellfleet.core.shard.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Moves the shards of a fleet that stores three times its memory, of which the cells in use fill a
 * fifth. Runs in virtual time.
 */
class FullCacheTest {
  private static final long MEMORY_LIMIT_BYTES = 8 << 20;
  private static final int CELL_BYTES = 6_000;
  private static final List<String> DORMANT_IDS = listIds("dormant", 7_500);
  private static final List<String> ACTIVE_IDS = listIds("active", 480);

  private final TestFleet fleet = new TestFleet();
  private final TestNode survivor = fleet.createNode("a", MEMORY_LIMIT_BYTES);
  private final TestNode leaving = fleet.createNode("b", MEMORY_LIMIT_BYTES);
  private int layerReadCount;

  @BeforeEach
  void fillCaches() {
    fleet.cellMethod = TestFleet::writeZeros;
    survivor.start();
    leaving.start();
    fleet.runSeconds(30);
    for (List<String> batch : Lists.partition(DORMANT_IDS, 50)) {
      writeCells(batch);
    }
    fleet.runSeconds(70);
    Lists.partition(ACTIVE_IDS, 50).forEach(this::writeCells);
    // The checkpoints end, so that only loads read layers from now on.
    fleet.runSeconds(45);
    assertThat(survivor.getCounter("cells_evicted")).isPositive();
    assertThat(countLoadsOfActiveCells(survivor)).isZero();
    fleet.environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/")) {
            layerReadCount++;
          }
          return fleet.environment.store.applyRequest(request);
        };
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void fullTargetOfDrainKeepsEveryCellInUse() {
    leaving.stop();
    fleet.runSeconds(2);

    assertThat(countLoadsOfActiveCells(survivor)).isZero();
  }

  @Test
  void newNodePrefetchesNoUnusedCell() {
    TestNode joined = fleet.createNode("c", MEMORY_LIMIT_BYTES).start();
    fleet.runSeconds(40);

    assertThat(countLoadsOfActiveCells(joined)).isZero();
    assertThat(joined.getCounter("ranges_loaded")).isZero();
    assertThat(fleet.findCellOwnedBy("c", joined)).isNotEmpty();
  }

  /** After 40 s the writes are in checkpoints, so only the first requests show the cells in use. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 40})
  void claimAfterCrashLoadsTheCellsInUseWithFewReads(int delaySeconds) {
    Lists.partition(ACTIVE_IDS, 50).forEach(this::writeCells);
    fleet.runSeconds(delaySeconds);
    layerReadCount = 0;
    leaving.kill();
    fleet.runSeconds(1);

    for (List<String> batch : Lists.partition(ACTIVE_IDS, 40)) {
      assertThat(sendRequests(survivor, batch, TestFleet::buildQuery))
          .allMatch(response -> response.getReply().getVersion() == 2);
    }

    // Half of the cells have moved. Loaded singly, each needs two reads or more.
    assertThat(layerReadCount).isLessThan(ACTIVE_IDS.size() / 3);
    // The dormant cells of the wide reads have displaced no cell in use, of either node.
    fleet.runSeconds(5);
    assertThat(countLoadsOfActiveCells(survivor)).isZero();
  }

  /** The requests that have waited for the recovery all miss at once, and the reads are scarce. */
  @Test
  void queuedLoadsReadNothingOnceWideReadHasLoadedTheirCells() {
    Lists.partition(ACTIVE_IDS, 50).forEach(this::writeCells);
    fleet.runSeconds(40);
    layerReadCount = 0;
    // The store allows 100 reads of layers a second.
    var countingHandler = fleet.environment.store.handler;
    Multiset<Long> readsByInterval = HashMultiset.create();
    fleet.environment.store.handler =
        request ->
            request instanceof StoreRequest.GetRange read
                    && read.key().startsWith("layers/")
                    && readsByInterval.add(fleet.environment.loop.readNanos() / 200_000_000, 1)
                        >= 20
                ? new StoreResult.Throttled()
                : countingHandler.apply(request);
    leaving.kill();

    assertThat(sendRequests(survivor, ACTIVE_IDS, TestFleet::buildQuery))
        .allMatch(response -> response.getReply().getVersion() == 2);

    assertThat(layerReadCount).isLessThan(ACTIVE_IDS.size() / 3);
  }

  private static List<String> listIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private void writeCells(List<String> ids) {
    assertThat(sendRequests(survivor, ids, id -> TestFleet.buildWrite(id, CELL_BYTES)))
        .allMatch(CellResponse::hasReply);
  }

  /** Queries the active cells, and returns how many loads that has caused on {@code node}. */
  private long countLoadsOfActiveCells(TestNode node) {
    long previousCount = node.getCounter("ranges_loaded");
    assertThat(sendRequests(node, ACTIVE_IDS, TestFleet::buildQuery))
        .allMatch(response -> response.getReply().getVersion() > 0);
    return node.getCounter("ranges_loaded") - previousCount;
  }

  private List<CellResponse> sendRequests(
      TestNode entry, List<String> ids, Function<String, CellRequest.Builder> request) {
    return fleet.environment.loop.awaitResult(
        Futures.mapAll(ids, id -> entry.node.handleClientRequest(request.apply(id).build())));
  }
}
