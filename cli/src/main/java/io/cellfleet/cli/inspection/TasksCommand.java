package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "tasks",
    description = {
      "Shows, pauses or resumes the start of tasks in a fleet.",
      "Tasks are paused in every copy of a bucket, because they would repeat the original's external effects. Running nodes apply a change within a minute."
    })
public final class TasksCommand implements Runnable {
  private enum Action {
    STATUS,
    PAUSE,
    RESUME
  }

  /** The output of {@code --json}. */
  record Status(boolean paused) {}

  @Parameters(paramLabel = "status|pause|resume", description = "What to do.")
  private Action action;

  @Mixin private BucketOptions bucket;
  @Mixin private Output output;

  @Override
  public void run() {
    try (BucketConnection connection = bucket.openConnection()) {
      String location = connection.getLocation().toString();
      new SettingsRepair(connection).checkIntact();
      if (connection.isUninitialized()) {
        throw new CommandException(
            "%s holds no fleet or backup; check the prefix in --bucket".formatted(location));
      }
      BucketOrigin origin =
          connection.callBucket((scope, store) -> {
            var origins = new OriginStore(scope, store);
            return action == Action.RESUME ? origins.createIfAbsent() : origins.readOrigin();
          });
      FleetSettings settings =
          connection.callBucket(
              (scope, store) -> applyAction(new SettingsStore(scope, store), origin));
      Optional<String> pauseReason = SettingsStore.findTaskPauseReason(settings, origin);
      output.printResult(
          new Status(pauseReason.isPresent()), pauseReason.orElse("Tasks are enabled"));
    }
  }

  private CompletableFuture<FleetSettings> applyAction(SettingsStore store, BucketOrigin origin) {
    return switch (action) {
      case STATUS -> store.readSettings();
      case PAUSE -> store.updateSettings(settings -> settings.setTasksPaused(true));
      case RESUME ->
          store.updateSettings(
              settings -> SettingsStore.assignTasks(settings.clearTasksPaused(), origin));
    };
  }
}
