package io.cellfleet.simulator.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * When the store's {@code Date} was wrong, and what docs/guarantees.md permits as a result. All
 * dates are true dates in seconds. Owned by the simulation's thread.
 */
public final class DateErrors {
  /** A node keeps a date that is up to 30 s ahead until the store's date has reached it. */
  public static final long RECOVERY_SECONDS = 30;

  /** A running process believes a {@code Date} that stays ahead for longer. */
  private static final long MAX_IGNORED_DURATION_SECONDS = 90;

  private static final long MAX_GRADUAL_LEAD_SECONDS = 300;

  /** A node stamps its records with the highest date that it has sampled in this running time. */
  private static final long STAMP_WINDOW_SECONDS = 180;

  private static final class Interval {
    final long startSeconds;
    final long offsetSeconds;
    long endSeconds = Long.MAX_VALUE;
    boolean hasProcessStart;

    Interval(long startSeconds, long offsetSeconds) {
      this.startSeconds = startSeconds;
      this.offsetSeconds = offsetSeconds;
    }
  }

  private record FleetPause(long startSeconds, long endSeconds) {}

  private final List<Interval> intervals = new ArrayList<>(List.of(new Interval(0, 0)));
  private final List<FleetPause> fleetPauses = new ArrayList<>();

  /** Returns the current error of the {@code Date} header. */
  public long getOffsetSeconds() {
    return intervals.getLast().offsetSeconds;
  }

  public void setOffset(long dateSeconds, long offsetSeconds) {
    intervals.getLast().endSeconds = dateSeconds;
    intervals.add(new Interval(dateSeconds, offsetSeconds));
  }

  public void recordProcessStart() {
    intervals.getLast().hasProcessStart = true;
  }

  /** Records an interval in which no process ran. */
  public void recordFleetPause(long startSeconds, long endSeconds) {
    fleetPauses.add(new FleetPause(startSeconds, endSeconds));
  }

  /** Returns how early an alarm may be that fires at {@code dateSeconds}. */
  public long getMaxAlarmLeadSeconds(long dateSeconds) {
    return findIntervals(dateSeconds, dateSeconds)
        .mapToLong(interval -> {
          long durationSeconds = Math.min(dateSeconds, interval.endSeconds) - interval.startSeconds;
          return interval.hasProcessStart || durationSeconds > MAX_IGNORED_DURATION_SECONDS
              ? interval.offsetSeconds
              : Math.min(interval.offsetSeconds, MAX_GRADUAL_LEAD_SECONDS);
        })
        .reduce(0, Math::max);
  }

  /** Returns how long bytes written at {@code writeSeconds} may outlast {@code dueSeconds}. */
  public long getMaxPurgeDelaySeconds(long writeSeconds, long dueSeconds) {
    return findIntervals(0, dueSeconds)
        .mapToLong(interval -> {
          long pausedSeconds = sumPausedSeconds(interval.endSeconds, writeSeconds);
          long runningSeconds = writeSeconds - interval.endSeconds - pausedSeconds;
          // A date that was sampled before a pause has lost the pause's duration of its lead.
          return runningSeconds <= STAMP_WINDOW_SECONDS + RECOVERY_SECONDS
              ? interval.offsetSeconds - pausedSeconds
              : 0;
        })
        .reduce(0, Math::max);
  }

  private long sumPausedSeconds(long fromSeconds, long toSeconds) {
    return fleetPauses.stream()
        .mapToLong(pause ->
            Math.min(pause.endSeconds(), toSeconds) - Math.max(pause.startSeconds(), fromSeconds))
        .filter(overlapSeconds -> overlapSeconds > 0)
        .sum();
  }

  private Stream<Interval> findIntervals(long fromSeconds, long toSeconds) {
    return intervals.stream()
        .filter(interval ->
            interval.startSeconds <= toSeconds
                && interval.endSeconds >= fromSeconds - RECOVERY_SECONDS);
  }
}
