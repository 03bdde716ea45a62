package io.cellfleet.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The id by which clients tell this fleet from any other, a fleet on a copy of its bucket included.
 * It is therefore never stored, and spreads in the statuses of peers.
 *
 * <p>Invariant: once set, the id only decreases, so nodes that started together agree after one
 * exchange. An id starts with its creation date, so a later node does not change a running fleet's.
 *
 * <p>The date is followed by the incarnation that created the id, and a hash of the bucket's name
 * and prefix. Ids of release 0.2.0 have no hash.
 *
 * <p>The node's event loop owns it, across all incarnations. Any thread may call {@link #getId}.
 */
final class FleetIdentity {
  private static final Pattern FORMAT =
      Pattern.compile("[0-9a-f]{10}(?<incarnation>[0-9a-f]{16})(?<locationHash>[0-9a-f]{8})?");

  private final String bucketLocation;
  private final String locationHash;
  private volatile String id = "";

  FleetIdentity(String bucketLocation) {
    this.bucketLocation = bucketLocation;
    locationHash = Hashing.sha256().hashString(bucketLocation, UTF_8).toString().substring(0, 8);
  }

  String getBucketLocation() {
    return bucketLocation;
  }

  /** Returns the id, which is empty until the node has heard of one or has joined. */
  String getId() {
    return id;
  }

  void adoptIfSmaller(String peerId) {
    if (!peerId.isEmpty() && (id.isEmpty() || peerId.compareTo(id) < 0)) {
      id = peerId;
    }
  }

  void generateIfAbsent(long dateSeconds, String incarnation) {
    if (id.isEmpty()) {
      id = HexFormat.of().toHexDigits(dateSeconds, 10) + incarnation + locationHash;
    }
  }

  /**
   * Returns the incarnation that created {@code fleetId}, unless it had another bucket location.
   */
  Optional<String> findCreator(String fleetId) {
    Matcher matcher = FORMAT.matcher(fleetId);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String hash = matcher.group("locationHash");
    return hash == null || hash.equals(locationHash)
        ? Optional.of(matcher.group("incarnation"))
        : Optional.empty();
  }
}
