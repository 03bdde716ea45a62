package io.cellfleet.core.shard.handoff;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.HandoffChunk;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.HashInterval;
import io.cellfleet.core.shard.memory.UsageProfile;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.ResidentPages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The applied states of a shard's resident cells at one instant, and the hashes that they do not
 * cover.
 *
 * @param idleSeconds the idle time of each cell of {@code states}
 */
record ShardSnapshot(
    Map<CellId, CellState> states,
    Map<CellId, Integer> idleSeconds,
    List<HashInterval> unloadedHashes) {
  /** A cell travels in one message. The target loads a larger one from the bucket. */
  private static final long MAX_CELL_BYTES = PeerTransport.MAX_MESSAGE_BYTES - (1 << 20);

  /**
   * Sets the size and the {@link UsageProfile} of the cells that {@link #capture} would take
   * without a budget.
   */
  static void describeCells(Shard shard, long nowNanos, HandoffOffer.Builder offer) {
    var profile = UsageProfile.measureCells(shard.getCache().getCells(), nowNanos);
    offer
        .addAllUsedBytesByClass(profile.listUsedBytes())
        .setResidentBytes(
            shard.getCache().isComplete()
                ? shard.getHeapBytes()
                : profile.sumUsedBytes() + shard.getUncheckpointedBytes());
  }

  /**
   * Captures the most recently used cells that fit {@code budgetBytes}. No state is copied. Unused
   * cells are captured only if the whole shard is resident, because the target then needs no load.
   */
  static ShardSnapshot capture(CellCache cache, long budgetBytes, long nowNanos) {
    List<ResidentCell> cells = new ArrayList<>(cache.getCells());
    if (cache.getHeapBytes() > budgetBytes) {
      cells.sort(Comparator.comparingLong(cell -> cell.getIdleNanos(nowNanos)));
    }
    Map<CellId, CellState> states = new LinkedHashMap<>();
    Map<CellId, Integer> idleSeconds = new HashMap<>();
    List<ResidentCell> omitted = new ArrayList<>();
    long remainingBytes = budgetBytes;
    for (ResidentCell cell : cells) {
      if (cell.getHeapBytes() <= Math.min(remainingBytes, MAX_CELL_BYTES)
          && (cache.isComplete() || UsageProfile.isInUse(cell, nowNanos))) {
        remainingBytes -= cell.getHeapBytes();
        states.put(cell.getId(), cell.getAppliedState());
        idleSeconds.put(
            cell.getId(), (int) NANOSECONDS.toSeconds(Math.max(0, cell.getIdleNanos(nowNanos))));
      } else {
        omitted.add(cell);
      }
    }
    return new ShardSnapshot(
        states,
        idleSeconds,
        cache.getUnloadedHashesWithout(omitted).stream()
            .map(range ->
                HashInterval.newBuilder()
                    .setStart(range.lowerEndpoint())
                    .setEnd(range.upperEndpoint())
                    .build())
            .toList());
  }

  /** Encodes the cells in chunks of about {@code chunkBytes}. A cell's pages share a chunk. */
  List<HandoffChunk> buildChunks(long handoffId, long chunkBytes) {
    List<List<CellChange>> cells = new ArrayList<>();
    states.forEach((id, state) -> cells.add(ResidentPages.encodeState(id, state)));
    return Batches.partitionByBytes(
            cells,
            pages -> pages.stream().mapToLong(CellChange::getSerializedSize).sum(),
            chunkBytes)
        .stream()
        .map(batch -> buildChunk(handoffId, batch))
        .toList();
  }

  private HandoffChunk buildChunk(long handoffId, List<List<CellChange>> cells) {
    HandoffChunk.Builder chunk = HandoffChunk.newBuilder().setHandoffId(handoffId);
    for (List<CellChange> pages : cells) {
      chunk
          .addAllCells(pages)
          .addIdleSeconds(requireNonNull(idleSeconds.get(CellId.of(pages.getFirst()))));
    }
    return chunk.build();
  }
}
