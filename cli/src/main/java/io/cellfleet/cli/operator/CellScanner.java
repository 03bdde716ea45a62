package io.cellfleet.cli.operator;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.cli.operator.ShardTree.Assignment;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.ownership.OwnershipStore;
import io.cellfleet.core.ownership.ShardId;
import io.cellfleet.core.ownership.ShardOwner;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.recovery.BucketReader;
import io.cellfleet.core.recovery.BucketReader.OwnerLog;
import io.cellfleet.core.recovery.StoredContent;
import io.cellfleet.core.state.CellId;
import io.cellfleet.core.state.CellState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cells of a hash range from the bucket, and collects the objects that are damaged.
 *
 * <p>Invariants: a cell is passed on with every write that was acknowledged before the scan, or not
 * at all; and memory holds the logs of a few owners and a bounded number of layer bytes, whatever
 * the size of the bucket. Each instance runs one scan, on virtual threads.
 */
final class CellScanner {
  private static final int MAX_CONCURRENT_OWNERS = 4;
  private static final int MAX_CONCURRENT_SHARDS = 32;
  private static final int RANGE_BYTES = 2 << 20;
  private static final int MAX_BUFFERED_BYTES = 48 << 20;

  /**
   * A running fleet deletes the objects that it has replaced, so one failed read proves nothing.
   */
  private static final int MAX_ATTEMPTS = 4;

  /** Receives the cells of one range at a time, in no particular order. Calls do not overlap. */
  interface RangeHandler {
    /** Returns whether the scan should continue. */
    boolean handleRange(
        OwnershipRecord record, Optional<Lease> owner, Map<CellId, CellState> cells);
  }

  private final BucketConnection connection;
  private final RangeHandler handler;
  private final SortedMap<String, String> problemsByKey = new ConcurrentSkipListMap<>();
  private final Map<String, Lease> leases = new ConcurrentHashMap<>();
  private final Semaphore bufferBytes = new Semaphore(MAX_BUFFERED_BYTES, /* fair= */ true);
  private final ShardTree tree;
  private volatile boolean stopped;
  private boolean verifyingLogs;

  CellScanner(BucketConnection connection, RangeHandler handler) {
    this.connection = connection;
    this.handler = handler;
    connection.checkCopyComplete();
    this.tree = new ShardTree(connection, this::recordDamage);
  }

  boolean isBucketUninitialized() {
    return tree.isUninitialized();
  }

  /** Returns the problem of each damaged object, by key. */
  SortedMap<String, String> scanCells(Range<Long> hashes) {
    runConcurrently(
        tree.listAssignments(hashes).stream()
            .collect(Collectors.groupingBy(Assignment::owner))
            .entrySet(),
        MAX_CONCURRENT_OWNERS,
        owner -> {
          OwnerLog log =
              owner.getKey() instanceof ShardOwner.Assigned(String incarnation)
                  ? readOwnerLog(incarnation)
                  : OwnerLog.EMPTY;
          runConcurrently(
              owner.getValue(),
              MAX_CONCURRENT_SHARDS,
              assignment -> scanShard(assignment.shard(), hashes, log, 1));
        });
    return problemsByKey;
  }

  /**
   * Scans all cells, and also verifies what only a recovery reads: the leases of nodes that own no
   * shard, and large changes that a checkpoint already covers.
   */
  SortedMap<String, String> verifyBucket() {
    runConcurrently(
        connection.callReader(BucketReader::listIncarnations),
        MAX_CONCURRENT_SHARDS,
        this::readLease);
    verifyingLogs = true;
    return scanCells(ShardId.ROOT.getHashRange());
  }

  /** Returns null if the log is damaged. */
  private @Nullable OwnerLog readOwnerLog(String incarnation) {
    for (int attempt = 1; ; attempt++) {
      try {
        Lease lease = readLease(incarnation);
        OwnerLog log = connection.callReader(reader -> reader.readOwnerLog(lease));
        return verifyingLogs
            ? connection.callReader(reader -> reader.verifyLargeChanges(log).thenApply(_ -> log))
            : log;
      } catch (CorruptObjectException corruption) {
        if (attempt == MAX_ATTEMPTS) {
          recordDamage(corruption);
          Lease lease = leases.getOrDefault(incarnation, Lease.getDefaultInstance());
          connection
              .callReader(reader -> reader.findDamagedRecords(lease))
              .forEach(this::recordDamage);
          return null;
        }
      }
    }
  }

