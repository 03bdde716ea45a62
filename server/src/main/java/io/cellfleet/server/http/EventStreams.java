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

  /** The reconnections per second that a stop causes at each other node, whose JVM may be cold. */
  private static final int RECONNECTION_RATE_PER_PEER = 500;

  /** The same for all other nodes together, because a load balancer gets each reconnection too. */
  private static final int MAX_RECONNECTION_RATE = 4_000;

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
   * Ends each stream at a random time of a period, so that the reconnections are no burst. Call it
   * on the event loop.
   *
   * @param minPeriod the time for which the node serves in any case. No stream ends in its first
   *     half, in which a load balancer may not have noticed the stop
   * @param maxPeriod the limit up to which many streams extend the period
   * @return the period, for which the node must go on serving
   */
  public Duration beginStop(Duration minPeriod, Duration maxPeriod) {
    Duration start = minPeriod.dividedBy(2);
    Duration spread = computeSpread(streamCount.get(), node.listRoutes().size() - 1);
    long periodNanos =
        Math.clamp(start.plus(spread).toNanos(), minPeriod.toNanos(), maxPeriod.toNanos());
    streamsByLoop.forEach((ioLoop, loopStreams) ->
        NodeEventLoop.runOnLoop(
            ioLoop,
            () -> {
              for (EventStream stream : loopStreams.streams) {
                long delayNanos =
                    ThreadLocalRandom.current().nextLong(start.toNanos(), periodNanos + 1);
                var _ = ioLoop.schedule(stream::endForStop, delayNanos, TimeUnit.NANOSECONDS);
              }
            }));
    return Duration.ofNanos(periodNanos);
  }

  /** Returns the time in which {@code peerCount} nodes can accept {@code streamCount} streams. */
  static Duration computeSpread(int streamCount, int peerCount) {
    int rate = Math.min(peerCount * RECONNECTION_RATE_PER_PEER, MAX_RECONNECTION_RATE);
    return rate <= 0 ? Duration.ZERO : Duration.ofSeconds(streamCount).dividedBy(rate);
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
