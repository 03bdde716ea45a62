package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Tells a limit of the bucket, which all requests must respect, from a limit that concerns one
 * request. R2 admits one write per second to each key, which a lease renewal often exceeds.
 */
final class ThrottleClassifier {
  /** A lease and one ownership record can reach their own limits at the same time. */
  private static final int MAX_LIMITED_KEYS = 2;

  private static final Duration WINDOW = Duration.ofSeconds(1);

  private final TaskScope scope;
  private final SequencedMap<String, Long> throttleNanosByKey = new LinkedHashMap<>();

  ThrottleClassifier(TaskScope scope) {
    this.scope = scope;
  }

  /**
   * Notes that {@code request} was throttled, and returns whether that shows the bucket's limit.
   */
  boolean recordThrottle(StoreRequest request) {
    if (request instanceof StoreRequest.Replace replace) {
      throttleNanosByKey.putLast(replace.key(), scope.readNanos());
      return throttleNanosByKey.size() > MAX_LIMITED_KEYS
          && !scope.hasElapsed(throttleNanosByKey.pollFirstEntry().getValue(), WINDOW);
    }
    // A throttled batch delete does not lower the rate limit: its many keys can exceed a limit that
    // still permits every single write.
    return !(request instanceof StoreRequest.Delete);
  }
}
