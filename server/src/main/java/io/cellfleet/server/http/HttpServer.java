package io.cellfleet.server.http;

import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.eventloop.TlsChannels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link HttpApi}. Periodic sweeps enforce the timeouts. The frequent one skips idle
 * connections, of which an overload leaves thousands.
 *
 * <p>Constructed off the event loop, which then owns it.
 */
public final class HttpServer {
  /** Told of every response, refusals included. */
  @FunctionalInterface
  public interface Observer {
    void recordResponse(HttpMethod method, int status, long durationNanos);

    /** Told, in addition, of each retryable error: 429, 503 or 504. */
    default void recordRefusal(int status, String code, String detail) {}
  }

  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(250);

  private static final int SWEEPS_PER_IDLE_TIMEOUT = 25;

  /** How long a stop waits for a client that is in a handshake, or has packets in transit. */
  static final Duration ROUND_TRIP_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration STOP_SWEEP_INTERVAL = Duration.ofMillis(10);

  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(16 << 10)
          .setMaxChunkSize(64 << 10);

  final PauseDetector pauseDetector;
  final HttpLimits limits;
  final RequestBudget budget;
  final ResultBudget resultBudget;
  final Observer observer;
  final SweepLag sweepLag = new SweepLag(SWEEP_INTERVAL);

  private final HttpApi api;
  private final NodeEventLoop loop;
  private final @Nullable ApiCertificate certificate;
  private final Listener listener;
  private final Set<HttpConnection> busyConnections = new LinkedHashSet<>();
  private boolean stopping;

  /**
   * Binds {@code address} and starts to serve: HTTPS with a {@code certificate}, otherwise HTTP.
   */
  public HttpServer(
      NodeEventLoop loop,
      PauseDetector pauseDetector,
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
    this.listener = new Listener(loop, pauseDetector, address, this::installHandlers);
    loop.scheduleRepeating(SWEEP_INTERVAL, this::sweepBusyConnections);
    loop.scheduleRepeating(
        limits.idleTimeout().dividedBy(SWEEPS_PER_IDLE_TIMEOUT), this::sweepAllConnections);
  }

  /** Returns the bound address. Thread-safe. */
  public InetSocketAddress getAddress() {
    return listener.getAddress();
  }

  /** Goes on serving, but ends each connection with its next response. */
  public void disableKeepAlive() {
    stopping = true;
  }

  /**
   * Stops accepting, and completes once every connection is closed. Each ends with a response that
   * has {@code Connection: close}, so that no request in transit is left with an unknown outcome.
   *
   * @param reuseTimeout the longest wait for the next request of a recently used connection
   */
  public CompletableFuture<Void> stop(Duration reuseTimeout) {
    disableKeepAlive();
    var stopped = new CompletableFuture<Void>();
    long reuseDeadlineNanos = System.nanoTime() + reuseTimeout.toNanos();
    sweepUntilDisconnected(listener.stopAccepting(ROUND_TRIP_TIMEOUT), reuseDeadlineNanos, stopped);
    return stopped;
  }

  boolean isStopping() {
    return stopping;
  }

  Route findRoute(HttpRequest request) {
    sweepLag.recordInput(System.nanoTime());
    return sweepLag.isSweepStarved()
        ? api.findRouteDuringOverload(request)
        : api.findRoute(request);
  }

  /** Includes {@code connection} in the frequent sweep, until that finds it idle or closed. */
  void trackBusyConnection(HttpConnection connection) {
    busyConnections.add(connection);
  }

  private void sweepUntilDisconnected(
      CompletableFuture<Void> listenerClosed,
      long reuseDeadlineNanos,
      CompletableFuture<Void> stopped) {
    long nowNanos = System.nanoTime();
    listener.forEachHandler(
        HttpConnection.class, connection -> connection.advanceStop(nowNanos, reuseDeadlineNanos));
    if (listenerClosed.isDone() && listener.getConnectionCount() == 0) {
      stopped.complete(null);
    } else {
      loop.schedule(
          STOP_SWEEP_INTERVAL,
          () -> sweepUntilDisconnected(listenerClosed, reuseDeadlineNanos, stopped));
    }
  }

  private void sweepBusyConnections() {
    long nowNanos = System.nanoTime();
    sweepLag.recordSweep(nowNanos);
    busyConnections.removeIf(connection -> connection.isIdle() || connection.isClosed());
    List.copyOf(busyConnections).forEach(connection -> connection.checkTimeouts(nowNanos));
  }

  private void sweepAllConnections() {
    long nowNanos = System.nanoTime();
    listener.forEachHandler(HttpConnection.class, connection -> connection.checkTimeouts(nowNanos));
  }

  private void installHandlers(Channel channel) {
    sweepLag.recordInput(System.nanoTime());
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    var connection = new HttpConnection(this, (DuplexChannel) channel);
    var decoder =
        new HttpRequestDecoder(DECODER_CONFIG) {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
            if (connection.isDiscardingInput()) {
              ReferenceCountUtil.release(bytes);
              connection.recordDiscardedInput();
            } else {
              super.channelRead(context, bytes);
            }
          }
        };
    channel.pipeline().addLast(decoder, connection);
    if (certificate != null) {
      TlsChannels.installHandler(channel, certificate.createHandler(channel));
    }
  }
}
