package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.Lease;
import java.util.Comparator;
import java.util.function.ToDoubleFunction;

/**
 * A node's capacity as a fraction of that of a healthy node whose code is fully compiled.
 *
 * <p>The weight rises during a slow start, and is reduced while {@link SlownessDetector} reports
 * the node. Every release publishes both inputs, so all nodes compute the same weight for a peer.
 */
public final class CapacityWeight {
  /** From this age on, a healthy node qualifies as a log writer. */
  static final long ROLE_AGE_SECONDS = 20;

  private static final double SLOW_START_SECONDS = 80;
  private static final double INITIAL_WEIGHT = 0.2;
  private static final double SLOW_FACTOR = 0.4;
  private static final double ROLE_WEIGHT = computeWeight(ROLE_AGE_SECONDS, /* slow= */ false);

  private CapacityWeight() {}

  public static double computeWeight(Lease lease, boolean slow, StoreClock clock) {
    return computeWeight(Member.computeAgeSeconds(lease, clock), slow);
  }

  public static double computeWeight(long ageSeconds, boolean slow) {
    double slowStartFactor = Math.sqrt(Math.max(0, ageSeconds) / SLOW_START_SECONDS);
    return Math.clamp(slowStartFactor, INITIAL_WEIGHT, 1) * (slow ? SLOW_FACTOR : 1);
  }

  /** Returns whether a node of {@code weight} is as good a log writer as any. */
  public static boolean qualifiesForRoles(double weight) {
    return weight >= ROLE_WEIGHT;
  }

  /**
   * Orders candidates for log writer by descending weight. All that qualify are equal, so the rest
   * of a slow start does not move a role.
   */
  public static <T> Comparator<T> compareForRoles(ToDoubleFunction<T> weight) {
    return Comparator.comparingDouble(node -> -Math.min(weight.applyAsDouble(node), ROLE_WEIGHT));
  }
}
