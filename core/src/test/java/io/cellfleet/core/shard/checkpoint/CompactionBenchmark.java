package io.cellfleet.core.shard.checkpoint;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.CompactionPolicy;
import io.cellfleet.core.storage.layer.LayerRewriter;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Flushes and merges one of the 1,024 shards of the workload sale for a day, with the production
 * classes, and prints the bytes of layers that the fleet would write. The shard's oldest run exists
 * only as a handle, and the day ends with its purge, which rewrites it.
 */
final class CompactionBenchmark {
  private static final int SHARD_COUNT = 1_024;
  private static final int OLDEST_RUN_BYTES = 1_000_000_000;
  private static final int WARM_CELL_COUNT = 400_000 / SHARD_COUNT;
  private static final long INTERVAL_SECONDS = Tuning.DEFAULT.checkpointInterval().toSeconds();
  private static final long REPLY_RETENTION_SECONDS = 170;
  private static final OwnershipRecord RECORD =
      OwnershipRecord.newBuilder().setFormatVersion(FormatVersion.FORMAT_2).build();

  private final TestEnvironment environment = new TestEnvironment(1);
  private final LayerStore store =
      new LayerStore(environment.scope, environment.createBucket(), Tuning.DEFAULT.blockBytes());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> versions = new HashMap<>();
  private List<Layer> layers = new ArrayList<>();
  private long dateSeconds = REPLY_RETENTION_SECONDS;
  private long commandCount;
  private long flushedBytes;
  private long mergedBytes;
  private long rewrittenBytes;

  static void main() {
    new CompactionBenchmark().runDay();
  }

  private void runDay() {
    long daySeconds = Duration.ofDays(1).toSeconds();
    long runCountSum = 0;
    for (long seconds = 0; seconds < daySeconds; seconds += INTERVAL_SECONDS) {
      dateSeconds += INTERVAL_SECONDS;
      flushChanges();
      mergeLayers();
      runCountSum += 1 + Layers.listRuns(layers).size();
    }
    rewriteOldestRun();
    double factor = SHARD_COUNT / 1e6 / daySeconds;
    System.out.printf(
        "MB/s of the fleet: flushes %.1f, merges %.1f, rewrites of the oldest run %.1f, in all"
            + " %.1f. Mean runs per shard: %.1f%n",
        factor * flushedBytes,
        factor * mergedBytes,
        factor * rewrittenBytes,
        factor * (flushedBytes + mergedBytes + rewrittenBytes),
        (double) runCountSum * INTERVAL_SECONDS / daySeconds);
  }

  /** A command to a dormant cart rewrites a line of about 2.6 KB. */
  private void flushChanges() {
    List<CellChange> changes = new ArrayList<>();
    for (long count = countCommands(23_750); count > 0; count--) {
      changes.add(createChange("warm" + random.nextInt(WARM_CELL_COUNT), random.nextInt(8), 100));
    }
    for (long count = countCommands(1_000); count > 0; count--) {
      changes.add(createChange("dormant" + random.nextInt(100_000_000 / SHARD_COUNT), 0, 2_600));
    }
    for (long count = countCommands(500); count > 0; count--) {
      changes.add(createChange("new" + commandCount, 0, 100));
    }
    List<Layer> run =
        environment.loop.awaitResult(
            store.writeCheckpoint(
                RECORD, 1, CellChanges.mergeByCell(changes, 0), Priority.CHECKPOINT));
    flushedBytes += Layers.sumBytes(run);
    layers.addAll(run);
  }

  private void mergeLayers() {
    List<Layer> all = new ArrayList<>(layers);
    all.addFirst(
        Layer.newBuilder()
            .addBlocks(
                BlockHandle.newBuilder()
                    .setLength(OLDEST_RUN_BYTES)
                    .setLastHash(ShardId.ROOT.getEndHash() - 1))
            .build());
    List<Layer> inputs = CompactionPolicy.selectLayers(all, 0, /* usesFormat2= */ false);
    if (inputs.size() == all.size()) {
      rewriteOldestRun();
    } else if (!inputs.isEmpty()) {
      var rewriter =
          new LayerRewriter(
              store,
              dateSeconds - REPLY_RETENTION_SECONDS,
              Priority.CHECKPOINT,
              (_, step) -> step.get(),
              () -> false);
      Map<String, List<Layer>> replacements =
          environment.loop.awaitResult(
              rewriter.mergeLayers(
                  inputs,
                  ShardId.ROOT.getHashRange(),
                  fileBytes ->
                      new CheckpointWriter(
                          store, RECORD, 1, fileBytes, Priority.CHECKPOINT, _ -> {})));
      mergedBytes += replacements.values().stream().mapToLong(Layers::sumBytes).sum();
      environment.store.objects.keySet().removeAll(replacements.keySet());
      layers = new ArrayList<>(Layers.replaceLayers(layers, replacements));
    }
  }

  /** The changes replace values of the same size, apart from the small new cells. */
  private void rewriteOldestRun() {
    rewrittenBytes += OLDEST_RUN_BYTES;
    layers.clear();
    environment.store.objects.clear();
  }

  /** Returns this shard's part of one interval at {@code fleetRate} per second. */
  private long countCommands(double fleetRate) {
    return (long) (fleetRate * INTERVAL_SECONDS / SHARD_COUNT + random.nextDouble());
  }

  private CellChange createChange(String id, int keyIndex, int valueBytes) {
    long version = versions.merge(id, 1L, Long::sum);
    return CellState.EMPTY
        .createChange(
            new CellId(CellId.computeHash("cart", id), "cart", id),
            CellRequest.newBuilder().setIdempotencyKey("key" + commandCount++).build(),
            new ExecutionResult.Returned(
                ByteString.copyFrom(new byte[30]),
                Map.of(
                    ByteString.copyFromUtf8("lines\0sw" + keyIndex),
                    Optional.of(ByteString.copyFrom(new byte[valueBytes])))),
            dateSeconds)
        .toBuilder()
        .setPreviousVersion(version)
        .setVersion(version + 1)
        .build();
  }
}
