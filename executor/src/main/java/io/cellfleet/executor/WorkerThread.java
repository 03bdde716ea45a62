package io.cellfleet.executor;

import java.util.concurrent.atomic.AtomicLong;

/** A thread that runs cell code. Public only because instrumented application classes call it. */
public final class WorkerThread extends Thread {
  private static final long STACK_BYTES = 1 << 20;

  private final HeapGuard heapGuard = new HeapGuard();

  /** Separate from the interrupt status, which cell code can clear. */
  private volatile boolean cancelled;

  /** Whether an error may have skipped the code that resets a library's {@code ThreadLocal}. */
  private boolean tainted;

  /** Identifies the running call of a decoded record's constructor, and is 0 outside of one. */
  private final AtomicLong constructorCallId = new AtomicLong();

  private long constructorCallCount;

  /** Ends a worker, which its pool then replaces. */
  static final class RetirementError extends Error {
    private static final long serialVersionUID = 1;
  }

  WorkerThread(Runnable task) {
    super(null, task, "cell-worker", STACK_BYTES);
    setDaemon(true);
  }

  @Override
  public void run() {
    try {
      super.run();
    } catch (RetirementError _) {
      // The thread ends with its thread-local variables.
    }
  }

  /** Notes that cell code on the calling thread was ended at an arbitrary instruction. */
  static void markTainted() {
    if (currentThread() instanceof WorkerThread worker) {
      worker.tainted = true;
    }
  }

  static boolean isTainted() {
    return currentThread() instanceof WorkerThread worker && worker.tainted;
  }

  /**
   * Throws an {@link Error} if the calling thread runs an invocation that has been cancelled, or
   * that the {@link HeapGuard} stops, or a task that the {@link TaskHeapGuard} stops.
   */
  public static void checkCancellation() {
    if (currentThread() instanceof WorkerThread worker) {
      if (worker.cancelled) {
        worker.abortInvocation();
      }
      worker.heapGuard.countCheck();
    } else {
      TaskHeapGuard.countCheck();
    }
  }

  /** Called at the start of a method that uses a future of the JDK. */
  public static void startShortageDetection() {
    if (currentThread() instanceof WorkerThread worker) {
      worker.heapGuard.startShortageDetection();
    }
  }

  /**
   * Called at the start of an exception handler, whose frame may have any type for its value, and
   * of a lambda that receives an exception.
   */
  public static void inspectCaught(Object caught) {
    if (currentThread() instanceof WorkerThread worker && caught instanceof Throwable thrown) {
      worker.heapGuard.inspectCaught(thrown);
    }
  }

  /** Called before and after the constructor of a record that is being decoded. */
  public static void setConstructorRunning(boolean running) {
    if (currentThread() instanceof WorkerThread worker) {
      worker.constructorCallId.setRelease(running ? ++worker.constructorCallCount : 0);
    }
  }

  long getConstructorCallId() {
    return constructorCallId.get();
  }

  private void abortInvocation() {
    // An error in a static initializer would make that class unusable for every other cell.
    boolean initializingClass =
        StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    if (initializingClass) {
      // The watchdog cancels again at its next tick. A stack walk at each check would be too slow.
      cancelled = false;
    } else {
      tainted = true;
      throw new InvocationAbortedError();
    }
  }

  HeapGuard getHeapGuard() {
    return heapGuard;
  }

  void requestCancellation() {
    cancelled = true;
    interrupt();
  }

  /** Must be called on this thread, between invocations. */
  void clearCancellation() {
    cancelled = false;
    var _ = interrupted();
    heapGuard.resetCall();
  }
}
