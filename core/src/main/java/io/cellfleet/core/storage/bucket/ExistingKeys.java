package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/** The keys that were most recently read or written, and so probably exist. */
final class ExistingKeys {
  private static final int MAX_KEY_COUNT = 8;

  private final SequencedSet<String> keys = new LinkedHashSet<>();

  void recordResult(StoreRequest request, StoreResult result) {
    switch (request) {
      case StoreRequest.Get get -> recordResult(get.key(), result);
      case StoreRequest.GetRange range -> recordResult(range.key(), result);
      case StoreRequest.Create create -> recordResult(create.key(), result);
      case StoreRequest.Replace replace -> recordResult(replace.key(), result);
      case StoreRequest.ListKeys _, StoreRequest.Delete _ -> {}
    }
  }

  private void recordResult(String key, StoreResult result) {
    if (result instanceof StoreResult.Found || result instanceof StoreResult.Stored) {
      keys.addFirst(key);
      if (keys.size() > MAX_KEY_COUNT) {
        keys.removeLast();
      }
    } else if (result instanceof StoreResult.NotFound) {
      keys.remove(key);
    } else if (keys.remove(key)) {
      // The request failed, so this key may be unreadable or the store unavailable. Move the key to
      // the end, so that findOtherKey prefers the others.
      keys.addLast(key);
    }
  }

  Optional<String> findOtherKey(String excludedKey) {
    return keys.stream().filter(key -> !key.equals(excludedKey)).findFirst();
  }
}
