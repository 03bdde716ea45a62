package io.cellfleet.core.base.time;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.ExpirySample;
import io.cellfleet.core.proto.ExpirySamples;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Decides which idempotency records have expired: those that are old both by this node's monotonic
 * clock and by the store's date, so that neither clock can expire one early by itself.
 *
 * <p>It samples both clocks every {@code SAMPLE_INTERVAL}, and keeps the samples for {@code
 * RETENTION}. The horizon is the lowest earliest time in that window, and at most the current one
 * minus {@code RETENTION}. A new record is stamped with at least the highest date in the window.
 *
 * <p>A shard's previous owner has stamped records by its own store endpoint, whose date may lag. So
 * while the window contains the arrival of a shard, the horizon is also at most the lowest time
 * that a peer has reported in it.
 *
 * <p>A node whose {@code Date} is an {@linkplain StoreClock#isOutlier outlier} expires nothing, and
 * stamps no record with a date that lags. If all nodes see the same wrong {@code Date}, their
 * stamps and horizons agree, so records expire as usual.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class ExpiryHorizon {
  /** The promised two minutes, plus the time that a repeat may spend in sockets and queues. */
  public static final Duration RETENTION = Duration.ofSeconds(170);

  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  /** A deadline further ahead than this was computed from a wrong date. */
  private static final long MAX_DEADLINE_LEAD_SECONDS = 30;

  /** The least difference between the store dates of consecutive samples. */
  private static final long MIN_SAMPLE_SECONDS = 4;

  /** After a smaller step back of the date, fresh deadlines are still valid. */
  private static final long MAX_DATE_DECREASE_SECONDS = 10;

  /** {@code peerSeconds} and {@code shardArrived} cover the interval since the previous sample. */
  private record Sample(
      long nanos, long dateSeconds, long earliestSeconds, long peerSeconds, boolean shardArrived) {}

  private final TaskScope scope;
  private final StoreClock clock;
  private final Consumer<String> endIncarnation;
  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Decreases if the store's date moves back. */
  private long horizonDateSeconds;

  /** The maximum of {@code horizonDateSeconds} and the dates of {@code samples}. */
  private long minStampSeconds;

  /** The maximum of {@code horizonDateSeconds} so far. Older records may already be deleted. */
  private long highestHorizonSeconds;

  /** The lowest time that a peer has reported since the latest sample. */
  private long unsampledPeerSeconds = Long.MAX_VALUE;

  private boolean unsampledShardArrived;

  /**
   * {@code peerSeconds} and {@code shardArrived} combine the unsampled values with those of {@code
   * samples}.
   */
  private long peerSeconds = Long.MAX_VALUE;

  private boolean shardArrived;

  public ExpiryHorizon(TaskScope scope, StoreClock clock, Consumer<String> endIncarnation) {
    this.scope = scope;
    this.clock = clock;
    this.endIncarnation = endIncarnation;
  }

  public void startTimers() {
    scope.repeat(SAMPLE_INTERVAL, this::advanceHorizon);
  }

  /** Returns the store date before which records have expired. */
  public long getDateSeconds() {
    if (clock.isOutlier()) {
      return 0;
    }
    return shardArrived ? Math.min(horizonDateSeconds, peerSeconds) : horizonDateSeconds;
  }

  /**
   * Returns a date that has passed by the horizon and by the members' wall clocks. The monotonic
   * clock protects only the last {@code RETENTION}, so a longer retention needs this date.
   */
  public long getCheckedDateSeconds() {
    return Math.min(getDateSeconds(), clock.getEarliestSeconds());
  }

  /**
   * Returns the date before which records are old by the store's date, which alone expires none.
   */
  public long getRetentionStartSeconds() {
    return Math.max(0, clock.getDateSeconds() - RETENTION.toSeconds());
  }

  /** Notes the earliest time of a peer, which is 0 if it reports none. */
  public void observePeerTime(long earliestSeconds) {
    if (earliestSeconds > 0) {
      unsampledPeerSeconds = Math.min(unsampledPeerSeconds, earliestSeconds);
      peerSeconds = Math.min(peerSeconds, earliestSeconds);
    }
  }

  /** Must be called before a shard that had another owner is served. */
  public void recordShardArrival() {
    unsampledShardArrived = true;
    shardArrived = true;
  }

  public ExpirySamples exportSamples() {
    ExpirySamples.Builder exported = ExpirySamples.newBuilder();
    for (Sample sample : samples) {
      exported
          .addSamplesBuilder()
          .setAgeMillis(Duration.ofNanos(scope.readNanos() - sample.nanos()).toMillis())
          .setEarliestSeconds(Math.min(sample.earliestSeconds(), sample.peerSeconds()));
    }
    return exported.build();
  }

  /**
   * Continues the window of a peer or an ended incarnation, unless this node has begun its own.
   * Otherwise no record would expire, and no deleted cell be erased, while the owners of a shard
   * keep being replaced.
   */
  public void importSamples(ExpirySamples imported) {
    if (samples.isEmpty()) {
      for (ExpirySample sample : imported.getSamplesList()) {
        long earliestSeconds = sample.getEarliestSeconds();
        samples.add(
            new Sample(
                scope.readNanos() - Duration.ofMillis(sample.getAgeMillis()).toNanos(),
                Math.min(earliestSeconds, clock.getDateSeconds()),
                earliestSeconds,
                /* peerSeconds= */ Long.MAX_VALUE,
                /* shardArrived= */ false));
      }
    }
  }

  /**
   * Returns the date for a new record. No horizon passes it early, even if the store's date has
   * moved back.
   */
  public long getStampSeconds() {
    return Math.max(
        minStampSeconds, clock.isOutlier() ? clock.getLatestSeconds() : clock.getDateSeconds());
  }

  /**
   * Returns whether an attempt with this deadline may have outlived the record of an earlier
   * attempt.
   */
  public boolean isDeadlineInvalid(long deadlineDateSeconds) {
    return deadlineDateSeconds
            < Math.max(clock.getDateSeconds(), highestHorizonSeconds + RETENTION.toSeconds())
        || deadlineDateSeconds > clock.getDateSeconds() + MAX_DEADLINE_LEAD_SECONDS;
  }

  private void advanceHorizon() {
    // A horizon from a Date that is ahead would invalidate all deadlines after its correction.
    if (clock.isOutlier()) {
      return;
    }
    // Without this check, a fast monotonic clock could fill the window in a moment, and one wrong
    // store date would then expire recent records.
    if (!samples.isEmpty()
        && Math.abs(clock.getDateSeconds() - samples.getLast().dateSeconds())
            < MIN_SAMPLE_SECONDS) {
      return;
    }
    samples.add(
        new Sample(
            scope.readNanos(),
            clock.getDateSeconds(),
            clock.getEarliestStoreSeconds(),
            unsampledPeerSeconds,
            unsampledShardArrived));
    unsampledPeerSeconds = Long.MAX_VALUE;
    unsampledShardArrived = false;
    // The size check limits the effect of a pause or a monotonic clock jump to one SAMPLE_INTERVAL.
    while (samples.size() > RETENTION.dividedBy(SAMPLE_INTERVAL)
        && scope.hasElapsed(samples.element().nanos(), RETENTION)) {
      horizonDateSeconds = computeHorizonSeconds();
      samples.remove();
    }
    minStampSeconds =
        samples.stream().mapToLong(Sample::dateSeconds).reduce(horizonDateSeconds, Math::max);
    peerSeconds = samples.stream().mapToLong(Sample::peerSeconds).reduce(Long.MAX_VALUE, Math::min);
    shardArrived = samples.stream().anyMatch(Sample::shardArrived);
    highestHorizonSeconds = Math.max(highestHorizonSeconds, horizonDateSeconds);
    // The store's date has moved back so far that isDeadlineInvalid would refuse every request
    // until the date caught up. Lowering highestHorizonSeconds would admit delayed attempts whose
    // records are deleted. Ending the incarnation is safe, because those attempts name this
    // generation and cannot run under a successor's.
    if (highestHorizonSeconds > 0
        && minStampSeconds + MAX_DATE_DECREASE_SECONDS
            < highestHorizonSeconds + RETENTION.toSeconds()) {
      endIncarnation.accept("the store's date has moved back");
    }
  }

  private long computeHorizonSeconds() {
    long limitSeconds = clock.getEarliestStoreSeconds() - RETENTION.toSeconds();
    return Math.max(
        0, samples.stream().mapToLong(Sample::earliestSeconds).reduce(limitSeconds, Math::min));
  }
}
