package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.lease.LeaseVersion;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SuccessionCheckTest {
  private static final String INCARNATION = "0123456789abcdef";

  private final FleetIdentity identity = new FleetIdentity("s3://shop");
  private final TestEnvironment original = new TestEnvironment(1);
  private final TestEnvironment copy = new TestEnvironment(2);
  private final LeaseKeeper keeper =
      new LeaseKeeper(
          original.scope,
          createLeaseStore(original),
          Lease.newBuilder().setIncarnation(INCARNATION).build(),
          _ -> {});

  @BeforeEach
  void startFleet() {
    identity.generateIfAbsent(200, INCARNATION);
    original.scope.spawn(keeper.acquireLease());
    original.loop.runFor(Duration.ofSeconds(3));
  }

  @Test
  void refusesCopyThatLacksRenewal() {
    String versionBeforeCopy = getLeaseVersion();
    copy.scope.spawn(
        createLeaseStore(copy)
            .writeLease(keeper.getPublishedLease().toBuilder(), null, Priority.LEASE));
    copy.loop.runFor(Duration.ofSeconds(1));
    original.loop.runFor(Duration.ofSeconds(3));

    assertThat(isSuccessor(copy, getLeaseVersion())).isFalse();
    assertThat(isSuccessor(copy, versionBeforeCopy)).isTrue();
    assertThat(isSuccessor(copy, "")).isTrue();
    assertThat(isSuccessor(original, getLeaseVersion())).isTrue();
  }

  @Test
  void refusesBucketWithoutLeaseAndMalformedVersion() {
    assertThat(isSuccessor(copy, getLeaseVersion())).isFalse();
    assertThat(isSuccessor(copy, "")).isFalse();
    assertThat(isSuccessor(original, "../" + getLeaseVersion())).isFalse();
  }

  @Test
  void acceptsCorruptLease() {
    copy.scope.spawn(
        copy.createBucket()
            .createUnique(
                LeaseStore.getKey(INCARNATION),
                ByteString.copyFromUtf8("corrupt"),
                Priority.LEASE));
    copy.loop.runFor(Duration.ofSeconds(1));

    assertThat(isSuccessor(copy, getLeaseVersion())).isTrue();
  }

  private String getLeaseVersion() {
    return LeaseVersion.formatVersion(keeper.getPublishedLease());
  }

  private boolean isSuccessor(TestEnvironment environment, String leaseVersion) {
    CompletableFuture<Boolean> result =
        new SuccessionCheck(identity, createLeaseStore(environment))
            .isSuccessorOf(identity.getId(), leaseVersion);
    environment.loop.runFor(Duration.ofSeconds(1));
    return result.resultNow();
  }

  private static LeaseStore createLeaseStore(TestEnvironment environment) {
    return new LeaseStore(environment.scope, environment.createBucket());
  }
}
