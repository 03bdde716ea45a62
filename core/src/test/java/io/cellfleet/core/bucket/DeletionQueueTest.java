package io.cellfleet.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeletionQueueTest {
  @Test
  void repeatsDeleteOnlyAfterDelayByBothClocks() {
    var environment = new TestEnvironment(1);
    var clock = new StoreClock(environment.scope);
    new DeletionQueue(environment.scope, clock, environment.createBucket(), interval -> interval)
        .add("layers/a");
    environment.loop.runFor(Duration.ofMinutes(10));
    environment.store.putObject("layers/a", ByteString.copyFromUtf8("delayed write"));

    clock.advanceTo(Duration.ofMinutes(6).toSeconds());
    environment.loop.runFor(Duration.ofSeconds(20));

    assertThat(environment.store.objects).isEmpty();
  }
}
