package io.cellfleet.server.peer;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.HostResolver;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes calls over one connection per target incarnation and channel, opened on demand.
 *
 * <p>Invariant: the result is {@code NotSent} or {@code Gone} only if the target's core has not
 * received the request and never will.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
public final class TcpPeerTransport implements PeerTransport {
  /** A connection with this much unsent data refuses calls. One request may exceed it. */
  static final int SEND_BUFFER_BYTES = 64 << 20;

  /** A connection with less unsent data is not limited by the backlogs of the others. */
  private static final int MIN_BACKLOG_BYTES = 1 << 20;

  private static final int MAX_CALLS_PER_CONNECTION = 32_768;

  private record ConnectionKey(PeerAddress target, Channel channel) {}

  private final NodeEventLoop loop;
  private final ResultBudget resultBudget;
  private final long maxTotalBytes;
  private final PeerTls tls = PeerTls.getInstance();
  private final HostResolver resolver = new HostResolver();
  private final Map<ConnectionKey, OutboundConnection> connections = new HashMap<>();

  public TcpPeerTransport(
      NodeEventLoop loop, PauseDetector pauseDetector, ResultBudget resultBudget) {
    this(loop, pauseDetector, resultBudget, ProcessMemory.PEER_SEND_BUFFER_BYTES);
  }

  /** {@code maxTotalBytes} bounds the unsent data of the interactive connections. */
  TcpPeerTransport(
      NodeEventLoop loop,
      PauseDetector pauseDetector,
      ResultBudget resultBudget,
      long maxTotalBytes) {
    this.maxTotalBytes = maxTotalBytes;
    this.loop = loop;
    this.resultBudget = resultBudget;
    loop.scheduleRepeating(
        FramedConnection.TICK_INTERVAL, () -> forEachConnection(OutboundConnection::handleTick));
    pauseDetector.addPauseHandler(
        () -> forEachConnection(connection -> connection.close("The calling node was paused")));
  }

  @Override
  public CompletableFuture<PeerResult> call(
      PeerAddress target, Channel channel, ByteString request, Duration timeout) {
    return call(target, channel, request, timeout, /* overloadResponse= */ null);
  }

  @Override
  public CompletableFuture<PeerResult> call(
      PeerAddress target,
      Channel channel,
      ByteString request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    if (request.size() > MAX_MESSAGE_BYTES) {
      return refuseCall(
          "Request has size=%d, expected at most %d".formatted(request.size(), MAX_MESSAGE_BYTES));
    }
    var key = new ConnectionKey(target, channel);
    OutboundConnection connection = connections.get(key);
    if (connection == null) {
      if (loop.getNettyLoop().isShuttingDown()) {
        return refuseCall("The calling node is shutting down");
      }
      try {
        connection =
            new OutboundConnection(loop, target, resultBudget, () -> connections.remove(key));
      } catch (ChannelException e) {
        return refuseCall("Cannot open a socket: " + e.getMessage());
      }
      connections.put(key, connection);
      connection.open(resolver, tls);
    }
    if (connection.getBufferedBytes() >= SEND_BUFFER_BYTES
        || (channel == Channel.INTERACTIVE && exceedsTotalLimit(connection))
        || connection.getCallCount() >= MAX_CALLS_PER_CONNECTION) {
      return refuseCall(
          "The send buffer for %s is full: bufferedBytes=%d callCount=%d"
              .formatted(target, connection.getBufferedBytes(), connection.getCallCount()));
    }
    return connection.call(request, timeout, overloadResponse);
  }

  /** The sender of a bulk request has reserved memory for it, so those do not count. */
  private boolean exceedsTotalLimit(OutboundConnection connection) {
    return connection.getBufferedBytes() >= MIN_BACKLOG_BYTES
        && connections.entrySet().stream()
                .filter(entry -> entry.getKey().channel() == Channel.INTERACTIVE)
                .mapToLong(entry -> entry.getValue().getBufferedBytes())
                .sum()
            >= maxTotalBytes;
  }

  private CompletableFuture<PeerResult> refuseCall(String reason) {
    return CompletableFuture.supplyAsync(() -> new PeerResult.NotSent(reason), loop);
  }

  private void forEachConnection(Consumer<OutboundConnection> action) {
    List.copyOf(connections.values()).forEach(action);
  }
}
