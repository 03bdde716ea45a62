package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.VersionMark;
import io.cellfleet.core.shard.checkpoint.PurgeSchedule;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.state.CellSalvage;
import io.cellfleet.core.storage.state.VersionFloor;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Writes what remains of a shard as new layers, and publishes them in a released ownership record.
 *
 * <p>Invariant: the record is replaced by a conditional write, after every incarnation that could
 * serve the shard has been fenced and its records have been read. The cells that may lack changes
 * are reported before that write. With {@code preview}, nothing is written. Not thread-safe.
 *
 * @param lossHandler receives the cells of each rewritten shard that may lack changes
 */
record ShardRewriter(
    RepairBucket store,
    LostObjects lost,
    RecordSalvager owners,
    CellDumps dumps,
    boolean preview,
    BiConsumer<ShardId, List<CellSalvage.Loss>> lossHandler) {
  /** Exceeds the generations of a lost record that have left no layer, mark or log record. */
  private static final long GENERATION_INCREMENT = 1_000_000;

  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Rewrites {@code shard}, or the shards into which it has split, for the loss of {@code key}. */
  void rewriteShard(ShardId shard, String key) {
    Versioned<OwnershipRecord> locked = lockRecord(shard, key);
    OwnershipRecord record = locked.value();
    if (OwnershipStore.isSplit(record)) {
      shard.getChildren().forEach(child -> rewriteShard(child, key));
      return;
    }
    var salvage = new ShardSalvage(store, lost, shard);
    // A preview reads the logs first, so that the second read of the record covers what they lack.
    List<OwnerRecords> logs =
        OwnershipStore.listLogOwners(record).stream().map(owners::readRecords).toList();
    if (preview && !readRecord(shard).etag().equals(locked.etag())) {
      rewriteShard(shard, key);
      return;
    }
    salvage.addRecordContent(record, dumps);
    // The successor has records of the next generation only if the handoff was committed.
    OwnershipRecord generation = record;
    for (OwnerRecords log : logs) {
      salvage.addOwnerRecords(generation, log);
      generation = release(generation).build();
    }
    OwnershipRecord.Builder released =
        release(record)
            .setGeneration(VersionFloor.getNextFloorGeneration(generation.getGeneration()));
    var keys = new KeySalvage(store, lost);
    List<String> lostKeyFiles = keys.listLostFiles(record);
    if (!preview) {
      keys.replaceFiles(released, lostKeyFiles);
    }
    List<CellSalvage.Loss> losses = writeCells(salvage, released.clearLostKey().clearLayers());
    if (preview
        && !salvage.isDamaged()
        && lostKeyFiles.isEmpty()
        && record.getLostKey().isEmpty()) {
      return;
    }
    lossHandler.accept(shard, losses);
    if (!preview) {
      requireApplied(
          store.await(() -> store.ownership().replaceRecord(locked, released, PRIORITY)));
    }
  }

  /** Replaces the damaged ownership record of {@code shard}, which no node can claim meanwhile. */
  void rebuildRecord(ShardId shard) {
    String key = OwnershipStore.getKey(shard);
    String etag = store.findObject(key).map(StoreResult.Found::etag).orElse(null);
    if (!preview && lost.readUnlessLost(() -> readRecord(shard)).isPresent()) {
      throw createConflictError(shard);
    }
    List<LogRecord> logged =
        countChildren(shard) == 2 ? List.of() : readRecordsOfAllIncarnations(shard);
    List<String> layerKeys = store.listLayerKeys(shard);
    VersionMark mark = readMark(key);
    long generation =
        LongStream.concat(
                logged.stream().mapToLong(LogRecord::getGeneration),
                layerKeys.stream().mapToLong(LayerKeys::parseGeneration))
            .reduce(mark.getGeneration(), Math::max);
    OwnershipRecord.Builder record =
        OwnershipRecord.newBuilder()
            .setShard(shard.bits())
            .setGeneration(VersionFloor.getNextFloorGeneration(generation + GENERATION_INCREMENT));
    if (store.connection().findSchema().filter(FormatVersion::isFormat2).isPresent()) {
      record.setFormatVersion(FormatVersion.FORMAT_2);
    }
    List<CellSalvage.Loss> losses = List.of();
    if (countChildren(shard) > 0) {
      record.setSplitState(SplitState.SPLIT_COMPLETE);
    } else {
      var salvage = new ShardSalvage(store, lost, shard);
      salvage.addCandidates(layerKeys, logged);
      if (!preview) {
        var keys = new KeySalvage(store, lost);
        keys.addAllFiles(record);
        keys.addEntries(record, mark.getInlineKeyEntries());
      }
      losses = writeCells(salvage, record);
    }
    lossHandler.accept(shard, losses);
    if (!preview) {
      OwnershipRecord rebuilt =
          store.await(() -> {
            OwnershipRecord value = record.setWriteId(store.scope().getRandom().nextLong()).build();
            return store
                .bucket()
                .compareAndSet(key, etag, value, OwnershipRecord.parser(), PRIORITY)
                .thenApply(ShardRewriter::requireApplied);
          });
      store.await(() -> store.ownership().raiseMark(rebuilt, PRIORITY));
    }
  }

  /**
   * The bucket no longer says who owns {@code shard}, so this fences every node, one at a time. An
   * incarnation that starts later cannot get the shard.
   */
  private List<LogRecord> readRecordsOfAllIncarnations(ShardId shard) {
    int nodeCount = store.readLiveLeases().size();
    List<LogRecord> logged = new ArrayList<>();
    for (String incarnation : store.listIncarnations()) {
      owners.readRecords(incarnation).records().stream()
          .filter(record -> shard.containsHash(LogRecords.getHash(record)))
          .forEach(logged::add);
      Instant deadline = Instant.now().plus(REJOIN_TIMEOUT);
      while (!preview
          && store.readLiveLeases().size() < nodeCount
          && Instant.now().isBefore(deadline)) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      nodeCount = preview ? nodeCount : store.readLiveLeases().size();
    }
    return logged;
  }

  private long countChildren(ShardId shard) {
    return store.await(store.ownership()::listShards).stream()
        .filter(shard.getChildren()::contains)
        .count();
  }

  private VersionMark readMark(String recordKey) {
    try {
      return store
          .await(() -> store.bucket().find("versions/" + recordKey, VersionMark.parser(), PRIORITY))
          .map(Versioned::value)
          .orElse(VersionMark.getDefaultInstance());
    } catch (CorruptObjectException _) {
      return VersionMark.getDefaultInstance();
    }
  }

  /** Sets {@code lost_key}, so that no node claims the shard, and its owner's writes conflict. */
  private Versioned<OwnershipRecord> lockRecord(ShardId shard, String key) {
    while (true) {
      Versioned<OwnershipRecord> record = readRecord(shard);
      if (preview
          || OwnershipStore.isSplit(record.value())
          || !record.value().getLostKey().isEmpty()) {
        return record;
      }
      store.await(() ->
          store
              .ownership()
              .replaceRecord(record, record.value().toBuilder().setLostKey(key), PRIORITY));
    }
  }

  private Versioned<OwnershipRecord> readRecord(ShardId shard) {
    return store.await(() -> store.ownership().readRecord(shard, PRIORITY));
  }

  private static OwnershipRecord.Builder release(OwnershipRecord record) {
    return OwnershipStore.buildTransfer(record, new ShardOwner.None(), List.of());
  }

  /** Adds the layers, key entries and purge dates of {@code salvage} to {@code record}. */
  private List<CellSalvage.Loss> writeCells(ShardSalvage salvage, OwnershipRecord.Builder record) {
    var writer =
        new CheckpointWriter(
            store.layers(),
            record,
            record.getGeneration() - 1,
            store.layers().getMaxFileBytes(),
            PRIORITY,
            _ -> {});
    var horizon = new ExpiryHorizon(store.scope(), new StoreClock(store.scope()), _ -> {});
    List<ByteString> keyEntries = new ArrayList<>();
    List<CellSalvage.Loss> losses = new ArrayList<>();
    salvage.readCells(
        VersionFloor.getFloor(record.getGeneration()),
        changes -> {
          keyEntries.add(KeyFileStore.collectEntries(changes));
          PurgeSchedule.addDates(record, changes, horizon);
        },
        cells -> {
          cells.forEach(cell -> cell.loss().ifPresent(losses::add));
          List<CellChange> changes =
              cells.stream().flatMap(cell -> cell.change().stream()).toList();
          // The rewrite erases a deleted cell's state, but keeps its replies. A lost record had
          // their dates.
          PurgeSchedule.addDates(
              record,
              changes.stream().filter(change -> !change.getReplies().isEmpty()).toList(),
              horizon);
          if (!preview) {
            store.await(() -> writer.appendChanges(changes));
          }
        });
    if (!preview) {
      record.addAllLayers(store.await(() -> writer.finishRun(List.of())));
      // A command whose change is discarded keeps its key, so that a repeat does not run it again.
      new KeySalvage(store, lost).addEntries(record, ByteString.copyFrom(keyEntries));
    }
    return losses;
  }

  private static OwnershipRecord requireApplied(CasResult<OwnershipRecord> result) {
    if (result instanceof CasResult.Conflict<OwnershipRecord>) {
      throw createConflictError(ShardId.of(result.current().value()));
    }
    return result.current().value();
  }

  private static CommandException createConflictError(ShardId shard) {
    return new CommandException(
        "another process has replaced key=%s meanwhile; run 'cellfleet doctor' again"
            .formatted(OwnershipStore.getKey(shard)));
  }
}
