package io.cellfleet.core.storage.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BucketBarrierTest {
  private static final String INCARNATION = "incarnation";

  private record PendingRead(StoreResult result, CompletableFuture<StoreResponse> response) {
    void deliverResponse() {
      response.complete(new StoreResponse(result, 0));
    }
  }

  private final TestEnvironment environment = new TestEnvironment(1);
  private final List<PendingRead> reads = new ArrayList<>();
  private BucketBarrier barrier;
  private int peerCount;

  @BeforeEach
  void createBarrier() {
    Lease lease = Lease.newBuilder().setIncarnation(INCARNATION).build();
    environment.scope.spawn(
        new LeaseStore(environment.scope, environment.createBucket())
            .writeLease(lease.toBuilder(), null, Priority.LEASE));
    environment.loop.runFor(Duration.ofSeconds(1));
    ObjectStore store =
        (request, _, _) -> {
          reads.add(
              new PendingRead(environment.store.applyRequest(request), new CompletableFuture<>()));
          return reads.getLast().response();
        };
    var leases =
        new LeaseStore(
            environment.scope,
            new Bucket(environment.scope, store, environment.storeClock, new Counters()));
    barrier =
        new BucketBarrier(
            environment.scope,
            leases,
            new LeaseKeeper(environment.scope, leases, lease, _ -> {}),
            () -> peerCount,
            new Counters());
  }

  @Test
  void readThatStartedBeforeTheCallDoesNotConfirmIt() {
    CompletableFuture<Void> first = startCheck();
    CompletableFuture<Void> second = startCheck();

    reads.getFirst().deliverResponse();
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();

    reads.getLast().deliverResponse();
    assertThat(second).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsAfterSuspensionUnlessRecoveredLeaseHasBeenPutBack(boolean isRecovered) {
    assertConfirmsUnlessRecovered(isRecovered, 60);
  }

  @Test
  @ExpectedToFail(
      value = "Assumption A-3: The restored lease looks live",
      withExceptions = AssertionError.class)
  void confirmsNoReadIfRecoveredLeaseIsPutBackBeforeItsExpiry() {
    assertConfirmsUnlessRecovered(true, 0);
  }

  private void assertConfirmsUnlessRecovered(boolean isRecovered, long suspensionSeconds) {
    var leases = new LeaseStore(environment.scope, environment.createBucket());
    List<String> endReasons = new ArrayList<>();
    Lease lease = Lease.newBuilder().setIncarnation("suspended").build();
    var keeper = new LeaseKeeper(environment.scope, leases, lease, endReasons::add);
    environment.loop.awaitResult(keeper.acquireLease());
    if (isRecovered) {
      environment.loop.awaitResult(
          leases.raiseMark(
              lease.toBuilder().setState(LeaseState.RECOVERED).build(), Priority.OWNERSHIP));
    }
    environment.loop.awaitResult(keeper.awaitRenewal());
    // To a node whose clocks have stopped, the suspension shows only in the store's date.
    environment.store.dateOffsetSeconds += suspensionSeconds;

    CompletableFuture<Void> check =
        new BucketBarrier(environment.scope, leases, keeper, () -> 0, new Counters())
            .confirmOwnership();
    environment.loop.runFor(Duration.ofSeconds(5));

    assertThat(check.isDone()).isEqualTo(!isRecovered);
    assertThat(endReasons.isEmpty()).isEqualTo(!isRecovered);
  }

  @Test
  void laterReadAlsoConfirmsEarlierCalls() {
    CompletableFuture<Void> first = startCheck();
    CompletableFuture<Void> second = startCheck();

    reads.getLast().deliverResponse();

    assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @CsvSource({"6,120", "60,120", "250,30", "600,12"})
  void boundsTheReadRateOfTheFleet(int nodeCount, int expectedReadCount) {
    peerCount = nodeCount - 1;
    for (int millis = 0; millis < 3_000; millis++) {
      var _ = barrier.confirmOwnership();
      environment.loop.runFor(Duration.ofMillis(1));
      List.copyOf(reads).forEach(PendingRead::deliverResponse);
    }

    assertThat(reads).hasSizeBetween(expectedReadCount, expectedReadCount + 2);
  }

  private CompletableFuture<Void> startCheck() {
    int readCount = reads.size();
    CompletableFuture<Void> confirmation = barrier.confirmOwnership();
    environment.loop.runFor(Duration.ofMillis(30));
    assertThat(reads).hasSize(readCount + 1);
    return confirmation;
  }
}
