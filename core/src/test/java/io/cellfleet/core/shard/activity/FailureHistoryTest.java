package io.cellfleet.core.shard.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeFailure;
import org.junit.jupiter.api.Test;

class FailureHistoryTest {
  private long dateSeconds = 1_000;
  private final FailureHistory history = new FailureHistory(() -> dateSeconds);

  @Test
  void recordsFencedPeerInAnyLaterStateButNoGracefulStop() {
    recordDeparture("fenced", LeaseState.FENCED, "peer");
    recordDeparture("swept", LeaseState.RETIRED, "peer");
    recordDeparture("stopped", LeaseState.RETIRED, "");

    assertThat(history.listRecentFailures())
        .map(NodeFailure::getNodeId)
        .containsExactly("fenced", "swept");
  }

  @Test
  void keepsLatestFailureOfNodeForOneHour() {
    recordDeparture("n1", LeaseState.FENCED, "peer");
    dateSeconds = 2_000;
    recordDeparture("n1", LeaseState.FENCED, "peer");

    dateSeconds += 3_600;
    assertThat(history.listRecentFailures())
        .map(NodeFailure::getFailureDateSeconds)
        .containsExactly(2_000L);
    dateSeconds++;
    assertThat(history.listRecentFailures()).isEmpty();
  }

  @Test
  void countsEachFailedIncarnationOnceForOneHour() {
    for (dateSeconds = 1_000; dateSeconds < 1_003; dateSeconds++) {
      recordDeparture("n1", LeaseState.FENCED, "peer");
      recordDeparture("n1", LeaseState.RETIRED, "peer");
    }
    history.addFailure(history.listRecentFailures().getFirst());
    assertThat(history.listRecentFailures().getFirst().getEarlierFailuresMap())
        .containsOnlyKeys("i1000", "i1001");

    dateSeconds = 1_001 + 3_600;
    assertThat(history.listRecentFailures().getFirst().getEarlierFailuresMap())
        .containsOnlyKeys("i1001");
  }

  private void recordDeparture(String nodeId, LeaseState state, String fencedBy) {
    history.recordDeparture(
        Lease.newBuilder()
            .setIncarnation("i" + dateSeconds)
            .setNodeId(nodeId)
            .setState(state)
            .setFencedBy(fencedBy)
            .build(),
        /* versionDateSeconds= */ 0);
  }
}
