package io.cellfleet.server.peer;

import io.cellfleet.core.Node;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Accepts connections from peers for as long as the event loop runs. */
public final class PeerServer {
  private PeerServer() {}

  /** Starts the slow part of the first {@link #listen}, which reports any failure of it. */
  public static void prepareTls() {
    var _ =
        CompletableFuture.runAsync(
            PeerTls::getInstance, Thread.ofPlatform().name("peer-tls").daemon()::start);
  }

  /**
   * Binds {@code address} and returns the bound address. Not for the event loop.
   *
   * @param node completes later, because a node's configuration includes the bound port
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
  public static InetSocketAddress listen(
      NodeEventLoop loop,
      PauseDetector pauseDetector,
      AdmissionQueue admissionQueue,
      InetSocketAddress address,
      Future<Node> node,
      ResultBudget resultBudget)
      throws IOException {
    PeerTls tls = PeerTls.getInstance();
    var queuedRequests = new MemoryPool(ProcessMemory.FORWARDED_REQUEST_BYTES);
    var listener =
        new Listener(
            loop,
            pauseDetector,
            address,
            channel -> {
              if (node.isDone()) {
                new InboundConnection(
                        loop,
                        channel,
                        pauseDetector,
                        admissionQueue,
                        node.resultNow(),
                        tls.getLocalCertificate(),
                        resultBudget,
                        queuedRequests)
                    .installHandlers(tls.createTargetHandler(channel));
              } else {
                channel.close();
              }
            });
    loop.scheduleRepeating(
        FramedConnection.TICK_INTERVAL,
        () -> listener.forEachHandler(InboundConnection.class, InboundConnection::handleTick));
    return listener.getAddress();
  }
}
