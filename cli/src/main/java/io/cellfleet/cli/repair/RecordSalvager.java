package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RollUp;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerSalvage;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.segment.LogContent;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogReader;
import io.cellfleet.core.storage.segment.LogSealer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads the records of incarnations, as far as they are not lost.
 *
 * <p>Invariant: unless {@code preview} is set, an incarnation whose records have been returned can
 * acknowledge no further write. The fleet recovers it if it can; otherwise its logs are sealed
 * here. A preview seals only a damaged log, as the failed recovery has tried to. Not thread-safe.
 */
final class RecordSalvager {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final RepairBucket store;
  private final LostObjects lost;
  private final boolean preview;
  private final Consumer<String> progress;
  private final Map<LogDescriptor, LogContent> logContents = new HashMap<>();
  private final Map<LogDescriptor, Boolean> lostLogs = new HashMap<>();
  private final Map<String, OwnerRecords> salvagedRecords = new HashMap<>();

  RecordSalvager(RepairBucket store, LostObjects lost, boolean preview, Consumer<String> progress) {
    this.store = store;
    this.lost = lost;
    this.preview = preview;
    this.progress = progress;
  }

  OwnerRecords readRecords(String incarnation) {
    OwnerRecords records = salvagedRecords.get(incarnation);
    if (records == null) {
      records = readFinalRecords(incarnation);
      if (records.salvaged()) {
        salvagedRecords.put(incarnation, records);
      }
    }
    return records;
  }

  /** Ends the recovery of {@code incarnation}, whose records no shard may need any more. */
  void retireIncarnation(String incarnation) {
    while (true) {
      Versioned<Lease> lease = store.readLease(incarnation);
      if (lease.value().getState() == LeaseState.RETIRED) {
        return;
      }
      store.await(() -> store.leases().retireLease(lease, PRIORITY));
    }
  }

  /** Returns whether {@code key} belongs to a log that has been found unrecoverable. */
  boolean isInLostLog(String key) {
    return lostLogs.entrySet().stream()
        .anyMatch(log -> log.getValue() && LogKeys.containsKey(log.getKey(), key));
  }

  private OwnerRecords readFinalRecords(String incarnation) {
    Lease lease = preview ? store.readLease(incarnation).value() : fenceLease(incarnation);
    if (LeaseStore.hasFinalRecords(lease)) {
      return readRecoveryResult(lease);
    }
    if (isBlocked(lease)) {
      return salvageRecords(lease);
    }
    var reader = new BucketReader(store.scope(), store.bucket());
    return preview
        ? OwnerRecords.ofIntact(store.await(() -> reader.readOwnerLog(lease)).records())
        : readRecoveryResult(awaitRecovery(incarnation));
  }

  private Lease fenceLease(String incarnation) {
    Versioned<Lease> lease = store.readLease(incarnation);
    while (lease.value().getState() == LeaseState.LIVE) {
      Lease.Builder fenced = lease.value().toBuilder().setState(LeaseState.FENCED);
      String etag = lease.etag();
      CasResult<Lease> result =
          store.await(() -> store.leases().writeLease(fenced, etag, PRIORITY));
      if (result instanceof CasResult.Applied<Lease>) {
        progress.accept("Fenced %s/%s".formatted(fenced.getNodeId(), incarnation));
      }
      lease = result.current();
    }
    return lease.value();
  }

