package io.cellfleet.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Fetches a new client's first table on several connections to its seeds. If they lead to different
 * fleets, nothing tells which one is meant, so the client uses none. An id that only nodes without
 * a live lease have is ignored once a live node has confirmed that it is its predecessor. Such a
 * node's date is frozen, and a call never extends its deadline, so the client waits for a live one.
 * Thread-safe.
 */
final class SeedSampler {
  static final int SAMPLE_COUNT = 8;

  /** After the first table, so that a silent seed or backend delays the first request little. */
  private static final Duration MIN_REMAINING_SAMPLES_TIMEOUT = Duration.ofMillis(500);

  sealed interface Result {
    /** {@code table} is empty if a proxy hides the routes. */
    record Answered(RouteTable table) implements Result {}

    /** {@code failure} is a response if nodes have refused the client's token or origin. */
    record Failed(Outcome failure) implements Result {}
  }

  private record Sample(Endpoint seed, Outcome outcome, RouteTable table) {}

  private final RouteFetcher fetcher;
  private final List<Endpoint> seeds;
  private final Duration attemptTimeout;
  private final Duration remainingSamplesTimeout;

  /** {@code options.hedgeDelay} extends the wait for the remaining samples in a slow network. */
  SeedSampler(RouteFetcher fetcher, List<Endpoint> seeds, ClientOptions options) {
    this.fetcher = fetcher;
    this.seeds = seeds;
    attemptTimeout = options.attemptTimeout();
    remainingSamplesTimeout =
        Collections.max(List.of(MIN_REMAINING_SAMPLES_TIMEOUT, options.hedgeDelay()));
  }

  CompletableFuture<Result> sampleSeeds(BiConsumer<Endpoint, Outcome> listener) {
    List<Endpoint> shuffled = new ArrayList<>(seeds);
    Collections.shuffle(shuffled);
    List<Sample> samples = new CopyOnWriteArrayList<>();
    var finished = new CompletableFuture<Boolean>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      Endpoint seed = shuffled.get(index % shuffled.size());
      var unused =
          fetcher
              .fetchSeedRoutes(seed.address, /* previous= */ RouteTable.EMPTY, attemptTimeout)
              .exceptionally(error -> new Failure(FailureKind.NOT_SENT, error.toString()))
              .thenAccept(outcome -> {
                listener.accept(seed, outcome);
                RouteTable table = fetcher.parseTable(outcome);
                samples.add(new Sample(seed, outcome, table));
                if (samples.size() == SAMPLE_COUNT) {
                  finished.complete(true);
                } else if (!table.isEmpty()) {
                  // A table without a live lease is of no use alone, so slower seeds get more time.
                  Duration timeout =
                      table.hasLiveLease()
                          ? remainingSamplesTimeout
                          : remainingSamplesTimeout.plus(RouteFetcher.FETCH_TIMEOUT);
                  var unusedTimeout =
                      finished.completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
                }
              });
    }
    return finished.thenCompose(ignored -> evaluateSamples(List.copyOf(samples)));
  }

  private CompletableFuture<Result> evaluateSamples(List<Sample> samples) {
    List<String> ids =
        samples.stream()
            .map(sample -> sample.table().fleetId())
            .filter(id -> !id.isEmpty())
            .distinct()
            .toList();
    return ids.size() > 1 ? resolveConflict(samples, ids) : completedFuture(selectTable(samples));
  }

  private CompletableFuture<Result> resolveConflict(List<Sample> samples, List<String> ids) {
    Result conflict =
        new Result.Failed(
            new Failure(
                FailureKind.NOT_SENT,
                "the seeds lead to fleetIds=%s, expected one".formatted(ids)));
    List<Sample> liveSamples =
        samples.stream()
            .filter(sample -> sample.table().hasLiveLease() && !sample.table().fleetId().isEmpty())
            .toList();
    if (liveSamples.stream().map(sample -> sample.table().fleetId()).distinct().count() != 1) {
      return completedFuture(conflict);
    }
    Sample live = liveSamples.get(0);
    return samples.stream()
        .map(Sample::table)
        .filter(
            table -> !table.fleetId().isEmpty() && !table.fleetId().equals(live.table().fleetId()))
        .distinct()
        .map(table -> confirmSuccession(live, table))
        .reduce(
            completedFuture(true), (left, right) -> left.thenCombine(right, Boolean::logicalAnd))
        .thenApply(isConfirmed -> isConfirmed ? new Result.Answered(live.table()) : conflict);
  }

  private CompletableFuture<Boolean> confirmSuccession(Sample successor, RouteTable previous) {
    return fetcher
        .fetchSeedRoutes(successor.seed().address, previous, RouteFetcher.FETCH_TIMEOUT)
        .thenApply(fetcher::parseTable)
        .thenApply(
            table -> table.isSuccessor() && table.fleetId().equals(successor.table().fleetId()))
        .exceptionally(error -> false);
  }

  private static Result selectTable(List<Sample> samples) {
    if (samples.stream().allMatch(sample -> sample.table().isEmpty())) {
      // A request would get this refusal too, but through a proxy its outcome would be unknown.
      Optional<Outcome> refusal =
          samples.stream().map(Sample::outcome).filter(SeedSampler::isAccessRefusal).findFirst();
      if (refusal.isPresent()) {
        return new Result.Failed(refusal.get());
      }
    }
    // Any other final refusal comes from a proxy that hides the routes.
    List<RouteTable> tables =
        samples.stream()
            .filter(sample -> !sample.outcome().isRetryable())
            .map(Sample::table)
            .toList();
    if (tables.isEmpty()) {
      return new Result.Failed(describeFailure(samples.get(0)));
    }
    if (!tables.stream().allMatch(RouteTable::hasLiveLease)
        && tables.stream().noneMatch(table -> table.hasLiveLease() && !table.isEmpty())) {
      return new Result.Failed(
          new Failure(
              FailureKind.NOT_SENT,
              "GET /v1/routes: hasLiveLease=false at every node that answered, as in a store outage"));
    }
    return new Result.Answered(
        Collections.max(
            tables,
            Comparator.comparing(RouteTable::fleetId)
                .thenComparing(RouteTable::hasLiveLease)
                .thenComparingLong(RouteTable::dateSeconds)));
  }

  private static boolean isAccessRefusal(Outcome outcome) {
    return outcome instanceof Response response
        && (response.status() == 401 || response.status() == 403)
        && response.isFromNode();
  }

  private static Failure describeFailure(Sample sample) {
    String prefix =
        "GET /v1/routes at %s: ".formatted(NetUtil.toSocketAddressString(sample.seed().address));
    if (sample.outcome() instanceof Failure failure) {
      FailureKind kind = failure.kind();
      return new Failure(
          kind == FailureKind.CERTIFICATE_REJECTED ? kind : FailureKind.NOT_SENT,
          prefix + failure.detail());
    }
    return new Failure(
        FailureKind.NOT_SENT, prefix + "status=" + ((Response) sample.outcome()).status());
  }
}
