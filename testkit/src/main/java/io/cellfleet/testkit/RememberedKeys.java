package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import java.util.HashMap;
import java.util.Map;

/** The idempotency keys that a fleet with the default retention remembers after their replies. */
final class RememberedKeys {
  private final Map<SortKey, KeyEntry> entries = new HashMap<>();

  void addKey(CellId cell, CellRequest command, boolean applied) {
    KeyEntry entry = KeyEntry.create(cell, command, command.getDateSeconds(), applied);
    entries.put(entry.key(), entry);
  }

  /**
   * Throws if a fleet would answer {@code command}, which has no recorded reply, with 410 or 422.
   */
  void checkKeyIsNew(CellId cell, CellRequest command) {
    KeyEntry probe = KeyEntry.create(cell, command, command.getDateSeconds(), /* applied= */ false);
    KeyEntry entry = entries.get(probe.key());
    var retention =
        new KeyRetention(SettingsStore.DEFAULT_KEY_RETENTION.toSeconds(), probe.dateSeconds());
    if (entry == null || retention.hasExpired(entry.dateSeconds())) {
      return;
    }
    checkArgument(
        entry.fingerprint() == probe.fingerprint(),
        "idempotencyKey=%s was already used with another method, argument or precondition",
        command.getIdempotencyKey());
    throw new IllegalStateException(
        "outcome_expired: the response to idempotencyKey=%s has expired; applied=%s"
            .formatted(command.getIdempotencyKey(), entry.applied()));
  }
}
