package io.cellfleet.server.eventloop;

import com.google.common.collect.Iterators;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket and its connections.
 *
 * <p>Invariant: once a pause is detected, no request runs from a connection that was established
 * before, whether or not it had been accepted. The socket itself stays open, because peers take a
 * refused connection for a dead process.
 *
 * <p>Constructed on any thread. The event loop then owns it and accepts. Each connection then runs
 * on one of the given loops.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
public final class Listener {
  /** A connection's handler that can answer the requests that it must not run. */
  public interface RequestRefuser {}

  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  /** Enough for the remote address that Netty's native accept call writes. */
  private static final int ADDRESS_BUFFER_BYTES = 64;

  /**
   * The whole backlog. Clients open most connections when the node is busiest and its iterations
   * are longest, and no deadline covers a request in the backlog.
   */
  private static final int MAX_ACCEPTS_PER_ITERATION = NetUtil.SOMAXCONN;

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final int BACKLOG_TICKS = 3;
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(20);

  private final NodeEventLoop loop;
  private final Iterator<EventLoop> connectionLoops;
  private final Set<Channel> connections = new HashSet<>();
  private final ServerChannel serverChannel =
      Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioListenerChannel();
  private final UnauthenticatedConnections unauthenticated;
  private final InetSocketAddress address;
  private boolean backlogIsStale;

  /** While positive, the backlog may still hold connections from before a clock step. */
  private int remainingBacklogTicks;

  /** Binds {@code bindAddress}, for the connections of peers, which run on the event loop. */
  public Listener(
      NodeEventLoop loop,
      PauseDetector pauseDetector,
      InetSocketAddress bindAddress,
      Consumer<Channel> initializer)
      throws IOException {
    this(
        loop,
        List.of(loop.getNettyLoop()),
        pauseDetector,
        bindAddress,
        ConnectionLimits.PEER,
        initializer);
  }

