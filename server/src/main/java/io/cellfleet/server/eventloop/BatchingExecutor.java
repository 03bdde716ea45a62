package io.cellfleet.server.eventloop;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes tasks from one loop to another in batches, in order, because waking a thread costs more
 * than most tasks. If both loops are the same, a task runs at once.
 *
 * <p>Not thread-safe. The source loop owns each instance.
 */
public final class BatchingExecutor implements Executor {
  private static final int MAX_BATCH_SIZE = 64;

  private final EventLoop source;
  private final EventLoop target;
  private List<Runnable> batch = new ArrayList<>();

  public BatchingExecutor(EventLoop source, EventLoop target) {
    this.source = source;
    this.target = target;
  }

  @Override
  public void execute(Runnable task) {
    if (target.inEventLoop()) {
      NodeEventLoop.runGuarded(task);
      return;
    }
    batch.add(task);
    if (batch.size() == 1) {
      source.execute(this::flushBatch);
    } else if (batch.size() == MAX_BATCH_SIZE) {
      flushBatch();
    }
  }

  private void flushBatch() {
    List<Runnable> tasks = batch;
    if (!tasks.isEmpty()) {
      batch = new ArrayList<>();
      NodeEventLoop.runOnLoop(target, () -> tasks.forEach(NodeEventLoop::runGuarded));
    }
  }
}
