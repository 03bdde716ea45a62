package io.cellfleet.core.shard.keys;

import io.cellfleet.core.storage.keyfile.KeyEntry;

/** What a shard knows about one idempotency key. */
public sealed interface KeyLookup {
  KeyLookup ABSENT = new Absent();
  KeyLookup UNDECIDED = new Undecided();

  /** The key has an entry that has not expired. */
  record Found(KeyEntry entry) implements KeyLookup {}

  /** The key has none. */
  record Absent() implements KeyLookup {}

  /** A key file may have the key, and has not been read. */
  record Undecided() implements KeyLookup {}
}
