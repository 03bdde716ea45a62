package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** Changes a running node's clocks, through the file that {@code preload.c} maps. */
record NodeClock(Path directory, NodeMonitor node) {
  private static final long START_DELAY_NANOS = 100_000_000;

  private enum Field {
    WALL_OFFSET_NANOS,
    RATE,
    START_NANOS,
    END_NANOS
  }

  void setWallClockOffset(Duration offset) throws IOException {
    writeField(Field.WALL_OFFSET_NANOS, offset.toNanos());
  }

  /** Changes the monotonic clock's rate for {@code duration}, at most once per process. */
  void setMonotonicRate(int rate, Duration duration) throws IOException {
    // The start is in the future, so the clock never goes backwards.
    long startNanos = System.nanoTime() + START_DELAY_NANOS;
    writeRate(rate, startNanos, startNanos + duration.toNanos());
  }

  /**
   * Hides a pause from both clocks of a process that got SIGSTOP at {@code pauseNanos} and is still
   * stopped.
   */
  void skipTimeSince(long pauseNanos) throws IOException {
    // A thread may have read the clock shortly after the signal was sent.
    long startNanos = pauseNanos + START_DELAY_NANOS;
    long endNanos = Math.max(startNanos, System.nanoTime());
    writeRate(0, startNanos, endNanos);
    setWallClockOffset(Duration.ofNanos(startNanos - endNanos));
  }

  /** The end is written last, because it activates the interval. */
  private void writeRate(int rate, long startNanos, long endNanos) throws IOException {
    writeField(Field.RATE, rate);
    writeField(Field.START_NANOS, startNanos);
    writeField(Field.END_NANOS, endNanos);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the fields is the layout of the file.
  private void writeField(Field field, long value) throws IOException {
    try (var file =
        FileChannel.open(
            directory.resolve(node.getNodeId() + ".clock"), StandardOpenOption.WRITE)) {
      file.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(0, value),
          (long) field.ordinal() * Long.BYTES);
    }
  }
}
