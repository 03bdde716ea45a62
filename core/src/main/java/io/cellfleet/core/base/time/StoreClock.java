package io.cellfleet.core.base.time;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import java.time.Duration;
import java.util.Optional;

/**
 * Estimates the store's time from its {@code Date} headers, as an earliest and a latest time.
 *
 * <p>A header proves that the time was within its second at some instant between the request and
 * the response. The node's clocks carry that interval forward, and each further header narrows it.
 *
 * <p>If the headers jump, the node cannot tell whether the store or its own clocks are wrong. It
 * therefore keeps two intervals: {@code reported} follows the headers, and {@code trusted}
 * continues from before the jump. The bounds span both, until the headers return or the jump is
 * confirmed by the wall clock, by a peer or by its duration.
 *
 * <p>The headers can also be wrong from the start, or for long. So the bounds also extend to the
 * median of the members' wall clocks ({@link WallClockVote}). While the two differ by more than
 * {@code TOLERANCE_SECONDS}, the {@code Date} is disputed, and cell code gets no time.
 *
 * <p>The headers and the wall clocks can step together, as on one host. {@link MonotonicDateBound}
 * then limits the earliest time.
 *
 * <p>Invariant: if the headers are right, the earliest time is never ahead, whatever the node's
 * clocks do, and the latest time never precedes the start of a store request that has been
 * answered. It is not behind at all, unless both of the node's clocks have lost time.
 *
 * <p>Not thread-safe. The node's event loop owns the instance, which outlives incarnations.
 */
public final class StoreClock {
  /** Clocks that differ by at most this agree. The servers of one store can differ too. */
  static final long TOLERANCE_SECONDS = 5;

  /**
   * A jump is confirmed after this many ticks, which are headers with a higher second than the
   * previous one. Unlike a duration, a tick count does not advance while the process is paused.
   */
  static final int JUMP_CONFIRMATION_TICKS = 90;

  /** After this many ticks that contradict {@code dateSeconds}, it decreases. */
  private static final int DATE_DECREASE_TICKS = 8;

  private final TaskScope scope;
  private final ClockRateEstimator rateEstimator = new ClockRateEstimator();

  private final WallClockVote vote = new WallClockVote();
  private final MonotonicDateBound monotonicBound = new MonotonicDateBound();

  /** The offset of the members' median wall clock from the monotonic clock, after a vote. */
  private Optional<TimeInterval> medianOffset = Optional.empty();

  /** Whether three or more voters have set the median, or have raised the current dispute. */
  private boolean hasFullVote;

  private boolean peersUndisputed;
  private boolean wasOutlier;

  /** The instant that the intervals describe. */
  private ClockReading responseReading;

  private TimeInterval reported = TimeInterval.ofSecond(0);
  private TimeInterval trusted = reported;

  /** Spans {@code trusted} and all that was reported since the two last agreed. */
  private TimeInterval bounds = reported;

  /** The highest header that {@code reported} is based on, or 0 before the first. */
  private long headerSeconds;

  private long readingCount;
  private long latestRequestNumber;
  private long ticksSinceJump;
  private long dateSeconds;
  private int ticksBelowDate;

  private final EpochClock epochClock = new EpochClock();

  public StoreClock(TaskScope scope) {
    this.scope = scope;
    this.responseReading = readLocalClocks();
  }

  public ClockReading readLocalClocks() {
    return new ClockReading(
        ++readingCount, scope.readNanos() / 1_000, scope.readWallMillis() * 1_000);
  }

  /**
   * Returns the highest recent date that this node has seen, in a header or a handoff. It follows a
   * jump without confirmation, so nodes agree on it even while it is wrong.
   */
  public long getDateSeconds() {
    return dateSeconds;
  }

  /** Shortens {@code timeout} by as much as the monotonic clock is known to run slow. */
  public Duration scaleToMonotonicClock(Duration timeout) {
    return Duration.ofNanos((long) (timeout.toNanos() * rateEstimator.getRate()));
  }

  /** Returns a time that has passed, unless the store and most wall clocks stay ahead together. */
  public long getEarliestSeconds() {
    return Math.min(getEarliestVotedSeconds(), monotonicBound.getLimitSeconds());
  }

  private long getEarliestVotedSeconds() {
    return medianOffset.isEmpty()
        ? getEarliestStoreSeconds()
        : Math.min(
            getEarliestStoreSeconds(), getMedianAt(scope.readNanos() / 1_000).getLastWholeSecond());
  }

