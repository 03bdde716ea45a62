package io.cellfleet.core.cell.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this fleet may start tasks, so that a copy of a bucket does not repeat the
 * external effects of the original.
 *
 * <p>Invariant: no task starts unless the settings have been read, do not pause tasks, and record
 * the {@linkplain OriginStore origin} of this node's bucket. A fleet records it even if it has no
 * task yet, because an alarm or message in a copy may schedule the first one. A copy is thus
 * recognized, whichever tool has made it. The node's event loop owns each instance.
 */
public final class TaskGate {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final SettingsPoller settings;
  private final OriginStore origins;

  /** Null until it has been read. */
  private @Nullable BucketOrigin origin;

  private CompletableFuture<Void> originCheck = completedFuture(null);
  private CompletableFuture<Void> refresh = completedFuture(null);
  private long refreshNanos;

  public TaskGate(TaskScope scope, SettingsPoller settings, OriginStore origins) {
    this.scope = scope;
    this.settings = settings;
    this.origins = origins;
    if (origins.bucket().getLocation().isEmpty()) {
      origin = BucketOrigin.getDefaultInstance();
      return;
    }
    // After a mismatch the origin is read again, because `tasks resume` may have created it.
    settings.addListener(current -> {
      if (!isAssigned(current) && originCheck.isDone()) {
        originCheck = origins.readOrigin().thenCompose(this::adoptOrigin);
        scope.spawn(originCheck);
      }
    });
  }

  /** Returns whether a task may start. If not, the settings are soon read again. */
  boolean checkOpen() {
    FleetSettings current = settings.findSettings().orElse(null);
    if (current != null && !current.getTasksPaused() && isAssigned(current)) {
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
    return Optional.ofNullable(origin)
        .flatMap(known ->
            settings
                .findSettings()
                .flatMap(current -> SettingsStore.findTaskPauseReason(current, known)));
  }

  private boolean isAssigned(FleetSettings current) {
    return current.getTaskBucket().equals(origins.bucket().getLocation())
        && current.getTaskOrigin().equals(origin);
  }

  private CompletableFuture<Void> adoptOrigin(BucketOrigin storedOrigin) {
    origin = storedOrigin;
    if (settings.findSettings().filter(current -> isUnassigned(current, storedOrigin)).isEmpty()) {
      return completedFuture(null);
    }
    return settings.updateSettings(draft -> {
      if (isUnassigned(draft.build(), storedOrigin)) {
        SettingsStore.assignTasks(draft, storedOrigin);
      }
    });
  }

  private static boolean isUnassigned(FleetSettings current, BucketOrigin origin) {
    return !SettingsStore.hasTaskOrigin(current)
        && !SettingsStore.belongsToOtherBucket(current, origin);
  }
}
