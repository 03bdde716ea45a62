package io.cellfleet.core.base.async;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts tasks in arrival order while their total weight fits a capacity, and at least one. */
public final class WeightedSemaphore {
  private record Waiter(long weight, CompletableFuture<Void> admitted) {}

  private final long capacity;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long runningWeight;
  private boolean admitting;

  public WeightedSemaphore(long capacity) {
    this.capacity = capacity;
  }

  public <T> CompletableFuture<T> submit(long weight, Supplier<CompletableFuture<T>> task) {
    return enqueueTask(weight, task, waiters::addLast);
  }

  /** Like {@link #submit}, ahead of all waiting tasks. */
  public <T> CompletableFuture<T> submitFirst(long weight, Supplier<CompletableFuture<T>> task) {
    return enqueueTask(weight, task, waiters::addFirst);
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  public boolean isIdle() {
    return runningWeight == 0 && waiters.isEmpty();
  }

  private <T> CompletableFuture<T> enqueueTask(
      long weight, Supplier<CompletableFuture<T>> task, Consumer<Waiter> enqueue) {
    var waiter = new Waiter(weight, new CompletableFuture<>());
    CompletableFuture<T> result =
        waiter
            .admitted()
            .thenCompose(_ -> task.get())
            .whenComplete((_, _) -> {
              runningWeight -= weight;
              admitWaiters();
            });
    enqueue.accept(waiter);
    admitWaiters();
    return result;
  }

  private void admitWaiters() {
    // A task that completes synchronously re-enters here; the outer loop continues for it.
    if (admitting) {
      return;
    }
    admitting = true;
    while (!waiters.isEmpty()
        && (runningWeight == 0 || runningWeight + waiters.element().weight() <= capacity)) {
      Waiter waiter = waiters.remove();
      runningWeight += waiter.weight();
      waiter.admitted().complete(null);
    }
    admitting = false;
  }
}
