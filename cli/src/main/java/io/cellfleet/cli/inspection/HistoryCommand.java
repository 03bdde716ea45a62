package io.cellfleet.cli.inspection;

import com.google.common.collect.Range;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.converter.DurationConverter;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.server.http.HistoryJson;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "history",
    description = {
      "Shows or sets how long a fleet keeps its history, which serves the change feed, 'backup --at' and 'restore --at'.",
      "History is off by default. It postpones the erasure of deleted cells by its retention, and turning it off deletes it."
    })
public final class HistoryCommand implements Runnable {
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "status|set-retention", description = "What to do.")
  private String action;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "RETENTION",
      description = "For set-retention: off, or a duration from 6h to 35d.")
  private @Nullable String retentionText;

  @Mixin private BucketOptions bucket;
  @Mixin private Output output;

  @Override
  public void run() {
    Optional<Duration> retention = parseArguments();
    try (BucketConnection connection = bucket.openConnection()) {
      if (!connection.callReader(BucketReader::containsAnyLease)) {
        throw new CommandException(
            "%s holds no fleet; check the prefix in --bucket, or start a node first"
                .formatted(connection.getLocation()));
      }
      new SettingsRepair(connection).checkIntact();
      retention.ifPresent(duration -> setRetention(connection, duration));
      HistoryStatus status = connection.callBucket(HistoryStatus::readStatus);
      output.printResult(HistoryJson.describeStatus(status), formatStatus(status));
    }
  }

  /** Returns the retention to set, which is zero for {@code off}. */
  private Optional<Duration> parseArguments() {
    if (action.equals("status") && retentionText == null) {
      return Optional.empty();
    }
    if (!action.equals("set-retention") || retentionText == null) {
      throw new ParameterException(
          command.commandLine(), "expected 'history status' or 'history set-retention RETENTION'");
    }
    if (retentionText.equalsIgnoreCase("off")) {
      return Optional.of(Duration.ZERO);
    }
    try {
      Duration retention = new DurationConverter().convert(retentionText);
      if (Range.closed(HistorySettings.MIN_RETENTION, HistorySettings.MAX_RETENTION)
          .contains(retention)) {
        return Optional.of(retention);
      }
      throw createRetentionError();
    } catch (TypeConversionException _) {
      throw createRetentionError();
    }
  }

  private ParameterException createRetentionError() {
    return new ParameterException(
        command.commandLine(),
        "the retention is '%s', expected off or a duration from %dh to %dd"
            .formatted(
                retentionText,
                HistorySettings.MIN_RETENTION.toHours(),
                HistorySettings.MAX_RETENTION.toDays()));
  }

  private static void setRetention(BucketConnection connection, Duration retention) {
    if (retention.isPositive()
        && connection.findSchema().filter(FormatVersion::isFormat2).isEmpty()) {
      throw new CommandException(
          "history needs a fleet whose upgrade is finalized; see 'cellfleet finalize'");
    }
    connection.callBucket((scope, store) ->
        new SettingsStore(scope, store)
            .updateSettings(settings ->
                HistorySettings.setRetention(
                    settings, retention, store.getDateSeconds(), scope.getRandom())));
  }

  private static String formatStatus(HistoryStatus status) {
    if (status.retention().isZero()) {
      return "History is off";
    }
    return "Retention: %s%nRestorable: %s"
        .formatted(
            status.retention().toString().substring("PT".length()).toLowerCase(Locale.ROOT),
            status
                .restorableTimes()
                .map(times ->
                    "from %s to %s".formatted(times.lowerEndpoint(), times.upperEndpoint()))
                .orElse(
                    "not yet; a running fleet writes the first snapshot within about two minutes"));
  }
}
