package io.cellfleet.server.http;

import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.server.eventloop.BatchingExecutor;
import io.cellfleet.server.eventloop.LinuxSockets;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;

/**
 * The connections of one listener on one I/O loop. Periodic sweeps enforce their timeouts. The
 * frequent one skips idle connections, of which an overload leaves thousands.
 *
 * <p>Invariant: no connection is closed or refused for what an unauthenticated one holds, unless it
 * is unauthenticated too.
 *
 * <p>Not thread-safe. The I/O loop owns each instance.
 */
final class ConnectionGroup {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(250);
  private static final int SWEEPS_PER_IDLE_TIMEOUT = 25;

  /** Owned by the event loop, whose responses it passes to this group's loop. */
  final Executor responseExecutor;

  final RefusalPacer refusalPacer;
  final ConnectionBudget unauthenticatedBudget;
  final ConnectionBudget authenticatedBudget;

  private final Set<HttpConnection> connections = new HashSet<>();
  private final Set<HttpConnection> busyConnections = new LinkedHashSet<>();

  /** In the order of their latest responses. */
  private final SequencedSet<HttpConnection> authenticatedConnections = new LinkedHashSet<>();

  private final IntSupplier maxAuthenticatedCount;
  private long lastSweepNanos = System.nanoTime();

  /** The loop has polled every socket since this sweep. */
  private long previousSweepNanos = lastSweepNanos;

  ConnectionGroup(NodeEventLoop loop, EventLoop ioLoop, HttpLimits limits, int groupCount) {
    unauthenticatedBudget =
        new ConnectionBudget(ProcessMemory.CONNECTION_BUFFER_BYTES / groupCount);
    authenticatedBudget = new ConnectionBudget(ProcessMemory.CONNECTION_BUFFER_BYTES / groupCount);
    maxAuthenticatedCount = () -> limits.connections().maxAuthenticated().getAsInt() / groupCount;
    responseExecutor = new BatchingExecutor(loop.getNettyLoop(), ioLoop);
    refusalPacer =
        new RefusalPacer(
            System::nanoTime,
            task -> {
              var _ =
                  ioLoop.schedule(
                      () -> NodeEventLoop.runGuarded(task),
                      RefusalPacer.TICK.toNanos(),
                      TimeUnit.NANOSECONDS);
            });
    NodeEventLoop.scheduleRepeating(ioLoop, SWEEP_INTERVAL, this::sweepBusyConnections);
    NodeEventLoop.scheduleRepeating(
        ioLoop,
        limits.idleTimeout().dividedBy(SWEEPS_PER_IDLE_TIMEOUT),
        () -> sweepConnections(HttpConnection::checkTimeouts));
  }

  void addConnection(HttpConnection connection, Channel channel) {
    connections.add(connection);
    var _ =
        channel
            .closeFuture()
            .addListener(_ -> {
              connections.remove(connection);
              authenticatedConnections.remove(connection);
            });
  }

  /**
   * Counts {@code connection} as authenticated. At the limit it replaces the connection that has
   * been idle longest, and returns false if none is idle. Connections with scoped tokens have a
   * lower limit, and replace only each other.
   */
  boolean tryAdmitConnection(HttpConnection connection) {
    int limit = maxAuthenticatedCount.getAsInt();
    if (authenticatedConnections.size() >= (connection.isScoped() ? limit - limit / 8 : limit)) {
      Optional<HttpConnection> idle =
          authenticatedConnections.stream()
              .filter(other -> other.isIdle() && (other.isScoped() || !connection.isScoped()))
              .findFirst();
      if (idle.isEmpty()) {
        return false;
      }
      idle.get().closeChannel();
    }
    recordActivity(connection);
    return true;
  }

  /** Makes the authenticated {@code connection} the last one to be replaced. */
  void recordActivity(HttpConnection connection) {
    if (!connection.isClosed()) {
      authenticatedConnections.addLast(connection);
    }
  }

  /** Includes {@code connection} in the frequent sweep, until that finds it idle or closed. */
  void trackBusyConnection(HttpConnection connection) {
    busyConnections.add(connection);
  }

  /** Passes each connection and the current time to {@code action}, which may close it. */
  void sweepConnections(ObjLongConsumer<HttpConnection> action) {
    long nowNanos = System.nanoTime();
    List.copyOf(connections).forEach(connection -> action.accept(connection, nowNanos));
  }

  /**
   * Returns when the input just read from {@code channel} reached this machine. Only Linux reports
   * that. It is worth a system call if the input may have waited for the accept or for a late poll.
   */
  long estimateArrivalNanos(Channel channel, boolean isFirstRead) {
    long nowNanos = System.nanoTime();
    boolean isPollLate = nowNanos - previousSweepNanos > SWEEP_INTERVAL.toNanos() * 5 / 2;
    return isFirstRead || isPollLate
        ? nowNanos - LinuxSockets.readInputAge(channel).toNanos()
        : nowNanos;
  }

  private void sweepBusyConnections() {
    previousSweepNanos = lastSweepNanos;
    lastSweepNanos = System.nanoTime();
    busyConnections.removeIf(
        connection -> connection.isIdle() || connection.isClosed() || connection.isStreaming());
    List.copyOf(busyConnections).forEach(connection -> connection.checkTimeouts(lastSweepNanos));
  }
}
