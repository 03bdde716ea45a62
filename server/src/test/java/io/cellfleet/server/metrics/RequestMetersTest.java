package io.cellfleet.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.server.http.RequestLabels;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestMetersTest {
  @Test
  void countsRequestsBeyondLabelLimitWithoutMethod() {
    var registry = new SimpleMeterRegistry();
    var meters = new RequestMeters(registry, new Duration[] {Duration.ofMillis(1)});

    for (int index = 0; index < RequestMeters.MAX_LABELED_HISTOGRAMS + 10; index++) {
      meters.recordResponse(new RequestLabels(true, "cart", "method" + index), 200, 1);
    }

    String name = "cellfleet_request_duration";
    assertThat(registry.get(name).tag("type", "cart").timers())
        .hasSize(RequestMeters.MAX_LABELED_HISTOGRAMS);
    assertThat(registry.get(name).tags("kind", "command", "method", "").timer().count())
        .isEqualTo(10);
  }
}
