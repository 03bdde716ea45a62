package io.cellfleet.simulator;

import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.HistoryCutReader;
import io.cellfleet.core.operations.history.HistoryException;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.messaging.FeedReplica;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator's process, which has only a store, and sets and reads the history. */
final class HistoryTool {
  final Duration retention;
  final EventLoop loop;
  final TaskScope scope;
  final Bucket bucket;
  final ChangeFeed feed;
  private final World world;

  HistoryTool(World world) {
    this.world = world;
    retention = Duration.ofSeconds(world.random().nextLogUniform(30, 600));
    Host host = world.createHost("history");
    loop = new EventLoop(host.name(), world.queue(), world.trace(), host);
    var store = new SimulatedStore(world, loop, new SimulatedStore.Listener() {});
    scope = StoredCells.createScope(world, host, loop, store);
    bucket = StoredCells.createClient(scope, store);
    feed = new ChangeFeed(scope, bucket, world.random().nextLogUniform(4 << 10, 4 << 20));
  }

  /** Runs {@code listener} once the setting is stored. */
  void enableHistory(Runnable listener) {
    runLater(
        0,
        () ->
            new SettingsStore(scope, bucket)
                .updateSettings(settings ->
                    HistorySettings.setRetention(
                        settings, retention, world.getTrueDateSeconds(), world.random())),
        _ -> listener.run());
  }

  Instant pickTime(Range<Instant> times) {
    long spanSeconds = Duration.between(times.lowerEndpoint(), times.upperEndpoint()).toSeconds();
    return times.lowerEndpoint().plusSeconds(world.random().nextLong(spanSeconds + 1));
  }

  /** Returns all cells at {@code time}. Call from an operation of {@link #runLater}. */
  CompletableFuture<Map<CellId, CellState>> readPastCells(Instant time) {
    var reader = new BucketReader(scope, bucket);
    Map<CellId, CellState> cells = new TreeMap<>();
    return HistoryCutReader.readCut(
            scope,
            bucket,
            time,
            records ->
                Futures.runAll(
                    records,
                    record ->
                        reader
                            .readCells(
                                BucketReader.getContent(record, BucketReader.OwnerLog.EMPTY),
                                ShardId.of(record).getHashRange())
                            .thenAccept(cells::putAll)))
        .thenApply(_ -> cells);
  }

  /** Passes nothing to {@code handler} if the history refuses the read. Damage is a violation. */
  <T> void runLater(
      long delayNanos, Supplier<CompletableFuture<T>> operation, Consumer<Optional<T>> handler) {
    loop.submit(() ->
        scope.spawn(
            scope
                .sleep(Duration.ofNanos(delayNanos))
                .thenCompose(_ -> operation.get())
                .handle((result, failure) -> {
                  // A violation must be thrown outside of any future.
                  world.queue().schedule(0, () -> handleResult(result, failure, handler));
                  return result;
                })));
  }

  private <T> void handleResult(
      @Nullable T result, @Nullable Throwable failure, Consumer<Optional<T>> handler) {
    Throwable cause = failure == null ? null : Futures.unwrapFailure(failure);
    if (cause instanceof CorruptObjectException corruption) {
      throw new InvariantViolation(
          FeedReplica.class, "the history has lost an object", corruption.getMessage());
    }
    if (cause != null && !(cause instanceof HistoryException)) {
      throw NoUnexpectedException.createViolation(cause, "history");
    }
    handler.accept(Optional.ofNullable(result));
  }
}
