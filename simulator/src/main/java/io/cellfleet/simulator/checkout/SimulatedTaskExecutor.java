package io.cellfleet.simulator.checkout;

import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a node's attempts for a random time, with a random result. It has few permits. */
final class SimulatedTaskExecutor implements TaskExecutor {
  private static final int CONCURRENCY = 4;
  private static final TaskResult ERROR = TaskResult.newBuilder().setError("error").build();

  private final class SimulatedPermit implements Permit {
    private final CompletableFuture<TaskResult> result = new CompletableFuture<>();
    private TaskAttempts.@Nullable Attempt attempt;

    @Override
    public CompletableFuture<TaskResult> runAttempt(
        String cellId, StoredTask task, Duration timeout) {
      SeededRandom random = world.random();
      boolean blocks = random.nextBoolean(0.25);
      long durationNanos =
          blocks
              ? timeout.toNanos()
              : Math.min(
                  timeout.toNanos(), random.nextLogUniform(Nanos.MILLISECOND, 2 * Nanos.SECOND));
      TaskResult.Builder success = TaskResult.newBuilder();
      success.getOutcomeBuilder().setResult(task.getIdempotencyKeyBytes());
      TaskResult drawn = blocks || random.nextBoolean(0.3) ? ERROR : success.build();
      attempt = provider.recordAttempt(task, durationNanos);
      var _ = loop.schedule(Duration.ofNanos(durationNanos), () -> finishAttempt(drawn));
      return result;
    }

    private void finishAttempt(TaskResult finalResult) {
      if (attempt != null) {
        attempt.endNanos = Math.min(attempt.endNanos, world.queue().getNowNanos());
      }
      release();
      result.complete(finalResult);
    }

    @Override
    public void release() {
      permits.remove(this);
    }
  }

  private final World world;
  private final EventLoop loop;
  private final TaskAttempts provider;
  private final Set<SimulatedPermit> permits = new LinkedHashSet<>();

  SimulatedTaskExecutor(World world, EventLoop loop, TaskAttempts provider) {
    this.world = world;
    this.loop = loop;
    this.provider = provider;
  }

  @Override
  public boolean hasAnyTask() {
    return true;
  }

  @Override
  public boolean hasTask(String type, String method) {
    return true;
  }

  @Override
  public Optional<Permit> tryAcquirePermit(String type, String method) {
    if (permits.size() == CONCURRENCY) {
      return Optional.empty();
    }
    var permit = new SimulatedPermit();
    permits.add(permit);
    return Optional.of(permit);
  }

  @Override
  public void interruptAttempts() {
    List.copyOf(permits).forEach(permit -> permit.finishAttempt(ERROR));
  }
}
