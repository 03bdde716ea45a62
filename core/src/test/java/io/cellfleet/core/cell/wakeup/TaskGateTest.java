package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TaskGateTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final SettingsStore store =
      new SettingsStore(environment.scope, environment.createBucket());
  private boolean finalized = true;

  @Test
  void opensOnlyForRecordedBucketUntilCopyIsResumed() {
    assertThat(isOpenAfterRefresh(createGate("s3://shop/live"))).isTrue();

    TaskGate copy = createGate("s3://shop/staging");
    assertThat(isOpenAfterRefresh(copy)).isFalse();
    assertThat(copy.findPauseReason().orElseThrow()).contains("copy of s3://shop/live");

    environment.loop.awaitResult(
        store.updateSettings(settings -> settings.setTaskBucket("s3://shop/staging")));
    assertThat(isOpenAfterRefresh(copy)).isTrue();
  }

  @Test
  void staysClosedUntilSettingsAreRead() {
    var poller = new SettingsPoller(environment.scope, store);

    assertThat(new TaskGate(environment.scope, poller, "", () -> true).checkOpen()).isFalse();
  }

  @Test
  void staysClosedInCopyThatPrecedesFirstTaskOfOriginal() {
    createGate("s3://shop/live");
    environment.loop.runFor(Duration.ofSeconds(1));

    assertThat(isOpenAfterRefresh(createGate("s3://shop/staging"))).isFalse();
  }

  @Test
  void recordsBucketOnlyAfterFinalization() {
    finalized = false;
    TaskGate gate = createGate("s3://shop/live");
    assertThat(isOpenAfterRefresh(gate)).isFalse();
    assertThat(environment.loop.awaitResult(store.readSettings()).getTaskBucket()).isEmpty();

    finalized = true;

    assertThat(isOpenAfterRefresh(gate)).isTrue();
  }

  private TaskGate createGate(String bucketLocation) {
    var poller = new SettingsPoller(environment.scope, store);
    var gate = new TaskGate(environment.scope, poller, bucketLocation, () -> finalized);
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
