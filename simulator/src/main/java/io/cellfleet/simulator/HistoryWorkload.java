package io.cellfleet.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.Nanos;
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

/** Turns history on, follows its feed from several snapshots, and backs up past times. */
final class HistoryWorkload {
  private static final int MAX_BACKUPS = 20;
  private static final long CATCH_UP_TIMEOUT_NANOS = 4 * Nanos.MINUTE;

  /** Without faults, a cut's time is this accurate. */
  private static final long CUT_ACCURACY_SECONDS = 2;

  private final class FeedConsumer {
    FeedReplica replica = new FeedReplica(scriptCell);
    FeedPosition position = new FeedPosition.Snapshot("", "");
  }

  private final World world;
  private final ScriptCell scriptCell;
  private final CommittedHistory history;
  private final boolean faultFree;
  private final HistoryTool tool;
  private final ChangeFeed feed;
  private final List<FeedConsumer> consumers = new ArrayList<>();

  /** Each check requires the executions that had been acknowledged at the second of its key. */
  private final NavigableMap<Long, Consumer<Map<String, CellState>>> checksByDate = new TreeMap<>();

  private int backupCount;
  private boolean isFinishing;

  HistoryWorkload(World world, ScriptCell scriptCell, CommittedHistory history, boolean faultFree) {
    this.world = world;
    this.scriptCell = scriptCell;
    this.history = history;
    this.faultFree = faultFree;
    tool = new HistoryTool(world);
    feed = tool.feed;
    checksByDate.put(0L, history.startBackup());
  }

  /** Returns the time after which a deleted cell's bytes have left the history. */
  long getErasureDelayNanos() {
    return tool.retention.toNanos() + 10 * Nanos.MINUTE;
  }

  /** The nodes learn of the setting at different times, and so begin under load. */
  void startHistory() {
    SeededRandom random = world.random();
    tool.enableHistory(this::scheduleBackup);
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
    isFinishing = true;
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
    tool.loop.exit();
  }

  private void readPage(FeedConsumer consumer, long delayNanos) {
    tool.runLater(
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
            // With small pages, a consumer catches up only if it does not pause.
            boolean hasBacklog = page.filter(read -> read.completeTime().isEmpty()).isPresent();
            readPage(
                consumer,
                isFinishing && hasBacklog
                    ? 0
                    : world.random().nextLogUniform(100 * Nanos.MILLISECOND, 20 * Nanos.SECOND));
          }
        });
  }

  private void scheduleBackup() {
    if (faultFree) {
      checksByDate.put(world.getTrueDateSeconds() + 1, history.startBackup());
    }
    tool.runLater(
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
    long dateSeconds = tool.pickTime(times).getEpochSecond();
    World copy = World.create(world.queue(), world.trace(), 1_000, world.maxStoreLatencyNanos());
    var target = new SimulatedStore(copy, tool.loop, new SimulatedStore.Listener() {});
    // The copy's cells are final before its wait for expiry, which would make backups rare.
    var copied = new CompletableFuture<Backup.Progress>();
    var backup =
        new Backup(
            tool.scope,
            tool.bucket,
            StoredCells.createClient(tool.scope, target),
            Backup.DEFAULT_BYTES_PER_SECOND,
            progress -> {
              if (progress.expiryDelay().isPositive()) {
                copied.complete(progress);
              }
            });
    tool.runLater(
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
}
