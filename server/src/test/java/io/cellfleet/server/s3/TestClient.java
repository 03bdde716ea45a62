package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** An {@link S3ObjectStore} with its own event loop, callable from a test thread. */
final class TestClient implements AutoCloseable {
  static final AwsCredentials CREDENTIALS =
      AwsBasicCredentials.create("test-access", "test-secret");
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  private final S3ObjectStore store;

  TestClient(URI endpoint) {
    this(endpoint, SslContextBuilder.forClient());
  }

  TestClient(URI endpoint, SslContextBuilder sslContextBuilder) {
    this(endpoint, sslContextBuilder, () -> () -> CREDENTIALS);
  }

  TestClient(
      URI endpoint,
      SslContextBuilder sslContextBuilder,
      Supplier<AwsCredentialsProvider> providerFactory) {
    store =
        new S3ObjectStore(
            eventLoops.next(),
            BucketLocation.parse("s3://cellfleet/test fleet"),
            endpoint,
            Region.US_EAST_1,
            providerFactory,
            sslContextBuilder);
  }

  /** Also checks that the response arrives on the event loop, in a later task. */
  CompletableFuture<StoreResponse> startRequest(
      StoreRequest request, ObjectStore.Pool pool, Duration timeout) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            _ -> {
              CompletableFuture<StoreResponse> response = store.send(request, pool, timeout);
              assertThat(response).isNotDone();
              return response.whenComplete(
                  (_, _) -> assertThat(eventLoops.next().inEventLoop()).isTrue());
            },
            eventLoops);
  }

  List<StoreResponse> sendConcurrently(List<StoreRequest> requests) {
    List<CompletableFuture<StoreResponse>> responses =
        requests.stream()
            .map(request -> startRequest(request, ObjectStore.Pool.GENERAL, TIMEOUT))
            .toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }

  StoreResult sendRequest(StoreRequest request) {
    return sendConcurrently(List.of(request)).getFirst().result();
  }

  void closeStore() {
    store.close();
  }

  @Override
  public void close() {
    closeStore();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
