package io.cellfleet.core.storage.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaseExtensionTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final LeaseStore leases = new LeaseStore(environment.scope, environment.createBucket());
  private final List<String> endReasons = new ArrayList<>();

  @Test
  void renewsEveryFourSecondsAndStaysLive() {
    LeaseKeeper keeper = acquireLease(FormatVersion.FORMAT_2);
    long initialCount = keeper.getPublishedLease().getRenewalCount();

    for (int step = 0; step < 400; step++) {
      environment.loop.runFor(Duration.ofMillis(100));
      assertThat(keeper.isRenewingPromptly()).isTrue();
    }

    assertThat(keeper.getPublishedLease().getRenewalCount() - initialCount).isBetween(9L, 11L);
  }

  @Test
  void keepsTheStoreDateCurrentWithoutOtherRequests() {
    acquireLease(FormatVersion.FORMAT_2);

    for (int step = 0; step < 4_000; step++) {
      environment.loop.runFor(Duration.ofMillis(10));
      assertThat(environment.storeClock.isStale()).isFalse();
    }
  }

  @Test
  void extendsNoLeaseBeforeFinalization() {
    assertThat(acquireLease(/* formatVersion= */ 0).isExtended()).isFalse();
  }

  @Test
  void extendsNoVersionThatChangesTheWrittenLogs() {
    LeaseKeeper keeper = acquireLease(FormatVersion.FORMAT_2);

    environment.loop.awaitResult(
        keeper.updateLease(draft -> draft.addWrittenLogsBuilder().setFloorSlot(7)));

    assertThat(keeper.isExtended()).isFalse();
  }

  @Test
  void lapsesSixSecondsAfterItsLastRenewal() {
    LeaseKeeper keeper = acquireLease(FormatVersion.FORMAT_2);
    environment.store.handler = _ -> new StoreResult.Indeterminate("timeout");

    environment.loop.runFor(Duration.ofMillis(5_900).minus(keeper.getAge()));
    assertThat(keeper.isLive()).isTrue();
    environment.loop.runFor(Duration.ofMillis(100));
    assertThat(keeper.isLive()).isFalse();
  }

  @Test
  void confirmsNoReadIfRecoveredLeaseIsPutBackDuringItsExtension() {
    LeaseKeeper keeper = acquireLease(FormatVersion.FORMAT_2);
    Lease recovered = keeper.getPublishedLease().toBuilder().setState(LeaseState.RECOVERED).build();
    environment.loop.awaitResult(leases.raiseMark(recovered, Priority.OWNERSHIP));
    environment.loop.runFor(LeaseKeeper.TTL.minus(keeper.getAge()));

    CompletableFuture<Void> check =
        new BucketBarrier(environment.scope, leases, keeper, () -> 0, new Counters())
            .confirmOwnership();
    environment.loop.runFor(Duration.ofSeconds(5));

    assertThat(check).isNotDone();
    assertThat(endReasons).isNotEmpty();
  }

  /** Returns just after a renewal. */
  private LeaseKeeper acquireLease(int formatVersion) {
    Lease lease = Lease.newBuilder().setIncarnation("a").setFormatVersion(formatVersion).build();
    var keeper = new LeaseKeeper(environment.scope, leases, lease, endReasons::add);
    keeper.setExtensionCondition(() -> true);
    environment.loop.awaitResult(keeper.acquireLease());
    environment.loop.awaitResult(keeper.awaitRenewal());
    return keeper;
  }
}
