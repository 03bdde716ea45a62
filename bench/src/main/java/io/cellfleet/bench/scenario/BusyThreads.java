package io.cellfleet.bench.scenario;

/** Threads that use CPU time until they are closed, as another program on the machine would. */
final class BusyThreads implements AutoCloseable {
  private volatile boolean closed;

  BusyThreads(int threadCount) {
    for (int index = 0; index < threadCount; index++) {
      Thread.ofPlatform().name("busy-thread").daemon().start(this::spinUntilClosed);
    }
  }

  private void spinUntilClosed() {
    while (!closed) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
