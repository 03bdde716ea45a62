package io.cellfleet.client;

import io.cellfleet.api.Cell;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Calls the cells of one fleet. Thread-safe; an application needs one instance.
 *
 * <pre>{@code
 * try (FleetClient client = FleetClient.builder("http://localhost:8080").build()) {
 *   Line line = client.getCell(Cart.class, "alice")
 *       .callMethod(Cart::addItem, new Addition("tea", 2)).value();
 * }
 * }</pre>
 *
 * <p>Invariant: application code never runs on an I/O thread. Each future completes on a thread of
 * its own, so its callbacks may block.
 */
public final class FleetClient implements AutoCloseable {
  private static final String CLOSED_REASON = "the client is closed";

  private final CellClient transport;
  private final OwnerRouter router;
  private volatile boolean closed;

  private FleetClient(CellClient transport, OwnerRouter router) {
    this.transport = transport;
    this.router = router;
  }

  /** Returns a builder for the fleet behind {@code seedUrls}, which are nodes or load balancers. */
  public static Builder builder(String... seedUrls) {
    List<BaseUrl> seeds = Stream.of(seedUrls).map(BaseUrl::parse).toList();
    if (seeds.stream().map(BaseUrl::usesTls).distinct().count() != 1) {
      throw new IllegalArgumentException(
          "seedUrls is %s, expected at least one URL and a single scheme"
              .formatted(List.of(seedUrls)));
    }
    return new Builder(seeds);
  }

  /** Returns a reference to a cell, without sending a request. */
  public CellReference getCell(String type, String id) {
    return new CellReference(this, type, id, /* precondition= */ Map.of());
  }

  /** Returns a reference to a cell of a class with {@link Cell}, without sending a request. */
  public <C> TypedCellReference<C> getCell(Class<C> cellClass, String id) {
    Cell annotation = cellClass.getAnnotation(Cell.class);
    if (annotation == null) {
      throw new IllegalArgumentException(
          "cellClass=%s has no @Cell annotation".formatted(cellClass.getName()));
    }
    return new TypedCellReference<>(getCell(annotation.value(), id), /* idempotencyKey= */ null);
  }

  /** Closes all connections. Commands in flight fail with {@link OutcomeUnknownException}. */
  @Override
  public void close() {
    closed = true;
    transport.close();
    router.close();
  }

  <T> Reply<T> sendRequest(CellReference cell, CellRequest request, Class<T> resultType) {
    var decoder = new ReplyDecoder<>(request, resultType, router::isNodeAddress);
    CompletableFuture<Outcome> call = startCall(cell, request, resultType, decoder);
    try {
      return decoder.decodeReply(call.get());
    } catch (InterruptedException e) {
      call.cancel(false);
      Thread.currentThread().interrupt();
      throw decoder.createCancellationException("the thread was interrupted");
    } catch (CancellationException | ExecutionException e) {
      throw decoder.createCancellationException(describeFailure(e));
    }
  }

  <T> CompletableFuture<Reply<T>> sendRequestAsync(
      CellReference cell, CellRequest request, Class<T> resultType) {
    var decoder = new ReplyDecoder<>(request, resultType, router::isNodeAddress);
    CompletableFuture<Outcome> call = startCall(cell, request, resultType, decoder);
    CompletableFuture<Reply<T>> reply =
        call.handleAsync(
            (outcome, failure) -> {
              if (failure != null) {
                throw decoder.createCancellationException(describeFailure(failure));
              }
              return decoder.decodeReply(outcome);
            },
            CallbackThreads.EXECUTOR);
    // The caller's cancel() or orTimeout() stops the retries.
    var unused = reply.whenComplete((value, failure) -> call.cancel(false));
    return reply;
  }

  private CompletableFuture<Outcome> startCall(
      CellReference cell, CellRequest request, Class<?> resultType, ReplyDecoder<?> decoder) {
    checkOpen(request);
    return transport.sendRequest(
        request.copyWithHeaders(ResultMembers.selectHeaders(resultType)),
        cell.createSelector(router),
        decoder::recordAttempt);
  }

