package io.cellfleet.core.shard.ownership;

import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.util.Optional;

/** What the router needs when a route does not lead to an owner that answers. */
public interface RouteRepair {
  /**
   * Notes that a request waits for the route's shard. Returns the damage that blocks it, if any.
   */
  Optional<CorruptObjectException> reportWaitingRequest(Route route);

  /**
   * Reports that the owner in {@code route} denies owning the shard, and knows no route with a
   * later generation.
   */
  void reportStaleRoute(Route route);
}
