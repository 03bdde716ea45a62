package io.cellfleet.server.eventloop;

import io.netty.channel.IoHandler;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;

/**
 * A Netty event loop in which neither tasks nor sockets starve the other. One pass over thousands
 * of ready sockets can take a second, so a backlog of tasks then gets as much time as that pass
 * took.
 *
 * <p>Its own thread owns the added state.
 */
final class FairIoEventLoop extends SingleThreadIoEventLoop {
  /** How long tasks may run after a short pass over the sockets. Netty's default is 1 s. */
  private static final long TASK_QUANTUM_MILLIS = 25;

  private long backlogWaitNanos;

  FairIoEventLoop(String threadName) {
    super(
        /* parent= */ null,
        new DefaultThreadFactory(threadName, /* daemon= */ true),
        Epoll.isAvailable() ? RetainingEpollHandler.createFactory() : NioIoHandler.newFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return ioHandler() instanceof RetainingEpollHandler
        ? handlerType.equals(EpollIoHandler.class)
        : super.isIoType(handlerType);
  }

  @Override
  protected int runIo() {
    // Without a backlog, the pass includes time spent waiting for input.
    boolean hasBacklog = hasTasks();
    long startNanos = System.nanoTime();
    int eventCount = super.runIo();
    backlogWaitNanos = hasBacklog ? System.nanoTime() - startNanos : 0;
    return eventCount;
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    return super.runAllTasks(Math.max(timeoutNanos, backlogWaitNanos));
  }
}