  /** Without {@code log} the cells would be stale, so the layers are only verified. */
  private void scanShard(ShardId shard, Range<Long> hashes, @Nullable OwnerLog log, int attempt) {
    for (OwnershipRecord record : tree.readLeaves(shard, hashes)) {
      StoredContent content = BucketReader.getContent(record, log == null ? OwnerLog.EMPTY : log);
      for (Range<Long> range :
          content.splitRange(hashes.intersection(ShardId.of(record).getHashRange()), RANGE_BYTES)) {
        if (stopped) {
          return;
        }
        List<CorruptObjectException> damage = scanRange(record, content, range, log != null);
        if (damage.isEmpty() || attempt == MAX_ATTEMPTS) {
          damage.forEach(this::recordDamage);
        } else {
          scanShard(shard, range, log, attempt + 1);
        }
      }
    }
  }

  private List<CorruptObjectException> scanRange(
      OwnershipRecord record, StoredContent content, Range<Long> range, boolean current) {
    int bytes = Math.clamp(content.countBytes(range), 0, MAX_BUFFERED_BYTES);
    bufferBytes.acquireUninterruptibly(bytes);
    try {
      Map<CellId, CellState> cells = readCells(record, content, range);
      if (current) {
        callHandler(record, findOwner(record), cells);
      }
      return List.of();
    } catch (CorruptObjectException corruption) {
      return Stream.concat(
              Stream.of(corruption),
              connection.callReader(reader -> reader.findDamagedLayers(content, range)).stream())
          .toList();
    } finally {
      bufferBytes.release(bytes);
    }
  }

  private Map<CellId, CellState> readCells(
      OwnershipRecord record, StoredContent content, Range<Long> range) {
    try {
      Map<CellId, CellState> cells =
          connection.callReader(reader -> reader.readCells(content, range));
      // A cell at version 0 has only idempotency records, and does not exist yet.
      return Maps.filterValues(cells, state -> state.version() > 0);
    } catch (IllegalStateException | IllegalArgumentException failure) {
      throw new CorruptObjectException(
          OwnershipStore.getKey(ShardId.of(record)), "is inconsistent: " + failure.getMessage());
    }
  }

  private synchronized void callHandler(
      OwnershipRecord record, Optional<Lease> owner, Map<CellId, CellState> cells) {
    boolean continuing = false;
    try {
      continuing = !stopped && handler.handleRange(record, owner, cells);
    } finally {
      stopped = !continuing;
    }
  }

  private Optional<Lease> findOwner(OwnershipRecord record) {
    return ShardOwner.of(record) instanceof ShardOwner.None
        ? Optional.empty()
        : Optional.of(
            Objects.requireNonNullElseGet(
                leases.get(record.getOwner()), () -> readLease(record.getOwner())));
  }

  private Lease readLease(String incarnation) {
    Lease lease = connection.callReader(reader -> reader.readLease(incarnation));
    leases.put(incarnation, lease);
    return lease;
  }

  private <T> void runConcurrently(Collection<T> inputs, int maxConcurrency, Consumer<T> task) {
    inputs.stream()
        .takeWhile(_ -> !stopped)
        .gather(
            Gatherers.mapConcurrent(
                maxConcurrency, (T input) -> findDamage(() -> task.accept(input))))
        .forEach(damage -> damage.ifPresent(this::recordDamage));
  }

  private static Optional<CorruptObjectException> findDamage(Runnable read) {
    try {
      read.run();
      return Optional.empty();
    } catch (CorruptObjectException corruption) {
      return Optional.of(corruption);
    }
  }

  private void recordDamage(CorruptObjectException corruption) {
    problemsByKey.putIfAbsent(corruption.getKey(), corruption.getProblem());
  }
}
