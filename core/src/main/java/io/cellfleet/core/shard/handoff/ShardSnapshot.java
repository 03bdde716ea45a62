package io.cellfleet.core.shard.handoff;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.HashInterval;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The applied states of a shard's resident cells at one instant, and the hashes that they do not
 * cover.
 */
record ShardSnapshot(Map<CellId, CellState> states, List<HashInterval> unloadedHashes) {
  /** A cell travels in one message. The target loads a larger one from the bucket. */
  private static final long MAX_CELL_BYTES = PeerTransport.MAX_MESSAGE_BYTES - (1 << 20);

  /** Captures the most recently used cells that fit {@code budgetBytes}. No state is copied. */
  static ShardSnapshot capture(CellCache cache, long budgetBytes) {
    List<ResidentCell> cells = new ArrayList<>(cache.getCells());
    if (cache.getHeapBytes() > budgetBytes) {
      cells.sort(Comparator.comparingLong(ResidentCell::getAccessNanos).reversed());
    }
    Map<CellId, CellState> states = new LinkedHashMap<>();
    List<ResidentCell> omitted = new ArrayList<>();
    long remainingBytes = budgetBytes;
    for (ResidentCell cell : cells) {
      if (cell.getHeapBytes() <= Math.min(remainingBytes, MAX_CELL_BYTES)) {
        remainingBytes -= cell.getHeapBytes();
        states.put(cell.getId(), cell.getAppliedState());
      } else {
        omitted.add(cell);
      }
    }
    return new ShardSnapshot(
        states,
        cache.getUnloadedHashesWithout(omitted).stream()
            .map(range ->
                HashInterval.newBuilder()
                    .setStart(range.lowerEndpoint())
                    .setEnd(range.upperEndpoint())
                    .build())
            .toList());
  }

  List<CellChange> toChanges() {
    return states.entrySet().stream()
        .map(entry -> entry.getValue().toChange(entry.getKey()))
        .toList();
  }
}
