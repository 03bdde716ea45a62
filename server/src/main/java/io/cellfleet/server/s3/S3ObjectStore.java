package io.cellfleet.server.s3;

import com.google.common.base.Throwables;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.ObjectStore.Pool;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.executor.ProcessMemory;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/**
 * An {@link ObjectStore} on S3 or a compatible server.
 *
 * <p>Invariant: each call of {@link #send} transmits its request at most once, and its future
 * completes normally in a later task of the event loop. Only a GET of a body that is not a frame
 * sends a second request; see {@link ResponseDecoder}.
 *
 * <p>The event loop owns each instance and is never blocked by it. The constructor blocks while the
 * AWS SDK resolves the region and the first credentials. Any thread may call {@link #close}.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final Duration CREDENTIALS_REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CREDENTIALS_TIMEOUT = Duration.ofSeconds(60);

  /** Holds a listing or a batch delete's errors for 1,000 keys of the greatest length. */
  static final int MAX_DOCUMENT_BYTES = 4 << 20;

  private record Call(
      StoreRequest request, Pool pool, Duration timeout, CompletableFuture<StoreResponse> result) {}

  private final EventLoop eventLoop;
  private final S3Endpoint endpoint;
  private final RequestEncoder encoder;
  private final ResponseDecoder decoder;
  private final RequestSigner signer;
  private final Connector connector;
  private final BucketLocation location;
  private final ConnectionPool leasePool;
  private final ConnectionPool generalPool;
  private final CredentialsCache credentialsCache;

  /** The store's clock minus this host's. S3 refuses a signature that is 15 minutes off. */
  private long clockOffsetSeconds;

  /**
   * Creates a client with the credentials and region of the AWS SDK's default chains.
   *
   * @param endpoint the URL of an S3-compatible server, or null for {@code AWS_ENDPOINT_URL} or
   *     else AWS
   */
  public S3ObjectStore(EventLoop eventLoop, BucketLocation location, @Nullable URI endpoint) {
    this(eventLoop, location, endpoint, AwsSettings.DEFAULT, SslContextBuilder.forClient());
  }

  /**
   * Like the other public constructor, with {@code settings} and the trusted certificates of {@code
   * tls}.
   */
  public S3ObjectStore(
      EventLoop eventLoop,
      BucketLocation location,
      @Nullable URI endpoint,
      AwsSettings settings,
      SslContextBuilder tls) {
    URI url = S3Endpoint.selectUrl(endpoint, System.getenv());
    this(
        eventLoop,
        location,
        url,
        settings.region() == null ? resolveRegion(url) : Region.of(settings.region()),
        settings::createCredentialsProvider,
        tls);
  }

  S3ObjectStore(
      EventLoop eventLoop,
      BucketLocation location,
      @Nullable URI url,
      Region region,
      Supplier<AwsCredentialsProvider> providerFactory,
      SslContextBuilder sslContextBuilder) {
    this.eventLoop = eventLoop;
    this.location = location;
    endpoint =
        url == null
            ? S3Endpoint.createForAws(location.name(), region)
            : S3Endpoint.createForUrl(location.name(), url);
    encoder = new RequestEncoder(location, endpoint);
    decoder = new ResponseDecoder(location);
    signer = new RequestSigner(endpoint.formatHostHeader(), region.id());
    connector =
        new Connector(
            eventLoop, endpoint, endpoint.tls() ? buildSslContext(sslContextBuilder) : null);
    leasePool = new ConnectionPool(connector);
    generalPool = new ConnectionPool(connector);
    credentialsCache =
        new CredentialsCache(providerFactory, CREDENTIALS_REFRESH_INTERVAL, CREDENTIALS_TIMEOUT);
  }

  public BucketLocation getLocation() {
    return location;
  }

  /** Creates a client for a server that checks no signature. It consults no AWS setting. */
  public static S3ObjectStore createWithDummyCredentials(
      EventLoop eventLoop, BucketLocation location, URI endpoint) {
    return new S3ObjectStore(
        eventLoop,
        location,
        endpoint,
        Region.US_EAST_1,
        () -> StaticCredentialsProvider.create(AwsBasicCredentials.create("unused", "unused")),
        SslContextBuilder.forClient());
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    var call = new Call(request, pool, timeout, new CompletableFuture<>());
    S3Request encoded = encoder.encodeRequest(request);
    startExchange(call, encoded, response -> decoder.decodeResponse(request, encoded, response));
    return call.result();
  }

  private static long getMaxResponseBytes(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get _ -> ProcessMemory.MAX_OBJECT_BYTES;
      case StoreRequest.GetRange range -> Math.max(range.length(), MAX_DOCUMENT_BYTES);
      default -> MAX_DOCUMENT_BYTES;
    };
  }

  private void startExchange(Call call, S3Request encoded, Function<S3Response, Outcome> decode) {
    AwsCredentials credentials = credentialsCache.getCredentials();
    HttpRequest head =
        signer.signRequest(encoded, credentials, Instant.now().plusSeconds(clockOffsetSeconds));
    var exchange =
        new Exchange(
            eventLoop, head, encoded.body(), getMaxResponseBytes(call.request()), call.timeout());
    Promise<S3Response> response = exchange.getResponse();
    response.addListener(
        _ -> eventLoop.execute(() -> finishExchange(call, credentials, response, decode)));
    ConnectionPool connectionPool =
        switch (call.pool()) {
          case LEASE -> leasePool;
          case GENERAL -> generalPool;
        };
    connectionPool.submitExchange(exchange);
  }

  private void finishExchange(
      Call call,
      AwsCredentials credentials,
      Future<S3Response> response,
      Function<S3Response, Outcome> decode) {
    if (response.isSuccess()) {
      if (ResponseDecoder.isCredentialRejection(response.getNow())) {
        credentialsCache.recordRejection(credentials);
      }
      handleOutcome(call, response.getNow(), decode.apply(response.getNow()));
    } else {
      failCall(call, Throwables.getRootCause(response.cause()).toString());
    }
  }

  private void handleOutcome(Call call, S3Response response, Outcome outcome) {
    switch (outcome) {
      case Outcome.Complete(StoreResult result) -> {
        long dateSeconds = response.getDateSeconds();
        if (response.status() == 403 && dateSeconds != 0) {
          clockOffsetSeconds = dateSeconds - Instant.now().getEpochSecond();
        }
        call.result().complete(new StoreResponse(result, dateSeconds));
      }
      case Outcome.Unrecognized(String problem) -> {
        response.connection().disableReuse();
        failCall(
            call, "HTTP %d is not an S3 response to it: %s".formatted(response.status(), problem));
      }
      case Outcome.UnverifiedPut put -> {
        // Hashing a large body would stall the event loop.
        var _ =
            CompletableFuture.supplyAsync(() -> ResponseDecoder.verifyPut(put))
                .thenAcceptAsync(verified -> handleOutcome(call, response, verified), eventLoop);
      }
      case Outcome.UnverifiedGet get ->
          startExchange(
              call,
              encoder.encodeList(new StoreRequest.ListKeys(get.key(), ""), 1),
              listing -> decoder.verifyGet(get, listing));
    }
  }

  private void failCall(Call call, String cause) {
    String reason = "Request to " + endpoint.formatHostHeader() + " failed: " + cause;
    call.result().complete(new StoreResponse(new StoreResult.Indeterminate(reason), 0));
  }

  private static Region resolveRegion(@Nullable URI url) {
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException e) {
      if (url == null) {
        throw new IllegalArgumentException(
            "Cannot determine the bucket's region: set AWS_REGION", e);
      }
      return Region.US_EAST_1; // The default of S3-compatible servers.
    }
  }

  private static SslContext buildSslContext(SslContextBuilder builder) {
    try {
      return builder.endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException("Cannot initialize TLS for the S3 client", e);
    }
  }

  /** Closes all connections. Requests in flight complete as {@link StoreResult.Indeterminate}. */
  @Override
  public void close() {
    credentialsCache.close();
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> {
        leasePool.close();
        generalPool.close();
      });
    }
    connector.close();
  }
}
