package io.cellfleet.simulator;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.checkout.CheckoutCell;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Turns history on, and reads the checkout cells at each restorable second, in order. */
final class PastCheckouts {
  private static final long START_TIMEOUT_NANOS = 4 * Nanos.MINUTE;

  /** Bounds the cost of a seed. The orders are placed within about this many seconds. */
  private static final int MAX_CUT_COUNT = 100;

  private final World world;
  private final HistoryTool tool;
  private final Consumer<Map<CellId, CellState>> cutListener;
  private Instant cutTime = Instant.EPOCH;
  private int cutCount;

  PastCheckouts(World world, Consumer<Map<CellId, CellState>> cutListener) {
    this.world = world;
    this.tool = new HistoryTool(world);
    this.cutListener = cutListener;
  }

  /** Returns once the history has begun. */
  void startCuts() {
    tool.enableHistory(this::scheduleCut);
    long startNanos = world.queue().getNowNanos();
    while (cutCount == 0) {
      if (world.queue().getNowNanos() - startNanos > START_TIMEOUT_NANOS) {
        throw new InvariantViolation(getClass(), "the history does not begin", "");
      }
      world.queue().runFor(Nanos.SECOND);
    }
  }

  void stopCuts() {
    tool.loop.exit();
  }

  private void scheduleCut() {
    if (cutCount < MAX_CUT_COUNT) {
      tool.runLater(
          Duration.ofMillis(200).toNanos(),
          tool.feed::readStatus,
          status ->
              status
                  .flatMap(HistoryStatus::restorableTimes)
                  .filter(times -> times.upperEndpoint().isAfter(cutTime))
                  .ifPresentOrElse(this::readNextCut, this::scheduleCut));
    }
  }

  private void readNextCut(Range<Instant> times) {
    cutTime =
        times.contains(cutTime.plusSeconds(1)) ? cutTime.plusSeconds(1) : times.lowerEndpoint();
    cutCount++;
    tool.runLater(0, () -> tool.readPastCells(cutTime), this::handleCut);
  }

  private void handleCut(Optional<Map<CellId, CellState>> cut) {
    world.trace().addToCounter(cut.isPresent() ? "past cut checked" : "past cut refused", 1);
    cut.map(cells -> Maps.filterKeys(cells, cell -> cell.type().equals(CheckoutCell.TYPE)))
        .ifPresent(cutListener);
    scheduleCut();
  }
}
