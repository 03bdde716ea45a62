package io.cellfleet.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.core.Node;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.LagProbe;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.eventloop.PortReservation;
import io.cellfleet.server.http.AdminApi;
import io.cellfleet.server.http.BrowserApi;
import io.cellfleet.server.http.CellApi;
import io.cellfleet.server.http.EventStreams;
import io.cellfleet.server.http.HttpApi;
import io.cellfleet.server.http.HttpLimits;
import io.cellfleet.server.http.HttpServer;
import io.cellfleet.server.http.ReadinessEndpoint;
import io.cellfleet.server.http.RefusalLog;
import io.cellfleet.server.metrics.NodeMetrics;
import io.cellfleet.server.peer.PeerServer;
import io.cellfleet.server.peer.TcpPeerTransport;
import io.cellfleet.server.trace.ProcessMonitor;
import io.cellfleet.server.trace.RequestTracer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node on its own event loop, behind the cell, peer and admin listeners.
 *
 * <p>Invariant: the cell port refuses connections until the node has started. A proxy takes a
 * refused connection to another node, but cannot repeat a request that it has sent.
 *
 * <p>Its methods block, and are called off the event loop. Shutdown deadlines are measured on the
 * calling thread, so they hold even if the event loop is stuck.
 */
public final class NodeServer implements AutoCloseable {
  /** Creates the node once the listeners are bound. Runs off the event loop. */
  @FunctionalInterface
  public interface NodeFactory {
    HostedNode createNode(
        NodeEventLoop loop,
        Clock clock,
        PeerTransport transport,
        ResultBudget resultBudget,
        BoundPorts ports)
        throws IOException;

    /** Returns the plan that the node shares with the listeners. It is called once. */
    default MemoryPlan memoryPlan() {
      return ProcessMemory.createDefaultPlan();
    }
  }

  /** A node, its application, and the action that frees its resources. */
  public record HostedNode(Node node, Application application, Runnable cleanup) {}

  /** From the start of shutdown. It leaves 10 s for the requests that were accepted last. */
  static final Duration DRAIN_DEADLINE = Duration.ofSeconds(26);

  private static final Duration REQUEST_DEADLINE = Duration.ofMillis(36_500);
  private static final Duration STOP_DEADLINE = Duration.ofSeconds(38);

  /** Lets the last responses to peers and to a drain request reach their sockets. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(20);

  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  private final ServerConfig config;
  private final NodeEventLoop loop;
  private final HostedNode hosted;
  private final NodeMetrics metrics;
  private final HttpServer adminServer;
  private final PortReservation cellPort;
  private final PortReservation.ServerFactory<HttpServer> cellServerFactory;
  private final RefusalLog refusalLog;
  private final EventStreams streams;
  private final ReadinessEndpoint adminReadiness;
  private final ReadinessEndpoint cellReadiness;

  // The event loop owns these two.
  private @Nullable HttpServer cellServer;
  private boolean isStopping;

  /** Binds the listeners and creates the node, which joins the fleet in {@link #startNode}. */
  public static NodeServer bind(ServerConfig config, NodeFactory nodeFactory) throws IOException {
    var cellPort = new PortReservation(config.cellAddress());
    // Loading Micrometer is slow, so it overlaps with the rest.
    CompletableFuture<NodeMetrics> metrics = CompletableFuture.supplyAsync(NodeMetrics::new);
    var loop = NodeEventLoop.createForCores(Runtime.getRuntime().availableProcessors());
    try {
      return new NodeServer(config, nodeFactory, loop, cellPort, metrics);
    } catch (IOException | RuntimeException e) {
      cellPort.close();
      loop.close();
      metrics.join().close();
      throw e;
    }
  }

