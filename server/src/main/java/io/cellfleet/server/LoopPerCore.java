package io.cellfleet.server;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import io.cellfleet.server.eventloop.AdmissionQueue;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.HashMap;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.Node;
import io.cellfleet.server.eventloop.BatchingExecutor;
import io.cellfleet.core.spi.PeerAddress;
import java.util.function.Consumer;
import io.cellfleet.core.routing.ForwardMessages;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.core.spi.PeerResult;
import java.io.IOException;

/**
 * A prototype of several protocol loops in one process, for measurements on one machine. It is off
 * because each loop has a lease and only the first one drains; see {@code journal/threads.md}.
 *
 * <p>Each loop is a whole node without I/O threads. They share the cell port, divide the shards,
 * and call each other through queues instead of sockets.
 */
public final class LoopPerCore implements PeerTransport {
  public static final int LOOP_COUNT = Integer.getInteger("cellfleet.loopCount", 1);

  private static final Map<Integer, LoopPerCore> LOOPS_BY_PEER_PORT = new ConcurrentHashMap<>();

  private final NodeEventLoop loop;
  private final AdmissionQueue admissionQueue;
  private final CompletableFuture<Node> node;
  private final PeerTransport network;

  /** Owned by this instance's loop. */
  private final Map<LoopPerCore, BatchingExecutor> executors = new HashMap<>();

  LoopPerCore(NodeEventLoop loop, AdmissionQueue admissionQueue, CompletableFuture<Node> node, PeerTransport network, int peerPort) {
    this.loop = loop;
    this.admissionQueue = admissionQueue;
    this.node = node;
    this.network = network;
    LOOPS_BY_PEER_PORT.put(peerPort, this);
  }

  /** Starts every loop but the first. */
  public static void startFurtherLoops(ServerConfig config, java.util.function.IntFunction<FleetNodeFactory> factoryForIndex) throws IOException {
    var freeAddress = new InetSocketAddress(config.peerAddress().getAddress(), 0);
    var loopConfig = new ServerConfig(config.cellAddress(), freeAddress, freeAddress, config.apiToken(), config.adminToken(), config.shutdownDelay(), config.pauseThreshold());
    for (int index = 1; index < LOOP_COUNT; index++) {
      var _ = NodeServer.bind(loopConfig, factoryForIndex.apply(index)).startNode();
    }
  }

  @Override
  public CompletableFuture<PeerResult> call(PeerAddress target, Channel channel, ByteString request, Duration timeout) {
    LoopPerCore callee = LOOPS_BY_PEER_PORT.get(target.port());
    if (callee == null) {
      return network.call(target, channel, request, timeout);
    }
    var result = new CompletableFuture<PeerResult>();
    Consumer<ByteString> responseHandler =
        response -> callee.submitTask(this, () -> result.complete(new PeerResult.Answered(response)));
    var delivery = new AdmissionQueue.Request() {
          @Override
          public void start() {
            var _ = callee.node.resultNow().handlePeerRequest(request).thenAccept(responseHandler);
          }

          @Override
          public void refuse() {
            responseHandler.accept(ForwardMessages.OVERLOAD_RESPONSE);
          }
        };
    if (ForwardMessages.isForwardRequest(request)) {
      submitTask(callee, () -> callee.admissionQueue.submitRequest(AdmissionQueue.Source.PEER, delivery));
    } else {
      callee.loop.execute(delivery::start);
    }
    return result;
  }

  private void submitTask(LoopPerCore target, Runnable task) {
    executors.computeIfAbsent(target, _ -> new BatchingExecutor(loop.getNettyLoop(), target.loop.getNettyLoop())).execute(task);
  }
}
