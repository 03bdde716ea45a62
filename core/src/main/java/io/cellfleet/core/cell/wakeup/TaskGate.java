package io.cellfleet.core.cell.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this fleet may start tasks, so that a copy of a bucket does not repeat the
 * external effects of the original.
 *
 * <p>Invariant: no task starts unless the settings have been read, do not pause tasks, and name
 * this node's bucket. A finalized fleet records its bucket even if it has no task yet, because an
 * alarm or message in a copy may schedule the first one. A copy under another name or prefix is
 * thus recognized, whichever tool has made it. The node's event loop owns each instance.
 */
public final class TaskGate {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final SettingsPoller settings;
  private final String bucketLocation;
  private CompletableFuture<Void> refresh = completedFuture(null);
  private long refreshNanos;

  /** {@code bucketLocation} is empty for a store whose bucket has no name. */
  public TaskGate(
      TaskScope scope,
      SettingsPoller settings,
      String bucketLocation,
      BooleanSupplier fleetFinalized) {
    this.scope = scope;
    this.settings = settings;
    this.bucketLocation = bucketLocation;
    settings.addListener(current -> {
      if (current.getTaskBucket().isEmpty()
          && !bucketLocation.isEmpty()
          && fleetFinalized.getAsBoolean()) {
        scope.spawn(recordBucket());
      }
    });
  }

  /** Returns whether a task may start. If not, the settings are soon read again. */
  boolean checkOpen() {
    FleetSettings current = settings.findSettings().orElse(null);
    if (current != null
        && !current.getTasksPaused()
        && current.getTaskBucket().equals(bucketLocation)) {
      return true;
    }
    if (current != null && refresh.isDone() && scope.hasElapsed(refreshNanos, REFRESH_INTERVAL)) {
      refreshNanos = scope.readNanos();
      refresh = settings.pollSettings();
      scope.spawn(refresh);
    }
    return false;
  }

  /** Returns the reason if tasks stay paused until an operator resumes them. */
  Optional<String> findPauseReason() {
    return settings
        .findSettings()
        .flatMap(current -> SettingsStore.findTaskPauseReason(current, bucketLocation));
  }

  private CompletableFuture<Void> recordBucket() {
    return settings.updateSettings(draft -> {
      if (draft.getTaskBucket().isEmpty()) {
        draft.setTaskBucket(bucketLocation);
      }
    });
  }
}
