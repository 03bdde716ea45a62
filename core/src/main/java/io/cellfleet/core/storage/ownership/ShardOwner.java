package io.cellfleet.core.storage.ownership;

import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Route;

/** The owner that a route or an ownership record names. */
public sealed interface ShardOwner {
  /** The shard is released, or a route does not know its owner yet. */
  record None() implements ShardOwner {}

  record Assigned(String incarnation) implements ShardOwner {}

  static ShardOwner of(Route route) {
    return decode(route.getOwner());
  }

  static ShardOwner of(OwnershipRecord record) {
    return decode(record.getOwner());
  }

  /** Returns the value of the stored {@code owner} field. */
  default String encode() {
    return switch (this) {
      case None _ -> "";
      case Assigned(String incarnation) -> incarnation;
    };
  }

  private static ShardOwner decode(String owner) {
    return owner.isEmpty() ? new None() : new Assigned(owner);
  }
}
