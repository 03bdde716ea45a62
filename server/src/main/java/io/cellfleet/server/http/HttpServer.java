package io.cellfleet.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.eventloop.TlsChannels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link HttpApi}. Its connections are divided among the given I/O loops.
 *
 * <p>Constructed on any thread. The event loop then owns it.
 */
public final class HttpServer {
  /** Told of every response, refusals included. */
  @FunctionalInterface
  public interface Observer {
    void recordResponse(RequestLabels request, int status, long durationNanos);

    /** Told, in addition, of each retryable error: 429, 503 or 504. */
    default void recordRefusal(int status, String code, String detail) {}
  }

  /** How long a stop waits for a client that is in a handshake, or has packets in transit. */
  static final Duration ROUND_TRIP_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration STOP_SWEEP_INTERVAL = Duration.ofMillis(10);

  /** Bounds the rate of new connections and TLS handshakes while every node is unready. */
  private static final Duration MIN_CONNECTION_AGE = Duration.ofSeconds(1);

  final PauseDetector pauseDetector;
  final HttpLimits limits;
  final RequestBudget budget;
  final ResultBudget resultBudget;
  final Observer observer;
  final NodeEventLoop loop;
  final AdmissionQueue admissionQueue;

  private final HttpApi api;

  private final @Nullable ApiCertificate certificate;
  private final Listener listener;
  private final Map<EventLoop, ConnectionGroup> groups;

  /** Omits the requests on new connections unless {@link #countsNewConnections}. */
  private final TrafficMonitor traffic = new TrafficMonitor();

  private final TrafficMonitor totalTraffic = new TrafficMonitor();
  private boolean wasTrafficSteady;
  private volatile boolean countsNewConnections = true;
  private volatile boolean stopping;
  private volatile boolean closesConnections;

  /**
   * Binds {@code address} and starts to serve: HTTPS with a {@code certificate}, otherwise HTTP.
   */
  public HttpServer(
      NodeEventLoop loop,
      List<EventLoop> ioLoops,
      PauseDetector pauseDetector,
      AdmissionQueue admissionQueue,
      InetSocketAddress address,
      @Nullable ApiCertificate certificate,
      HttpApi api,
      HttpLimits limits,
      ResultBudget resultBudget,
      Observer observer)
      throws IOException {
    this.loop = loop;
    this.certificate = certificate;
    this.pauseDetector = pauseDetector;
    this.api = api;
    this.limits = limits;
    this.budget = new RequestBudget(limits);
    this.resultBudget = resultBudget;
    this.observer = observer;
    this.admissionQueue = admissionQueue;
    this.groups =
        Maps.toMap(ioLoops, ioLoop -> new ConnectionGroup(loop, ioLoop, limits, ioLoops.size()));
    this.listener =
        new Listener(
            loop, ioLoops, pauseDetector, address, limits.connections(), this::installHandlers);
    loop.scheduleRepeating(
        TrafficMonitor.INTERVAL,
        () -> {
          traffic.endInterval();
          totalTraffic.endInterval();
        });
  }

  /** Returns the bound address. Thread-safe. */
  public InetSocketAddress getAddress() {
    return listener.getAddress();
  }

  /**
   * Ends each connection with its next response while {@code isUnready}, which the event loop
   * polls. A load balancer that balances connections can then move its clients to another node.
   * Thread-safe.
   */
  public void closeConnectionsWhile(BooleanSupplier isUnready) {
    loop.scheduleRepeating(
        TrafficMonitor.INTERVAL, () -> closesConnections = isUnready.getAsBoolean());
  }

  /**
   * Goes on serving, but ends each connection with its next response.
   *
   * @param awaitsNewConnections whether requests on new connections count for {@link
   *     #hasTrafficCeased}. They cease only if their sender can learn of the stop
   */
  public void beginStop(boolean awaitsNewConnections) {
    wasTrafficSteady = totalTraffic.isSteady();
    countsNewConnections = awaitsNewConnections;
    stopping = true;
  }

  /** Returns whether no further cell request is expected after {@link #beginStop}. */
  public boolean hasTrafficCeased() {
    return traffic.hasTrafficCeased()
        || (!countsNewConnections && listener.getConnectionCount() == 0);
  }

  /**
   * Returns whether the clients have left since {@link #beginStop}: they had sent steadily, and now
   * neither send nor wait for a response.
   */
  public boolean haveClientsLeft() {
    return wasTrafficSteady && totalTraffic.isInterrupted() && !budget.hasRequestInProgress();
  }

  /**
   * Stops accepting, and completes once every connection is closed. Each ends with a response that
   * has {@code Connection: close}, so that no request in transit is left with an unknown outcome.
   */
  public CompletableFuture<Void> stop() {
    stopping = true;
    var stopped = new CompletableFuture<Void>();
    sweepUntilDisconnected(listener.stopAccepting(ROUND_TRIP_TIMEOUT), stopped);
    return stopped;
  }

  /** Notes that a cell request was served. Thread-safe. */
  void recordTraffic(boolean isReusedConnection) {
    totalTraffic.recordRequest();
    if (isReusedConnection || countsNewConnections) {
      traffic.recordRequest();
    }
  }

  boolean isStopping() {
    return stopping;
  }

  /** Returns whether a connection that was accepted at {@code acceptNanos} must end. */
  boolean shouldEndConnection(long acceptNanos) {
    return stopping
        || (closesConnections && System.nanoTime() - acceptNanos >= MIN_CONNECTION_AGE.toNanos());
  }

  Route findRoute(HttpRequest request) {
    return api.findRoute(request);
  }

  private void sweepUntilDisconnected(
      CompletableFuture<Void> listenerClosed, CompletableFuture<Void> stopped) {
    groups.forEach((ioLoop, group) ->
        NodeEventLoop.runOnLoop(ioLoop, () -> group.sweepConnections(HttpConnection::advanceStop)));
    if (listenerClosed.isDone() && listener.getConnectionCount() == 0) {
      stopped.complete(null);
    } else {
      loop.schedule(STOP_SWEEP_INTERVAL, () -> sweepUntilDisconnected(listenerClosed, stopped));
    }
  }

  private void installHandlers(Channel channel) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ConnectionGroup group = requireNonNull(groups.get(channel.eventLoop()));
    var connection = new HttpConnection(this, group, (DuplexChannel) channel);
    group.addConnection(connection, channel);
    channel.pipeline().addLast(new RequestDecoder(connection));
    api.createRequestHandlers().forEach(channel.pipeline()::addLast);
    channel.pipeline().addLast(connection);
    if (certificate != null) {
      TlsChannels.installHandler(channel, certificate.createHandler(channel));
    }
  }
}
