package io.cellfleet.core.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlownessDetectorTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final SlownessDetector detector = new SlownessDetector(environment.scope, () -> {});

  @ParameterizedTest
  @CsvSource({
    "9000,3000,true",
    "4500,2200,false",
    "9000,8000,false",
    "900,100,false",
    "9000,0,false"
  })
  void comparesRoundTripsWithThoseOfPeers(long ownMicros, long peerMicros, boolean expected) {
    recordHeartbeats(30, ownMicros, peerMicros);
    assertThat(detector.isSlow()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3000,false", "9000,true"})
  void confirmsSlownessOnlyIfItOutlastsRoleOfWriter(long laterMicros, boolean expected) {
    recordHeartbeats(30, 3_000, 3_000);
    while (!detector.isSlow()) {
      recordHeartbeats(1, 9_000, 3_000);
    }
    // The role takes a few seconds to move.
    recordHeartbeats(4, 9_000, 3_000);
    assertThat(detector.isConfirmed()).isFalse();

    recordHeartbeats(30, laterMicros, 3_000);

    assertThat(detector.isConfirmed()).isEqualTo(expected);
  }

  @Test
  void staysSlowForMinutesAfterRoundTripsRecover() {
    recordHeartbeats(30, 9_000, 3_000);
    recordHeartbeats(120, 3_000, 3_000);
    assertThat(detector.isSlow()).isTrue();

    recordHeartbeats(120, 3_000, 3_000);
    assertThat(detector.isSlow()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3,500,false", "4,60,false", "4,70,true", "5,60,true", "20,1,false"})
  void detectsRepeatedPausesThatRoundTripsOmit(int pauseCount, long lagMillis, boolean expected) {
    recordHeartbeats(30, 1_000, 1_000);
    for (int index = 0; index < 20; index++) {
      detector.recordTimerLag(index < pauseCount ? 1_000_000 * lagMillis : 0);
    }
    recordHeartbeats(1, 1_000, 1_000);
    assertThat(detector.isSlow()).isEqualTo(expected);
  }

  @Test
  void ignoresQueueingThatDelaysMostButNotAllRoundTrips() {
    for (int cycle = 0; cycle < 10; cycle++) {
      recordHeartbeats(2, 12_000, 2_000);
      recordHeartbeats(1, 3_000, 2_000);
    }
    assertThat(detector.isSlow()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 200})
  void ignoresLagThatRisesOnAllNodesAtOnce(long lagMillis) {
    recordHeartbeats(30, 3_000, 3_000);
    for (int index = 0; index < 60; index++) {
      long peerNanos = detector.getRoundTripNanos();
      detector.recordTimerLag(index < 20 ? 0 : 1_000_000 * lagMillis);
      detector.recordHeartbeat(3_000_000, peerNanos);
    }
    assertThat(detector.isSlow()).isFalse();
  }

  @Test
  void ignoresOneLongRoundTrip() {
    recordHeartbeats(30, 3_000, 3_000);
    detector.recordHeartbeat(500_000_000, 3_000_000);
    assertThat(detector.isSlow()).isFalse();
  }

  private void recordHeartbeats(int seconds, long ownMicros, long peerMicros) {
    for (int index = 0; index < 4 * seconds; index++) {
      environment.loop.runFor(Duration.ofMillis(250));
      detector.recordHeartbeat(1_000 * ownMicros, 1_000 * peerMicros);
    }
  }
}
