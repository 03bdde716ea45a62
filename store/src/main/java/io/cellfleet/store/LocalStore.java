package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.MoreExecutors;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A running S3-compatible server with one bucket and path-style addressing. Thread-safe. */
public final class LocalStore implements Closeable {
  private static final int MAX_EVENT_LOOP_COUNT = 16;

  /** Concurrent syncs share one commit of the file system's journal. */
  private static final int DISK_THREAD_COUNT = 64;

  private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
  private static final int MAX_READ_BYTES = 64 * 1024;

  private final EventLoopGroup eventLoops;
  private final Backend backend;
  private final InetSocketAddress address;

  private LocalStore(EventLoopGroup eventLoops, Backend backend, InetSocketAddress address) {
    this.eventLoops = eventLoops;
    this.backend = backend;
    this.address = address;
  }

  /** Returns once the store accepts connections. */
  public static LocalStore start(LocalStoreConfig config) throws IOException {
    return start(config, null);
  }

  /**
   * Starts one of {@code partitions}, or the whole store if that is null. They may start in any
   * order.
   */
  public static LocalStore start(LocalStoreConfig config, @Nullable Partitions partitions)
      throws IOException {
    checkArgument(
        partitions == null || config.upstream() == null,
        "A store has either partitions or an upstream, not both");
    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("store"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    try {
      StoreStatistics statistics = new StoreStatistics();
      var faultInjector = new FaultInjector(config.faults(), config.latencyDistribution());
      PartitionRouter router = null;
      if (partitions != null) {
        router = new PartitionRouter(config.bucket(), new PartitionClient(partitions, eventLoops));
        if (partitions.index() > 0) {
          new ThrottleSynchronizer(router.client(), faultInjector, eventLoops.next())
              .scheduleExchange();
        }
      }
      Backend backend = openBackend(config, eventLoops, statistics);
      ChannelFuture bind =
          bindListener(
              config.listenAddress(),
              eventLoops,
              new RequestProcessor(config, backend, statistics, faultInjector, router));
      if (!bind.awaitUninterruptibly().isSuccess()) {
        backend.close();
        throw new IOException(
            "Cannot listen on "
                + config.listenAddress().getHostString()
                + ":"
                + config.listenAddress().getPort(),
            bind.cause());
      }
      int port = ((InetSocketAddress) bind.channel().localAddress()).getPort();
      return new LocalStore(
          eventLoops, backend, new InetSocketAddress(config.listenAddress().getAddress(), port));
    } catch (IOException | RuntimeException e) {
      stopEventLoops(eventLoops);
      throw e;
    }
  }

  private static Backend openBackend(
      LocalStoreConfig config, EventLoopGroup eventLoops, StoreStatistics statistics)
      throws IOException {
    if (config.upstream() != null) {
      return new UpstreamBackend(config.upstream(), eventLoops, /* closesAfter412= */ true);
    }
    if (config.dataDirectory() == null) {
      return new BucketBackend(
          config.bucket(),
          new Bucket(new MemoryStorage(), statistics),
          MoreExecutors.newDirectExecutorService());
    }
    return new BucketBackend(
        config.bucket(),
        new Bucket(new DiskStorage(config.dataDirectory().resolve(config.bucket())), statistics),
        Executors.newFixedThreadPool(
            DISK_THREAD_COUNT, Thread.ofPlatform().name("store-disk-", 0).factory()));
  }

  private static ChannelFuture bindListener(
      InetSocketAddress address, EventLoopGroup eventLoops, RequestProcessor processor) {
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxChunkSize(MAX_READ_BYTES);
    return new ServerBootstrap()
        .group(eventLoops)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        // By default, epoll accepts one connection per event loop iteration.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(64))
        .childOption(ChannelOption.ALLOCATOR, RequestBody.ALLOCATOR)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(decoderConfig),
                        new HttpServerKeepAliveHandler(),
                        new HttpServerExpectContinueHandler(),
                        new ConnectionHandler(processor));
              }
            })
        .bind(address);
  }

  /** Returns {@code http://host:port} with the bound port. */
  public URI getEndpoint() {
    return URI.create(
        "http://" + InetAddresses.toUriString(address.getAddress()) + ":" + address.getPort());
  }

  /** Closes all connections. A request in progress may or may not take effect. */
  @Override
  public void close() throws IOException {
    stopEventLoops(eventLoops);
    backend.close();
  }

  private static void stopEventLoops(EventLoopGroup eventLoops) {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
