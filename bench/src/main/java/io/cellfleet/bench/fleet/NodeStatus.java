package io.cellfleet.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;

/** The members of {@code GET /v1/node} that the harness uses. */
public record NodeStatus(
    String nodeId,
    String state,
    String appVersion,
    String incarnation,
    long ownedShardCount,
    List<String> ownedShards,
    long residentBytes,
    long memoryLimitBytes,
    Map<String, Long> counters) {
  static final NodeStatus UNKNOWN = new NodeStatus("", "", "", "", 0, List.of(), 0, 0, Map.of());

  public NodeStatus {
    incarnation = requireNonNullElse(incarnation, "");
    ownedShards = requireNonNullElse(ownedShards, List.of());
    counters = requireNonNullElse(counters, Map.of());
  }

  long getFencedPeerCount() {
    return counters.getOrDefault("peers_fenced", 0L);
  }

  /** Returns the share of all cells in a shard, whose name is {@code s} and a hash prefix. */
  public static double getShardShare(String shard) {
    return Math.scalb(1.0, 1 - shard.length());
  }

  /** Returns whether one of {@code shards} holds {@code cell}, which has the form type/id. */
  public static boolean containsCell(List<String> shards, String cell) {
    long hash = Hashing.sha256().hashString(cell.replaceFirst("/", "\0"), UTF_8).asLong();
    String smallestShard = "s" + Strings.padStart(Long.toBinaryString(hash), Long.SIZE, '0');
    return shards.stream().anyMatch(smallestShard::startsWith);
  }

  /** Returns the share of all cells that the node owns. */
  public double getOwnedShare() {
    return ownedShards.stream().mapToDouble(NodeStatus::getShardShare).sum();
  }
}
