package io.cellfleet.core.shard.keys;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key files whose reads have recently failed. The node's event loop owns each instance. */
final class DamagedKeyFiles {
  private static final Logger logger = LoggerFactory.getLogger(DamagedKeyFiles.class);

  /**
   * How long a failure is counted. A failed load of filters is retried within this time, so a
   * damaged file stays counted until it is repaired.
   */
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final TaskScope scope;
  private final Map<String, Long> failureNanosByKey = new LinkedHashMap<>();

  DamagedKeyFiles(TaskScope scope) {
    this.scope = scope;
  }

  void recordFailure(CorruptObjectException corruption) {
    removeOldFailures();
    if (failureNanosByKey.put(corruption.getKey(), scope.readNanos()) == null) {
      logger.error("Cannot look up idempotency keys: {}", corruption.getMessage());
    }
  }

  int countFiles() {
    removeOldFailures();
    return failureNanosByKey.size();
  }

  private void removeOldFailures() {
    failureNanosByKey.values().removeIf(nanos -> scope.hasElapsed(nanos, RETENTION));
  }
}
