package io.cellfleet.server.eventloop;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/**
 * Bounds a listener's connections that have not authenticated. Above the limit, the listener
 * accepts nothing until one of them authenticates or the oldest has been closed.
 *
 * <p>The event loop owns each instance; only {@link #markAuthenticated} is thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
public final class UnauthenticatedConnections {
  /**
   * Multiplied by the limit, the time that a connection has to authenticate. A backlog of 4,096
   * connections that never do is then accepted within about 2 s, except with TLS.
   */
  private static final Duration GRACE_PERIOD_PER_CONNECTION = Duration.ofNanos(500_000);

  /** A burst of handshakes queues for the processors of both sides, however low the limit is. */
  private static final Duration MIN_TLS_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(20);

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
    int limit = maxCount.getAsInt();
    boolean wasSuspended = isAcceptSuspended;
    isAcceptSuspended = acceptNanosByConnection.size() > limit;
    if ((isAcceptSuspended || wasSuspended) && serverChannel.isOpen()) {
      serverChannel.config().setAutoRead(!isAcceptSuspended);
    }
    if (isAcceptSuspended) {
      scheduleRecheck();
      closeOldestConnection(GRACE_PERIOD_PER_CONNECTION.multipliedBy(limit));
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
          });
    }
  }

  /** A connection whose input the node itself does not read has had no chance to authenticate. */
  private void closeOldestConnection(Duration gracePeriod) {
    Map.Entry<Channel, Long> oldest = acceptNanosByConnection.firstEntry();
    Channel connection = oldest.getKey();
    long ageNanos = System.nanoTime() - oldest.getValue();
    if (ageNanos >= gracePeriod.toNanos()) {
      NodeEventLoop.runOnLoop(
          connection.eventLoop(),
          () -> {
            if (connection.attr(REMOVAL).get() != null
                && connection.config().isAutoRead()
                && (ageNanos >= MIN_TLS_GRACE_PERIOD.toNanos()
                    || connection.pipeline().get(SslHandler.class) == null)) {
              connection.close();
            }
          });
    }
  }
}
