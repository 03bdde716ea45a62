package io.cellfleet.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.client.Outcome.Response;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends {@code GET /v1/routes}, without retries. It has its own thread and connections, so a table
 * is not queued or parsed among requests. Thread-safe.
 */
final class RouteFetcher implements AutoCloseable {
  static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private final CellClient client;
  private final boolean usesTls;

  RouteFetcher(ClientOptions options) {
    usesTls = options.tlsContext() != null;
    client =
        new CellClient(
            new ClientOptions(
                options.apiToken(),
                1,
                SeedSampler.SAMPLE_COUNT,
                options.attemptTimeout(),
                Duration.ZERO,
                options.hedgeDelay(),
                options.tlsContext()));
  }

  CompletableFuture<Outcome> fetchRoutes(
      InetSocketAddress address, boolean isDiscovered, Map<String, String> headers) {
    return fetchTable(
        new FixedSelector(address, isDiscovered, headers),
        /* previous= */ RouteTable.EMPTY,
        FETCH_TIMEOUT);
  }

  /**
   * Asks a seed for its table, whichever fleet it belongs to. The connection then closes, so that
   * the next one can reach another backend.
   */
  CompletableFuture<Outcome> fetchSeedRoutes(
      InetSocketAddress address, RouteTable previous, Duration timeout) {
    return fetchTable(
        new FixedSelector(
            address, /* isEndpointDiscovered= */ false, Map.of("Connection", "close")),
        previous,
        timeout);
  }

  /** If a proxy answers in a node's place, it may still pass the path under the cells' prefix. */
  private CompletableFuture<Outcome> fetchTable(
      FixedSelector selector, RouteTable previous, Duration timeout) {
    Function<String, CompletableFuture<Outcome>> fetchPath =
        path ->
            client.sendRequest(
                CellRequest.createRoutesRequest(path, previous, timeout), selector, attempt -> {});
    return fetchPath
        .apply(CellRequest.ROUTES_PATH)
        .thenCompose(outcome ->
            !selector.isEndpointDiscovered() && isProxyRefusal(outcome)
                ? fetchPath
                    .apply(CellRequest.FLEET_PATH)
                    .thenApply(fallback -> selectOutcome(outcome, fallback))
                : completedFuture(outcome));
  }

  /** A proxy's default page can have any status, including 200. */
  private boolean isProxyRefusal(Outcome outcome) {
    return outcome instanceof Response response && !hasTable(response) && !response.isFromNode();
  }

  /** A proxy whose backends are down must not be taken for one that passes neither path. */
  private Outcome selectOutcome(Outcome proxyRefusal, Outcome fallback) {
    return proxyRefusal.isRetryable() && !fallback.isRetryable() && !hasTable(fallback)
        ? proxyRefusal
        : fallback;
  }

  private boolean hasTable(Outcome outcome) {
    return RouteTable.tryParse(outcome, usesTls).isPresent();
  }

  RouteTable parseTable(Outcome outcome) {
    return RouteTable.parse(outcome, usesTls);
  }

  @Override
  public void close() {
    client.close();
  }

  private record FixedSelector(
      InetSocketAddress address, boolean isEndpointDiscovered, Map<String, String> headers)
      implements EndpointSelector {
    @Override
    public InetSocketAddress selectEndpoint(int attemptIndex) {
      return address;
    }

    @Override
    public Map<String, String> getHeaders() {
      return headers;
    }
  }
}
