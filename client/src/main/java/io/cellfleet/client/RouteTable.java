package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A response of {@code GET /v1/routes}. Never modified after parsing.
 *
 * @param fleetId empty if the node has not joined its fleet, and then the table has no nodes
 * @param isSuccessor whether the node has the bucket of the fleet that the request named as the
 *     previous one
 * @param hasLiveLease false if the node has lost the store, so that its id and date may be outdated
 * @param leaseVersion a version of a lease that the bucket has had, or empty
 * @param isFinalized whether no node of 0.3.0, which ignores preconditions, can be in the fleet
 * @param dateSeconds a store date that had passed, or 0
 * @param shards by their lowest cell hash
 */
record RouteTable(
    String fleetId,
    boolean isSuccessor,
    boolean hasLiveLease,
    String leaseVersion,
    boolean isFinalized,
    long dateSeconds,
    Set<Node> nodes,
    NavigableMap<Long, Shard> shards) {
  static final RouteTable EMPTY =
      new RouteTable("", false, true, "", false, 0, Set.of(), new TreeMap<>());

  private static final int HASH_BITS = 62;
  private static final System.Logger LOG = System.getLogger(RouteTable.class.getName());

  record Node(String nodeId, InetSocketAddress address) {}

  record Shard(long exclusiveEndHash, Node owner) {}

  /**
   * Returns the nodes whose scheme matches {@code usesTls}, or {@link #EMPTY} if {@code outcome}
   * holds no valid table.
   */
  static RouteTable parse(Outcome outcome, boolean usesTls) {
    return tryParse(outcome, usesTls).orElse(EMPTY);
  }

  /** Unlike {@link #parse}, distinguishes a valid table without an id and nodes from none. */
  static Optional<RouteTable> tryParse(Outcome outcome, boolean usesTls) {
    if (outcome instanceof Outcome.Response response && response.status() == 200) {
      try {
        return Optional.of(parseDocument(Json.MAPPER.readTree(response.body()), usesTls));
      } catch (JacksonException | IllegalArgumentException e) {
        LOG.log(System.Logger.Level.DEBUG, "Ignoring an invalid response of GET /v1/routes", e);
      }
    }
    return Optional.empty();
  }

  private static RouteTable parseDocument(JsonNode document, boolean usesTls) {
    var table =
        new RouteTable(
            document.path("fleetId").asString(""),
            document.path("isSuccessor").asBoolean(false),
            document.path("hasLiveLease").asBoolean(true),
            document.path("leaseVersion").asString(""),
            document.path("isFinalized").asBoolean(false),
            document.path("dateSeconds").asLong(0),
            new HashSet<>(),
            new TreeMap<>());
    for (JsonNode entry : document.required("nodes")) {
      BaseUrl url = parseUrl(entry.path("url").asString(""));
      if (url != null && url.usesTls() == usesTls && !table.isEmpty()) {
        var node = new Node(entry.required("nodeId").asString(), url.address());
        table.nodes.add(node);
        entry.path("shards").forEach(name -> table.addShard(name.asString(), node));
      }
    }
    return table;
  }

  /** Returns null for an invalid URL. Other nodes then forward to its node. */
  private static @Nullable BaseUrl parseUrl(String text) {
    try {
      return BaseUrl.parse(text);
    } catch (IllegalArgumentException e) {
      LOG.log(System.Logger.Level.DEBUG, "Ignoring a node of GET /v1/routes", e);
      return null;
    }
  }

  /** {@code name} is "s" followed by the leading bits of the shard's hashes. */
  private void addShard(String name, Node owner) {
    int suffixBits = HASH_BITS - (name.length() - 1);
    long startHash = Long.parseLong(name.replace('s', '0'), 2) << suffixBits;
    shards.put(startHash, new Shard(startHash + (1L << suffixBits), owner));
  }

  static long computeCellHash(String type, String id) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest((type + '\0' + id).getBytes(UTF_8));
      return ByteBuffer.wrap(digest).order(ByteOrder.LITTLE_ENDIAN).getLong()
          >>> (Long.SIZE - HASH_BITS);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java platform provides SHA-256", e);
    }
  }

  boolean isEmpty() {
    return fleetId.isEmpty();
  }

  boolean hasLiveNodes() {
    return hasLiveLease && !nodes.isEmpty();
  }

  /**
   * A node that rejoins has no version of its own. Without a live lease, its version can be much
   * older than {@code defaultVersion}.
   */
  RouteTable withDefaultLeaseVersion(String defaultVersion) {
    return leaseVersion.isEmpty() || (!hasLiveLease && !defaultVersion.isEmpty())
        ? new RouteTable(
            fleetId,
            isSuccessor,
            hasLiveLease,
            defaultVersion,
            isFinalized,
            dateSeconds,
            nodes,
            shards)
        : this;
  }

  @Nullable Node findOwner(long cellHash) {
    var entry = shards.floorEntry(cellHash);
    return entry != null && cellHash < entry.getValue().exclusiveEndHash()
        ? entry.getValue().owner()
        : null;
  }
}
