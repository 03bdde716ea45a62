package io.cellfleet.simulator.environment;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  /** A process may take a smaller error for latency or for the drift of its own clocks. */
  private static final long MAX_UNDETECTED_OFFSET_SECONDS = 15;

  /** A node stamps its records with the highest date that it has sampled in this running time. */
  private static final long STAMP_WINDOW_SECONDS = 180;

  private static final class Interval {
    final long startSeconds;
    final long offsetSeconds;
    long endSeconds = Long.MAX_VALUE;
    boolean hasUnverifiedDate;

    Interval(long startSeconds, long offsetSeconds) {
      this.startSeconds = startSeconds;
      this.offsetSeconds = offsetSeconds;
    }

    /** Returns the offset if a process may have accepted it by {@code dateSeconds}, or 0. */
    long getAcceptedOffsetSeconds(long dateSeconds) {
      return hasUnverifiedDate
              || Math.abs(offsetSeconds) <= MAX_UNDETECTED_OFFSET_SECONDS
              || Math.min(dateSeconds, endSeconds) - startSeconds > MAX_IGNORED_DURATION_SECONDS
          ? offsetSeconds
          : 0;
    }
  }

  private final List<Interval> intervals = new ArrayList<>(List.of(new Interval(0, 0)));

  private final RangeSet<Long> fleetPauses = TreeRangeSet.create();
  private final List<Range<Long>> processPauses = new ArrayList<>();

  /** The only process that sees the current error. If it is empty, all do. */
  private Optional<EventLoop> affectedProcess = Optional.empty();

  /** Returns the current error of the {@code Date} header in the responses to {@code process}. */
  public long getOffsetSeconds(EventLoop process) {
    return affectedProcess.map(process::equals).orElse(true)
        ? intervals.getLast().offsetSeconds
        : 0;
  }

  /** Returns whether one process sees an error that the others do not. */
  public boolean isGatewayError() {
    return affectedProcess.isPresent();
  }

  public void setOffset(long dateSeconds, long offsetSeconds) {
    intervals.getLast().endSeconds = dateSeconds;
    intervals.add(new Interval(dateSeconds, offsetSeconds));
    affectedProcess = Optional.empty();
  }

  /** Like {@link #setOffset}, for the responses to {@code process} only. */
  public void setGatewayOffset(long dateSeconds, long offsetSeconds, EventLoop process) {
    setOffset(dateSeconds, offsetSeconds);
    affectedProcess = Optional.of(process);
  }

  /** Records that a process cannot verify the current {@code Date}. */
  public void recordUnverifiedDate() {
    intervals.getLast().hasUnverifiedDate = true;
  }

  /** Records an interval in which no process ran. */
  public void recordFleetPause(long startSeconds, long endSeconds) {
    fleetPauses.add(Range.closedOpen(startSeconds, endSeconds));
  }

  /** Records an interval in which one process did not run. */
  public void recordProcessPause(long startSeconds, long endSeconds) {
    processPauses.add(Range.closedOpen(startSeconds, endSeconds));
  }

  /** Returns how far a node's earliest time may be ahead between the two dates. */
  public long getMaxLeadSeconds(long fromSeconds, long toSeconds) {
    return findIntervals(fromSeconds, toSeconds)
        .mapToLong(interval -> interval.getAcceptedOffsetSeconds(toSeconds))
        .reduce(0, Math::max);
  }

  /**
   * Returns how far a cell's time may be behind between the two dates. No clock of a node counts.
   */
  public long getMaxLagSeconds(long fromSeconds, long toSeconds) {
    return intervals.stream()
        .filter(
            interval -> interval.startSeconds <= toSeconds && interval.endSeconds >= fromSeconds)
        .mapToLong(interval -> -interval.getAcceptedOffsetSeconds(toSeconds))
        .reduce(0, Math::max);
  }

  /** Returns how long bytes written at {@code writeSeconds} may outlast {@code dueSeconds}. */
  public long getMaxPurgeDelaySeconds(long writeSeconds, long dueSeconds) {
    // Any process that has resumed may make the write, or pass its date on in a handoff.
    Stream<ImmutableRangeSet<Long>> pausesOfProcesses =
        processPauses.stream()
            .filter(pause -> pause.upperEndpoint() <= writeSeconds)
            .map(pause -> ImmutableRangeSet.of(pause).union(fleetPauses));
    return Stream.concat(Stream.of(fleetPauses), pausesOfProcesses)
        .flatMapToLong(pauses ->
            findIntervals(0, dueSeconds)
                .mapToLong(interval -> computeStampLeadSeconds(interval, pauses, writeSeconds)))
        .reduce(0, Math::max);
  }

  private static long computeStampLeadSeconds(
      Interval interval, RangeSet<Long> pauses, long writeSeconds) {
    long pausedSeconds =
        pauses.asRanges().stream()
            .mapToLong(pause ->
                Math.min(pause.upperEndpoint(), writeSeconds)
                    - Math.max(pause.lowerEndpoint(), interval.endSeconds))
            .filter(overlapSeconds -> overlapSeconds > 0)
            .sum();
    long runningSeconds = writeSeconds - interval.endSeconds - pausedSeconds;
    // A date that was sampled before a pause has lost the pause's duration of its lead.
    return runningSeconds <= STAMP_WINDOW_SECONDS + RECOVERY_SECONDS
        ? interval.offsetSeconds - pausedSeconds
        : 0;
  }

  private Stream<Interval> findIntervals(long fromSeconds, long toSeconds) {
    return intervals.stream()
        .filter(interval ->
            interval.startSeconds <= toSeconds
                && interval.endSeconds >= fromSeconds - RECOVERY_SECONDS);
  }
}
