package io.cellfleet.simulator.fleet;

import com.google.common.collect.ImmutableMap;
import io.cellfleet.core.base.config.MessageLimits;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SeededRandom;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The parameters that a seed draws before its simulation starts.
 *
 * @param maxHostCount nodes share hosts, and so clocks, once the fleet has more nodes than this
 * @param faultKinds the enabled faults; a small random subset reaches states that all faults
 *     together would prevent (swarm testing)
 * @param actionCount the number of faults and operator actions
 * @param soak whether the simulation also checks that the bucket's size levels off
 * @param startsFinalized if false, every node postpones the finalization of the cluster version
 */
public record Scenario(
    int nodeCount,
    int maxHostCount,
    Tuning tuning,
    long memoryLimitBytes,
    Duration commitInterval,
    int listPageSize,
    long maxStoreLatencyNanos,
    Load load,
    Set<FaultKind> faultKinds,
    int actionCount,
    long maxActionIntervalNanos,
    boolean soak,
    boolean startsFinalized) {
  public static final int MAX_NODE_COUNT = 7;

  private static final ImmutableMap<Choice, FaultKind> SINGLE_FAULTS =
      ImmutableMap.of(
          Choice.ONLY_CLOCK_RATE,
          FaultKind.CLOCK_RATE,
          Choice.ONLY_STORE_DATE,
          FaultKind.STORE_DATE,
          Choice.ONLY_GATEWAY_DATE,
          FaultKind.GATEWAY_DATE,
          Choice.ONLY_HOST_PAUSE,
          FaultKind.HOST_PAUSE,
          Choice.ONLY_PEER_LOSS,
          FaultKind.PEER_LOSS,
          Choice.ONLY_STORE_DELAY,
          FaultKind.STORE_DELAY,
          Choice.ONLY_COPIED_BUCKET,
          FaultKind.COPIED_BUCKET,
          Choice.ONLY_SLOW_CELL,
          FaultKind.SLOW_CELL,
          Choice.ONLY_ZOMBIE,
          FaultKind.ZOMBIE);

  /** The family of scenarios that seeds are drawn from. */
  public enum Mode {
    /** Any subset of the faults except corruption. One seed in eight has none. */
    MIXED,
    /** Short runs of three to five nodes, in which every fault is a {@code ZombieFault}. */
    FENCING,
    /** Like {@link #FENCING}, with {@code OwnershipRaces} as the faults. */
    OWNERSHIP,
    /** Operator actions only. No request may fail. */
    FAULT_FREE,
    /** The faults of one of the four modes above, while every node holds subscriptions. */
    SUBSCRIPTIONS,
    /** One object is deleted, truncated or has a flipped bit. */
    CORRUPTION,
    /** The faults of {@link #MIXED}, with cells that use alarms, messages and deletion. */
    MESSAGING,
    /** The faults of {@link #MIXED}, with restores of cells that exchange messages. */
    RESTORE,
    /** The faults of {@link #MIXED}, with cells that use calls, deferred replies and tasks. */
    CHECKOUT,
    /**
     * The faults of one of the first three modes, with the change feed and backups of past times.
     */
    HISTORY,
    /** Like {@link #CHECKOUT}, with a cut of the history at each second, and restores of one. */
    CHECKOUT_HISTORY;

    public boolean usesCalls() {
      return this == CHECKOUT || this == CHECKOUT_HISTORY;
    }

    boolean usesHistory() {
      return this == HISTORY || this == CHECKOUT_HISTORY;
    }
  }

  /**
   * The client traffic.
   *
   * @param keyCount the number of distinct keys in a cell
   * @param meanIntervalNanos the mean time between bursts of operations
   */
  public record Load(
      int cellCount,
      int keyCount,
      int maxValueBytes,
      long meanIntervalNanos,
      int maxBurstSize,
      double queryFraction,
      double keylessFraction) {}

  public static Scenario drawScenario(Mode mode, SeededRandom random) {
    if (mode == Mode.SUBSCRIPTIONS) {
      Mode faultMode =
          random.pickElement(List.of(Mode.MIXED, Mode.FENCING, Mode.OWNERSHIP, Mode.FAULT_FREE));
      return drawScenario(random.applyFocus(Choice.ONLY_ZOMBIE, Mode.FENCING, faultMode), random);
    }
    var load =
        new Load(
            (int) random.nextLogUniform(1, 48),
            random.nextInt(1, 13),
            (int) random.nextLogUniform(16, 2_048),
            random.nextLogUniform(60 * Nanos.MILLISECOND, 600 * Nanos.MILLISECOND),
            (int) random.nextLogUniform(1, 8),
            random.nextDouble(0.1, 0.7),
            random.pickElement(List.of(0.0, 0.1, 0.5)));
    // Only an oversized write can exceed this limit.
    long maxCellBytes = load.keyCount() * (load.maxValueBytes() + 16L) + 64;
    boolean targeted = mode == Mode.FENCING || mode == Mode.OWNERSHIP;
    int nodeCount = targeted ? random.nextInt(3, 6) : random.nextInt(1, MAX_NODE_COUNT + 1);
    nodeCount = random.applyFocus(Choice.ONE_NODE, 1, nodeCount);
    nodeCount = random.applyFocus(Choice.TWO_NODES, 2, nodeCount);
    return new Scenario(
        nodeCount,
        random.drawChoice(Choice.SHARED_HOSTS, 0.25)
            ? random.nextInt(1, nodeCount + 1)
            : Integer.MAX_VALUE,
        random.nextBoolean(0.05)
            ? Tuning.DEFAULT
            : mode == Mode.MESSAGING || mode == Mode.RESTORE || mode == Mode.HISTORY
                ? drawTuning(mode, random, Tuning.DEFAULT.maxCellBytes(), drawMessageLimits(random))
                : mode.usesCalls()
                    ? drawTuning(
                        mode, random, Tuning.DEFAULT.maxCellBytes(), drawCallLimits(random))
                    : drawTuning(mode, random, maxCellBytes, MessageLimits.DEFAULT),
        random.nextBoolean() || random.isForced(Choice.SMALL_MEMORY)
            ? (maxCellBytes + 4_096) * random.nextLogUniform(2, 16)
            : 256 << 20,
        Duration.ofMillis(random.nextLogUniform(1, 50)),
        random.pickElement(List.of(2, 5, 20, 1_000, 1_000)),
        random.nextLogUniform(4 * Nanos.MILLISECOND, 150 * Nanos.MILLISECOND),
        load,
        drawFaultKinds(mode, random),
        random.nextInt(3, targeted || mode.usesHistory() ? 10 : 50),
        random.nextLogUniform(2 * Nanos.SECOND, 20 * Nanos.SECOND),
        !targeted && random.nextBoolean(0.02) && !mode.usesHistory(),
        mode.usesCalls()
            || mode == Mode.RESTORE
            || mode == Mode.HISTORY
            || !random.drawChoice(Choice.POSTPONED_FINALIZATION, 0.3));
  }

  /** Scripts multiply their messages, so the limit for handlers must stay out of their reach. */
  private static MessageLimits drawMessageLimits(SeededRandom random) {
    return random.drawChoice(Choice.SMALL_MESSAGE_LIMITS, 0.3)
        ? new MessageLimits(
            random.nextLogUniform(64, 512),
            MessageLimits.DEFAULT.handlerOutboxBytes(),
            random.nextLogUniform(32, 256),
            random.nextLogUniform(16 << 10, 256 << 10),
            random.nextDouble(0.005))
        : MessageLimits.DEFAULT;
  }

  /**
   * A call needs more of the outbox, and a larger receipt, than {@link #drawMessageLimits} allows.
   */
  private static MessageLimits drawCallLimits(SeededRandom random) {
    return random.drawChoice(Choice.SMALL_MESSAGE_LIMITS, 0.3)
        ? new MessageLimits(
            random.nextLogUniform(32 << 10, 256 << 10),
            MessageLimits.DEFAULT.handlerOutboxBytes(),
            random.nextLogUniform(128, 512),
            random.nextLogUniform(16 << 10, 256 << 10),
            random.nextDouble(0.005))
        : MessageLimits.DEFAULT;
  }

  private static Tuning drawTuning(
      Mode mode, SeededRandom random, long maxCellBytes, MessageLimits messageLimits) {
    int shardsPerNode = (int) random.nextLogUniform(1, 4);
    int maxShardCells = (int) random.nextLogUniform(2, 64);
    return new Tuning(
        shardsPerNode,
        maxShardCells,
        random.nextLogUniform(1 << 10, 256 << 10),
        maxCellBytes,
        random.applyFocus(Choice.SMALL_BLOCKS, 32, (int) random.nextLogUniform(64, 8 << 10)),
        (int) random.nextLogUniform(128, 8 << 10),
        random.applyFocus(Choice.SMALL_RECORDS, 16L, random.nextLogUniform(256, 64 << 10)),
        Duration.ofMillis(random.nextLogUniform(200, 30_000)),
        random.nextLogUniform(256, 64 << 10),
        /* hotShardRequestRate= */ maxShardCells,
        random.drawChoice(Choice.LARGE_FLEET_RULES, 0.2)
            ? random.nextInt(1, 4)
            : Tuning.DEFAULT.maxSmallFleetSize(),
        // With a small memory limit, the backlog then fills. The other modes forbid refusals
        // without a fault.
        mode == Mode.OWNERSHIP && random.drawChoice(Choice.SMALL_BACKLOG, 0.7)
            ? 0
            : Tuning.DEFAULT.minBacklogBytes(),
        messageLimits);
  }

  private static Set<FaultKind> drawFaultKinds(Mode mode, SeededRandom random) {
    for (Map.Entry<Choice, FaultKind> single : SINGLE_FAULTS.entrySet()) {
      if (random.isForced(single.getKey())) {
        return EnumSet.of(single.getValue());
      }
    }
    if (mode == Mode.HISTORY) {
      return drawFaultKinds(
          random.pickElement(List.of(Mode.MIXED, Mode.MIXED, Mode.FENCING, Mode.OWNERSHIP)),
          random);
    }
    if (mode == Mode.FENCING) {
      return EnumSet.of(FaultKind.ZOMBIE);
    }
    if (mode == Mode.OWNERSHIP) {
      return EnumSet.of(FaultKind.OWNERSHIP_RACE);
    }
    if (mode == Mode.CORRUPTION) {
      return EnumSet.of(FaultKind.OBJECT_CORRUPTION);
    }
    if (mode == Mode.FAULT_FREE || random.nextBoolean(0.125)) {
      return Set.of();
    }
    Set<FaultKind> kinds = EnumSet.complementOf(EnumSet.of(FaultKind.OBJECT_CORRUPTION));
    double enabledFraction = random.nextDouble(0.1, 0.7);
    kinds.removeIf(_ -> !random.nextBoolean(enabledFraction));
    return kinds;
  }
}