  /**
   * Returns the time that the history's epoch follows. An epoch that is ahead is detected once the
   * clocks are corrected, but one that lags is not. So one or two wall clocks cannot hold it back,
   * unless a peer sees a better {@code Date}.
   */
  public long getEpochSeconds() {
    return hasFullVote || peersUndisputed ? getEarliestVotedSeconds() : getEarliestStoreSeconds();
  }

  /** Returns the process's logical clock, which this clock never advances by itself. */
  public EpochClock getEpochClock() {
    return epochClock;
  }

  /** Returns a time that has passed by the headers alone. */
  public long getEarliestStoreSeconds() {
    return Math.min(headerSeconds, bounds.getMinSeconds());
  }

  /** Returns a time that has not passed, unless both the store and most wall clocks are behind. */
  public long getLatestSeconds() {
    long storeSeconds = Math.max(headerSeconds + 1, extrapolateMaxSeconds(bounds));
    return medianOffset.isEmpty()
        ? storeSeconds
        : Math.max(storeSeconds, getMedianAt(scope.readNanos() / 1_000).getFirstWholeSecond());
  }

  /** Returns whether the majority of the members' wall clocks contradicts the latest header. */
  public boolean isDisputed() {
    return medianOffset.isPresent()
        && !reported.isWithin(TOLERANCE_SECONDS, getMedianAt(responseReading.monotonicMicros()));
  }

  /**
   * Returns whether this node's {@code Date} is disputed, whereas that of most peers is not. After
   * a correction, that lasts until {@link #getDateSeconds} has decreased too.
   */
  public boolean isOutlier() {
    return peersUndisputed
        && (isDisputed() || (wasOutlier && dateSeconds > reported.getMaxSeconds()));
  }

  /** Returns how far the latest header is ahead of the median wall clock, or 0 without a median. */
  public long getDateLeadSeconds() {
    return medianOffset.isEmpty()
        ? 0
        : headerSeconds - getMedianAt(responseReading.monotonicMicros()).getMinSeconds();
  }

  /**
   * Records the wall clock of {@code peer} from a response that has just arrived.
   *
   * @param dateDisputed the peer's own result of {@link #isDisputed}
   * @param requestReading the result of {@link #readLocalClocks} before the request was sent
   */
  public void observeWallClock(
      String peer, long wallMillis, boolean dateDisputed, ClockReading requestReading) {
    vote.recordSample(peer, wallMillis, dateDisputed, requestReading, readLocalClocks());
    recountVote();
  }

  public void removeWallClock(String peer) {
    vote.removeSample(peer);
    recountVote();
  }

  public void clearWallClocks() {
    vote.clearSamples();
    medianOffset = Optional.empty();
    hasFullVote = false;
    peersUndisputed = false;
    wasOutlier = false;
  }

  /** Updates the median with the current value of this node's wall clock. */
  public void recountVote() {
    long responseMicros = responseReading.monotonicMicros();
    TimeInterval dateOffset = reported.plus(new TimeInterval(-responseMicros, -responseMicros));
    hasFullVote = vote.hasThreeVoters() || (hasFullVote && isDisputed());
    medianOffset =
        Optional.of(vote.computeMedianOffset(readLocalClocks(), dateOffset, hasFullVote));
    peersUndisputed = vote.hasUndisputedMajority();
    wasOutlier = isOutlier();
  }

  /** Retains the median for later ties, if most of this node and {@code peerCount} peers agree. */
  public void retainMajority(int peerCount) {
    // A single wall clock is a majority only with a current Date that confirms it.
    if (peerCount > 0 || !(isDisputed() || isStale())) {
      medianOffset.ifPresent(median -> vote.retainMajority(readLocalClocks(), median, peerCount));
    }
  }

  /**
   * Returns whether either of the node's clocks shows that the latest header is outdated, as after
   * a suspension. A prompt response of the store ends that.
   */
  public boolean isStale() {
    return headerSeconds != 0
        && extrapolateMaxSeconds(reported) - headerSeconds > TOLERANCE_SECONDS;
  }

  /**
   * Returns {@code request} with this node's bounds in place of its entry node's date.
   *
   * <p>A confirmed date exceeds the latest header by at most {@code TOLERANCE_SECONDS}, so no clock
   * of this node can put it further ahead of the store's time. A fast monotonic clock advances both
   * the extrapolated header and the samples of the peers' wall clocks.
   *
   * @param dateChecked whether the store has answered a request that was sent after {@code request}
   *     arrived. Only then is the latest time certain not to precede that arrival.
   */
  public CellRequest stampRequest(CellRequest request, boolean dateChecked) {
    long latestSeconds = getLatestSeconds();
    boolean unconfirmed = !dateChecked || hasUnconfirmedJump() || isStale() || isDisputed();
    long maxSeconds = unconfirmed ? Long.MAX_VALUE : headerSeconds + TOLERANCE_SECONDS;
    return request.toBuilder()
        .setEarliestDateSeconds(getEarliestSeconds())
        .setVotedDateSeconds(getEarliestVotedSeconds())
        .setDateSeconds(Math.min(latestSeconds, maxSeconds))
        .setDateUnconfirmed(unconfirmed)
        .build();
  }

