package io.cellfleet.core.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerResult;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private static final PeerResult ANSWER = new PeerResult.Answered(ByteString.EMPTY);
  private static final PeerResult TIMEOUT = new PeerResult.Indeterminate("timeout");

  private final PeerLink link = new PeerLink();

  @BeforeEach
  void connect() {
    link.recordResult(ANSWER, link.getEpoch(), /* heartbeat= */ false);
  }

  @Test
  void staysResponsiveAndRequestsHeartbeatWhenOtherCallTimesOut() {
    link.recordCall(/* heartbeat= */ false);
    recordTicks(150);
    link.recordResult(TIMEOUT, link.getEpoch(), /* heartbeat= */ false);

    assertThat(link.getState()).isEqualTo(PeerLink.State.RESPONSIVE);
    assertThat(link.isHeartbeatDue()).isTrue();
  }

  @Test
  void becomesSuspectAndThenUnreachableWhenHeartbeatGetsNoAnswer() {
    link.recordCall(/* heartbeat= */ true);
    recordTicks(20);
    assertThat(link.getState()).isEqualTo(PeerLink.State.SUSPECT);

    link.recordResult(TIMEOUT, link.getEpoch(), /* heartbeat= */ true);

    assertThat(link.getState()).isEqualTo(PeerLink.State.UNREACHABLE);
  }

  @Test
  void repeatsHeartbeatThatTimedOutDuringOwnStall() {
    link.recordCall(/* heartbeat= */ true);
    recordTicks(1);
    link.recordResult(TIMEOUT, link.getEpoch(), /* heartbeat= */ true);

    assertThat(link.getState()).isEqualTo(PeerLink.State.RESPONSIVE);
    assertThat(link.isHeartbeatDue()).isTrue();
  }

  @Test
  void ignoresFailureOfHeartbeatThatIsOlderThanAnAnswer() {
    long epoch = link.getEpoch();
    link.recordCall(/* heartbeat= */ true);
    recordTicks(20);
    link.recordResult(ANSWER, epoch, /* heartbeat= */ false);
    link.recordResult(new PeerResult.NotSent("no connection"), epoch, /* heartbeat= */ true);

    assertThat(link.getState()).isEqualTo(PeerLink.State.RESPONSIVE);
  }

  private void recordTicks(int count) {
    IntStream.range(0, count).forEach(_ -> link.recordTick());
  }
}
