package io.cellfleet.simulator;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.environment.Bucket;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultScope;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.Trace;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.messaging.ScriptCell;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads cells with {@link BucketReader}, which no node can notice. */
final class StoredCells {
  private StoredCells() {}

  /** Returns every {@link ScriptCell} by id. */
  static Map<String, CellState> readCells(Bucket bucket) {
    Map<String, CellState> cells = new TreeMap<>();
    readCells(bucket, ScriptCell.TYPE).forEach((cell, state) -> cells.put(cell.id(), state));
    return cells;
  }

  static Map<CellId, CellState> readCells(Bucket bucket, String type) {
    return new TreeMap<>(Maps.filterKeys(readAllCells(bucket), cell -> cell.type().equals(type)));
  }

  /** Reads {@code bucket} on an event queue of its own, so the fleet's time does not advance. */
  static Map<CellId, CellState> readAllCells(Bucket bucket) {
    var queue = new EventQueue(0);
    var world =
        new World(
            queue,
            queue.getRandom(),
            new Trace(queue, null),
            bucket,
            new FaultScope(queue, null),
            Nanos.MILLISECOND);
    BucketReader reader = createReader(world);
    Map<CellId, CellState> cells = new TreeMap<>();
    long endHash = ShardId.ROOT.getEndHash();
    long hash = 0;
    while (hash < endHash) {
      BucketReader.StoredShard shard =
          queue.runUntilDone(reader.readShard(ShardId.ROOT, Range.closedOpen(hash, endHash)));
      cells.putAll(shard.cells());
      hash = ShardId.of(shard.record()).getEndHash();
    }
    return cells;
  }

  private static BucketReader createReader(World world) {
    Host host = world.createHost("reader");
    var loop = new EventLoop(host.name(), world.queue(), world.trace(), host);
    var writeDetector =
        new SimulatedStore.Listener() {
          @Override
          public void onApply(StoreRequest request, StoreResult result) {
            if (Messages.classifyWrite(request).isPresent()) {
              throw new InvariantViolation(
                  StoredCells.class, "BucketReader wrote", Messages.describeRequest(request));
            }
          }
        };
    var store = new SimulatedStore(world, loop, writeDetector);
    TaskScope scope = createScope(world, host, loop, store);
    // No recovery can advance while this reader's queue runs.
    return new BucketReader(scope, createClient(scope, store), /* awaitsRecovery= */ false);
  }

  /** Returns the scope of a process that has only a store. */
  static TaskScope createScope(World world, Host host, EventLoop loop, SimulatedStore store) {
    var environment =
        new NodeEnvironment(
            host.clock(),
            loop,
            world.random(),
            store,
            (_, _, _, _) -> CompletableFuture.failedFuture(new UnsupportedOperationException()),
            (_, _) -> CompletableFuture.failedFuture(new UnsupportedOperationException()),
            new NoUnexpectedException(world.queue(), host.name()));
    return new TaskScope(environment, environment.invariantViolationHandler());
  }

  static io.cellfleet.core.storage.bucket.Bucket createClient(
      TaskScope scope, SimulatedStore store) {
    return new io.cellfleet.core.storage.bucket.Bucket(
        scope, store, new StoreClock(scope), new Counters());
  }
}
