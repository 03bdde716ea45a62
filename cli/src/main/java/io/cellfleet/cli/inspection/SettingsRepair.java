package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Rebuilds a damaged or deleted object {@code settings}. The earlier values are unknown, so it
 * chooses those that forget nothing and start no task.
 */
record SettingsRepair(BucketConnection connection) {
  private static final int HISTORY_ID_DIGITS = 16;

  Optional<CorruptObjectException> findDamage() {
    try {
      connection.callBucket((scope, bucket) -> new SettingsStore(scope, bucket).checkIntact());
      return Optional.empty();
    } catch (CorruptObjectException damage) {
      return Optional.of(damage);
    }
  }

  void checkIntact() {
    findDamage()
        .ifPresent(damage -> {
          throw new CommandException(damage.getMessage() + "; " + SettingsStore.REPAIR_ADVICE);
        });
  }

  /** Returns the stored settings, which {@code update} has changed before they were written. */
  FleetSettings rebuildSettings(Consumer<FleetSettings.Builder> update) {
    FleetSettings.Builder settings =
        FleetSettings.newBuilder()
            .setTasksPaused(true)
            .setKeyRetentionSeconds(SettingsStore.MAX_KEY_RETENTION.toSeconds());
    long historyId = findLatestHistoryId();
    if (historyId != 0) {
      settings
          .setHistoryId(historyId)
          .setHistoryRetentionSeconds(HistorySettings.MAX_RETENTION.toSeconds());
    }
    update.accept(settings);
    return connection
        .callBucket((scope, bucket) -> new SettingsStore(scope, bucket).replaceDamaged(settings))
        .orElseThrow(() ->
            new CommandException(
                "The object settings changed during its repair; repeat the command"));
  }

  /** Returns 0 if the bucket has no history. A listing skips the other keys of each id. */
  private long findLatestHistoryId() {
    long historyId = 0;
    var request = new StoreRequest.ListKeys(HistoryKeys.PREFIX, "");
    while (true) {
      StoreResult.Listed page = listPage(request);
      Optional<String> lastKey =
          page.keys().reversed().stream().filter(HistoryKeys::isHistoryKey).findFirst();
      if (lastKey.isPresent()) {
        int offset = HistoryKeys.PREFIX.length();
        historyId =
            HexFormat.fromHexDigitsToLong(lastKey.get(), offset, offset + HISTORY_ID_DIGITS);
      }
      if (!page.isTruncated()) {
        return historyId;
      }
      request =
          lastKey.isPresent()
              ? new StoreRequest.ListKeys(
                  HistoryKeys.PREFIX, new HistoryKeys(historyId).getPrefix() + "~")
              : new StoreRequest.ListKeys(
                  HistoryKeys.PREFIX, request.startAfter(), page.continuationToken());
    }
  }

  private StoreResult.Listed listPage(StoreRequest.ListKeys request) {
    return connection.callBucket((_, bucket) -> bucket.listPage(request, Priority.OWNERSHIP));
  }
}
