package io.cellfleet.core.storage.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that keep failing must end, or succeed once they can. */
class LastingFailureTest {
  private static final String LAYER_KEY = "layers/a";
  private static final String LEASE_KEY = "leases/a";
  private static final ByteString BODY = ByteString.copyFromUtf8("body");
  private static final StoreResult FAILURE = new StoreResult.Indeterminate("connection closed");

  private final TestEnvironment environment = new TestEnvironment(1);
  private final Bucket bucket = environment.createBucket();
  private Duration listingLatency = Duration.ZERO;

  @BeforeEach
  void writeObjects() {
    for (String key : List.of(LEASE_KEY, LAYER_KEY)) {
      environment.loop.awaitResult(bucket.createUnique(key, BODY, Priority.CHECKPOINT));
    }
  }

  @Test
  void failsReadOfUnreadableLayerUntilItIsRepaired() {
    injectResult(LastingFailureTest::isLayerRead, FAILURE);

    for (int seconds : new int[] {25, 5}) {
      CompletableFuture<ByteString> read = readLayerFor(Duration.ofSeconds(seconds));
      assertThat(read).isCompletedExceptionally();
      assertThat(read.exceptionNow())
          .isInstanceOf(CorruptObjectException.class)
          .hasMessageContainingAll("key=" + LAYER_KEY, "connection closed");
    }

    injectResult(_ -> false, FAILURE);
    assertThat(readLayerFor(Duration.ofSeconds(1))).isCompletedWithValue(BODY);
  }

  @Test
  void retriesLayerReadWhileAllReadsFail() {
    injectResult(StoreRequest.GetRange.class::isInstance, FAILURE);
    assertReadSucceedsAfter(Duration.ofMinutes(10));
  }

  @Test
  void retriesThrottledLayerRead() {
    injectResult(LastingFailureTest::isLayerRead, new StoreResult.Throttled());
    assertReadSucceedsAfter(Duration.ofMinutes(10));
  }

  @Test
  void retriesLayerReadThatFailsBriefly() {
    injectResult(LastingFailureTest::isLayerRead, FAILURE);
    assertReadSucceedsAfter(Duration.ofSeconds(14));
  }

  @Test
  void neverReportsUnreadableLeaseAsCorrupt() {
    injectResult(new StoreRequest.Get(LEASE_KEY)::equals, FAILURE);

    var read = bucket.find(LEASE_KEY, Lease.parser(), Priority.OWNERSHIP);
    environment.loop.runFor(Duration.ofMinutes(10));

    assertThat(read).isNotDone();
  }

  @Test
  void finishesListingThatTakesLongerThanOrdinaryTimeouts() {
    listingLatency = Duration.ofSeconds(50);

    CompletableFuture<List<String>> listing = startSlowListing();
    environment.loop.runFor(Duration.ofSeconds(60));

    assertThat(listing).isCompletedWithValue(List.of(LAYER_KEY));
  }

  @Test
  void finishesListingSoonAfterOutage() {
    listingLatency = Duration.ofDays(1);
    CompletableFuture<List<String>> listing = startSlowListing();
    environment.loop.runFor(Duration.ofSeconds(100));

    listingLatency = Duration.ZERO;
    environment.loop.runFor(Duration.ofSeconds(7));

    assertThat(listing).isCompletedWithValue(List.of(LAYER_KEY));
  }

  @Test
  void restartsEndlessListingAndFinishesLongOne() {
    var chainCount = new AtomicInteger();
    environment.store.handler =
        request -> {
          String token = ((StoreRequest.ListKeys) request).continuationToken();
          int pageIndex = token.isEmpty() ? 0 : Integer.parseInt(token);
          if (pageIndex == 0) {
            chainCount.incrementAndGet();
          }
          return pageIndex == 2_000 && chainCount.get() > 1
              ? new StoreResult.Listed(List.of(LAYER_KEY), "")
              : new StoreResult.Listed(List.of(), Integer.toString(pageIndex + 1));
        };

    CompletableFuture<List<String>> listing = bucket.listKeys("layers/", "", Priority.RECOVERY);
    environment.loop.runFor(Duration.ofMinutes(10));

    assertThat(listing).isCompletedWithValue(List.of(LAYER_KEY));
  }

  private static boolean isLayerRead(StoreRequest request) {
    return request instanceof StoreRequest.GetRange range && range.key().equals(LAYER_KEY);
  }

  private void injectResult(Predicate<StoreRequest> condition, StoreResult result) {
    environment.store.handler =
        request -> condition.test(request) ? result : environment.store.applyRequest(request);
  }

  private CompletableFuture<ByteString> readLayerFor(Duration duration) {
    CompletableFuture<ByteString> read =
        bucket.readRange(LAYER_KEY, 0, BODY.size(), Priority.RESTORE);
    environment.loop.runFor(duration);
    return read;
  }

  private void assertReadSucceedsAfter(Duration faultDuration) {
    CompletableFuture<ByteString> read = readLayerFor(faultDuration);
    injectResult(_ -> false, FAILURE);
    environment.loop.runFor(Duration.ofSeconds(5));
    assertThat(read).isCompletedWithValue(BODY);
  }

  private CompletableFuture<List<String>> startSlowListing() {
    ObjectStore slowStore =
        (request, pool, timeout) ->
            timeout.compareTo(listingLatency) < 0
                ? environment.scope.sleep(timeout).thenApply(_ -> new StoreResponse(FAILURE, 0))
                : environment
                    .scope
                    .sleep(listingLatency)
                    .thenCompose(_ -> environment.store.send(request, pool, timeout));
    return new Bucket(environment.scope, slowStore, environment.storeClock, new Counters())
        .listKeys("layers/", "", Priority.RECOVERY);
  }
}
