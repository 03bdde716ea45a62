package io.cellfleet.core.storage.settings;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the fleet's settings. The node's event loop owns each instance. */
public final class SettingsPoller {
  private static final Logger logger = LoggerFactory.getLogger(SettingsPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(30);

  private final TaskScope scope;
  private final SettingsStore store;
  private final List<Consumer<FleetSettings>> listeners = new ArrayList<>();

  /** Keeps a slow read from replacing newer settings. */
  private final WeightedSemaphore oneAtATime = new WeightedSemaphore(1);

  private Optional<FleetSettings> settings = Optional.empty();

  public SettingsPoller(TaskScope scope, SettingsStore store) {
    this.scope = scope;
    this.store = store;
  }

  public void startTimers() {
    scope.spawn(
        pollSettings().thenRun(() -> scope.repeatSequentially(POLL_INTERVAL, this::pollSettings)));
  }

  /**
   * Returns the latest intact settings, or nothing before they have been read. A caller must then
   * not assume the defaults, which could delete what the settings retain.
   */
  public Optional<FleetSettings> findSettings() {
    return settings;
  }

  /** Calls {@code listener} after each later read of intact settings, changed or not. */
  public void addListener(Consumer<FleetSettings> listener) {
    listeners.add(listener);
  }

  /** Reads the settings now. */
  public CompletableFuture<Void> pollSettings() {
    return oneAtATime.submit(1, () -> adoptSettings(store.readSettings()));
  }

  /** Applies {@code update} to the stored settings, and adopts the result. */
  public CompletableFuture<Void> updateSettings(Consumer<FleetSettings.Builder> update) {
    return oneAtATime.submit(1, () -> adoptSettings(store.updateSettings(update)));
  }

  private CompletableFuture<Void> adoptSettings(CompletableFuture<FleetSettings> stored) {
    return CorruptObjectException.handleWith(
        stored.thenAccept(current -> {
          settings = Optional.of(current);
          listeners.forEach(listener -> listener.accept(current));
        }),
        corruption ->
            logger.error(
                "Cannot read the fleet's settings: {}; {}",
                corruption.getMessage(),
                SettingsStore.REPAIR_ADVICE));
  }
}
