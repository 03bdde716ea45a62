package io.cellfleet.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;

/** Collects durations in constant memory. Thread-safe. */
public final class LatencyRecorder {
  private static final long MAX_DURATION_US = 3_600_000_000L;

  private final AtomicHistogram histogram;

  public LatencyRecorder() {
    this(3);
  }

  private LatencyRecorder(int significantDigits) {
    histogram = new AtomicHistogram(MAX_DURATION_US, significantDigits);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  LatencyRecorder(byte[] encoded) throws DataFormatException {
    histogram =
        AtomicHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), MAX_DURATION_US);
  }

  @JsonValue
  byte[] encodeHistogram() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    // A histogram retains its encoding buffer, so a copy is encoded.
    int length = histogram.copy().encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  /** Creates a recorder with a precision of 1% instead of 0.1%, in a seventh of the memory. */
  static LatencyRecorder createCoarse() {
    return new LatencyRecorder(2);
  }

  void addAll(LatencyRecorder other) {
    histogram.add(other.histogram);
  }

  long countAtLeast(double thresholdMs) {
    return histogram.getCountBetweenValues(Math.round(thresholdMs * 1e3), MAX_DURATION_US);
  }

  public void recordDuration(long durationUs) {
    histogram.recordValue(Math.clamp(durationUs, 0, MAX_DURATION_US));
  }

  public Latency toLatency() {
    return new Latency(
        histogram.getTotalCount(),
        getPercentileMs(50),
        getPercentileMs(99),
        getPercentileMs(99.9),
        getPercentileMs(100));
  }

  private double getPercentileMs(double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }
}