  private Lease awaitRecovery(String incarnation) {
    Instant deadline = Instant.now().plus(RECOVERY_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      Lease lease = store.readLease(incarnation).value();
      if (LeaseStore.hasFinalRecords(lease)) {
        return lease;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new CommandException(
        "no node has recovered incarnation=%s within %d s; start a node, and repeat the command"
            .formatted(incarnation, RECOVERY_TIMEOUT.toSeconds()));
  }

  /**
   * Returns whether a lost object prevents the recovery of {@code lease}. The node of a live one
   * has its records in memory, so they are never given up.
   */
  private boolean isBlocked(Lease lease) {
    return lease.getState() == LeaseState.FENCED
        && (lease.getLogsList().stream().anyMatch(this::isLost)
            || lease.getRollUpsList().stream()
                .map(RollUp::getLayer)
                .filter(layer -> lost.isAccepted(layer.getKey()))
                .anyMatch(layer -> lost.readUnlessLost(() -> readLayer(layer)).isEmpty()));
  }

  /** Returns whether {@code log} has an accepted key, and a recovery cannot read it. */
  private boolean isLost(LogDescriptor log) {
    return lostLogs.computeIfAbsent(
        log,
        _ -> {
          List<String> keys = listDamagedKeys(log);
          if (keys.isEmpty()) {
            return false;
          }
          try {
            store.await(() -> createSealer(log).sealAndRead());
            return false;
          } catch (CorruptObjectException corruption) {
            if (!LogKeys.containsKey(log, corruption.getKey())) {
              throw corruption;
            }
            keys.forEach(lost::confirmKey);
            return true;
          }
        });
  }

  private List<String> listDamagedKeys(LogDescriptor log) {
    return lost.listAcceptedKeys("").stream()
        .filter(key -> LogKeys.containsKey(log, key) && !hasLogData(key))
        .toList();
  }

  private OwnerRecords readRecoveryResult(Lease lease) {
    Layer result = lease.getRecoveredRecords();
    return lost.readUnlessLost(() -> readLayer(result))
        .map(OwnerRecords::ofIntact)
        .orElseGet(() -> {
          LayerSalvage salvage =
              LayerSalvage.scanObject(result.getKey(), store.readBody(result.getKey()));
          return new OwnerRecords(
              readLayer(salvage.layer()),
              /* salvaged= */ true,
              salvage.findLostHashes(result),
              Long.MAX_VALUE);
        });
  }

  /** Unlike a recovery, keeps the records after a gap. Each cell's versions show what it lacks. */
  private OwnerRecords salvageRecords(Lease lease) {
    NavigableMap<Long, LogRecord> records = new TreeMap<>();
    Consumer<LogRecord> addRecord = record -> records.put(record.getSequence(), record);
    for (RollUp rollUp : lease.getRollUpsList()) {
      lost.readUnlessLost(() -> readLayer(rollUp.getLayer())).orElse(List.of()).forEach(addRecord);
    }
    for (LogDescriptor log : lease.getLogsList()) {
      logContents
          .computeIfAbsent(log, this::readLog)
          .listRecords(lease.getIncarnation())
          .forEach(addRecord);
    }
    long lostSequence = LeaseStore.getReleasedSequence(lease);
    while (lostSequence > lease.getBaseSequence() && records.containsKey(lostSequence)) {
      lostSequence--;
    }
    boolean mayLackTail = lease.getLogsList().stream().anyMatch(this::isLost);
    return new OwnerRecords(
        List.copyOf(records.tailMap(lease.getBaseSequence(), /* inclusive= */ false).values()),
        /* salvaged= */ true,
        mayLackTail || lostSequence > lease.getBaseSequence()
            ? ImmutableRangeSet.of(ShardId.ROOT.getHashRange())
            : ImmutableRangeSet.of(),
        mayLackTail ? Long.MAX_VALUE : lostSequence);
  }

  private LogContent readLog(LogDescriptor log) {
    if (isLost(log)) {
      return store.await(() -> createSealer(log).sealAndSalvage());
    }
    // Other objects fill in for these, but doctor names them.
    listDamagedKeys(log).forEach(lost::confirmKey);
    // The writer may be running, so a preview does not stop it. Only a sealed log can be repaired.
    return store.await(() ->
        preview
            ? CorruptObjectException.recoverWith(
                new LogReader(store.bucket(), store.leases(), log, PRIORITY).readUnsealed(),
                _ -> createSealer(log).sealAndRead())
            : createSealer(log).sealAndRead());
  }

  private LogSealer createSealer(LogDescriptor log) {
    return new LogSealer(store.bucket(), store.leases(), log, PRIORITY);
  }

  /** A failed recovery may have put a seal in the slot of a missing segment. */
  private boolean hasLogData(String key) {
    try {
      if (key.startsWith("marks/")) {
        store.await(() -> store.bucket().read(key, LogMark.parser(), PRIORITY));
        return true;
      }
      return !store
          .await(() -> store.bucket().read(key, Segment.parser(), PRIORITY))
          .value()
          .getSeal();
    } catch (CorruptObjectException _) {
      return false;
    }
  }

  private List<LogRecord> readLayer(Layer layer) {
    return store.await(() -> store.layers().readAll(layer, PRIORITY));
  }
}
