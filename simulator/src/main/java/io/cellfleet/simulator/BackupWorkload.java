package io.cellfleet.simulator;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.backup.BackupException;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.messaging.CommittedHistory;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the fleet repeatedly from processes that may stall or crash, and checks each copy. Most
 * backups are incremental.
 */
final class BackupWorkload {
  /** A seed can last for hours of simulated time. */
  private static final int MAX_BACKUPS = 40;

  private final World world;
  private final CommittedHistory history;
  private @Nullable EventLoop process;
  private @Nullable World earlierCopy;
  private boolean stopped;
  private int startedCount;

  BackupWorkload(World world, CommittedHistory history) {
    this.world = world;
    this.history = history;
  }

  void scheduleBackup() {
    endProcess();
    world.queue().schedule(world.random().nextLong(8 * Nanos.SECOND), this::startBackup);
  }

  /** Crashes the running backup, so the nodes must revoke its request. */
  void stopBackups() {
    stopped = true;
    endProcess();
  }

  private void endProcess() {
    if (process != null) {
      process.exit();
      process = null;
    }
  }

  private void startBackup() {
    if (stopped || ++startedCount > MAX_BACKUPS) {
      return;
    }
    Host host = world.createHost("backup");
    var loop = new EventLoop(host.name(), world.queue(), world.trace(), host);
    process = loop;
    // The requests of the backup that wrote earlierCopy may still arrive.
    World copy =
        earlierCopy != null && world.random().nextBoolean(0.7)
            ? earlierCopy
            : World.create(world.queue(), world.trace(), 1_000, world.maxStoreLatencyNanos());
    earlierCopy = copy;
    var source = new SimulatedStore(world, loop, createStallInjector(loop));
    var target = new SimulatedStore(copy, loop, new SimulatedStore.Listener() {});
    TaskScope scope = StoredCells.createScope(world, host, loop, source);
    Consumer<Map<String, CellState>> check = history.startBackup();
    // The copy's cells are final before its wait for expiry, which would make backups rare.
    var copied = new CompletableFuture<Backup.Progress>();
    var backup =
        new Backup(
            scope,
            StoredCells.createClient(scope, source),
            StoredCells.createClient(scope, target),
            Backup.DEFAULT_BYTES_PER_SECOND,
            progress -> {
              if (progress.expiryDelay().isPositive()) {
                copied.complete(progress);
              }
            });
    loop.submit(() ->
        loop.observeFuture(
            backup
                .updateCopy("source")
                .applyToEither(copied, progress -> progress)
                .handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrapFailure)),
            failure -> {
              if (failure.isEmpty()) {
                check.accept(StoredCells.readCells(copy.bucket()));
              } else if (!(failure.get() instanceof BackupException
                  || failure.get() instanceof CorruptObjectException)) {
                throw NoUnexpectedException.createViolation(failure.get(), host.name());
              }
              world.trace().addToCounter(failure.isEmpty() ? "backup checked" : "backup failed", 1);
              world.queue().schedule(0, this::scheduleBackup);
            }));
  }

  /** A stall separates the reads of different shards, and may outlast the backup's request. */
  private SimulatedStore.Listener createStallInjector(EventLoop loop) {
    return new SimulatedStore.Listener() {
      @Override
      public void onApply(StoreRequest request, StoreResult result) {
        if (!loop.isPaused() && !loop.hasExited() && world.random().nextBoolean(0.005)) {
          world
              .queue()
              .schedule(
                  world.random().nextLogUniform(100 * Nanos.MILLISECOND, 40 * Nanos.SECOND),
                  loop.pause());
        }
      }
    };
  }
}
