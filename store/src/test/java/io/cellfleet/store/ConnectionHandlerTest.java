package io.cellfleet.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCounted;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class ConnectionHandlerTest {
  private final List<ReferenceCounted> buffers = new CopyOnWriteArrayList<>();

  @Test
  void releasesBuffersOfRequestInFlightAtShutdown() {
    var latency =
        new FaultSettings(
            60_000, 60_000, FaultSettings.NONE.writeRate(), FaultSettings.NONE.readRate());
    var processor =
        new RequestProcessor(
            LocalStoreConfig.createDefault(),
            new RecordingBackend(),
            new StoreStatistics(),
            new FaultInjector(latency, LatencyDistribution.UNIFORM),
            null);
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.PUT,
            "/cellfleet/key",
            Unpooled.copiedBuffer("request", UTF_8));
    var eventLoops = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
    var channel = new LocalChannel();
    channel.pipeline().addLast(new ConnectionHandler(processor));
    eventLoops.register(channel).syncUninterruptibly();
    eventLoops.submit(() -> channel.pipeline().fireChannelRead(request)).syncUninterruptibly();

    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();

    assertThat(buffers).extracting(ReferenceCounted::refCnt).containsExactly(0, 0);
  }

  private final class RecordingBackend implements Backend {
    @Override
    public Supplier<CompletableFuture<FullHttpResponse>> prepareOperation(
        S3Operation operation, ReceivedRequest request) {
      FullHttpResponse response =
          Responses.createTextResponse(HttpResponseStatus.OK, "text/plain", "response");
      buffers.addAll(List.of(request.body(), response));
      return () -> CompletableFuture.completedFuture(response);
    }

    @Override
    public void close() {}
  }
}
