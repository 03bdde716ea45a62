package io.cellfleet.server.s3;

import io.cellfleet.server.eventloop.HostResolver;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** Opens HTTP/1.1 channels to one endpoint on one event loop, without blocking that loop. */
final class Connector implements AutoCloseable {
  private static final int MIN_READ_BYTES = 16 * 1024;
  private static final int MAX_READ_BYTES = 256 * 1024;

  private final S3Endpoint endpoint;
  private final @Nullable SslContext sslContext;
  private final BackgroundResolverGroup resolverGroup =
      new BackgroundResolverGroup(new HostResolver()::resolveHost);
  private final Bootstrap bootstrap;

  Connector(EventLoop eventLoop, S3Endpoint endpoint, @Nullable SslContext sslContext) {
    this.endpoint = endpoint;
    this.sslContext = sslContext;
    boolean epoll =
        Epoll.isAvailable()
            && eventLoop instanceof IoEventLoop ioLoop
            && ioLoop.isIoType(EpollIoHandler.class);
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .resolver(resolverGroup)
            // A server may refuse an upload early; its response must be read after a write fails.
            .option(ChannelOption.AUTO_CLOSE, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
  }

  ChannelFuture openChannel(ChannelHandler responseHandler) {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (sslContext != null) {
              channel
                  .pipeline()
                  .addLast(
                      sslContext.newHandler(channel.alloc(), endpoint.host(), endpoint.port()));
            }
            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_READ_BYTES);
            channel.pipeline().addLast(new HttpClientCodec(config, false, false), responseHandler);
          }
        };
    return bootstrap.clone().handler(initializer).connect(endpoint.host(), endpoint.port());
  }

  @Override
  public void close() {
    resolverGroup.close();
  }
}
