package io.cellfleet.core.cluster.health;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/** Lets a node that was fenced once rejoin at once, and one that keeps failing ever more rarely. */
public final class RejoinBackoff {
  private static final Duration MIN_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_DELAY = Duration.ofMillis(6_400);

  /** An incarnation that lasts this long resets the delay. */
  private static final Duration STABLE_LIFETIME = Duration.ofSeconds(15);

  private final TaskScope scope;
  private Duration delay = MIN_DELAY;
  private long rejoinNanos;

  public RejoinBackoff(TaskScope scope) {
    this.scope = scope;
  }

  /** Returns how long to wait after an incarnation that has just ended. */
  public Duration computeNextDelay() {
    delay =
        scope.hasElapsed(rejoinNanos, STABLE_LIFETIME)
            ? MIN_DELAY
            : Comparators.min(delay.multipliedBy(8), MAX_DELAY);
    rejoinNanos = scope.readNanos() + delay.toNanos();
    return delay;
  }
}