  private NodeServer(
      ServerConfig config,
      NodeFactory nodeFactory,
      NodeEventLoop loop,
      PortReservation cellPort,
      CompletableFuture<NodeMetrics> metricsFuture)
      throws IOException {
    this.config = config;
    this.loop = loop;
    this.cellPort = cellPort;
    var detector =
        new PauseDetector(loop, config.pauseThreshold(), System::nanoTime, InstantSource.system());
    MemoryPlan memoryPlan = nodeFactory.memoryPlan();
    var resultBudget = new ResultBudget(memoryPlan);
    HttpLimits cellLimits = HttpLimits.createForCellListener(memoryPlan);
    MemoryPool streamMemory = memoryPlan.createPool(EventStreams.MEMORY_SHARE);
    // The core adds its shares and checks again, but only after it has written to the bucket.
    memoryPlan.checkCapacity();
    var nodeFuture = new CompletableFuture<Node>();
    var admissionQueue =
        new AdmissionQueue(
            loop,
            System::nanoTime,
            config.shedsLoad(),
            delayNanos -> nodeFuture.resultNow().recordQueueingDelay(delayNanos));
    if (config.shedsLoad()) {
      LagProbe.startProbingAll(loop, admissionQueue.getShedder()::createLagObserver);
    }
    var adminApi =
        new AdminApi(
            nodeFuture,
            report -> metricsFuture.join().scrape(report),
            loop,
            config.adminToken(),
            config.metricsToken(),
            config.dashboard());
    adminServer =
        new HttpServer(
            loop,
            List.of(loop.getNettyLoop()),
            detector,
            admissionQueue,
            config.adminAddress(),
            config.certificate(),
            adminApi,
            HttpLimits.ADMIN,
            resultBudget,
            (_, _, _) -> {});

    adminReadiness = adminApi.getReadinessCheck();
    cellReadiness = new ReadinessEndpoint(nodeFuture);
    refusalLog =
        new RefusalLog(
            loop,
            (request, status, durationNanos) -> {
              if (nodeFuture.isDone()) {
                nodeFuture.resultNow().countResponse(status);
                metricsFuture.resultNow().recordResponse(request, status, durationNanos);
              }
            });
    int peerPort =
        PeerServer.listen(
                loop, detector, admissionQueue, config.peerAddress(), nodeFuture, resultBudget)
            .getPort();
    var ports =
        new BoundPorts(peerPort, cellPort.getAddress().getPort(), config.certificate() != null);
    hosted =
        nodeFactory.createNode(
            loop,
            detector,
            new TcpPeerTransport(loop, detector, resultBudget),
            resultBudget,
            ports);
    metrics = metricsFuture.join();
    detector.setStoreDate(hosted.node()::getDateSeconds);
    nodeFuture.complete(hosted.node());
    ProcessMonitor process = ProcessMonitor.getInstance();
    LagProbe.startProbing(
        loop.getNettyLoop(),
        lagNanos -> {
          metrics.recordEventLoopLag(lagNanos);
          process.pollCollectors();
        });
    var tracer = new RequestTracer(loop, process, metrics::recordStages);
    BrowserApi.Settings browsers = config.browsers();
    streams = new EventStreams(hosted.node(), streamMemory, browsers.maxSubscriptions());
    HttpApi cellApi =
        new BrowserApi(
            cellReadiness.addRoutes(
                new CellApi(
                    hosted.node(),
                    hosted.application(),
                    loop,
                    config.apiToken(),
                    browsers.cors(),
                    config.tenants(),
                    streams,
                    resultBudget,
                    tracer)),
            config.apiToken(),
            browsers);
    cellServerFactory =
        address -> {
          var server =
              new HttpServer(
                  loop,
                  loop.getIoLoops(),
                  detector,
                  admissionQueue,
                  address,
                  config.certificate(),
                  cellApi,
                  cellLimits,
                  resultBudget,
                  refusalLog);
          server.closeConnectionsWhile(() -> !hosted.node().hasLiveLease());
          return server;
        };
  }

  public InetSocketAddress getCellAddress() {
    return cellPort.getAddress();
  }

  public InetSocketAddress getAdminAddress() {
    return adminServer.getAddress();
  }

  /**
   * Runs {@link Node#start} and then listens on the cell port, without blocking. No task runs
   * between the two, so the port is open before a health check or a peer finds the node ready.
   */
  public CompletableFuture<Void> startNode() {
    return loop.submit(() -> hosted.node().start().thenCompose(_ -> startCellServer()));
  }

  /** Returns the outcome of {@link Node#stop}, without blocking and without a deadline. */
  public CompletableFuture<Void> stopNode() {
    return loop.submit(hosted.node()::stop);
  }

  /**
   * Drains, answers every accepted request and ends the lease. Returns within 39 seconds: a step
   * that misses its deadline continues during the next, and exiting early is as safe as a crash.
   */
  public void stopGracefully() {
    long startNanos = System.nanoTime();
    runShutdownStep(
        "drain and await the end of traffic",
        startNanos,
        DRAIN_DEADLINE,
        this::drainAndServeRemainingTraffic);
    runShutdownStep(
        "finish requests",
        startNanos,
        REQUEST_DEADLINE,
        () ->
            cellServer == null
                ? completedFuture(null)
                : cellServer.stop().thenRun(refusalLog::flushCounts));
    runShutdownStep("end lease", startNanos, STOP_DEADLINE, hosted.node()::stop);
    Uninterruptibles.sleepUninterruptibly(FLUSH_DELAY);
  }

  /** Closes every socket at once. Without {@link #stopGracefully}, peers see a crash. */
  @Override
  public void close() {
    hosted.cleanup().run();
    loop.close();
    metrics.close();
    cellPort.close();
  }

  /** If another process has taken the port, the node leaves the fleet before the result fails. */
  private CompletableFuture<Void> startCellServer() {
    try {
      if (!isStopping) {
        cellServer = cellPort.replaceWithServer(cellServerFactory);
      }
      return completedFuture(null);
    } catch (IOException e) {
      return hosted.node().stop().thenCompose(_ -> failedFuture(e));
    }
  }

  private CompletableFuture<Void> drainAndServeRemainingTraffic() {
    isStopping = true;
    if (cellServer == null) {
      return hosted.node().drain();
    }
    var delay =
        new ShutdownDelay(
            loop, config.shutdownDelay(), cellServer, streams, cellReadiness, adminReadiness);
    return hosted.node().drain().thenCompose(_ -> delay.awaitEnd());
  }

  private void runShutdownStep(
      String name, long startNanos, Duration deadline, Supplier<CompletableFuture<Void>> step) {
    long remainingNanos = startNanos + deadline.toNanos() - System.nanoTime();
    try {
      Uninterruptibles.getUninterruptibly(loop.submit(step), remainingNanos, NANOSECONDS);
    } catch (TimeoutException e) {
      LOG.warn("Shutdown step '{}' is incomplete after {} ms", name, deadline.toMillis());
    } catch (ExecutionException e) {
      LOG.error("Shutdown step '{}' failed", name, e.getCause());
    }
  }
}