  /**
   * Records the header of a response that has just arrived.
   *
   * @param seconds the {@code Date}, or 0 if the response has none
   * @param requestReading the result of {@link #readLocalClocks} before the request was sent
   */
  public void observeHeader(long seconds, ClockReading requestReading) {
    if (seconds == 0) {
      return;
    }
    advanceTo(seconds);
    // A response that a later request has overtaken may predate a jump.
    if (requestReading.number() < latestRequestNumber) {
      return;
    }
    latestRequestNumber = requestReading.number();

    ClockReading now = readLocalClocks();
    rateEstimator.observeHeader(seconds, requestReading, now);
    TimeInterval elapsed = now.measureSince(responseReading);
    responseReading = now;
    reported = reported.plus(elapsed);
    trusted = trusted.plus(elapsed);

    var headerAge = new TimeInterval(0, now.measureSince(requestReading).maxMicros());
    TimeInterval sample = TimeInterval.ofSecond(seconds).plus(headerAge);
    if (headerSeconds == 0) {
      reported = sample;
      trusted = sample;
    }
    int tickCount = seconds > headerSeconds ? 1 : 0;
    ticksSinceJump = reported.isWithin(TOLERANCE_SECONDS, sample) ? ticksSinceJump + tickCount : 0;
    headerSeconds = reported.isWithin(0, sample) ? Math.max(headerSeconds, seconds) : seconds;
    reported = reported.refineWith(sample);
    if (!hasUnconfirmedJump() || matchesWallClock() || ticksSinceJump > JUMP_CONFIRMATION_TICKS) {
      trusted = trusted.refineWith(reported);
      bounds = reported;
    } else {
      bounds = bounds.plus(elapsed).spanWith(reported);
    }
    monotonicBound.observeHeader(
        seconds, requestReading, now, tickCount, medianOffset.isPresent() && !isDisputed());

    // One header from the future must not stop the date until the time has caught up.
    ticksBelowDate = reported.getMaxSeconds() < dateSeconds ? ticksBelowDate + tickCount : 0;
    if (ticksBelowDate >= DATE_DECREASE_TICKS) {
      dateSeconds = headerSeconds;
    }
  }

  /**
   * Returns the date to send for a peer's {@link #advanceTo}. An outlier sends {@link
   * #getEarliestVotedSeconds} instead of {@code dateSeconds}, so that it does not advance the peer
   * to a wrong date.
   */
  public long getDateSecondsForPeers() {
    return isOutlier() ? getEarliestVotedSeconds() : dateSeconds;
  }

  /** Raises {@link #getDateSeconds} to a date that a peer has seen. The bounds do not change. */
  public void advanceTo(long observedDateSeconds) {
    dateSeconds = Math.max(dateSeconds, observedDateSeconds);
  }

  /**
   * Confirms a forward jump if {@code peerEarliestSeconds} is closer to {@code reported}, the time
   * after the jump, than to {@code trusted}, the time before it.
   */
  public void confirmJump(long peerEarliestSeconds) {
    monotonicBound.confirmJump(peerEarliestSeconds, reported.getMinSeconds());
    if (Math.abs(reported.getMinSeconds() - peerEarliestSeconds)
        < peerEarliestSeconds - trusted.getMaxSeconds()) {
      trusted = reported;
      bounds = reported;
    }
  }

  private TimeInterval getMedianAt(long monotonicMicros) {
    return medianOffset.orElseThrow().plus(new TimeInterval(monotonicMicros, monotonicMicros));
  }

  private boolean hasUnconfirmedJump() {
    return !trusted.isWithin(TOLERANCE_SECONDS, reported);
  }

  private boolean matchesWallClock() {
    long wallMicros = responseReading.wallMicros();
    return reported.isWithin(TOLERANCE_SECONDS, new TimeInterval(wallMicros, wallMicros));
  }

  private long extrapolateMaxSeconds(TimeInterval interval) {
    return interval.plus(readLocalClocks().measureSince(responseReading)).getMaxSeconds();
  }
}
