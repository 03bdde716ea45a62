package io.cellfleet.core.storage.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BucketTest {
  private static final String KEY = "leases/a";

  @Property(seed = "1", tries = 300)
  void reportsExactlyTheWinningWriteDespiteLostResponsesAndDelayedAttempts(@ForAll long seed) {
    var environment = new TestEnvironment(seed);
    environment.store.failureRate = 0.5;
    Bucket bucket = environment.createBucket();
    String etag = null;

    for (long round = 0; round < 5; round++) {
      String expectedEtag = etag;
      List<Lease> values =
          LongStream.rangeClosed(3 * round + 1, 3 * round + 3)
              .mapToObj(writeId -> Lease.newBuilder().setWriteId(writeId).build())
              .toList();
      List<CasResult<Lease>> results =
          environment.loop.awaitResult(
              Futures.mapAll(
                  values,
                  value ->
                      bucket.compareAndSet(
                          KEY, expectedEtag, value, Lease.parser(), Priority.OWNERSHIP)));
      environment.loop.runFor(Duration.ofSeconds(environment.random.nextInt(7)));

      Versioned<Lease> stored =
          environment.loop.awaitResult(bucket.read(KEY, Lease.parser(), Priority.OWNERSHIP));
      assertThat(values).contains(stored.value());
      assertThat(results)
          .zipSatisfy(
              values,
              (result, value) ->
                  assertThat(result)
                      .isEqualTo(
                          value.equals(stored.value())
                              ? new CasResult.Applied<>(stored)
                              : new CasResult.Conflict<>(stored)));
      etag = stored.etag();
    }
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void resumesListingAtTokenAndOmitsDirectoryMarkers() {
    var environment = new TestEnvironment(1);
    Iterator<StoreResult> results =
        List.<StoreResult>of(
                new StoreResult.Listed(List.of("a/"), "first"),
                new StoreResult.Listed(List.of(), "second"),
                new StoreResult.Indeterminate("timeout"),
                new StoreResult.Listed(List.of("a/b/", "a/key"), ""))
            .iterator();
    List<String> tokens = new ArrayList<>();
    environment.store.handler =
        request -> {
          tokens.add(((StoreRequest.ListKeys) request).continuationToken());
          return results.next();
        };

    assertThat(
            environment.loop.awaitResult(
                environment.createBucket().listKeys("a/", "", Priority.SWEEP)))
        .containsExactly("a/key");
    assertThat(tokens).containsExactly("", "first", "second", "second");
  }

  @Test
  void findsNoObjectUnderDirectoryMarker() {
    var environment = new TestEnvironment(1);
    environment.store.putObject("leases/", ByteString.EMPTY);

    assertThat(
            environment.loop.awaitResult(
                environment.createBucket().containsPrefix("leases/", Priority.OWNERSHIP)))
        .isFalse();
  }

  @Test
  void limitsRateOnlyWhenSeveralKeysAreThrottled() {
    var environment = new TestEnvironment(1);
    Bucket bucket = environment.createBucket();
    environment.store.handler = _ -> new StoreResult.Throttled();
    Consumer<String> replaceObject =
        key ->
            environment.scope.spawn(
                bucket.compareAndSet(
                    key, "etag", Lease.getDefaultInstance(), Lease.parser(), Priority.OWNERSHIP));

    replaceObject.accept(KEY);
    environment.loop.runFor(Duration.ofSeconds(5));
    assertThat(bucket.isThrottled()).isFalse();

    List.of("shards/s0", "shards/s1").forEach(replaceObject);
    environment.loop.runFor(Duration.ofSeconds(2));
    assertThat(bucket.isThrottled()).isTrue();
  }

  @Test
  void reportsNoCongestionForSlowDeletesAndSweeps() {
    var environment = new TestEnvironment(1);
    ObjectStore slowStore =
        (request, pool, timeout) ->
            environment
                .scope
                .sleep(Duration.ofMillis(500))
                .thenCompose(_ -> environment.store.send(request, pool, timeout));
    var bucket = new Bucket(environment.scope, slowStore, environment.storeClock, new Counters());

    for (int round = 0; round < 5; round++) {
      environment.loop.awaitResult(bucket.deleteKeys(List.of("key")));
      environment.loop.awaitResult(bucket.listKeys("", "", Priority.SWEEP));
    }
    assertThat(bucket.isCongested()).isFalse();

    for (int round = 0; round < 5; round++) {
      environment.loop.awaitResult(
          bucket.createUnique("key" + round, ByteString.EMPTY, Priority.COMMIT));
    }
    assertThat(bucket.isCongested()).isTrue();
  }
}
