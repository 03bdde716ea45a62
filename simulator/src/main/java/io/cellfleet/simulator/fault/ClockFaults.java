package io.cellfleet.simulator.fault;

import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import java.util.function.Supplier;

/**
 * Makes a host's clocks or the store's {@code Date} wrong.
 *
 * <p>Invariant: the clocks of one machine are wrong at a time.
 */
final class ClockFaults {
  /** The time between two clock faults, so that no lease period sees two wrong clocks. */
  private static final long GAP_NANOS = 10 * Nanos.SECOND;

  private static final long DATE_RECOVERY_NANOS = DateErrors.RECOVERY_SECONDS * Nanos.SECOND;

  private final World world;
  private final FaultSchedule schedule;
  private long nextFaultNanos;
  private long datesCorrectNanos;

  ClockFaults(World world, FaultSchedule schedule) {
    this.world = world;
    this.schedule = schedule;
  }

  /**
   * Makes the monotonic clock wrong, and in half of the calls the wall clock with it. Returns
   * false, and does nothing, if a clock is wrong now or was wrong recently.
   */
  boolean startClockFault(
      FaultKind kind, Host host, long jumpNanos, double rate, long durationNanos) {
    SeededRandom random = world.random();
    boolean includesWallClock =
        random.pickChoice(Choice.WRONG_WALL_CLOCK, Choice.CORRECT_WALL_CLOCK)
            == Choice.WRONG_WALL_CLOCK;
    long correctionDelayNanos =
        includesWallClock ? random.nextLogUniform(100 * Nanos.MILLISECOND, 3 * Nanos.MINUTE) : 0;
    if (!reserveInterval(durationNanos + correctionDelayNanos)) {
      return false;
    }
    if (includesWallClock) {
      startWallClockFault(host, jumpNanos, rate, durationNanos + correctionDelayNanos);
    }
    Runnable endFault = host.faults().startFault(kind, 1);
    host.clock().adjustClock(jumpNanos, rate);
    schedule.addFault(
        kind,
        host.name() + " jump=" + Nanos.formatSeconds(jumpNanos) + " rate=" + rate,
        durationNanos,
        () -> {
          host.clock().adjustClock(0, 1);
          endFault.run();
        });
    return true;
  }

  /** Steps only the wall clock, unless another clock is wrong. */
  void startWallClockStep(Host host, long stepNanos, long durationNanos) {
    if (reserveInterval(durationNanos)) {
      startWallClockFault(host, stepNanos, 1, durationNanos);
    }
  }

  private void startWallClockFault(Host host, long stepNanos, double rate, long durationNanos) {
    // Only the two steps count as faults of the host. A constant offset excuses nothing.
    Runnable recordStep = () -> host.faults().startFault(FaultKind.WALL_CLOCK_STEP, 1).run();
    recordStep.run();
    host.clock().adjustWallClock(stepNanos, rate);
    schedule.addFault(
        FaultKind.WALL_CLOCK_STEP,
        host.name() + " stepMillis=" + stepNanos / Nanos.MILLISECOND + " rate=" + rate,
        durationNanos,
        () -> {
          recordStep.run();
          host.clock().correctWallClock();
        });
  }

  /** Shifts the {@code Date} of every response, unless another clock is wrong. */
  void startDateFault(long offsetSeconds, long durationNanos) {
    if (reserveInterval(durationNanos + DATE_RECOVERY_NANOS)) {
      world.bucket().getDateErrors().setOffset(world.getTrueDateSeconds(), offsetSeconds);
      scheduleDateCorrection(FaultKind.STORE_DATE, "offsetSeconds=" + offsetSeconds, durationNanos);
    }
  }

  /** Calls {@code startProcess} and shifts that process's {@code Date}, unless a clock is wrong. */
  void startGatewayFault(
      Supplier<NodeProcess> startProcess, long offsetSeconds, long durationNanos) {
    if (reserveInterval(durationNanos + DATE_RECOVERY_NANOS)) {
      NodeProcess process = startProcess.get();
      world
          .bucket()
          .getDateErrors()
          .setGatewayOffset(world.getTrueDateSeconds(), offsetSeconds, process.getLoop());
      scheduleDateCorrection(
          FaultKind.GATEWAY_DATE, process + " offsetSeconds=" + offsetSeconds, durationNanos);
    }
  }

  private void scheduleDateCorrection(FaultKind kind, String description, long durationNanos) {
    datesCorrectNanos = nextFaultNanos - GAP_NANOS;
    schedule.addFault(
        kind,
        description,
        durationNanos,
        () -> world.bucket().getDateErrors().setOffset(world.getTrueDateSeconds(), 0));
  }

  void waitUntilFaultIsAllowed() {
    runUntilTime(nextFaultNanos);
  }

  /**
   * No lease expires while a node's date is ahead, so a wrong date counts as a fault until then.
   */
  void waitUntilDatesAreCorrect() {
    runUntilTime(datesCorrectNanos);
  }

  private void runUntilTime(long timeNanos) {
    world.queue().runFor(Math.max(0, timeNanos - world.queue().getNowNanos()));
  }

  private boolean reserveInterval(long durationNanos) {
    if (world.queue().getNowNanos() < nextFaultNanos) {
      return false;
    }
    nextFaultNanos = world.queue().getNowNanos() + durationNanos + GAP_NANOS;
    return true;
  }
}
