package io.cellfleet.store;

import com.google.common.base.CaseFormat;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counters since start: in total, per operation and per first path segment. Thread-safe. */
final class StoreStatistics {
  private static final int MAX_PREFIX_COUNT = 256;
  private static final String OVERFLOW_PREFIX = "(other)";

  private enum Counter {
    WRITE_COUNT,
    DELETED_KEY_COUNT,
    READ_COUNT,
    THROTTLED_COUNT,
    FAULT_COUNT,
    LATE_RESPONSE_COUNT,
    BYTES_WRITTEN,
    BYTES_READ,
    OBJECT_COUNT,
    STORED_BYTES
  }

  /** {@code objectCount} counts each key of a batch delete, and 1 for any other request. */
  private record OperationCounts(long requestCount, long objectCount) {
    OperationCounts addCounts(OperationCounts other) {
      return new OperationCounts(
          requestCount + other.requestCount, objectCount + other.objectCount);
    }
  }

  private static final class Scope {
    private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    private final Map<String, OperationCounts> operations = new TreeMap<>();

    Map<String, Object> createSnapshot() {
      Map<String, Object> snapshot = new LinkedHashMap<>();
      for (Counter counter : Counter.values()) {
        snapshot.put(
            CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, counter.name()),
            counters.getOrDefault(counter, 0L));
      }
      snapshot.put("operations", new TreeMap<>(operations));
      return snapshot;
    }
  }

  private final Scope total = new Scope();
  private final Map<String, Scope> scopesByPrefix = new HashMap<>();

  /** Counts a request that passed the throttle. S3 bills writes and reads, but not deletes. */
  synchronized void recordAdmission(S3Operation operation, int bodyBytes) {
    if (operation instanceof S3Operation.DeleteObject
        || operation instanceof S3Operation.DeleteObjects) {
      addToCounter(operation.key(), Counter.DELETED_KEY_COUNT, operation.getKeyCount());
    } else {
      addToCounter(
          operation.key(), operation.isWrite() ? Counter.WRITE_COUNT : Counter.READ_COUNT, 1);
    }
    if (operation instanceof S3Operation.PutObject) {
      addToCounter(operation.key(), Counter.BYTES_WRITTEN, bodyBytes);
    }
    OperationCounts counts = new OperationCounts(1, operation.getKeyCount());
    for (Scope scope : getScopes(operation.key())) {
      scope.operations.merge(
          operation.getClass().getSimpleName(), counts, OperationCounts::addCounts);
    }
  }

  synchronized void recordFault(String key, FaultInjector.Fault fault) {
    addToCounter(
        key,
        fault == FaultInjector.Fault.THROTTLED ? Counter.THROTTLED_COUNT : Counter.FAULT_COUNT,
        1);
  }

  synchronized void recordLateResponse(String key) {
    addToCounter(key, Counter.LATE_RESPONSE_COUNT, 1);
  }

  synchronized void recordBytesRead(String key, int byteCount) {
    addToCounter(key, Counter.BYTES_READ, byteCount);
  }

  synchronized void recordStorageChange(String key, int objectCountDelta, int byteCountDelta) {
    addToCounter(key, Counter.OBJECT_COUNT, objectCountDelta);
    addToCounter(key, Counter.STORED_BYTES, byteCountDelta);
  }

  synchronized Map<String, Object> createSnapshot() {
    Map<String, Object> prefixes = new TreeMap<>();
    scopesByPrefix.forEach((prefix, scope) -> prefixes.put(prefix, scope.createSnapshot()));
    Map<String, Object> snapshot = total.createSnapshot();
    snapshot.put("prefixes", prefixes);
    return snapshot;
  }

  private void addToCounter(String key, Counter counter, long delta) {
    for (Scope scope : getScopes(key)) {
      scope.counters.merge(counter, delta, Long::sum);
    }
  }

  private List<Scope> getScopes(String key) {
    String prefix = key.substring(0, Math.max(0, key.indexOf('/')));
    if (scopesByPrefix.size() >= MAX_PREFIX_COUNT && !scopesByPrefix.containsKey(prefix)) {
      prefix = OVERFLOW_PREFIX;
    }
    return List.of(total, scopesByPrefix.computeIfAbsent(prefix, _ -> new Scope()));
  }
}
