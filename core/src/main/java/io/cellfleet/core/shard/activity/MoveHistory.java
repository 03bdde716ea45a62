package io.cellfleet.core.shard.activity;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.ShardMove;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, counts and remembers the changes of ownership that this node makes or receives. */
public final class MoveHistory {
  private static final Logger logger = LoggerFactory.getLogger(MoveHistory.class);
  private static final int MAX_MOVES = 64;
  private static final long MAX_AGE_SECONDS = 60;

  private final String nodeId;
  private final StoreClock clock;
  private final Counters counters;
  private final Deque<ShardMove> moves = new ArrayDeque<>();

  public MoveHistory(String nodeId, StoreClock clock, Counters counters) {
    this.nodeId = nodeId;
    this.clock = clock;
    this.counters = counters;
  }

  public ShardMove buildHandoff(ShardId shard, String targetNodeId, String reason) {
    return buildMove(shard, nodeId, targetNodeId, reason);
  }

  public void recordHandoff(ShardMove move) {
    counters.increment(Counters.Event.SHARDS_HANDED_OFF);
    recordMove(move);
  }

  /** Only remembers {@code move}, because its source logs and counts it. */
  public void recordReceivedHandoff(ShardMove move) {
    if (!moves.contains(move)) {
      addMove(move);
    }
  }

  public void recordRelease(ShardId shard) {
    counters.increment(Counters.Event.SHARDS_RELEASED);
    recordMove(buildMove(shard, nodeId, "", "release"));
  }

  public void recordClaim(ShardId shard, String sourceNodeId) {
    counters.increment(Counters.Event.SHARDS_CLAIMED);
    recordMove(buildMove(shard, sourceNodeId, nodeId, "claim"));
  }

  public List<ShardMove> listRecentMoves() {
    return moves.stream()
        .filter(move -> clock.getDateSeconds() - move.getDateSeconds() <= MAX_AGE_SECONDS)
        .toList();
  }

  private ShardMove buildMove(ShardId shard, String source, String target, String reason) {
    return ShardMove.newBuilder()
        .setDateSeconds(clock.getDateSeconds())
        .setShard(shard.toString())
        .setSourceNodeId(source)
        .setTargetNodeId(target)
        .setReason(reason)
        .build();
  }

  private void recordMove(ShardMove move) {
    logger
        .atInfo()
        .addKeyValue("event", "move")
        .addKeyValue("reason", move.getReason())
        .log(
            "Moved shard {} from source={} to target={}: {}",
            move.getShard(),
            move.getSourceNodeId(),
            move.getTargetNodeId(),
            move.getReason());
    addMove(move);
  }

  private void addMove(ShardMove move) {
    moves.add(move);
    if (moves.size() > MAX_MOVES) {
      moves.remove();
    }
  }
}
