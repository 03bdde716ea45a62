package io.cellfleet.core.shard.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.BucketChallenger;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The part of this release in a fleet whose earlier nodes confirm their reads through witnesses.
 */
class ReadRevocationTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @Test
  void neverConfirmsReadsAsWitness() {
    TestNode owner = fleet.startNode("owner");
    TestNode witness = fleet.startNode("witness");
    PeerRequest request =
        PeerRequest.newBuilder()
            .setSender(owner.getIncarnation())
            .setReceiver(witness.getIncarnation())
            .setConfirmOwner(true)
            .build();

    for (int index = 0; index < 3; index++) {
      ByteString response =
          environment.loop.awaitResult(witness.node.handlePeerRequest(request.toByteString(), 0));
      assertThat(Frames.parsePayload("response", response, PeerResponse.parser()))
          .isEqualTo(PeerResponse.newBuilder().setConfirmed(false).build());
      fleet.runSeconds(1);
    }
  }

  /**
   * The ratio is the store's clock rate over the recoverer's, so either clock can be the racing
   * one.
   */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 10})
  void waitsForGrantOfUnreachableWitnessByBothClocks(double clockRateRatio) {
    StoreClock clock = environment.storeClock;
    clock.advanceTo(InMemoryStore.INITIAL_DATE_SECONDS);
    var membership =
        new Membership(
            environment.scope,
            new LeaseStore(environment.scope, environment.createBucket()),
            "recoverer");
    var peers =
        new PeerClient(
            environment.scope,
            environment.services.transport(),
            membership,
            new BucketChallenger(
                environment.scope, environment.createBucket(), Lease.getDefaultInstance()),
            ByteString.EMPTY);
    Lease fenced =
        Lease.newBuilder()
            .setIncarnation("owner")
            .setState(LeaseState.FENCED)
            .addWitnesses("witness")
            .build();

    CompletableFuture<Void> revoked =
        new ReadRevocation(environment.scope, clock, membership, peers).revokeReads(fenced);
    int millis = 0;
    while (!revoked.isDone() && millis < 100_000) {
      millis += 100;
      clock.advanceTo(
          InMemoryStore.INITIAL_DATE_SECONDS + (long) (millis * clockRateRatio / 1_000));
      environment.loop.runFor(Duration.ofMillis(100));
    }

    assertThat(Math.min(millis, millis * clockRateRatio)).isBetween(2_900.0, 4_000.0);
  }

  @Test
  void recoveryOfFencedLeaseWaitsForGrant() {
    TestNode recoverer = fleet.startNode("recoverer");

    // One rank delay of 2 s precedes the recovery.
    assertThat(measureRecovery(recoverer, "witness")).isGreaterThan(Duration.ofMillis(4_900));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryWaitsForGrantUnlessLiveWitnessConfirmsFence(boolean losesNotification) {
    TestNode recoverer = fleet.startNode("recoverer");
    TestNode witness = fleet.startNode("witness");
    var connectedStore = witness.store;
    // The witness must not recover the lease itself.
    witness.store =
        (request, pool, timeout) ->
            request.toString().contains("0123456789abcdef")
                ? new CompletableFuture<>()
                : connectedStore.send(request, pool, timeout);
    var firstNotificationNanos = new AtomicLong();
    var connectedTransport = recoverer.transport;
    recoverer.transport =
        (target, request) -> {
          if (request.hasEndedLease() && request.getEndedLease().getState() == LeaseState.FENCED) {
            firstNotificationNanos.compareAndSet(0, environment.loop.readNanos());
            if (losesNotification) {
              return new CompletableFuture<>();
            }
          }
          return connectedTransport.apply(target, request);
        };

    measureRecovery(recoverer, witness.getIncarnation());

    assertThat(firstNotificationNanos).hasPositiveValue();
    long waitNanos = environment.loop.readNanos() - firstNotificationNanos.get();
    assertThat(waitNanos >= Duration.ofMillis(2_900).toNanos())
        .as("waitNanos=%d includes the grant period", waitNanos)
        .isEqualTo(losesNotification);
  }

  /** Stores a fenced lease, and returns the time from its first read to the end of its recovery. */
  private Duration measureRecovery(TestNode recoverer, String witness) {
    String key = LeaseStore.getKey("0123456789abcdef");
    Lease fenced =
        Lease.newBuilder()
            .setIncarnation("0123456789abcdef")
            .setState(LeaseState.FENCED)
            .addWitnesses(witness)
            .build();
    environment.store.putObject(key, Frames.encode(key, fenced));
    environment.store.putObject(LeaseStore.getMarkerKey(fenced.getIncarnation()), ByteString.EMPTY);
    var firstReadNanos = new AtomicLong();
    environment.store.handler =
        request -> {
          if (request.equals(new StoreRequest.Get(key))) {
            firstReadNanos.compareAndSet(0, environment.loop.readNanos());
          }
          return environment.store.applyRequest(request);
        };

    environment.loop.awaitResult(
        environment.scope.waitUntil(
            () -> recoverer.node.getReport().counters().get("recoveries") > 0));

    return Duration.ofNanos(environment.loop.readNanos() - firstReadNanos.get());
  }
}
