package io.cellfleet.server.http;

import com.google.common.base.Splitter;
import io.cellfleet.core.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** Tells clients the fleet's id, its date and the owners of its shards. */
final class RoutesEndpoint {
  /** The routes without nodes, for a client behind a proxy that passes only the cells' prefix. */
  static final String FLEET_PATH = MethodRouter.PATH_PREFIX + "fleet";

  private static final Splitter PARAMETER_SPLITTER = Splitter.on('&');

  private record NodeRoutes(String nodeId, String url, List<String> shards) {}

  /**
   * The JSON document.
   *
   * @param hasOlderNodes always false. The Java client of 0.3.0 hedges no command without it.
   */
  private record Routes(
      String fleetId,
      boolean isSuccessor,
      boolean hasLiveLease,
      String leaseVersion,
      boolean hasOlderNodes,
      boolean isFinalized,
      long dateSeconds,
      List<NodeRoutes> nodes) {}

  /** What a caller with a scoped token needs for the deadline of a command. */
  private record FleetDate(boolean hasLiveLease, boolean isFinalized, long dateSeconds) {}

  private final Node node;

  RoutesEndpoint(Node node) {
    this.node = node;
  }

  static boolean servesPath(String path) {
    return path.equals("/v1/routes") || path.equals(FLEET_PATH);
  }

  /** Returns the document's encoder, which any thread may call. Call on the event loop. */
  CompletableFuture<Supplier<byte[]>> listRoutes(RequestTarget target) {
    boolean listsNodes = !target.path().equals(FLEET_PATH);
    return node.isSuccessorOf(
            getParameter(target, "previousFleetId"), getParameter(target, "previousLeaseVersion"))
        .thenApply(isSuccessor -> {
          Routes routes = buildRoutes(isSuccessor, listsNodes);
          return () -> JsonMapper.shared().writeValueAsBytes(routes);
        });
  }

  /** Returns the encoder of {@link #FLEET_PATH} for a scoped token. Call on the event loop. */
  Supplier<byte[]> describeDate() {
    var date = new FleetDate(node.hasLiveLease(), node.isFinalized(), node.getDateSeconds());
    return () -> JsonMapper.shared().writeValueAsBytes(date);
  }

  /** Returns the value without percent-decoding, or an empty string if it is absent. */
  private static String getParameter(RequestTarget target, String name) {
    return PARAMETER_SPLITTER
        .splitToStream(target.query())
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> parameter.substring(name.length() + 1))
        .findFirst()
        .orElse("");
  }

  private Routes buildRoutes(boolean isSuccessor, boolean listsNodes) {
    List<NodeRoutes> nodes =
        node.listRoutes().stream()
            .filter(_ -> listsNodes)
            .map(owner -> new NodeRoutes(owner.nodeId(), owner.cellUrl(), owner.shards()))
            .toList();
    return new Routes(
        node.getFleetId(),
        isSuccessor,
        node.hasLiveLease(),
        node.getLeaseVersion(),
        /* hasOlderNodes= */ false,
        node.isFinalized(),
        node.getDateSeconds(),
        nodes);
  }
}
