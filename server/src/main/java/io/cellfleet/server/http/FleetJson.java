package io.cellfleet.server.http;

import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.HotCell;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.NodeFailure;
import io.cellfleet.core.proto.ShardMove;
import io.cellfleet.core.storage.bucket.FormatVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Encodes the body of {@code GET /v1/fleet}. */
final class FleetJson {
  private FleetJson() {}

  /** The first of {@code nodes} is the one that answers. */
  static String encodeFleet(List<NodeDescription> nodes) {
    ObjectNode fleet =
        JsonMapper.shared().createObjectNode().put("servedBy", nodes.getFirst().getNodeId());
    fleet.set("clusterVersion", encodeClusterVersion(nodes.getFirst().getClusterVersion()));
    ArrayNode array = fleet.putArray("nodes");
    Set<ShardMove> listedMoves = new HashSet<>();
    nodes.forEach(node -> writeNode(array.addObject(), node, listedMoves));
    FleetHealth.listProblems(nodes).forEach(fleet.putArray("problems")::add);
    ArrayNode failures = fleet.putArray("failures");
    for (NodeFailure failure : FleetHealth.mergeFailures(nodes)) {
      failures
          .addObject()
          .put("nodeId", failure.getNodeId())
          .put("incarnation", failure.getIncarnation())
          .put("appVersion", failure.getAppVersion())
          .put("zone", failure.getZone())
          .put("startDateSeconds", failure.getStartDateSeconds())
          .put("failureDateSeconds", failure.getFailureDateSeconds())
          .put("failureCount", 1 + failure.getEarlierFailuresCount())
          .put(
              "rejoined",
              failure.getRejoined() || nodes.stream().anyMatch(node -> isSuccessor(node, failure)));
    }
    return fleet.toString();
  }

  static ObjectNode encodeClusterVersion(ClusterVersionStatus status) {
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("version", status.getFinalized() ? FormatVersion.FORMAT_2 : FormatVersion.FORMAT_1)
            .put("finalized", status.getFinalized())
            .put("remainingSeconds", status.getRemainingSeconds());
    if (status.getAwaitsShardUpgrade()) {
      json.put("awaitsShardUpgrade", true);
    }
    status.getPreviousReleaseNodeIdsList().forEach(json.putArray("previousReleaseNodes")::add);
    status.getPostponingNodeIdsList().forEach(json.putArray("postponingNodes")::add);
    return json;
  }

  private static boolean isSuccessor(NodeDescription node, NodeFailure failure) {
    return node.getNodeId().equals(failure.getNodeId())
        && !node.getIncarnation().equals(failure.getIncarnation());
  }

  /** Both nodes of a handoff report it, so this omits {@code listedMoves} and adds to them. */
  private static void writeNode(ObjectNode json, NodeDescription node, Set<ShardMove> listedMoves) {
    json.put("nodeId", node.getNodeId())
        .put("incarnation", node.getIncarnation())
        .put("state", node.getState())
        .put("storeUnavailable", FleetHealth.isStoreUnavailable(node))
        .put("appVersion", node.getAppVersion())
        .put("zone", node.getZone())
        .put("cellUrl", node.getCellUrl())
        .put("startDateSeconds", node.getStartDateSeconds())
        .put("ownedShardCount", node.getOwnedShardCount())
        .put("residentCellCount", node.getResidentCellCount())
        .put("residentBytes", node.getResidentBytes())
        .put("memoryLimitBytes", node.getMemoryLimitBytes());
    if (node.hasVersionStartDateSeconds()) {
      json.put("versionStartDateSeconds", node.getVersionStartDateSeconds());
    }
    node.getGaugesMap().forEach(json.putObject("gauges")::put);
    node.getCountersMap().forEach(json.putObject("counters")::put);
    ArrayNode hotCells = json.putArray("hotCells");
    for (HotCell cell : node.getHotCellsList()) {
      hotCells
          .addObject()
          .put("type", cell.getType())
          .put("id", cell.getId())
          .put("requestsPerSecond", cell.getRequestsPerSecond());
    }
    ArrayNode moves = json.putArray("recentMoves");
    for (ShardMove move : node.getRecentMovesList()) {
      if (!listedMoves.add(move)) {
        continue;
      }
      moves
          .addObject()
          .put("dateSeconds", move.getDateSeconds())
          .put("shard", move.getShard())
          .put("sourceNodeId", move.getSourceNodeId())
          .put("targetNodeId", move.getTargetNodeId())
          .put("reason", move.getReason());
    }
  }
}