  /** Binds {@code bindAddress}. {@code initializer} sets up each connection, on its loop. */
  public Listener(
      NodeEventLoop loop,
      List<EventLoop> connectionLoops,
      PauseDetector pauseDetector,
      InetSocketAddress bindAddress,
      ConnectionLimits limits,
      Consumer<Channel> initializer)
      throws IOException {
    this.loop = loop;
    this.connectionLoops = Iterators.cycle(connectionLoops);
    this.unauthenticated =
        new UnauthenticatedConnections(loop, serverChannel, limits.maxUnauthenticated());
    ChannelHandler pipelineInitializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel connection) {
            initializer.accept(connection);
          }
        };
    ChannelFactory<ServerChannel> channelFactory = () -> serverChannel;
    ChannelFuture registered =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            // Netty's epoll transport otherwise accepts one connection per event loop iteration.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
            .childHandler(pipelineInitializer)
            // Takes the place of Netty's acceptor, which cannot select the loop.
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object connection) {
                    addConnection((Channel) connection, pipelineInitializer);
                  }
                })
            .register()
            .awaitUninterruptibly();
    // Unlike ServerBootstrap.bind, these two steps complete at once on the event loop.
    ChannelFuture bound =
        registered.isSuccess()
            ? serverChannel
                .bind(bindAddress)
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                .awaitUninterruptibly()
            : registered;
    if (!bound.isSuccess()) {
      throw describeBindFailure(bindAddress, bound.cause());
    }
    address = (InetSocketAddress) serverChannel.localAddress();
    loop.scheduleRepeating(TICK_INTERVAL, this::countBacklogTick);
    pauseDetector.addPauseHandler(() -> {
      connections.forEach(PauseDetector::revokeConnection);
      if (pauseDetector.isClockStep()) {
        List.copyOf(connections).forEach(Listener::closeUnlessRefuser);
        remainingBacklogTicks = BACKLOG_TICKS;
      } else {
        List.copyOf(connections).forEach(Channel::close);
        discardBacklog();
      }
    });
  }

  static IOException describeBindFailure(InetSocketAddress bindAddress, Throwable cause) {
    return new IOException(
        "Cannot listen on %s: %s"
            .formatted(NetUtil.toSocketAddressString(bindAddress), cause.getMessage()),
        cause);
  }

  /** Returns the bound address. Thread-safe. */
  public InetSocketAddress getAddress() {
    return address;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Passes each connection's handler of {@code type} to {@code action}, which may close it. */
  public <H extends ChannelHandler> void forEachHandler(Class<H> type, Consumer<H> action) {
    for (Channel connection : List.copyOf(connections)) {
      H handler = connection.pipeline().get(type);
      if (handler != null) {
        action.accept(handler);
      }
    }
  }

  /**
   * Refuses new connections, and completes once the listening socket is closed. Closing resets the
   * connections in the backlog or in their handshake, whose clients may have sent a request, so on
   * Linux those are accepted first, for at most {@code timeout}. Accepted connections stay open.
   */
  public CompletableFuture<Void> stopAccepting(Duration timeout) {
    CompletableFuture<Void> backlogAccepted =
        LinuxSockets.refuseNewHandshakes(serverChannel)
            ? awaitEmptyBacklog(System.nanoTime() + timeout.toNanos())
            : CompletableFuture.completedFuture(null);
    return backlogAccepted.thenRun(serverChannel::close);
  }

  private CompletableFuture<Void> awaitEmptyBacklog(long deadlineNanos) {
    return loop.compute(() -> LinuxSockets.hasUnacceptedConnection(address.getPort()))
        .thenCompose(hasBacklog -> {
          if (!hasBacklog || System.nanoTime() - deadlineNanos > 0) {
            return CompletableFuture.completedFuture(null);
          }
          var delayElapsed = new CompletableFuture<Void>();
          loop.schedule(BACKLOG_POLL_INTERVAL, () -> delayElapsed.complete(null));
          return delayElapsed.thenCompose(_ -> awaitEmptyBacklog(deadlineNanos));
        });
  }

  private void addConnection(Channel connection, ChannelHandler pipelineInitializer) {
    if (backlogIsStale) {
      loop.getNettyLoop().register(connection).addListener(_ -> connection.close());
      // In a later task, because Netty may have accepted more connections along with this one.
      loop.execute(this::discardBacklog);
      return;
    }
    connections.add(connection);
    unauthenticated.addConnection(connection);
    connection.pipeline().addLast(pipelineInitializer);
    connectionLoops.next().register(connection);
    connection
        .closeFuture()
        .addListener(
            _ -> NodeEventLoop.runOnLoop(loop.getNettyLoop(), () -> removeConnection(connection)));
    if (remainingBacklogTicks > 0) {
      PauseDetector.revokeConnection(connection);
      closeUnlessRefuser(connection);
    }
    unauthenticated.enforceLimit();
  }

  private void removeConnection(Channel connection) {
    connections.remove(connection);
    unauthenticated.removeConnection(connection);
  }

  private static void closeUnlessRefuser(Channel connection) {
    NodeEventLoop.runOnLoop(
        connection.eventLoop(),
        () -> {
          if (!(connection.pipeline().last() instanceof RequestRefuser)) {
            connection.close();
          }
        });
  }

  /**
   * The whole backlog is accepted between two ticks, unless accepting is suspended after a failure
   * or at the limit of connections.
   */
  private void countBacklogTick() {
    if (remainingBacklogTicks > 0) {
      remainingBacklogTicks =
          serverChannel.config().isAutoRead() ? remainingBacklogTicks - 1 : BACKLOG_TICKS;
    }
  }

  private void discardBacklog() {
    backlogIsStale = serverChannel.isOpen();
    try {
      while (backlogIsStale) {
        backlogIsStale = discardPendingConnection();
      }
    } catch (IOException e) {
      LOG.warn("Cannot empty the accept backlog of {}; will retry: {}", address, e.toString());
    }
  }

  /** Accepts and closes one connection. Returns false if the backlog is empty. */
  private boolean discardPendingConnection() throws IOException {
    if (serverChannel instanceof NioListenerChannel nioChannel) {
      return nioChannel.discardPendingConnection();
    }
    var socket = (Socket) ((EpollServerSocketChannel) serverChannel).fd();
    int descriptor = socket.accept(new byte[ADDRESS_BUFFER_BYTES]);
    if (descriptor < 0) {
      return false;
    }
    new FileDescriptor(descriptor).close();
    return true;
  }

  private static final class NioListenerChannel extends NioServerSocketChannel {
    boolean discardPendingConnection() throws IOException {
      try (SocketChannel connection = javaChannel().accept()) {
        return connection != null;
      }
    }
  }
}
