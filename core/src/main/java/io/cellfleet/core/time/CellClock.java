package io.cellfleet.core.time;

import com.google.common.collect.Comparators;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import java.time.Duration;

/**
 * Follows the store's date, but a jump forwards only gradually, so a wrong {@code Date} header
 * cannot fire tomorrow's alarms. Cell code sees the store's date itself, once this clock confirms
 * it.
 */
public final class CellClock {
  /** A date that stays ahead for this many seconds is right, as after a suspension of the host. */
  private static final int MAX_LEADING_SAMPLES = 90;

  /** A node with a live lease knows the store's date to within this. */
  private static final long TOLERANCE_SECONDS = 5;

  private static final Duration MIN_PAUSE = Duration.ofSeconds(5);

  /** For this long after a pause, dates may come from responses that predate it. */
  private static final Duration RESUME_PERIOD = Duration.ofSeconds(2);

  private final TaskScope scope;
  private final StoreClock storeClock;
  private long dateSeconds;
  private long sampledDateSeconds;
  private long sampleNanos;
  private long sampleWallMillis;
  private int leadingSampleCount;
  private long resumeNanos;
  private long resumeLimitSeconds;

  /** The samples that supported {@code dateSeconds}, less those that were earlier. */
  private int supportingSampleCount;

  public CellClock(TaskScope scope, StoreClock storeClock) {
    this.scope = scope;
    this.storeClock = storeClock;
    this.sampleNanos = scope.readNanos();
    this.sampleWallMillis = scope.readWallMillis();
  }

  /**
   * Returns the date up to which alarms are due. A wrong date takes seconds to correct, and a pause
   * prolongs that without bound, so one contradicting header is enough to delay an alarm.
   */
  public long getDueDateSeconds() {
    return Math.min(getDateSeconds(), storeClock.getUndisputedDateSeconds());
  }

  public long getDateSeconds() {
    if (storeClock.getDateSeconds() != sampledDateSeconds) {
      if (dateSeconds == 0) {
        dateSeconds = storeClock.getFirstDateSeconds();
      }

      sampledDateSeconds = storeClock.getDateSeconds();
      long limitSeconds = advanceLimit();
      leadingSampleCount = sampledDateSeconds > limitSeconds ? leadingSampleCount + 1 : 0;
      supportingSampleCount =
          Math.clamp(
              supportingSampleCount + (sampledDateSeconds < dateSeconds ? -1L : 1L),
              0,
              MAX_LEADING_SAMPLES);
      // dateSeconds outlasts a date that is behind for a while, so the end of that is no jump.
      dateSeconds =
          leadingSampleCount > MAX_LEADING_SAMPLES
                  || supportingSampleCount == 0
                  || matchesWallClock(sampledDateSeconds)
              ? sampledDateSeconds
              : Math.clamp(sampledDateSeconds, dateSeconds, limitSeconds);
    }
    return Math.min(dateSeconds, sampledDateSeconds);
  }

  /**
   * Returns {@code request} with the latest store date that its entry node or this node has seen,
   * which is current while this node's lease is live. If that is far ahead of this clock, either
   * can be the wrong one, so the request gets an unconfirmed date.
   */
  public CellRequest stampRequest(CellRequest request) {
    long ownSeconds = getDateSeconds();
    long latestSeconds = Math.max(request.getDateSeconds(), storeClock.getDateSeconds());
    long headerSeconds = storeClock.getUndisputedDateSeconds();
    CellRequest.Builder stamped = request.toBuilder();
    if (latestSeconds - ownSeconds <= TOLERANCE_SECONDS) {
      stamped.setDateSeconds(latestSeconds);
    } else if (headerSeconds < storeClock.getDateSeconds() && matchesWallClock(headerSeconds)) {
      // The store has corrected its date, which StoreClock takes several seconds to accept.
      stamped.setDateSeconds(headerSeconds);
    } else {
      stamped.setDateSeconds(ownSeconds).setDateUnconfirmed(true);
    }
    return stamped.build();
  }

  /** Follows the store's date as far as a peer confirms it. */
  public void catchUpWithPeer(long peerDateSeconds) {
    if (peerDateSeconds > getDateSeconds()) {
      dateSeconds =
          Math.max(dateSeconds, Math.min(peerDateSeconds, storeClock.getUndisputedDateSeconds()));
    }
  }

  private boolean matchesWallClock(long storeDateSeconds) {
    return Math.abs(storeDateSeconds - scope.readWallMillis() / 1_000) < TOLERANCE_SECONDS;
  }

  /** Returns the latest date that the time since the previous sample explains. */
  private long advanceLimit() {
    long nowNanos = scope.readNanos();
    long wallMillis = scope.readWallMillis();
    // The monotonic clock stops during a suspension.
    Duration elapsed =
        Comparators.max(
            Duration.ofNanos(nowNanos - sampleNanos),
            Duration.ofMillis(wallMillis - sampleWallMillis));
    // The date has a resolution of one second, and is seen with a varying delay.
    long limitSeconds = dateSeconds + elapsed.toSeconds() + 2;
    if (sampleNanos - resumeNanos < RESUME_PERIOD.toNanos()) {
      limitSeconds =
          Math.max(
              limitSeconds,
              resumeLimitSeconds + Duration.ofNanos(nowNanos - resumeNanos).toSeconds());
    }
    if (elapsed.compareTo(MIN_PAUSE) >= 0) {
      resumeNanos = nowNanos;
      resumeLimitSeconds = limitSeconds;
    }
    sampleNanos = nowNanos;
    sampleWallMillis = wallMillis;
    return limitSeconds;
  }
}
