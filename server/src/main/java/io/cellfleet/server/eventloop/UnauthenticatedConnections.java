package io.cellfleet.server.eventloop;

import com.google.common.collect.Comparators;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Bounds a listener's connections that have not authenticated. Above the limit, the listener
 * accepts nothing until one of them authenticates or the oldest have been closed.
 *
 * <p>A grace period begins at the TCP handshake, so it also passes in the backlog. A connection
 * that the node has begun to answer, in TLS or above it, has the whole period from its accept.
 *
 * <p>The event loop owns each instance; the static methods are called on a connection's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
public final class UnauthenticatedConnections {
  /**
   * Multiplied by the limit, the time that a connection without TLS has to authenticate. A backlog
   * of 4,096 connections that send only a part of a request is then accepted within about 6 s.
   */
  private static final Duration GRACE_PERIOD_PER_CONNECTION = Duration.ofNanos(1_500_000);

  /** With TLS at any limit, because a burst of handshakes queues for both sides' processors. */
  private static final Duration MAX_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CLOSES_PER_CHECK = 64;

  private static final AttributeKey<Boolean> HAS_DISPATCHED_REQUEST =
      AttributeKey.valueOf("hasDispatchedRequest");

  /** Set until the connection authenticates. */
  private static final AttributeKey<Runnable> REMOVAL = AttributeKey.valueOf("unauthenticated");

  private final NodeEventLoop loop;
  private final Channel serverChannel;
  private final IntSupplier maxCount;
  private final SequencedMap<Channel, Long> acceptNanosByConnection = new LinkedHashMap<>();
  private boolean isAcceptSuspended;
  private boolean isRecheckScheduled;

  UnauthenticatedConnections(NodeEventLoop loop, Channel serverChannel, IntSupplier maxCount) {
    this.loop = loop;
    this.serverChannel = serverChannel;
    this.maxCount = maxCount;
  }

  /** Exempts {@code connection} from the limit. Called on its I/O loop. */
  public static void markAuthenticated(Channel connection) {
    Runnable removal = connection.attr(REMOVAL).getAndSet(null);
    if (removal != null) {
      removal.run();
    }
  }

  /** Notes that {@code connection} waits for the response to a request without a token. */
  public static void markRequestDispatched(Channel connection) {
    connection.attr(HAS_DISPATCHED_REQUEST).set(true);
  }

  /** Counts {@code connection}, which is about to be registered with its I/O loop. */
  void addConnection(Channel connection) {
    acceptNanosByConnection.put(connection, System.nanoTime());
    connection
        .attr(REMOVAL)
        .set(
            () -> NodeEventLoop.runOnLoop(loop.getNettyLoop(), () -> removeConnection(connection)));
  }

  void removeConnection(Channel connection) {
    if (acceptNanosByConnection.remove(connection) != null && isAcceptSuspended) {
      enforceLimit();
    }
  }

  void enforceLimit() {
    boolean wasSuspended = isAcceptSuspended;
    isAcceptSuspended = acceptNanosByConnection.size() > maxCount.getAsInt();
    if ((isAcceptSuspended || wasSuspended) && serverChannel.isOpen()) {
      serverChannel.config().setAutoRead(!isAcceptSuspended);
    }
    if (isAcceptSuspended) {
      scheduleRecheck();
    }
  }

  private void scheduleRecheck() {
    if (!isRecheckScheduled) {
      isRecheckScheduled = true;
      loop.schedule(
          RECHECK_INTERVAL,
          () -> {
            isRecheckScheduled = false;
            enforceLimit();
            if (isAcceptSuspended) {
              closeOldestConnections();
            }
          });
    }
  }

  private void closeOldestConnections() {
    int limit = maxCount.getAsInt();
    Duration plainGracePeriod =
        Comparators.min(GRACE_PERIOD_PER_CONNECTION.multipliedBy(limit), MAX_GRACE_PERIOD);
    acceptNanosByConnection.entrySet().stream()
        .limit(Math.clamp(limit / 4, 1, MAX_CLOSES_PER_CHECK))
        .map(Map.Entry::copyOf)
        .toList()
        .forEach(entry ->
            NodeEventLoop.runOnLoop(
                entry.getKey().eventLoop(),
                () -> closeIfExpired(entry.getKey(), entry.getValue(), plainGracePeriod)));
  }

  /**
   * Runs on the connection's loop. A connection whose input the node itself has not read has had no
   * chance to authenticate, so the loop first polls it once more.
   */
  private static void closeIfExpired(
      Channel connection, long acceptNanos, Duration plainGracePeriod) {
    Duration gracePeriod =
        connection.pipeline().get(SslHandler.class) == null ? plainGracePeriod : MAX_GRACE_PERIOD;
    boolean isExpired = System.nanoTime() - acceptNanos >= gracePeriod.toNanos();
    if (isExpired || hasStalled(connection, gracePeriod)) {
      connection
          .eventLoop()
          .schedule(
              () -> {
                if (connection.attr(REMOVAL).get() != null
                    && (isExpired || hasStalled(connection, gracePeriod))) {
                  connection.close();
                }
              },
              NodeEventLoop.AFTER_NEXT_POLL.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  /** Returns whether the node has had nothing to answer for {@code gracePeriod}. */
  private static boolean hasStalled(Channel connection, Duration gracePeriod) {
    return !connection.hasAttr(HAS_DISPATCHED_REQUEST)
        && LinuxSockets.readOutputAge(connection).compareTo(gracePeriod) >= 0;
  }
}
