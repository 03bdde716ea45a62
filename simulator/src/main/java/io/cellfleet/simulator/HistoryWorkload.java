package io.cellfleet.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.operations.history.HistoryException;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.messaging.CommittedHistory;
import io.cellfleet.simulator.messaging.FeedReplica;
import io.cellfleet.simulator.messaging.ScriptCell;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns history on, follows its feed from several snapshots, and backs up past times. */
final class HistoryWorkload {
  private static final int MAX_BACKUPS = 20;
  private static final long CATCH_UP_TIMEOUT_NANOS = 4 * Nanos.MINUTE;

  /** Without faults, a cut's time is this accurate. */
  private static final long CUT_ACCURACY_SECONDS = 2;

  /** A process that has only a store. */
  private record Tool(
      EventLoop loop, TaskScope scope, io.cellfleet.core.storage.bucket.Bucket bucket) {}

  private final class FeedConsumer {
    FeedReplica replica = new FeedReplica(scriptCell);
    FeedPosition position = new FeedPosition.Snapshot("", "");
  }

  private final World world;
  private final ScriptCell scriptCell;
  private final CommittedHistory history;
  private final boolean faultFree;
  private final Duration retention;
  private final Tool tool;
  private final ChangeFeed feed;
  private final List<FeedConsumer> consumers = new ArrayList<>();

  /** Each check requires the executions that had been acknowledged at the second of its key. */
  private final NavigableMap<Long, Consumer<Map<String, CellState>>> checksByDate = new TreeMap<>();

  private int backupCount;

  HistoryWorkload(World world, ScriptCell scriptCell, CommittedHistory history, boolean faultFree) {
    this.world = world;
    this.scriptCell = scriptCell;
    this.history = history;
    this.faultFree = faultFree;
    retention = Duration.ofSeconds(world.random().nextLogUniform(30, 600));
    Host host = world.createHost("history");
    var loop = new EventLoop(host.name(), world.queue(), world.trace(), host);
    var store = new SimulatedStore(world, loop, new SimulatedStore.Listener() {});
    TaskScope scope = StoredCells.createScope(world, host, loop, store);
    tool = new Tool(loop, scope, StoredCells.createClient(scope, store));
    feed = new ChangeFeed(scope, tool.bucket());
    checksByDate.put(0L, history.startBackup());
  }

  /** Returns the time after which a deleted cell's bytes have left the history. */
  long getErasureDelayNanos() {
    return retention.toNanos() + 10 * Nanos.MINUTE;
  }

  /** The nodes learn of the setting at different times, and so begin under load. */
  void startHistory() {
    SeededRandom random = world.random();
    runLater(
        0,
        () ->
            new SettingsStore(tool.scope(), tool.bucket())
                .updateSettings(settings ->
                    HistorySettings.setRetention(
                        settings, retention, world.getTrueDateSeconds(), random)),
        _ -> scheduleBackup());
    for (int index = 0; index < 3; index++) {
      var consumer = new FeedConsumer();
      consumers.add(consumer);
      readPage(consumer, index == 0 ? 0 : random.nextLong(3 * Nanos.MINUTE));
    }
  }

  void waitUntilReadable() {
    long startNanos = world.queue().getNowNanos();
    while (!(consumers.getFirst().position instanceof FeedPosition.Cursor)) {
      if (world.queue().getNowNanos() - startNanos > CATCH_UP_TIMEOUT_NANOS) {
        throw new InvariantViolation(FeedReplica.class, "the history does not begin", "");
      }
      world.queue().runFor(Nanos.SECOND);
    }
  }

  /** Waits until every consumer has the bucket's state and the changes that led to it. */
  void finishHistory() {
    world.trace().printLine("phase", () -> "wait for the change feed");
    long startNanos = world.queue().getNowNanos();
    while (!consumers.isEmpty()) {
      world.queue().runFor(5 * Nanos.SECOND);
      Map<CellId, CellState> stored = StoredCells.readAllCells(world.bucket());
      for (FeedConsumer consumer : List.copyOf(consumers)) {
        Optional<String> difference = consumer.replica.findDifference(stored);
        if (difference.isEmpty()) {
          consumers.remove(consumer);
        } else if (world.queue().getNowNanos() - startNanos > CATCH_UP_TIMEOUT_NANOS) {
          throw new InvariantViolation(
              FeedReplica.class, "the feed omits or invents a change", difference.get());
        }
      }
    }
    tool.loop().exit();
  }

  private void readPage(FeedConsumer consumer, long delayNanos) {
    runLater(
        delayNanos,
        () -> feed.readPage(consumer.position, Duration.ofMillis(300)),
        page -> {
          if (page.isPresent()) {
            page.get().changes().forEach(consumer.replica::applyChange);
            consumer.position = new FeedPosition.Cursor(page.get().cursor());
            world.trace().addToCounter("feed change", page.get().changes().size());
          } else if (consumer.position instanceof FeedPosition.Cursor) {
            world.trace().addToCounter("feed restart", 1);
            consumer.replica = new FeedReplica(scriptCell);
            consumer.position = new FeedPosition.Snapshot("", "");
          }
          if (consumers.contains(consumer)) {
            readPage(
                consumer,
                world.random().nextLogUniform(100 * Nanos.MILLISECOND, 20 * Nanos.SECOND));
          }
        });
  }

  private void scheduleBackup() {
    if (faultFree) {
      checksByDate.put(world.getTrueDateSeconds() + 1, history.startBackup());
    }
    runLater(
        world.random().nextLong(15 * Nanos.SECOND),
        feed::readStatus,
        status ->
            status
                .flatMap(HistoryStatus::restorableTimes)
                .ifPresentOrElse(this::startBackup, this::scheduleBackup));
  }

  private void startBackup(Range<Instant> times) {
    if (++backupCount > MAX_BACKUPS) {
      return;
    }
    long firstSeconds = times.lowerEndpoint().getEpochSecond();
    long dateSeconds =
        firstSeconds
            + world.random().nextLong(times.upperEndpoint().getEpochSecond() - firstSeconds + 1);
    World copy = World.create(world.queue(), world.trace(), 1_000, world.maxStoreLatencyNanos());
    var target = new SimulatedStore(copy, tool.loop(), new SimulatedStore.Listener() {});
    // The copy's cells are final before its wait for expiry, which would make backups rare.
    var copied = new CompletableFuture<Backup.Progress>();
    var backup =
        new Backup(
            tool.scope(),
            tool.bucket(),
            StoredCells.createClient(tool.scope(), target),
            Backup.DEFAULT_BYTES_PER_SECOND,
            progress -> {
              if (progress.expiryDelay().isPositive()) {
                copied.complete(progress);
              }
            });
    runLater(
        0,
        () ->
            backup
                .copyFleet(Optional.of(Instant.ofEpochSecond(dateSeconds)))
                .applyToEither(copied, progress -> progress),
        progress -> {
          if (progress.isPresent()) {
            requireNonNull(checksByDate.floorEntry(dateSeconds - CUT_ACCURACY_SECONDS))
                .getValue()
                .accept(StoredCells.readCells(copy.bucket()));
            world.trace().addToCounter("past backup checked", 1);
          }
          scheduleBackup();
        });
  }

  /** Passes nothing to {@code handler} if the history refuses the read. Damage is a violation. */
  private <T> void runLater(
      long delayNanos, Supplier<CompletableFuture<T>> operation, Consumer<Optional<T>> handler) {
    tool.loop()
        .submit(() ->
            tool.scope()
                .spawn(
                    tool.scope()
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
