package io.cellfleet.core.time;

/**
 * The latest {@code Date} of the store that this node has seen, directly or in a handoff. It is the
 * only time that nodes compare with each other.
 *
 * <p>It ignores earlier dates, which come from delayed responses, unless the store keeps sending
 * them: one wrong header must not stop this clock until real time has caught up.
 */
public final class StoreClock {
  private static final long MAX_LAG_SECONDS = 2;
  private static final int MAX_LAGGING_DATES = 8;

  private long dateSeconds;
  private long firstDateSeconds;
  private long latestHeaderSeconds;
  private long laggingDateSeconds;
  private int laggingDateCount;

  public long getDateSeconds() {
    return dateSeconds;
  }

  /** Returns the first date that this process saw, or 0. */
  public long getFirstDateSeconds() {
    return firstDateSeconds;
  }

  /** Returns the date, or the latest header if that contradicts it. */
  public long getUndisputedDateSeconds() {
    return latestHeaderSeconds < dateSeconds - MAX_LAG_SECONDS ? latestHeaderSeconds : dateSeconds;
  }

  public void observeHeader(long headerDateSeconds) {
    if (headerDateSeconds == 0) {
      return;
    }
    if (firstDateSeconds == 0) {
      firstDateSeconds = headerDateSeconds;
    }
    latestHeaderSeconds = headerDateSeconds;
    if (headerDateSeconds >= dateSeconds - MAX_LAG_SECONDS) {
      laggingDateCount = 0;
      advanceTo(headerDateSeconds);
    } else if (headerDateSeconds < laggingDateSeconds - MAX_LAG_SECONDS) {
      // The dates counted so far may themselves have been ahead.
      laggingDateSeconds = headerDateSeconds;
      laggingDateCount = 1;
    } else if (headerDateSeconds > laggingDateSeconds) {
      laggingDateSeconds = headerDateSeconds;
      if (++laggingDateCount >= MAX_LAGGING_DATES) {
        dateSeconds = headerDateSeconds;
      }
    }
  }

  public void advanceTo(long observedDateSeconds) {
    dateSeconds = Math.max(dateSeconds, observedDateSeconds);
  }
}
