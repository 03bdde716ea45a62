package io.cellfleet.bench.report;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A shard's change of owner, as seen in the nodes' shard lists. A split is not a move.
 *
 * @param source the incarnation that lost the shard
 * @param isReturn the new owner had lost some of these cells within the previous 5 minutes
 * @param isForced the source was draining or had failed
 */
record ShardMove(long timeUs, String shard, String source, boolean isReturn, boolean isForced) {
  private static final long RETURN_WINDOW_US = 300_000_000;

  static List<ShardMove> findMoves(EventLog events) {
    var moves = new ArrayList<ShardMove>();
    var incarnationsByNode = new HashMap<String, String>();
    var shardsByIncarnation = new HashMap<String, List<String>>();
    var ownersByShard = new HashMap<String, String>();
    var stoppedIncarnations = new HashSet<String>();
    for (Event event : events.events()) {
      String owner = incarnationsByNode.getOrDefault(event.node(), event.node());
      switch (event.type()) {
        case INCARNATION -> incarnationsByNode.put(event.node(), event.detail());
        case TERMINATED, DRAINING, KILLED, PAUSED, STORE_CUT, FAULT_STARTED, UNREACHABLE ->
            stoppedIncarnations.add(owner);
        case READY -> stoppedIncarnations.remove(owner);
        default -> {}
      }
      if (event.type() != EventType.SHARDS) {
        continue;
      }
      List<String> shards = Splitter.on(' ').omitEmptyStrings().splitToList(event.detail());
      var gainedShards = new ArrayList<>(shards);
      gainedShards.removeAll(requireNonNullElse(shardsByIncarnation.put(owner, shards), List.of()));
      for (String shard : gainedShards) {
        String source = findOwner(ownersByShard, shard).orElse(owner);
        ownersByShard.put(shard, owner);
        if (!source.equals(owner)) {
          boolean isReturn =
              moves.stream()
                  .anyMatch(move ->
                      move.source().equals(owner)
                          && shard.startsWith(move.shard())
                          && event.timeUs() - move.timeUs() < RETURN_WINDOW_US);
          moves.add(
              new ShardMove(
                  event.timeUs(), shard, source, isReturn, stoppedIncarnations.contains(source)));
        }
      }
    }
    return moves;
  }

  /** Returns the last known owner of the shard or of its nearest ancestor. */
  private static Optional<String> findOwner(Map<String, String> ownersByShard, String shard) {
    return IntStream.iterate(shard.length(), length -> length > 0, length -> length - 1)
        .mapToObj(length -> ownersByShard.get(shard.substring(0, length)))
        .filter(Objects::nonNull)
        .findFirst();
  }
}
