package io.cellfleet.core;

import java.util.HexFormat;

/**
 * The id by which clients tell this fleet from any other, a fleet on a copy of its bucket included.
 * It is therefore never stored, and spreads in the statuses of peers.
 *
 * <p>Invariant: once set, the id only decreases, so nodes that started together agree after one
 * exchange. An id starts with its creation date, so a later node does not change a running fleet's.
 *
 * <p>The node's event loop owns it, across all incarnations. Any thread may call {@link #getId}.
 */
final class FleetIdentity {
  private volatile String id = "";

  /** Returns the id, which is empty until the node has heard of one or has joined. */
  String getId() {
    return id;
  }

  void adoptIfSmaller(String peerId) {
    if (!peerId.isEmpty() && (id.isEmpty() || peerId.compareTo(id) < 0)) {
      id = peerId;
    }
  }

  void generateIfAbsent(long dateSeconds, String randomSuffix) {
    if (id.isEmpty()) {
      id = HexFormat.of().toHexDigits(dateSeconds, 10) + randomSuffix;
    }
  }
}
