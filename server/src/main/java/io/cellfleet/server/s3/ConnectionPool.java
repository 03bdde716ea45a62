package io.cellfleet.server.s3;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A bounded pool of keep-alive channels with a bounded queue. An exchange is sent at most once.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing is observed through closeFuture().
final class ConnectionPool {
  static final int MAX_CONNECTIONS = 512;
  private static final int MAX_QUEUED_EXCHANGES = 4096;

  /** Below the idle timeouts of S3 servers, so that a request does not race with their close. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(4).toNanos();

  private final Connector connector;
  private final Set<Channel> channels = new HashSet<>();
  private final SequencedMap<Channel, Long> idleSinceNanos = new LinkedHashMap<>();
  private final SequencedMap<Promise<S3Response>, Exchange> queuedExchanges = new LinkedHashMap<>();
  private boolean closed;

  ConnectionPool(Connector connector) {
    this.connector = connector;
  }

  void submitExchange(Exchange exchange) {
    Promise<S3Response> response = exchange.getResponse();
    if (closed) {
      response.tryFailure(new IOException("The S3 client is closed"));
    } else if (hasCapacity()) {
      startExchange(exchange);
    } else if (queuedExchanges.size() < MAX_QUEUED_EXCHANGES) {
      queuedExchanges.put(response, exchange);
      response.addListener(_ -> queuedExchanges.remove(response));
    } else {
      response.tryFailure(
          new IOException(MAX_QUEUED_EXCHANGES + " requests are waiting for a connection"));
    }
  }

  private boolean hasCapacity() {
    return !idleSinceNanos.isEmpty() || channels.size() < MAX_CONNECTIONS;
  }

  private void startExchange(Exchange exchange) {
    Channel channel = acquireChannel(exchange);
    exchange
        .getResponse()
        .addListener(response -> {
          // A channel whose socket could not be created was never registered.
          if (!response.isSuccess() && channel.isRegistered()) {
            channel.close();
          }
        });
  }

  /** Starts {@code exchange} on an idle channel or a new one, and returns that channel. */
  private Channel acquireChannel(Exchange exchange) {
    closeExpiredChannels();
    while (!idleSinceNanos.isEmpty()) {
      // The most recently used channel has the largest congestion window.
      Channel channel = idleSinceNanos.pollLastEntry().getKey();
      Connection connection = channel.pipeline().get(Connection.class);
      if (connection.isReusable()) {
        connection.startExchange(channel, exchange);
        return channel;
      }
      channel.close();
    }
    return openChannel(exchange);
  }

  private Channel openChannel(Exchange exchange) {
    Connection connection = new Connection(this::releaseChannel);
    ChannelFuture connect = connector.openChannel(connection);
    Channel channel = connect.channel();
    if (connect.cause() != null) {
      // If no socket could be created, Netty would call a listener outside of the event loop.
      exchange.getResponse().tryFailure(connect.cause());
      return channel;
    }
    channels.add(channel);
    connect.addListener(_ -> {
      if (connect.isSuccess()) {
        channel.closeFuture().addListener(_ -> removeChannel(channel));
        connection.startExchange(channel, exchange);
      } else {
        removeChannel(channel);
        exchange.getResponse().tryFailure(connect.cause());
      }
    });
    return channel;
  }

  private void closeExpiredChannels() {
    long nowNanos = System.nanoTime();
    while (!idleSinceNanos.isEmpty()
        && nowNanos - idleSinceNanos.firstEntry().getValue() > MAX_IDLE_NANOS) {
      idleSinceNanos.pollFirstEntry().getKey().close();
    }
  }

  private void releaseChannel(Channel channel) {
    idleSinceNanos.put(channel, System.nanoTime());
    startQueuedExchanges();
  }

  private void removeChannel(Channel channel) {
    channels.remove(channel);
    idleSinceNanos.remove(channel);
    startQueuedExchanges();
  }

  private void startQueuedExchanges() {
    while (!queuedExchanges.isEmpty() && hasCapacity()) {
      startExchange(queuedExchanges.pollFirstEntry().getValue());
    }
  }

  /** Fails all queued, running and later exchanges. */
  void close() {
    closed = true;
    List.copyOf(queuedExchanges.values()).forEach(this::submitExchange);
    List.copyOf(channels).forEach(Channel::close);
  }
}
