package io.cellfleet.core.shard.keys;

import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;

/**
 * Dates key entries and decides their expiry. The retention ends by the {@link ExpiryHorizon}, so
 * one wrong date or one jump of the monotonic clock expires nothing.
 */
record RetentionClock(SettingsPoller settings, ExpiryHorizon horizon, StoreClock clock) {
  /** Until the settings have been read, this is the longest retention that they may have. */
  KeyRetention getRetention() {
    return new KeyRetention(
        settings
            .findSettings()
            .map(SettingsStore::getKeyRetention)
            .orElse(SettingsStore.MAX_KEY_RETENTION)
            .toSeconds(),
        horizon.getCheckedDateSeconds());
  }

  boolean isRetentionKnown() {
    return settings.findSettings().isPresent();
  }

  long getStampSeconds() {
    return Math.max(horizon.getStampSeconds(), clock.getLatestSeconds());
  }
}
