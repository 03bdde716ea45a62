package io.cellfleet.core.storage.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.ShardTransfer;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Selects the log records that belong to a shard's state. A recovery and {@link BucketReader} share
 * these rules, so both derive the same state from a bucket.
 */
public final class RecordReplay {
  private RecordReplay() {}

  /** Returns the gapless run of {@code lease}, given how to read its records from a log. */
  public static CompletableFuture<List<LogRecord>> collectRecords(
      TaskScope scope,
      LayerStore layers,
      Lease lease,
      Function<LogDescriptor, CompletableFuture<List<LogRecord>>> readLog) {
    CompletableFuture<List<LogRecord>> rolledUp =
        Futures.flatMapAll(
            lease.getRollUpsList(), rollUp -> layers.readAll(rollUp.getLayer(), Priority.RECOVERY));
    CompletableFuture<List<LogRecord>> logged = Futures.flatMapAll(lease.getLogsList(), readLog);
    return rolledUp
        .thenCombine(logged, Iterables::concat)
        .thenCompose(
            records -> scope.compute(() -> selectGaplessRun(records, lease.getBaseSequence())));
  }

  private static List<LogRecord> selectGaplessRun(Iterable<LogRecord> records, long baseSequence) {
    Map<Long, LogRecord> bySequence = new HashMap<>();
    records.forEach(record -> bySequence.put(record.getSequence(), record));
    return LongStream.iterate(baseSequence + 1, bySequence::containsKey, sequence -> sequence + 1)
        .mapToObj(sequence -> requireNonNull(bySequence.get(sequence)))
        .toList();
  }

  /**
   * Returns those of the {@code recovered} records whose changes {@code record} does not contain.
   */
  public static List<LogRecord> selectMissingChanges(
      OwnershipRecord record, List<LogRecord> recovered) {
    return recovered.stream()
        .filter(logged -> logged.getGeneration() == record.getGeneration())
        .filter(logged -> logged.getSequence() > record.getCheckpointSequence())
        .filter(logged -> !logged.hasTransfer())
        .toList();
  }

  /** Returns the record among {@code logged} that ends the generation of {@code record}. */
  public static Optional<ShardTransfer> findTransfer(
      OwnershipRecord record, List<LogRecord> logged) {
    return logged.stream()
        .filter(last -> last.hasTransfer() && last.getGeneration() == record.getGeneration())
        .map(LogRecord::getTransfer)
        .filter(transfer -> ShardId.of(record).containsHash(transfer.getHash()))
        .findFirst();
  }

  /**
   * Returns the changes that follow the inline changes of {@code leaf}, each cell's in version
   * order. {@code logged} has the records of all that {@link OwnershipStore#listLogOwners} names.
   *
   * @param ownerFinal whether the owner's records in {@code logged} are the result of its recovery
   */
  public static List<LogRecord> selectLaterChanges(
      OwnershipRecord leaf, List<LogRecord> logged, boolean ownerFinal) {
    ShardId shard = ShardId.of(leaf);
    List<LogRecord> inShard =
        logged.stream().filter(record -> shard.containsHash(LogRecords.getHash(record))).toList();
    List<LogRecord> changes = selectMissingChanges(leaf, inShard);
    if (findTransfer(leaf, inShard).isEmpty() && !(leaf.getSuccessorClaims() && ownerFinal)) {
      return changes;
    }
    OwnershipRecord next =
        OwnershipStore.buildTransfer(leaf, new ShardOwner.None(), List.of()).build();
    return Stream.concat(changes.stream(), selectMissingChanges(next, inShard).stream()).toList();
  }
}
