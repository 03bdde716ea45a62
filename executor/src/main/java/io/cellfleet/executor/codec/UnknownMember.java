package io.cellfleet.executor.codec;

import org.jspecify.annotations.Nullable;

/**
 * The name of a stored member that the record class of a read or write does not declare.
 *
 * @param path its schema path, in the form that {@code @Replaces} takes
 */
record UnknownMember(String name, String path, Kind kind) {
  /** In ascending order of the restrictions that the member puts on a write. */
  enum Kind {
    /** Its value is null. A write may drop it. */
    NULL_VALUE,
    /** {@code @Replaces} names it. A write may drop it. */
    REPLACED,
    /** Another class of this application version declares it for the same state. */
    OTHER_CLASS,
    /** This application version does not know it. */
    NEWER
  }

  boolean isNewer() {
    return kind == Kind.NEWER;
  }

  boolean isAbandoned() {
    return kind == Kind.REPLACED;
  }

  /** Returns the member with the higher {@link Kind}, or {@code first} if they are equal. */
  static @Nullable UnknownMember selectStricter(
      @Nullable UnknownMember first, @Nullable UnknownMember second) {
    return first == null || (second != null && second.kind.compareTo(first.kind) > 0)
        ? second
        : first;
  }
}
