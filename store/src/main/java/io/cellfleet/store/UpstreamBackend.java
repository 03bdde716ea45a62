package io.cellfleet.store;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards requests to another S3 server over pooled connections. The {@code Host} header is
 * unchanged, so the upstream verifies the client's own signature. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as inbound events.
final class UpstreamBackend extends AbstractChannelPoolHandler implements Backend {
  /** Bounds both the wait for a response and the idle time of a pooled connection. */
  private static final int READ_TIMEOUT_SECONDS = 20;

  private final String host;
  private final int port;
  private final @Nullable SslContext sslContext;
  private final SimpleChannelPool pool;

  private final boolean closesAfter412;

  /** {@code closesAfter412} is for MinIO, which does so without sending "Connection: close". */
  UpstreamBackend(URI url, EventLoopGroup eventLoops, boolean closesAfter412) throws IOException {
    this.closesAfter412 = closesAfter412;
    boolean tls = "https".equals(url.getScheme());
    int defaultPort = tls ? 443 : 80;
    host = url.getHost();
    port = url.getPort() < 0 ? defaultPort : url.getPort();
    sslContext =
        tls ? SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build() : null;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.AUTO_CLOSE, false)
            .remoteAddress(host, port);
    pool =
        new SimpleChannelPool(bootstrap, this) {
          // The superclass recurses for each closed connection, so thousands overflow the stack.
          @Override
          protected @Nullable Channel pollChannel() {
            Channel channel = super.pollChannel();
            while (channel != null && !channel.isOpen()) {
              channel = super.pollChannel();
            }
            return channel;
          }
        };
  }

  @Override
  public void channelCreated(Channel channel) {
    if (sslContext != null) {
      channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), host, port));
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
            new HttpClientCodec(),
            new HttpObjectAggregator(Integer.MAX_VALUE),
            new ResponseHandler());
  }

  @Override
  public Supplier<CompletableFuture<FullHttpResponse>> prepareOperation(
      S3Operation operation, ReceivedRequest request) {
    return () -> sendRequest(request);
  }

  CompletableFuture<FullHttpResponse> sendRequest(ReceivedRequest request) {
    CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();
    Future<Channel> acquisition = pool.acquire();
    acquisition.addListener(_ -> {
      if (acquisition.isSuccess()) {
        Channel channel = acquisition.getNow();
        channel.eventLoop().execute(() -> forwardRequest(channel, request, response));
      } else {
        response.completeExceptionally(acquisition.cause());
      }
    });
    return response;
  }

  private static void forwardRequest(
      Channel channel, ReceivedRequest request, CompletableFuture<FullHttpResponse> response) {
    if (!channel.isActive()) {
      response.completeExceptionally(createClosedException());
      return;
    }
    channel.pipeline().get(ResponseHandler.class).pendingResponse = response;
    channel.pipeline().get(ReadTimeoutHandler.class).resetReadTimeout();
    FullHttpRequest forwarded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.head().method(),
            request.head().uri(),
            request.body().retainedDuplicate());
    forwarded.headers().set(request.head().headers());
    channel.writeAndFlush(forwarded);
  }

  private static IOException createClosedException() {
    return new IOException("The upstream closed the connection without a response");
  }

  /** The connections close with the event loops. */
  @Override
  public void close() {}

  /** The channel's event loop owns each instance. */
  private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private CompletableFuture<FullHttpResponse> pendingResponse =
        CompletableFuture.failedFuture(createClosedException());

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      if (response.decoderResult().isFailure() || pendingResponse.isDone()) {
        throw new IOException("Invalid upstream response", response.decoderResult().cause());
      }
      if (!HttpUtil.isKeepAlive(response) || (closesAfter412 && response.status().code() == 412)) {
        context.close();
      }
      response.headers().remove(HttpHeaderNames.CONNECTION);
      pendingResponse.complete(response.retain());
      pool.release(context.channel());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      pendingResponse.completeExceptionally(createClosedException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      pendingResponse.completeExceptionally(cause);
      context.close();
    }
  }
}
