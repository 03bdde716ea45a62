package io.cellfleet.core.base.async;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Runs callbacks when their futures complete. Consecutive callbacks for one future share a stage,
 * because a stage for each of a log batch's responses costs more than the response.
 *
 * <p>Not thread-safe.
 */
public final class CallbackBatcher {
  private final TaskScope scope;
  private CompletableFuture<Void> latestFuture = completedFuture(null);
  private List<Runnable> latestCallbacks = new ArrayList<>();

  public CallbackBatcher(TaskScope scope) {
    this.scope = scope;
  }

  @SuppressWarnings("ReferenceEquality") // A future is equal only to itself.
  public void runAfter(CompletableFuture<Void> future, Runnable callback) {
    if (future.state() == Future.State.SUCCESS) {
      scope.runGuarded(callback);
    } else if (future == latestFuture) {
      latestCallbacks.add(callback);
    } else {
      List<Runnable> callbacks = new ArrayList<>();
      callbacks.add(callback);
      latestFuture = future;
      latestCallbacks = callbacks;
      scope.spawn(
          future.thenRun(() -> {
            callbacks.forEach(scope::runGuarded);
            callbacks.clear();
          }));
    }
  }
}
