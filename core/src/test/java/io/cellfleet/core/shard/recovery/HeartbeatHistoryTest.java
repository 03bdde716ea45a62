package io.cellfleet.core.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatHistoryTest {
  private static final long MILLISECOND = 1_000_000;

  private final HeartbeatHistory history = new HeartbeatHistory(0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "1,false,100,false",
    "1,false,150,true",
    "150,false,600,false",
    "150,false,800,true",
    "1,true,2900,false",
    "1,true,3100,true"
  })
  void scalesSilenceWithRoundTripsAndOverload(
      long roundTripMillis, boolean overloaded, long silenceMillis, boolean expected) {
    recordAnswers(5, roundTripMillis, Heartbeat.newBuilder().setOverloaded(overloaded));
    assertThat(history.isSuspect(nowNanos + silenceMillis * MILLISECOND)).isEqualTo(expected);
  }

  @Test
  void forgetsOldStall() {
    recordAnswers(1, 300, Heartbeat.newBuilder());
    recordAnswers(400, 1, Heartbeat.newBuilder());
    assertThat(history.isSuspect(nowNanos + 150 * MILLISECOND)).isTrue();
  }

  @Test
  void suspectsLateAnswersUnlessOverloaded() {
    recordAnswers(40, 300, Heartbeat.newBuilder().setOverloaded(true));
    assertThat(history.isSuspect(nowNanos)).isFalse();
    recordAnswers(20, 300, Heartbeat.newBuilder());
    assertThat(history.isSuspect(nowNanos)).isTrue();
  }

  @Test
  void suspectsPeerWithoutStore() {
    recordAnswers(3, 1, Heartbeat.newBuilder().setStoreSilent(true));
    assertThat(history.isSuspect(nowNanos)).isTrue();
  }

  private void recordAnswers(int count, long roundTripMillis, Heartbeat.Builder answer) {
    for (int index = 0; index < count; index++) {
      nowNanos += 50 * MILLISECOND;
      history.recordAnswer(answer.build(), nowNanos - roundTripMillis * MILLISECOND, nowNanos);
    }
  }
}
