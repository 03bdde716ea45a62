package io.cellfleet.core.operations.history;

/**
 * Where a read of the change feed begins. An empty {@code type} or {@code idPrefix} matches all.
 */
public sealed interface FeedPosition {
  /** The cells of the newest snapshot, and then every later change. */
  record Snapshot(String type, String idPrefix) implements FeedPosition {}

  /** The changes that the history does not have yet, including those of the last few seconds. */
  record Now(String type, String idPrefix) implements FeedPosition {}

  /** After the {@link FeedPage} that had {@code cursor}. */
  record Cursor(String cursor) implements FeedPosition {}
}
