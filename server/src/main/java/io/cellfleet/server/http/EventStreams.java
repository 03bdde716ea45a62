package io.cellfleet.server.http;

import io.cellfleet.core.Node;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.spi.memory.MemoryShare;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The event streams of a listener: their limits, their timers, and their end when the node stops.
 *
 * <p>Thread-safe.
 */
public final class EventStreams {
  public static final MemoryShare MEMORY_SHARE =
      MemoryShare.createOptional("event streams", 1.0 / 20);

  /** The heap that a stream's connection and subscription occupy. */
  static final int STREAM_BYTES = 2 << 10;

  private static final Duration STOP_PERIOD_PER_STREAM = Duration.ofMillis(1);
  private static final Duration MAX_STOP_PERIOD = Duration.ofSeconds(10);

  final Node node;
  final MemoryPool memory;

  private final int maxStreamCount;
  private final AtomicInteger streamCount = new AtomicInteger();
  private final Map<EventLoop, LoopStreams> streamsByLoop = new ConcurrentHashMap<>();

  /** {@code memory} is a pool of {@link #MEMORY_SHARE} from the node's {@link MemoryPlan}. */
  public EventStreams(Node node, MemoryPool memory, int maxStreamCount) {
    this.node = node;
    this.memory = memory;
    this.maxStreamCount = maxStreamCount;
  }

  /**
   * Ends each stream at a random time in the second half of a period, when a load balancer has
   * probably noticed the stop. The node serves for {@code minPeriod} in any case. Many streams
   * extend the period up to {@code maxPeriod}, so that their reconnections are no burst.
   */
  public void beginStop(Duration minPeriod, Duration maxPeriod) {
    long periodNanos =
        Math.clamp(
            streamCount.get() * STOP_PERIOD_PER_STREAM.toNanos(),
            minPeriod.toNanos(),
            maxPeriod.toNanos());
    long spreadNanos = Math.min(periodNanos / 2, MAX_STOP_PERIOD.toNanos());
    streamsByLoop.forEach((ioLoop, loopStreams) ->
        NodeEventLoop.runOnLoop(
            ioLoop,
            () -> {
              for (EventStream stream : loopStreams.streams) {
                long delayNanos =
                    periodNanos - ThreadLocalRandom.current().nextLong(spreadNanos + 1);
                var _ = ioLoop.schedule(stream::endForStop, delayNanos, TimeUnit.NANOSECONDS);
              }
            }));
  }

  /** Counts a new stream until {@link #releaseStream}, or returns why it is refused. */
  Optional<Problem> acquireStream(int maxConnectionCount) {
    long limit = Math.min(maxStreamCount, maxConnectionCount * 3L / 4);
    boolean isWithinLimit = streamCount.incrementAndGet() <= limit;
    if (isWithinLimit && memory.getAvailableBytes() >= STREAM_BYTES) {
      return Optional.empty();
    }
    releaseStream();
    return Optional.of(
        new Problem(
            HttpResponseStatus.TOO_MANY_REQUESTS,
            "too_many_subscriptions",
            isWithinLimit
                ? "This node has reached its limit of memory for event streams"
                : "This node has %d subscriptions, the limit from --max-subscriptions and its file descriptors"
                    .formatted(limit)));
  }

  void releaseStream() {
    streamCount.decrementAndGet();
  }

  LoopStreams getLoopStreams(EventLoop ioLoop) {
    return streamsByLoop.computeIfAbsent(ioLoop, _ -> new LoopStreams(ioLoop, memory));
  }
}
