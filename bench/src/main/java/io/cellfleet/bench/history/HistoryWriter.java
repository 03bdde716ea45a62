package io.cellfleet.bench.history;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams a history to a directory, and defines its clock.
 *
 * <p>Invariant: all operations of a cell go to one file, so files can be checked independently. No
 * operation is dropped: a full queue blocks the caller, and {@link #close} reports a write error.
 *
 * <p>Thread-safe. The caller encodes an operation, while that is in its CPU's cache, and a
 * dedicated thread compresses it. One thread could not do both for 30,000 operations a second.
 */
public final class HistoryWriter implements AutoCloseable {
  static final String EVENTS_FILE = "events.jsonl";
  private static final int PARTITION_COUNT = 64;
  private static final int BUFFER_BYTES = 64 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record EncodedOperation(OutputStream partition, byte[] json) {}

  private final long originNanos = System.nanoTime();
  private final BlockingQueue<EncodedOperation> queue = new ArrayBlockingQueue<>(1 << 19);
  private final List<OutputStream> partitions = new ArrayList<>();
  private final Closer files = Closer.create();
  private final OutputStream events;
  private final Thread writerThread;
  private volatile boolean closed;
  private volatile @Nullable Exception writeFailure;
  private final List<Event> recordedEvents = new ArrayList<>();

  public HistoryWriter(Path directory) throws IOException {
    Files.createDirectories(directory);
    events = files.register(Files.newOutputStream(directory.resolve(EVENTS_FILE)));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      Path file = directory.resolve("operations-%02d.jsonl.gz".formatted(index));
      partitions.add(
          files.register(new BufferedOutputStream(new FastGzipStream(file), BUFFER_BYTES)));
    }
    writerThread = Thread.ofPlatform().name("history-writer").daemon().start(this::writeOperations);
  }

  /** Returns the current time on the history's clock. */
  public long getTimeUs() {
    return toTimeUs(System.nanoTime());
  }

  public Duration getElapsedTime(long startUs) {
    return Duration.ofNanos(1_000 * (getTimeUs() - startUs));
  }

  /** Returns the events from {@code startIndex} on, in the order in which they were recorded. */
  public synchronized List<Event> getEvents(int startIndex) {
    return List.copyOf(recordedEvents.subList(startIndex, recordedEvents.size()));
  }

  /** Converts a {@link System#nanoTime} value to the history's clock. */
  public long toTimeUs(long nanos) {
    return (nanos - originNanos) / 1_000;
  }

  public void recordOperation(Operation operation) {
    OutputStream partition =
        partitions.get(Math.floorMod(operation.cell().hashCode(), PARTITION_COUNT));
    Uninterruptibles.putUninterruptibly(
        queue, new EncodedOperation(partition, Json.MAPPER.writeValueAsBytes(operation)));
  }

  public void recordEvent(EventType type, String node) {
    recordEvent(type, node, "");
  }

  public void recordEvent(EventType type, String node, String detail) {
    recordEvent(new Event(getTimeUs(), type, node, detail, Map.of()));
  }

  /** Records an event for each of {@code nodes}. */
  public void recordEvents(long timeUs, EventType type, List<String> nodes, String detail) {
    nodes.forEach(node -> recordEvent(new Event(timeUs, type, node, detail, Map.of())));
  }

  /** Appends an event without buffering, so that the file can be followed during a run. */
  public synchronized void recordEvent(Event event) {
    if (!closed) {
      writeLine(events, Json.MAPPER.writeValueAsBytes(event));
      recordedEvents.add(event);
    }
  }

  private void writeOperations() {
    var batch = new ArrayList<EncodedOperation>();
    while (!closed || !queue.isEmpty()) {
      // Polling spares the event loops one thread wake-up per operation.
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      queue.drainTo(batch);
      batch.forEach(operation -> writeLine(operation.partition(), operation.json()));
      batch.clear();
    }
  }

  private void writeLine(OutputStream stream, byte[] json) {
    try {
      stream.write(json);
      stream.write('\n');
    } catch (IOException | RuntimeException e) {
      writeFailure = e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    Uninterruptibles.joinUninterruptibly(writerThread);
    files.close();
    if (writeFailure != null) {
      throw new IOException("The history is incomplete: " + writeFailure, writeFailure);
    }
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(Path file) throws IOException {
      super(Files.newOutputStream(file), BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
