package io.cellfleet.core.shard.recovery;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.segment.LogKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Stores an incarnation's recovered records in hash order.
 *
 * <p>A large change stays in its own object, which only the node that claims its shard reads, so it
 * adds neither time nor memory to the recovery. Nodes of protocol revision 0 cannot claim from such
 * a result. While one is in the fleet, the large changes are copied into the result, unless they
 * exceed what a node can hold.
 */
public final class RecoveryResultWriter {
  private final TaskScope scope;
  private final LayerStore layers;
  private final long maxCopiedBytes;
  private final BooleanSupplier hasOlderRevision;
  private final WeightedSemaphore copyLimiter;

  public RecoveryResultWriter(
      TaskScope scope, LayerStore layers, long maxCopiedBytes, BooleanSupplier hasOlderRevision) {
    this.scope = scope;
    this.layers = layers;
    this.maxCopiedBytes = maxCopiedBytes;
    this.hasOlderRevision = hasOlderRevision;
    this.copyLimiter = new WeightedSemaphore(maxCopiedBytes);
  }

  CompletableFuture<Layer> writeRecords(String incarnation, List<LogRecord> records) {
    long referencedBytes =
        records.stream().mapToLong(record -> LayerStore.countBytes(record.getReference())).sum();
    if (!hasOlderRevision.getAsBoolean() || referencedBytes > maxCopiedBytes) {
      return writeSorted(incarnation, records);
    }
    return copyLimiter.submit(
        referencedBytes,
        () ->
            layers
                .resolveReferences(records, Priority.RECOVERY)
                .thenCompose(resolved -> writeSorted(incarnation, resolved)));
  }

  private CompletableFuture<Layer> writeSorted(String incarnation, List<LogRecord> records) {
    return scope
        .compute(() -> LogRecords.sortByHash(records.stream()))
        .thenCompose(sorted ->
            layers.writeIndexed(
                LogKeys.getRecordPrefix(incarnation) + scope.generateId(),
                sorted,
                Priority.RECOVERY));
  }
}
