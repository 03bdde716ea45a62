package io.cellfleet.server.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory that connections hold outside the {@link RequestBudget}: incomplete headers,
 * and refused or public requests and their unsent responses. Above the limit, it closes the
 * connections that have held such memory for the longest time.
 *
 * <p>Not thread-safe. One I/O loop owns each instance.
 */
final class ConnectionBudget {
  /** An ordinary request or refusal needs less. The limit on connections bounds the sum. */
  static final long UNCOUNTED_BYTES = 4 << 10;

  private final long limitBytes;
  private final SequencedMap<HttpConnection, Long> bytesByConnection = new LinkedHashMap<>();
  private long totalBytes;

  ConnectionBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Notes that {@code connection} now holds {@code bytes}. May close it, or others. */
  void setBytes(HttpConnection connection, long bytes) {
    long countedBytes = Math.max(0, bytes - UNCOUNTED_BYTES);
    Long previousBytes =
        countedBytes == 0
            ? bytesByConnection.remove(connection)
            : bytesByConnection.put(connection, countedBytes);
    totalBytes += countedBytes - (previousBytes == null ? 0 : previousBytes);
    while (totalBytes > limitBytes) {
      Map.Entry<HttpConnection, Long> oldest = bytesByConnection.pollFirstEntry();
      totalBytes -= oldest.getValue();
      oldest.getKey().closeChannel();
    }
  }
}
