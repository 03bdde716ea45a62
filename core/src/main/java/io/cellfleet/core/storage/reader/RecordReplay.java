package io.cellfleet.core.storage.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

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
        .toList();
  }
}
