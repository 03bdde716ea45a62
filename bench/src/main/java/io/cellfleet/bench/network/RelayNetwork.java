package io.cellfleet.bench.network;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Relays every TCP connection of a local fleet, in order to hold or delay it. A cut holds bytes
 * without closing the connection and delivers them when it ends, as retransmission does.
 *
 * <p>Every node listens on and advertises {@link #HOST_NAME}, which its own hosts file maps to a
 * private loopback address. It therefore looks for its peers on that address too, where the relay
 * listens and thus knows the caller without parsing any protocol. Clients resolve the name as
 * usual, and the relay listens there as well. Needs all of 127.0.0.0/8, as on Linux. Thread-safe.
 */
public final class RelayNetwork implements AutoCloseable {
  public static final String HOST_NAME = "localhost";

  /** The node id of the clients and the store. */
  private static final String EXTERNAL = "";

  private static final int FIRST_PRIVATE_ADDRESS = 0x7f_01_00_01;

  /**
   * A closed listener keeps its port until its selector's next iteration, and while a child process
   * that is being spawned holds a copy of its descriptor. No event announces the release.
   */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration BIND_RETRY_INTERVAL = Duration.ofMillis(5);

  /** A node's private address, and the ports on which it serves peers and clients there. */
  public record Node(String nodeId, InetAddress address, int peerPort, List<Integer> apiPorts) {}

  private record Route(String caller, String target, InetSocketAddress targetAddress) {}

  private record Listener(Route route, Channel channel) {}

  private record Isolation(Set<String> nodeIds, Predicate<String> isOtherSide, Cut cut) {
    boolean isHeld(String caller, String sender, String receiver) {
      return !sender.equals(EXTERNAL)
          && !receiver.equals(EXTERNAL)
          && nodeIds.contains(sender) != nodeIds.contains(receiver)
          && isOtherSide.test(nodeIds.contains(sender) ? receiver : sender)
          && switch (cut) {
            case ALL_TRAFFIC -> true;
            case INBOUND_CONNECTIONS -> !nodeIds.contains(caller);
            case OUTBOUND_CONNECTIONS -> nodeIds.contains(caller);
            case SENT_BYTES -> nodeIds.contains(sender);
            case RECEIVED_BYTES -> nodeIds.contains(receiver);
          };
    }
  }

  private record Delay(Set<String> nodeIds, Duration duration) {
    long getNanos(String sender) {
      return nodeIds.contains(sender) ? duration.toNanos() : 0;
    }
  }

  private final int storePort;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4),
          new DefaultThreadFactory("relay", true),
          NioIoHandler.newFactory());
  private final Map<String, Node> nodes = new HashMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private volatile Isolation isolation = new Isolation(Set.of(), _ -> true, Cut.ALL_TRAFFIC);
  private volatile Delay delay = new Delay(Set.of(), Duration.ZERO);

  /** A node reaches the store at {@code storePort} of its private address. */
  public RelayNetwork(int storePort) {
    this.storePort = storePort;
  }

  /** Returns a loopback address that differs for each {@code index}. */
  public static InetAddress getPrivateAddress(int index) {
    return InetAddresses.fromInteger(FIRST_PRIVATE_ADDRESS + index);
  }

  /** Opens the routes from and to a node that is about to start. */
  public synchronized void attachNode(Node node) throws IOException {
    var storeAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), storePort);
    openListener(node.address(), new Route(node.nodeId(), EXTERNAL, storeAddress));
    for (int port : node.apiPorts()) {
      var route = new Route(EXTERNAL, node.nodeId(), new InetSocketAddress(node.address(), port));
      for (InetAddress address : Set.copyOf(List.of(InetAddress.getAllByName(HOST_NAME)))) {
        openListener(address, route);
      }
    }
    for (Node peer : nodes.values()) {
      openPeerListener(node, peer);
      openPeerListener(peer, node);
    }
    nodes.put(node.nodeId(), node);
  }

  /** Refuses new connections to a node that has exited, as its machine would. */
  public synchronized void detachNode(String nodeId) {
    nodes.remove(nodeId);
    List<Listener> removed =
        listeners.stream()
            .filter(listener ->
                listener.route().caller().equals(nodeId)
                    || listener.route().target().equals(nodeId))
            .toList();
    listeners.removeAll(Set.copyOf(removed));
    removed.forEach(listener -> listener.channel().close().awaitUninterruptibly());
  }

  /** Holds peer traffic between {@code nodeIds} and the other nodes, until {@link #endCut}. */
  public void cutNodes(Collection<String> nodeIds, Cut cut) {
    isolation = new Isolation(Set.copyOf(nodeIds), _ -> true, cut);
  }

  /** Holds only the traffic between {@code nodeIds} and {@code otherIds}, until {@link #endCut}. */
  public void cutLinks(Collection<String> nodeIds, Collection<String> otherIds) {
    isolation = new Isolation(Set.copyOf(nodeIds), Set.copyOf(otherIds)::contains, Cut.ALL_TRAFFIC);
  }

  public void endCut() {
    cutNodes(Set.of(), Cut.ALL_TRAFFIC);
  }

  /** Delays all that {@code nodeIds} send to peers, clients and the store. Replaces any delay. */
  public void setDelay(Collection<String> nodeIds, Duration duration) {
    delay = new Delay(Set.copyOf(nodeIds), duration);
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void openPeerListener(Node caller, Node target) throws IOException {
    var targetAddress = new InetSocketAddress(target.address(), target.peerPort());
    openListener(caller.address(), new Route(caller.nodeId(), target.nodeId(), targetAddress));
  }

  private void openListener(InetAddress address, Route route) throws IOException {
    var listenAddress = new InetSocketAddress(address, route.targetAddress().getPort());
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.AUTO_CLOSE, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel inbound) {
                    connectTarget(inbound, route);
                  }
                });
    long startNanos = System.nanoTime();
    ChannelFuture binding = bootstrap.bind(listenAddress).awaitUninterruptibly();
    while (binding.cause() instanceof BindException
        && System.nanoTime() - startNanos < PORT_RELEASE_TIMEOUT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(BIND_RETRY_INTERVAL);
      binding = bootstrap.bind(listenAddress).awaitUninterruptibly();
    }
    if (!binding.isSuccess()) {
      throw new IOException("The relay cannot listen on " + listenAddress, binding.cause());
    }
    listeners.add(new Listener(route, binding.channel()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
  private void connectTarget(Channel inbound, Route route) {
    new Bootstrap()
        .group(inbound.eventLoop())
        .channel(NioSocketChannel.class)
        // After a failed write, the input may still hold a response.
        .option(ChannelOption.AUTO_CLOSE, false)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel outbound) {
                relayBytes(inbound, outbound, route, route.caller(), route.target());
                relayBytes(outbound, inbound, route, route.target(), route.caller());
              }
            })
        .connect(route.targetAddress())
        .addListener(connection -> {
          if (connection.isSuccess()) {
            inbound.config().setAutoRead(true);
          } else {
            inbound.close();
          }
        });
  }

  private void relayBytes(
      Channel source, Channel destination, Route route, String sender, String receiver) {
    source
        .pipeline()
        .addLast(
            new RelayHandler(
                source,
                destination,
                () -> isolation.isHeld(route.caller(), sender, receiver),
                () -> delay.getNanos(sender)));
  }
}
