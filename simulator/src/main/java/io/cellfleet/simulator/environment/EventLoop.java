package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The event loop of one simulated process.
 *
 * <p>Invariant: nothing enters or leaves a process while it is paused or after it exits. Both can
 * begin in the middle of a task, because each output passes through {@link #submit} too.
 */
public final class EventLoop implements Scheduler {
  private final String name;
  private final EventQueue queue;
  private final Trace trace;
  private final HostClock clock;
  private final FaultScope faults;
  private final List<Runnable> backlog = new ArrayList<>();
  private int pauseCount;
  private long pauseStartNanos;
  private long lastPauseNanos;
  private boolean exited;

  public EventLoop(String name, EventQueue queue, Trace trace, Host host) {
    this.name = name;
    this.queue = queue;
    this.trace = trace;
    clock = host.clock();
    faults = new FaultScope(queue, host.faults());
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return new LoopTimer(delay, task);
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return runOnWorker(FaultKind.SLOW_COMPUTE, work);
  }

  /** Models another thread: {@code work} runs later, and much later under {@code slowdown}. */
  <T> CompletableFuture<T> runOnWorker(FaultKind slowdown, Supplier<T> work) {
    long delayNanos =
        faults.drawFault(slowdown)
            ? queue.getRandom().nextLogUniform(10 * Nanos.MILLISECOND, 2 * Nanos.SECOND)
            : queue.getRandom().nextLong(Nanos.MILLISECOND);
    var future = new CompletableFuture<T>();
    queue.schedule(delayNanos, () -> submit(() -> completeFuture(future, work)));
    return future;
  }

  /** Runs {@code task} now. A paused process runs it on resumption, in random order. */
  public void submit(Runnable task) {
    if (exited) {
      return;
    }
    if (isPaused()) {
      backlog.add(queue.getRandom().nextInt(backlog.size() + 1), task);
    } else {
      trace.setCurrentProcessName(name);
      task.run();
    }
  }

  /**
   * Passes the result of a node's {@code future} to {@code action} in a separate event, where the
   * core cannot catch what {@code action} throws. A failure of {@code future} ends the simulation.
   */
  public <T> void observeFuture(CompletableFuture<T> future, Consumer<T> action) {
    var _ =
        future.whenComplete((value, failure) -> {
          if (failure == null) {
            submit(() -> queue.schedule(0, () -> action.accept(value)));
          } else {
            new NoUnexpectedException(queue, name).accept(failure);
          }
        });
  }

  /** Pauses the process. The result ends this pause; the process resumes when none is left. */
  public Runnable pause() {
    Runnable endFault = faults.startFault(FaultKind.PAUSE, 1);
    if (pauseCount++ == 0) {
      pauseStartNanos = queue.getNowNanos();
      trace.printLine(name, () -> "process paused");
    }
    return () -> {
      endFault.run();
      if (--pauseCount == 0) {
        trace.printLine(name, () -> "process resumed");
        lastPauseNanos = queue.getNowNanos() - pauseStartNanos;
        List<Runnable> tasks = List.copyOf(backlog);
        backlog.clear();
        tasks.forEach(this::submitInOrder);
      }
    };
  }

  public void exit() {
    exited = true;
    backlog.clear();
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  public boolean hasExited() {
    return exited;
  }

  /** Returns the duration of the pause that ended last. */
  public long getLastPauseNanos() {
    return lastPauseNanos;
  }

  public String getName() {
    return name;
  }

  FaultScope getFaults() {
    return faults;
  }

  private void submitInOrder(Runnable task) {
    if (isPaused()) {
      backlog.add(task);
    } else {
      submit(task);
    }
  }

  private static <T> void completeFuture(CompletableFuture<T> future, Supplier<T> work) {
    try {
      future.complete(work.get());
    } catch (RuntimeException e) {
      future.completeExceptionally(e);
    }
  }

  /** A timer that can still be cancelled after it became due during a pause. */
  private final class LoopTimer implements Timer {
    private final Timer clockTimer;
    private boolean cancelled;

    LoopTimer(Duration delay, Runnable task) {
      clockTimer =
          clock.schedule(delay.toNanos(), () -> submitInOrder(() -> runUnlessCancelled(task)));
    }

    @Override
    public void cancel() {
      cancelled = true;
      clockTimer.cancel();
    }

    private void runUnlessCancelled(Runnable task) {
      if (!cancelled) {
        task.run();
      }
    }
  }
}