  <T> CellSubscription<T> subscribe(CellRequest query, Class<T> resultType) {
    checkOpen(query);
    CellRequest request = query.copyWithHeaders(ResultMembers.selectHeaders(resultType));
    return new CellSubscription<>(
        request,
        resultType,
        listener -> transport.subscribe(request, router.createEntrySelector(), listener));
  }

  private void checkOpen(CellRequest request) {
    if (closed) {
      throw new IllegalStateException(
          "Cannot send %s: %s".formatted(request.target, CLOSED_REASON));
    }
  }

  private String describeFailure(Throwable failure) {
    return closed ? CLOSED_REASON : failure.toString();
  }

  /** The settings of a {@link FleetClient}. Not thread-safe. */
  public static final class Builder {
    private final List<BaseUrl> seeds;
    private String apiToken = "";
    private @Nullable Path trustedCertificates;
    private boolean routeToOwner = true;
    private Duration attemptTimeout = Duration.ofSeconds(12);
    private Duration retryTimeout = Duration.ofSeconds(30);
    private Duration hedgeDelay = ClientOptions.DEFAULT_HEDGE_DELAY;
    private int threadCount = 2;
    private int maxConnectionsPerEndpoint = 1_024;
    private InstantSource wallClock = InstantSource.system();

    private Builder(List<BaseUrl> seeds) {
      this.seeds = seeds;
    }

    /** Sets the fleet's {@code CELLFLEET_API_TOKEN}. Default: none. */
    public Builder apiToken(String apiToken) {
      this.apiToken = apiToken.strip();
      return this;
    }

    /** Trusts the certificate authorities in a PEM file instead of the JVM's. */
    public Builder trustedCertificates(Path pemFile) {
      trustedCertificates = pemFile;
      return this;
    }

    /** With false, connects only to the seed URLs. Default: true. */
    public Builder routeToOwner(boolean routeToOwner) {
      this.routeToOwner = routeToOwner;
      return this;
    }

    /** Sets how long one attempt waits for its response. Default: 12 s. */
    public Builder attemptTimeout(Duration attemptTimeout) {
      this.attemptTimeout = attemptTimeout;
      return this;
    }

    /**
     * Sets how long after a call a retry may start, at most 90 s. A command with the caller's
     * idempotency key retries for at most 30 s. Default: 30 s.
     */
    public Builder retryTimeout(Duration retryTimeout) {
      this.retryTimeout = retryTimeout;
      return this;
    }

    /**
     * Sets how long an attempt may be unanswered before another node gets one too. Default: 200 ms.
     */
    public Builder hedgeDelay(Duration hedgeDelay) {
      this.hedgeDelay = hedgeDelay;
      return this;
    }

    /** Sets the number of I/O threads for requests. Default: 2. */
    public Builder threadCount(int threadCount) {
      this.threadCount = threadCount;
      return this;
    }

    /** Sets the limit of concurrent attempts on one address. Default: 1,024. */
    public Builder maxConnectionsPerEndpoint(int maxConnectionsPerEndpoint) {
      this.maxConnectionsPerEndpoint = maxConnectionsPerEndpoint;
      return this;
    }

    Builder wallClock(InstantSource wallClock) {
      this.wallClock = wallClock;
      return this;
    }

    /** Creates the client, which connects on its first request. */
    public FleetClient build() {
      var options =
          new ClientOptions(
              apiToken,
              threadCount,
              maxConnectionsPerEndpoint,
              attemptTimeout,
              retryTimeout,
              hedgeDelay,
              createTlsContext());
      return new FleetClient(
          new CellClient(options, wallClock, new RetryBudget(System::nanoTime)),
          new OwnerRouter(options, seeds.stream().map(BaseUrl::address).toList(), routeToOwner));
    }

    private @Nullable SslContext createTlsContext() {
      if (!seeds.get(0).usesTls()) {
        if (trustedCertificates != null) {
          throw new IllegalArgumentException("trustedCertificates requires https seed URLs");
        }
        return null;
      }
      try {
        SslContextBuilder builder =
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .endpointIdentificationAlgorithm("HTTPS");
        if (trustedCertificates != null) {
          builder.trustManager(trustedCertificates.toFile());
        }
        return builder.build();
      } catch (SSLException e) {
        throw new IllegalArgumentException(
            "Cannot configure TLS with trustedCertificates=" + trustedCertificates, e);
      }
    }
  }
}
