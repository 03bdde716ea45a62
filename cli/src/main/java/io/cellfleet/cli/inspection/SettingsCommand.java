package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "settings",
    description = {
      "Shows or changes the settings that all nodes of a fleet share.",
      "They are stored in the bucket, and running nodes apply a change within a minute.",
      "A change also rebuilds damaged or deleted settings. That keeps the history, and pauses tasks."
    })
public final class SettingsCommand implements Runnable {
  /** The output of {@code --json}. */
  record Settings(long keyRetentionSeconds, long erasurePeriodSeconds) {}

  @Spec private CommandSpec command;

  @Mixin private BucketOptions bucket;

  @Option(
      names = "--key-retention",
      paramLabel = "DURATION",
      description =
          "How long cells remember idempotency keys, from 0s to 30d. A new fleet has 24h. A lower"
              + " value forgets older keys for good.")
  private @Nullable Duration keyRetention;

  @Option(
      names = "--erasure-period",
      paramLabel = "DURATION",
      description =
          "How long the bytes of a deleted cell may stay in the bucket, from 10m to 7d. A new fleet"
              + " has 10m. A longer period rewrites less data.")
  private @Nullable Duration erasurePeriod;

  @Mixin private Output output;

  @Override
  public void run() {
    if (keyRetention != null && keyRetention.compareTo(SettingsStore.MAX_KEY_RETENTION) > 0) {
      throw new ParameterException(
          command.commandLine(),
          "--key-retention is %s, expected at most %dd"
              .formatted(formatDuration(keyRetention), SettingsStore.MAX_KEY_RETENTION.toDays()));
    }
    if (erasurePeriod != null
        && (erasurePeriod.compareTo(SettingsStore.DEFAULT_ERASURE_PERIOD) < 0
            || erasurePeriod.compareTo(SettingsStore.MAX_ERASURE_PERIOD) > 0)) {
      throw new ParameterException(
          command.commandLine(),
          "--erasure-period is %s, expected %dm to %dd"
              .formatted(
                  formatDuration(erasurePeriod),
                  SettingsStore.DEFAULT_ERASURE_PERIOD.toMinutes(),
                  SettingsStore.MAX_ERASURE_PERIOD.toDays()));
    }
    try (BucketConnection connection = bucket.openConnection()) {
      if (!connection.callReader(BucketReader::containsAnyLease)) {
        throw new CommandException(
            "%s holds no fleet; check the prefix in --bucket, or start a node first"
                .formatted(connection.getLocation()));
      }
      FleetSettings settings = readOrUpdateSettings(connection);
      Duration retention = SettingsStore.getKeyRetention(settings);
      Duration period = SettingsStore.getErasurePeriod(settings);
      output.printResult(
          new Settings(retention.toSeconds(), period.toSeconds()),
          "Key retention: %s%nErasure period: %s"
              .formatted(formatDuration(retention), formatDuration(period)));
    }
  }

  private FleetSettings readOrUpdateSettings(BucketConnection connection) {
    var repair = new SettingsRepair(connection);
    if (keyRetention == null && erasurePeriod == null) {
      repair.checkIntact();
      return connection.callBucket(
          (scope, store) -> new SettingsStore(scope, store).readSettings());
    }
    if (repair.findDamage().isEmpty()) {
      return connection.callBucket(
          (scope, store) -> new SettingsStore(scope, store).updateSettings(this::applyOptions));
    }
    FleetSettings settings = repair.rebuildSettings(this::applyOptions);
    command
        .commandLine()
        .getErr()
        .printf(
            "Rebuilt the damaged object settings. Tasks are paused until `cellfleet tasks resume`. %s%n",
            settings.getHistoryId() == 0
                ? "The bucket has no history, so history is off."
                : ("The history is kept for %dd until `cellfleet history set-retention`. It no longer"
                        + " advances if a node has started and written since the damage; check `cellfleet history status`.")
                    .formatted(HistorySettings.MAX_RETENTION.toDays()));
    return settings;
  }

  private void applyOptions(FleetSettings.Builder settings) {
    if (keyRetention != null) {
      settings.setKeyRetentionSeconds(Math.ceilDiv(keyRetention.toMillis(), 1_000));
    }
    if (erasurePeriod != null) {
      settings.setErasurePeriodSeconds(erasurePeriod.toSeconds());
    }
  }

  /** Returns text such as {@code 24h} or {@code 1h30m}. */
  private static String formatDuration(Duration duration) {
    return duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}
