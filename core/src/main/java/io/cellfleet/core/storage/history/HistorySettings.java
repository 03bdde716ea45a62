package io.cellfleet.core.storage.history;

import io.cellfleet.core.proto.FleetSettings;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The fields of {@link FleetSettings} that control the history. */
public final class HistorySettings {
  public static final Duration MIN_RETENTION = Duration.ofHours(6);
  public static final Duration MAX_RETENTION = Duration.ofDays(35);

  private HistorySettings() {}

  /** Returns the id of the current history, or 0 if history is off. */
  public static long getHistoryId(FleetSettings settings) {
    return settings.getHistoryRetentionSeconds() == 0 ? 0 : settings.getHistoryId();
  }

  /** Returns an hour for the retentions from 6 to 24 hours, and a 24th of a longer one. */
  public static long getSnapshotIntervalSeconds(FleetSettings settings) {
    long retentionSeconds = settings.getHistoryRetentionSeconds();
    return Math.max(
        retentionSeconds / 24,
        Math.clamp(retentionSeconds / 6, 1, Duration.ofHours(1).toSeconds()));
  }

  /** A {@code retention} of zero turns history off. Turning it on begins a new history. */
  public static void setRetention(
      FleetSettings.Builder settings,
      Duration retention,
      long dateSeconds,
      RandomGenerator random) {
    if (settings.getHistoryRetentionSeconds() == 0 && retention.isPositive()) {
      assignNewId(settings, dateSeconds, random);
    }
    settings.setHistoryRetentionSeconds(retention.toSeconds());
  }

  /**
   * An id begins with its date, so the objects of ended histories are listed first. Its random part
   * tells a fleet's cursors from those of its copies.
   */
  public static void assignNewId(
      FleetSettings.Builder settings, long dateSeconds, RandomGenerator random) {
    int randomBits = 24;
    settings.setHistoryId(
        Math.max(settings.getHistoryId() + 1, dateSeconds << randomBits)
            + random.nextInt(1 << randomBits));
  }
}
