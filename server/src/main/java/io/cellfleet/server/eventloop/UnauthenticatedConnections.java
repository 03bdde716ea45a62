package io.cellfleet.server.eventloop;

import com.google.common.collect.Comparators;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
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
 * <p>The event loop owns each instance; only {@link #markAuthenticated} is thread-safe.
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

  /** Counts {@code connection}, which is about to be registered with its I/O loop. */
  void addConnection(Channel connection) {
    acceptNanosByConnection.put(connection, System.nanoTime());
    connection.pipeline().addLast(new SilenceMarker());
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
    // A silent connection has used its grace period in the backlog too.
    if (connection.config().isAutoRead()
        && (isExpired || LinuxSockets.readInputAge(connection).compareTo(gracePeriod) >= 0)) {
      connection
          .eventLoop()
          .schedule(
              () -> {
                if (connection.attr(REMOVAL).get() != null
                    && (isExpired || connection.pipeline().get(SilenceMarker.class) != null)) {
                  connection.close();
                }
              },
              NodeEventLoop.AFTER_NEXT_POLL.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  /** Is in a connection's pipeline until its first input. */
  private static final class SilenceMarker extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      context.pipeline().remove(this);
    }
  }
}
