package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TaskGateTest {
  private static final String LIVE = "s3://shop/live";

  private final TestEnvironment environment = new TestEnvironment(1);
  private final SettingsStore store =
      new SettingsStore(environment.scope, environment.createBucket());
  private long modifiedSeconds = 1;

  @BeforeEach
  void addModificationDates() {
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          return result instanceof StoreResult.Found found
              ? new StoreResult.Found(found.body(), found.etag(), modifiedSeconds)
              : result;
        };
  }

  @ParameterizedTest
  @CsvSource({"s3://shop/staging, 1", "s3://shop/staging, 2", "s3://shop/live, 2"})
  void opensOnlyForRecordedBucketUntilCopyIsResumed(String copyLocation, long copySeconds) {
    assertThat(isOpenAfterRefresh(createGate(LIVE))).isTrue();

    modifiedSeconds = copySeconds;
    TaskGate copy = createGate(copyLocation);
    assertThat(isOpenAfterRefresh(copy)).isFalse();
    assertThat(copy.findPauseReason().orElseThrow()).contains("copy of s3://shop/live");

    BucketOrigin origin = environment.loop.awaitResult(createOrigins(copyLocation).readOrigin());
    updateSettings(settings -> SettingsStore.assignTasks(settings, origin));
    assertThat(isOpenAfterRefresh(copy)).isTrue();
  }

  @Test
  void opensCopyThatPreviousReleaseHasResumed() {
    assertThat(isOpenAfterRefresh(createGate(LIVE))).isTrue();
    modifiedSeconds++;

    updateSettings(settings -> settings.setTaskBucket("s3://shop/staging"));

    assertThat(isOpenAfterRefresh(createGate("s3://shop/staging"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "KI-95: Release 0.4.0 records only the location, which the copy has too",
      withExceptions = AssertionError.class)
  void staysClosedInCopyOfBucketOfPreviousReleaseUnderSameName() {
    updateSettings(settings -> settings.setTaskBucket(LIVE));

    modifiedSeconds++;

    assertThat(isOpenAfterRefresh(createGate(LIVE))).isFalse();
  }

  @Test
  void staysClosedUntilSettingsAreRead() {
    var poller = new SettingsPoller(environment.scope, store);

    assertThat(new TaskGate(environment.scope, poller, createOrigins("")).checkOpen()).isFalse();
  }

  @Test
  void staysClosedInCopyThatPrecedesFirstTaskOfOriginal() {
    createGate(LIVE);
    environment.loop.runFor(Duration.ofSeconds(1));

    assertThat(isOpenAfterRefresh(createGate("s3://shop/staging"))).isFalse();
  }

  @Test
  void staysClosedAfterSettingsAreDeleted() {
    updateSettings(settings -> settings.setTasksPaused(true));
    TaskGate runningGate = createGate(LIVE);

    environment.store.objects.remove(SettingsStore.KEY);

    assertThat(isOpenAfterRefresh(runningGate)).isFalse();
    assertThat(isOpenAfterRefresh(createGate(LIVE))).isFalse();
    assertThat(environment.store.objects).doesNotContainKey(SettingsStore.KEY);
  }

  private void updateSettings(Consumer<FleetSettings.Builder> update) {
    environment.loop.awaitResult(store.updateSettings(update));
  }

  private OriginStore createOrigins(String bucketLocation) {
    return new OriginStore(
        environment.scope,
        new Bucket(
            environment.scope,
            environment.store,
            environment.storeClock,
            new Counters(),
            bucketLocation));
  }

  private TaskGate createGate(String bucketLocation) {
    OriginStore origins = createOrigins(bucketLocation);
    environment.loop.awaitResult(origins.createIfAbsent());
    var poller =
        new SettingsPoller(
            environment.scope, new SettingsStore(environment.scope, origins.bucket()));
    var gate = new TaskGate(environment.scope, poller, origins);
    environment.loop.awaitResult(poller.pollSettings());
    return gate;
  }

  private boolean isOpenAfterRefresh(TaskGate gate) {
    environment.loop.runFor(Duration.ofSeconds(6));
    var _ = gate.checkOpen();
    environment.loop.runFor(Duration.ofSeconds(6));
    return gate.checkOpen();
  }
}
