package io.cellfleet.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs the application's callbacks, which may block, so no task waits for another. */
final class CallbackThreads {
  private static final int FIRST_RELEASE_WITH_VIRTUAL_THREADS = 21;

  /** Uses virtual threads, or daemon threads that end after an idle minute if Java has none. */
  static final Executor EXECUTOR = createExecutor();

  private CallbackThreads() {}

  private static Executor createExecutor() {
    if (Runtime.version().feature() < FIRST_RELEASE_WITH_VIRTUAL_THREADS) {
      return Executors.newCachedThreadPool(new DefaultThreadFactory("cell-client-callback", true));
    }
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot create virtual threads on Java " + Runtime.version(), e);
    }
  }
}
