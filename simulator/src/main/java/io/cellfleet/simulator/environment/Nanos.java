package io.cellfleet.simulator.environment;

import java.util.Locale;

/** Units of simulated time, in nanoseconds. */
public final class Nanos {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000 * MICROSECOND;
  public static final long SECOND = 1_000 * MILLISECOND;
  public static final long MINUTE = 60 * SECOND;
  public static final long DAY = 24 * 60 * MINUTE;

  private Nanos() {}

  public static String formatSeconds(long nanos) {
    return String.format(Locale.ROOT, "%.6fs", (double) nanos / SECOND);
  }
}
