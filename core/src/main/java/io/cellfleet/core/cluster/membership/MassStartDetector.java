package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import java.time.Duration;

/**
 * Detects that most nodes of a large fleet have just started.
 *
 * <p>Those nodes connect to each other, claim shards and compile their code at the same time, so
 * many heartbeats are late. Votes would then fence running nodes, and searches for relays would
 * sustain the congestion. Lease expiry and {@link IsolationDetector} cover the failures of that
 * period. journal/six-hundred-nodes.md has the measurements.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class MassStartDetector {
  /** A mass start has more young peers than this. */
  static final int MAX_ORDINARY_START_COUNT = 100;

  /** A peer is young for this long after the start of its incarnation. */
  static final Duration MAX_YOUNG_AGE = Duration.ofSeconds(90);

  /** Each check visits every member, so its result is reused for this long. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private long checkNanos;
  private boolean inProgress;

  public MassStartDetector(TaskScope scope, StoreClock clock, Membership membership) {
    this.scope = scope;
    this.clock = clock;
    this.membership = membership;
  }

  public boolean isInProgress() {
    if (membership.getMembers().size() <= MAX_ORDINARY_START_COUNT) {
      return false;
    }
    if (scope.hasElapsed(checkNanos, CHECK_INTERVAL)) {
      checkNanos = scope.readNanos();
      int youngCount = membership.listMembers(peer -> !peer.isGone() && isYoung(peer)).size();
      // An old lease without a proof may belong to a crashed process that has not been called yet.
      int oldCount =
          membership.listMembers(peer -> !peer.isGone() && peer.proven && !isYoung(peer)).size();
      inProgress = youngCount > Math.max(MAX_ORDINARY_START_COUNT, oldCount);
    }
    return inProgress;
  }

  private boolean isYoung(Member peer) {
    return Member.computeAgeSeconds(peer.lease, clock) < MAX_YOUNG_AGE.toSeconds();
  }
}
