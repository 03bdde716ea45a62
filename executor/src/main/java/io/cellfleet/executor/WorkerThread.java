package io.cellfleet.executor;

/** A thread that runs cell code. Public only because instrumented application classes call it. */
public final class WorkerThread extends Thread {
  private static final long STACK_BYTES = 1 << 20;

  /** Separate from the interrupt status, which cell code can clear. */
  private volatile boolean cancelled;

  WorkerThread(Runnable task) {
    super(null, task, "cell-worker", STACK_BYTES);
    setDaemon(true);
  }

  /** Throws an {@link Error} if the calling thread runs an invocation that has been cancelled. */
  public static void checkCancellation() {
    if (currentThread() instanceof WorkerThread worker && worker.cancelled) {
      abortInvocation();
    }
  }

  private static void abortInvocation() {
    // An error in a static initializer would make that class unusable for every other cell.
    boolean initializingClass =
        StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    if (!initializingClass) {
      throw new InvocationAbortedError();
    }
  }

  void requestCancellation() {
    cancelled = true;
    interrupt();
  }

  /** Must be called on this thread, between invocations. */
  void clearCancellation() {
    cancelled = false;
    var _ = interrupted();
  }
}
