package io.cellfleet.core.log;

import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.layer.LayerStore;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures the suffixes of a record sequence, large changes included, from a bounded set of
 * samples.
 */
final class LogVolume {
  private static final long SAMPLE_BYTES = 256 << 10;
  private static final int MAX_SAMPLES = 1_024;

  /** The bytes before each sampled sequence. */
  private final NavigableMap<Long, Long> offsets = new TreeMap<>();

  private long totalBytes;

  void addRecord(LogRecord record) {
    if (offsets.isEmpty() || totalBytes - offsets.lastEntry().getValue() >= SAMPLE_BYTES) {
      offsets.put(record.getSequence(), totalBytes);
      if (offsets.size() > MAX_SAMPLES) {
        offsets.pollFirstEntry();
      }
    }
    totalBytes += record.getSerializedSize() + LayerStore.countBytes(record.getReference());
  }

  long countBytesFrom(long sequence) {
    Map.Entry<Long, Long> sample = offsets.ceilingEntry(sequence);
    return sample == null ? 0 : totalBytes - sample.getValue();
  }
}
