package io.cellfleet.cli.repair;

import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The keys that the operator has given up, and those of them that have proved damaged and needed.
 * Thread-safe.
 */
final class LostObjects {
  /** Bytes can also change in transit. */
  private static final int READ_COUNT = 3;

  private final Set<String> acceptedKeys;
  private final Set<String> confirmedKeys = ConcurrentHashMap.newKeySet();

  LostObjects(Collection<String> acceptedKeys) {
    this.acceptedKeys = Set.copyOf(acceptedKeys);
  }

  boolean isAccepted(String key) {
    return acceptedKeys.contains(key);
  }

  List<String> listAcceptedKeys(String... prefixes) {
    return acceptedKeys.stream()
        .filter(key -> List.of(prefixes).stream().anyMatch(key::startsWith))
        .sorted()
        .toList();
  }

  List<String> listUnconfirmedKeys() {
    return acceptedKeys.stream().filter(key -> !confirmedKeys.contains(key)).sorted().toList();
  }

  void confirmKey(String key) {
    confirmedKeys.add(key);
  }

  /**
   * Returns the result of {@code read}, or nothing if that keeps failing with an accepted key.
   *
   * @throws CorruptObjectException for any other key, and for an object that is only unreadable
   */
  <T> Optional<T> readUnlessLost(Supplier<T> read) {
    for (int attempt = 1; ; attempt++) {
      try {
        return Optional.of(read.get());
      } catch (CorruptObjectException corruption) {
        if (!isAccepted(corruption.getKey()) || corruption.isUnreadable()) {
          throw corruption;
        }
        if (attempt == READ_COUNT) {
          confirmKey(corruption.getKey());
          return Optional.empty();
        }
      }
    }
  }
}
