package io.cellfleet.server.http;

import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The event streams of one I/O loop.
 *
 * <p>Their writes run in short time slices, between which the loop polls its sockets. One result
 * can have thousands of subscribers, whose writes would otherwise delay all requests and, on a node
 * with few cores, the protocol. A stream that waits for its turn keeps only its latest result.
 *
 * <p>Not thread-safe. The I/O loop owns each instance.
 */
final class LoopStreams {
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WRITE_SLICE = Duration.ofNanos(250_000);

  final Set<EventStream> streams = new LinkedHashSet<>();

  private final EventLoop ioLoop;
  private final MemoryPool memory;
  private final Queue<EventStream> writeQueue = new ArrayDeque<>();
  private boolean isSliceScheduled;

  /** The core passes a result to all subscribers of its query in succession. */
  private @Nullable SharedEvent latestEvent;

  LoopStreams(EventLoop ioLoop, MemoryPool memory) {
    this.ioLoop = ioLoop;
    this.memory = memory;
    NodeEventLoop.scheduleRepeating(ioLoop, SWEEP_INTERVAL, this::sweepStreams);
  }

  /** Returns a reference that the caller must release. */
  @SuppressWarnings("ReferenceEquality") // Comparing the bodies would cost as much as encoding.
  SharedEvent encodeResult(CellReply result, ByteBufAllocator allocator) {
    SharedEvent event = latestEvent;
    if (event == null || event.result != result) {
      releaseLatestEvent();
      event = new SharedEvent(result, allocator, memory);
      latestEvent = event;
    }
    event.retain();
    return event;
  }

  void removeStream(EventStream stream) {
    streams.remove(stream);
    if (streams.isEmpty()) {
      releaseLatestEvent();
    }
  }

  private void releaseLatestEvent() {
    if (latestEvent != null) {
      latestEvent.release();
      latestEvent = null;
    }
  }

  void queueWrite(EventStream stream) {
    writeQueue.add(stream);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !writeQueue.isEmpty()) {
      isSliceScheduled = true;
      var _ =
          ioLoop.schedule(
              () -> NodeEventLoop.runGuarded(this::runSlice),
              NodeEventLoop.AFTER_NEXT_POLL.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice() {
    long startNanos = System.nanoTime();
    try {
      do {
        writeQueue.remove().writeWaitingEvent();
      } while (!writeQueue.isEmpty() && System.nanoTime() - startNanos < WRITE_SLICE.toNanos());
    } finally {
      isSliceScheduled = false;
      scheduleSlice();
    }
  }

  private void sweepStreams() {
    long nowNanos = System.nanoTime();
    List.copyOf(streams).forEach(stream -> stream.checkTimeouts(nowNanos));
  }
}
