package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a cold start, the requests of the outage reach a node that is short of CPU time. It serves
 * 4,000 requests/s, which is enough for that backlog within 10 s.
 */
final class RetryBacklogTest {
  private static final int BACKLOG_SIZE = 30_000;
  private static final int TICKS_PER_SECOND = 8;
  private static final int SERVED_PER_TICK = 4_000 / TICKS_PER_SECOND;
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos() / TICKS_PER_SECOND;

  private long nowNanos;

  @Test
  void servesBacklogWithinTenSecondsWithoutNewRequests() {
    assertThat(countUnservedBacklog(0)).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-17: A new request is as likely to be admitted as one that has been refused for seconds",
      withExceptions = AssertionError.class)
  void servesBacklogWithinTenSecondsBesideNewRequests() {
    assertThat(countUnservedBacklog(2_000)).isZero();
  }

  /** Each refused request is sent again in the next tick. */
  private long countUnservedBacklog(int newRequestsPerSecond) {
    var limit = new OverloadShedder(() -> nowNanos);
    LongConsumer lagObserver = limit.createLagObserver();
    lagObserver.accept(TICK_NANOS);
    var random = new Random(1);
    List<Boolean> backlogFlags = new ArrayList<>(Collections.nCopies(BACKLOG_SIZE, true));
    Queue<OverloadShedder.Permit> inProgress = new ArrayDeque<>();
    for (int tick = 0; tick < 10 * TICKS_PER_SECOND; tick++) {
      nowNanos += TICK_NANOS;
      lagObserver.accept(TICK_NANOS);
      backlogFlags.addAll(Collections.nCopies(newRequestsPerSecond / TICKS_PER_SECOND, false));
      Collections.shuffle(backlogFlags, random);
      backlogFlags.removeIf(_ -> !limit.isAtLimit() && inProgress.add(limit.acquirePermit()));
      for (int index = 0; index < SERVED_PER_TICK && !inProgress.isEmpty(); index++) {
        inProgress.remove().release();
      }
    }
    return Collections.frequency(backlogFlags, true);
  }
}
