package io.cellfleet.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.client.FleetDirectory.Routes;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Decides which fleet a client belongs to after a node has refused its fleet id.
 *
 * <p>Invariant: the pinned id is replaced only once no seed and no known node has it with a live
 * lease, and only by the id of a seed that has the pinned fleet's bucket. One verification runs at
 * a time.
 */
final class FleetIdVerifier {
  /** A seed may have several backends. Each refusal closes its connection, so they are sampled. */
  private static final int SEED_PROBE_COUNT = 16;

  private static final System.Logger LOG = System.getLogger(FleetIdVerifier.class.getName());

  private record Source(Endpoint endpoint, RouteTable table) {}

  private final RouteFetcher fetcher;
  private final List<Endpoint> seeds;
  private volatile List<String> loggedForeignIds = List.of();

  FleetIdVerifier(RouteFetcher fetcher, List<Endpoint> seeds) {
    this.fetcher = fetcher;
    this.seeds = seeds;
  }

  /** Returns a table of the fleet of {@code routes} or of its successor, if there is one. */
  CompletableFuture<Optional<RouteTable>> findOwnTable(Routes routes) {
    return fetchTables(
            seeds,
            seed ->
                fetcher.fetchSeedRoutes(seed.address, routes.table(), RouteFetcher.FETCH_TIMEOUT))
        .thenCompose(seedSources ->
            orElseFetch(
                completedFuture(findPinnedTable(seedSources, routes)),
                () ->
                    orElseFetch(
                        probeEndpoints(
                            routes.endpoints().values(), /* isDiscovered= */ true, routes),
                        () -> followSuccessor(seedSources, routes))));
  }

  private CompletableFuture<Optional<RouteTable>> followSuccessor(
      List<Source> seedSources, Routes routes) {
    List<RouteTable> tables = seedSources.stream().map(Source::table).toList();
    Optional<RouteTable> successor =
        tables.stream()
            .filter(table -> table.isSuccessor() && table.hasLiveLease())
            .min(Comparator.comparing(RouteTable::fleetId));
    if (successor.isEmpty()) {
      logForeignIds(tables, routes);
      return completedFuture(Optional.empty());
    }
    // The probes of a round are concurrent, because each can wait for a silent backend.
    List<Endpoint> endpoints =
        seedSources.stream()
            .flatMap(
                source -> Collections.nCopies(SeedSampler.SAMPLE_COUNT, source.endpoint()).stream())
            .toList();
    CompletableFuture<Optional<RouteTable>> pinned = completedFuture(Optional.empty());
    for (int index = 0; index < SEED_PROBE_COUNT; index += SeedSampler.SAMPLE_COUNT) {
      pinned =
          orElseFetch(pinned, () -> probeEndpoints(endpoints, /* isDiscovered= */ false, routes));
    }
    return orElseFetch(
        pinned,
        () -> {
          LOG.log(
              System.Logger.Level.INFO,
              "No node has fleetId={0} any more; using fleetId={1} of the seeds",
              routes.table().fleetId(),
              successor.get().fleetId());
          return completedFuture(successor);
        });
  }

  private void logForeignIds(List<RouteTable> tables, Routes routes) {
    List<String> ids =
        tables.stream()
            .filter(RouteTable::hasLiveLease)
            .map(RouteTable::fleetId)
            .distinct()
            .toList();
    if (!ids.isEmpty() && !ids.equals(loggedForeignIds)) {
      loggedForeignIds = ids;
      LOG.log(
          System.Logger.Level.WARNING,
          "The seeds have fleetIds={0}, and do not confirm that they have the bucket of fleetId={1}."
              + " Create a new client to use their fleet",
          ids,
          routes.table().fleetId());
    }
  }

  private CompletableFuture<Optional<RouteTable>> probeEndpoints(
      Collection<Endpoint> endpoints, boolean isDiscovered, Routes routes) {
    return fetchTables(
            endpoints,
            endpoint -> fetcher.fetchRoutes(endpoint.address, isDiscovered, routes.headers()))
        .thenApply(sources -> findPinnedTable(sources, routes));
  }

  private static Optional<RouteTable> findPinnedTable(List<Source> sources, Routes routes) {
    return sources.stream()
        .map(Source::table)
        .filter(table -> table.hasLiveLease() && table.fleetId().equals(routes.table().fleetId()))
        .findFirst();
  }

  /** Returns those {@code endpoints} that have a table. */
  private CompletableFuture<List<Source>> fetchTables(
      Collection<Endpoint> endpoints, Function<Endpoint, CompletableFuture<Outcome>> fetch) {
    List<CompletableFuture<Source>> sources =
        endpoints.stream()
            .map(endpoint ->
                fetch
                    .apply(endpoint)
                    .thenApply(outcome -> new Source(endpoint, fetcher.parseTable(outcome))))
            .toList();
    return CompletableFuture.allOf(sources.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored ->
            sources.stream()
                .map(CompletableFuture::join)
                .filter(source -> !source.table().isEmpty())
                .toList());
  }

  private static CompletableFuture<Optional<RouteTable>> orElseFetch(
      CompletableFuture<Optional<RouteTable>> first,
      Supplier<CompletableFuture<Optional<RouteTable>>> fallback) {
    return first.thenCompose(table -> table.isPresent() ? completedFuture(table) : fallback.get());
  }
}
