package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's keep-alive connections, pooled by endpoint. Owned by that event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed release closes the connection.
final class ConnectionPools {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  static final int ACQUIRE_TIMEOUT_MS = 2_000;
  private static final int MAX_HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final int MAX_PENDING_ACQUIRES = 10_000;
  private static final int IDLE_TIMEOUT_SECONDS = 20;

  /** A listing can return a whole cell, and JSON escapes enlarge it. */
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  /** Marks an attempt that follows an overload. */
  static final String RETRY_HEADER = "Cell-Retry";

  /** A backlog that used every connection would make each new call wait behind all of them. */
  private static final int CONNECTIONS_PER_RETRY = 4;

  static final Failure NO_FREE_CONNECTION =
      new Failure(FailureKind.NOT_SENT, "all of maxConnectionsPerEndpoint connections are busy");

  final EventLoop eventLoop;
  private final ClientOptions options;
  private final Map<InetSocketAddress, FixedChannelPool> pools = new HashMap<>();
  private final Map<InetSocketAddress, Long> saturatedResponseNanos = new HashMap<>();

  /** The attempts in progress that have {@link #RETRY_HEADER}. No value is 0. */
  private final Map<InetSocketAddress, Integer> retryCounts = new HashMap<>();

  private final Set<InetSocketAddress> recentEndpoints = new HashSet<>();

  ConnectionPools(EventLoop eventLoop, ClientOptions options) {
    this.eventLoop = eventLoop;
    this.options = options;
    // After this long without a new attempt, a pool has no attempt in progress.
    long periodSeconds = options.attemptTimeout().toSeconds() + IDLE_TIMEOUT_SECONDS;
    eventLoop.scheduleWithFixedDelay(
        this::removeUnusedPools, periodSeconds, periodSeconds, TimeUnit.SECONDS);
  }

  /** Each deploy can give every node a new address. Idle connections close by themselves. */
  private void removeUnusedPools() {
    pools.keySet().retainAll(recentEndpoints);
    saturatedResponseNanos.keySet().retainAll(recentEndpoints);
    recentEndpoints.clear();
  }

  /** Sends one attempt and calls {@code callback} exactly once, on the event loop. */
  void sendAttempt(Transmission transmission, Consumer<Attempt> callback) {
    if (!transmission.headers().containsKey(RETRY_HEADER)) {
      sendOnPooledConnection(transmission, callback);
      return;
    }
    InetSocketAddress endpoint = transmission.endpoint();
    if (retryCounts.getOrDefault(endpoint, 0) * CONNECTIONS_PER_RETRY >= getPoolSize()) {
      callback.accept(Attempt.createUnsent(endpoint, NO_FREE_CONNECTION));
      return;
    }
    retryCounts.merge(endpoint, 1, Integer::sum);
    sendOnPooledConnection(
        transmission,
        attempt -> {
          retryCounts.computeIfPresent(endpoint, (key, count) -> count == 1 ? null : count - 1);
          callback.accept(attempt);
        });
  }

  private void sendOnPooledConnection(Transmission transmission, Consumer<Attempt> callback) {
    InetSocketAddress endpoint = transmission.endpoint();
    recentEndpoints.add(endpoint);
    ChannelPool pool = pools.computeIfAbsent(endpoint, this::createPool);
    var acquisition = pool.acquire();
    acquisition.addListener(future -> {
      if (!acquisition.isSuccess()) {
        callback.accept(
            Attempt.createUnsent(endpoint, describeFailedAcquisition(acquisition.cause())));
        return;
      }
      Channel channel = acquisition.getNow();
      new AttemptSender(
              options,
              transmission,
              channel,
              attempt -> {
                if (attempt.outcome() instanceof Outcome.Response && isSaturated(endpoint)) {
                  saturatedResponseNanos.put(endpoint, attempt.endNanos());
                }
                pool.release(channel);
                callback.accept(attempt);
              })
          .startAttempt();
    });
  }

  /** Returns whether an attempt would have to wait for a connection to {@code endpoint}. */
  boolean isSaturated(InetSocketAddress endpoint) {
    FixedChannelPool pool = pools.get(endpoint);
    return pool != null && pool.acquiredChannelCount() >= getPoolSize();
  }

  /** Returns whether {@code endpoint} has answered within {@code period} while it was saturated. */
  boolean isBusy(InetSocketAddress endpoint, Duration period) {
    Long responseNanos = saturatedResponseNanos.get(endpoint);
    return responseNanos != null && System.nanoTime() - responseNanos < period.toNanos();
  }

  private int getPoolSize() {
    return (options.maxConnectionsPerEndpoint() - 1) / options.threadCount() + 1;
  }

  /**
   * A pool's queue reports a timeout or an overflow. A failed connect is an {@code IOException}.
   */
  private static Failure describeFailedAcquisition(Throwable cause) {
    return cause instanceof TimeoutException || cause instanceof IllegalStateException
        ? NO_FREE_CONNECTION
        : new Failure(FailureKind.NOT_SENT, cause.toString());
  }

  /** Connects a channel in which {@code responseDecoder} sees each part of a response first. */
  ChannelFuture openUnpooledChannel(InetSocketAddress endpoint, ChannelHandler responseDecoder) {
    return createBootstrap(endpoint)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                addHandlers(channel, endpoint, responseDecoder);
              }
            })
        .connect();
  }

  private Bootstrap createBootstrap(InetSocketAddress endpoint) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        // A failed write then shuts down only the output.
        .option(ChannelOption.AUTO_CLOSE, false)
        .resolver(RandomAddressResolvers.INSTANCE)
        .remoteAddress(endpoint);
  }

  private void addHandlers(
      Channel channel, InetSocketAddress endpoint, ChannelHandler... responseDecoders) {
    SslContext tlsContext = options.tlsContext();
    if (tlsContext != null) {
      SslHandler tls =
          tlsContext.newHandler(channel.alloc(), endpoint.getHostString(), endpoint.getPort());
      tls.setHandshakeTimeoutMillis(
          Math.max(1, Math.min(options.attemptTimeout().toMillis(), MAX_HANDSHAKE_TIMEOUT_MS)));
      channel.pipeline().addLast(tls);
    }
    channel
        .pipeline()
        .addLast(new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS), new HttpClientCodec())
        .addLast(responseDecoders)
        .addLast(new HttpObjectAggregator(MAX_RESPONSE_BYTES), new ConnectionHandler(channel));
  }

  private FixedChannelPool createPool(InetSocketAddress endpoint) {
    var initializer =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            addHandlers(channel, endpoint);
          }
        };
    return new FixedChannelPool(
        createBootstrap(endpoint),
        initializer,
        ChannelHealthChecker.ACTIVE,
        FixedChannelPool.AcquireTimeoutAction.FAIL,
        ACQUIRE_TIMEOUT_MS,
        getPoolSize(),
        MAX_PENDING_ACQUIRES) {
      // Skips closed connections in a loop. The superclass recurses for each, so thousands of them
      // overflow the stack, and the acquisition then never notifies its listener.
      @Override
      protected @Nullable Channel pollChannel() {
        Channel channel;
        do {
          channel = super.pollChannel();
        } while (channel != null && !channel.isOpen());
        return channel;
      }
    };
  }
}
