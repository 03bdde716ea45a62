package io.cellfleet.client;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends {@code GET /v1/routes}, without retries. It has its own thread and connections, so a table
 * is not queued or parsed among requests. Thread-safe.
 */
final class RouteFetcher implements AutoCloseable {
  static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private static final CellRequest REQUEST = CellRequest.createRoutesRequest("", FETCH_TIMEOUT);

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
    return client.sendRequest(REQUEST, new FixedSelector(address, isDiscovered, headers), _ -> {});
  }

  /**
   * Asks a seed for its table, whichever fleet it belongs to. The connection then closes, so that
   * the next one can reach another backend.
   */
  CompletableFuture<Outcome> fetchSeedRoutes(
      InetSocketAddress address, String previousFleetId, Duration timeout) {
    return client.sendRequest(
        CellRequest.createRoutesRequest(previousFleetId, timeout),
        new FixedSelector(
            address, /* isEndpointDiscovered= */ false, Map.of("Connection", "close")),
        _ -> {});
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
