package io.cellfleet.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class RequestProcessorTest {
  @Test
  void countsLateResponseWhenBackendExceedsLatency() {
    StoreStatistics statistics = new StoreStatistics();
    RequestProcessor processor =
        new RequestProcessor(
            LocalStoreConfig.createDefault(),
            new SlowFailingBackend(),
            statistics,
            new FaultInjector(FaultSettings.NONE, LatencyDistribution.UNIFORM),
            null);
    HttpRequest head =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/cellfleet/key");

    RequestProcessor.Reply reply =
        processor
            .processRequest(
                new RequestBody(0).buildRequest(head), new EmbeddedChannel().eventLoop())
            .join();

    assertThat(reply.response().status()).isEqualTo(HttpResponseStatus.INTERNAL_SERVER_ERROR);
    assertThat(statistics.createSnapshot()).containsEntry("lateResponseCount", 1L);
  }

  private static final class SlowFailingBackend implements Backend {
    @Override
    public Supplier<CompletableFuture<FullHttpResponse>> prepareOperation(
        S3Operation operation, ReceivedRequest request) {
      return () -> new CompletableFuture<FullHttpResponse>().orTimeout(50, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {}
  }
}
