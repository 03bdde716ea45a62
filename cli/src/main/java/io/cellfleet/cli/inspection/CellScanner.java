package io.cellfleet.cli.inspection;

import static io.cellfleet.cli.inspection.MetadataVerifier.findDamage;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.cli.inspection.ShardTree.Assignment;
import io.cellfleet.core.operations.backup.CopyIdentity;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.BucketReader.OwnerLog;
import io.cellfleet.core.storage.reader.StoredContent;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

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

  /** Receives the cells of one range at a time, in no particular order. Calls do not overlap. */
  public interface RangeHandler {
    /** Returns whether the scan should continue. */
    boolean handleRange(
        OwnershipRecord record, Optional<Lease> owner, Map<CellId, CellState> cells);
  }

  /** {@code shard} has a stored record, which {@code record} lacks while a split is pending. */
  private record StoredRange(
      ShardId shard, OwnershipRecord record, StoredContent content, Range<Long> hashes) {}

  private final BucketConnection connection;
  private final CopyIdentity copyIdentity;
  private final RangeHandler handler;
  private final SortedMap<String, String> problemsByKey = new ConcurrentSkipListMap<>();
  private final Map<String, Lease> leases = new ConcurrentHashMap<>();
  private final Semaphore bufferBytes = new Semaphore(MAX_BUFFERED_BYTES, /* fair= */ true);
  private final ShardTree tree;
  private volatile boolean stopped;

  CellScanner(BucketConnection connection, CopyIdentity copyIdentity, RangeHandler handler) {
    this.connection = connection;
    this.handler = handler;
    this.copyIdentity = copyIdentity;
    this.tree = new ShardTree(connection, (_, corruption) -> recordDamage(corruption));
  }

  boolean isBucketUninitialized() {
    return tree.isUninitialized();
  }

  /** Returns the problem of each damaged object, by key. */
  SortedMap<String, String> scanCells(Range<Long> hashes) {
    scanOwners(groupByOwner(hashes), hashes, (_, _) -> {});
    checkCopyUnchanged();
    return problemsByKey;
  }

  /**
   * Scans all cells, and also verifies what only a starting node, a recovery or a backup reads,
   * such as the lease and the logs of a member that owns no shard.
   */
  SortedMap<String, String> verifyBucket() {
    Range<Long> hashes = ShardId.ROOT.getHashRange();
    Map<ShardOwner, List<Assignment>> owners = new HashMap<>(groupByOwner(hashes));
    Set<String> members = Set.copyOf(connection.callReader(BucketReader::listIncarnations));
    members.forEach(member -> owners.putIfAbsent(new ShardOwner.Assigned(member), List.of()));
    scanOwners(owners, hashes, this::verifyLargeChanges);
    runConcurrently(
        owners.values().stream().flatMap(List::stream).map(Assignment::shard).toList(),
        MAX_CONCURRENT_SHARDS,
        new KeyFileVerifier(connection, tree, this::recordDamage)::verifyShard);
    findDamage(() ->
            connection.callBucket(
                (scope, bucket) -> new SettingsStore(scope, bucket).readSettings()))
        .ifPresent(this::recordDamage);
    new MetadataVerifier(connection, this::recordDamage)
        .verifyObjects(members, List.copyOf(leases.values()), Set.copyOf(problemsByKey.keySet()));
    checkCopyUnchanged();
    return problemsByKey;
  }

  /** Layers are immutable, so the records that precede this check determine the cells. */
  private void checkCopyUnchanged() {
    connection.callBucket(copyIdentity::checkUnchanged);
  }

  private Map<ShardOwner, List<Assignment>> groupByOwner(Range<Long> hashes) {
    return tree.listAssignments(hashes).stream().collect(Collectors.groupingBy(Assignment::owner));
  }

  private void scanOwners(
      Map<ShardOwner, List<Assignment>> owners,
      Range<Long> hashes,
      BiConsumer<String, OwnerLog> logHandler) {
    runConcurrently(
        owners.entrySet(),
        MAX_CONCURRENT_OWNERS,
        owner -> {
          Optional<OwnerLog> log = Optional.of(OwnerLog.EMPTY);
          if (owner.getKey() instanceof ShardOwner.Assigned(String incarnation)) {
            log = readOwnerLog(incarnation);
            log.ifPresent(intact -> logHandler.accept(incarnation, intact));
          }
          scanShards(owner.getValue(), hashes, log);
        });
  }

  /** Returns nothing if the log is damaged. */
  private Optional<OwnerLog> readOwnerLog(String incarnation) {
    var evidence = new DamageEvidence();
    while (true) {
      try {
        Lease lease = readLease(incarnation);
        return Optional.of(connection.callReader(reader -> reader.readOwnerLog(lease)));
      } catch (CorruptObjectException corruption) {
        Lease lease = leases.getOrDefault(incarnation, Lease.getDefaultInstance());
        List<CorruptObjectException> damage =
            evidence.addFailure(
                corruption,
                () -> connection.callReader(reader -> reader.findDamagedRecords(lease)));
        if (!damage.isEmpty()) {
          damage.forEach(this::recordDamage);
          return Optional.empty();
        }
      }
    }
  }

  /** A recovery may read any of them. One that a fresh log no longer names was replaced. */
  private void verifyLargeChanges(String incarnation, OwnerLog log) {
    Map<LogRecord, CorruptObjectException> failures = findFailingChanges(log.records());
    for (int repeat = 0;
        repeat < DamageEvidence.MIN_REPEAT_COUNT && !failures.isEmpty();
        repeat++) {
      failures =
          findFailingChanges(
              readOwnerLog(incarnation).orElse(log).records().stream()
                  .filter(LogRecord::hasReference)
                  .filter(failures::containsKey)
                  .toList());
    }
    failures.values().forEach(this::recordDamage);
  }

  private Map<LogRecord, CorruptObjectException> findFailingChanges(List<LogRecord> records) {
    Map<LogRecord, CorruptObjectException> failures = new ConcurrentHashMap<>();
    runConcurrently(
        records.stream().filter(LogRecord::hasReference).toList(),
        MAX_CONCURRENT_SHARDS,
        record ->
            runWithBuffer(
                LogRecords.getChangeBytes(record),
                () ->
                    findDamage(() ->
                            connection.callReader(
                                reader -> reader.verifyLargeChanges(List.of(record))))
                        .ifPresent(failure -> failures.put(record, failure))));
    return failures;
  }

  /** Without {@code ownerLog} the cells would be stale, so the layers are only verified. */
  private void scanShards(
      List<Assignment> assignments, Range<Long> hashes, Optional<OwnerLog> ownerLog) {
    runConcurrently(
        assignments,
        MAX_CONCURRENT_SHARDS,
        assignment -> {
          Optional<OwnerLog> log =
              assignment.successor().isEmpty()
                  ? ownerLog
                  : ownerLog.flatMap(
                      intact -> readOwnerLog(assignment.successor()).map(intact::addRecords));
          for (StoredRange range : readRanges(assignment.shard(), hashes, log)) {
            runWithBuffer(
                range.content().countBytes(range.hashes()),
                () -> scanRange(range, log, new DamageEvidence()));
          }
        });
  }

  private List<StoredRange> readRanges(ShardId shard, Range<Long> hashes, Optional<OwnerLog> log) {
    List<OwnershipRecord> leaves = tree.readLeaves(shard, hashes);
    checkCopyUnchanged();
    return leaves.stream()
        .flatMap(record -> {
          StoredContent content = BucketReader.getContent(record, log.orElse(OwnerLog.EMPTY));
          return content
              .splitRange(hashes.intersection(ShardId.of(record).getHashRange()), RANGE_BYTES)
              .stream()
              .map(range -> new StoredRange(shard, record, content, range));
        })
        .toList();
  }

  private void runWithBuffer(long bytes, Runnable task) {
    int permits = Math.clamp(bytes, 0, MAX_BUFFERED_BYTES);
    bufferBytes.acquireUninterruptibly(permits);
    try {
      task.run();
    } finally {
      bufferBytes.release(permits);
    }
  }

  /** A retry keeps the buffer, since a wait for it would outdate the fresh record too. */
  private void scanRange(StoredRange range, Optional<OwnerLog> log, DamageEvidence evidence) {
    if (stopped) {
      return;
    }
    try {
      Map<CellId, CellState> cells = readCells(range.record(), range.content(), range.hashes());
      if (log.isPresent()) {
        callHandler(range.record(), findOwner(range.record()), cells);
      }
    } catch (CorruptObjectException corruption) {
      List<CorruptObjectException> damage =
          evidence.addFailure(
              corruption,
              () ->
                  connection.callReader(
                      reader -> reader.findDamagedLayers(range.content(), range.hashes())));
      damage.forEach(this::recordDamage);
      if (damage.isEmpty()) {
        for (StoredRange fresh : readRanges(range.shard(), range.hashes(), log)) {
          scanRange(fresh, log, evidence.copy());
        }
      }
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

  private void recordDamage(CorruptObjectException corruption) {
    problemsByKey.putIfAbsent(corruption.getKey(), corruption.getProblem());
  }
}
