package io.cellfleet.simulator.scale;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The initial bucket of the workload sale. Each shard has 98,000 cells in 128 files of 8 MB, a
 * second run that overwrites one cell in 20, and the key files of a day. A key file has only one
 * entry, but counts as a full one for the memory of its filters. The controller owns each instance.
 */
final class SaleBucket {
  static final String TYPE = "counter";
  private static final int OVERWRITE_PERIOD = 20;
  private static final int KEY_RUN_COUNT = 8;

  /** The keys of 25,000 commands per second, divided among 1,024 shards and their runs. */
  private static final int KEYS_PER_RUN = 262_144;

  private record GeneratedFile(GeneratedRun run, Layer layer) {}

  private final ThrottledStore store;
  private final Supplier<Totals> traffic;
  private final Map<String, GeneratedFile> filesByKey = new HashMap<>();

  /**
   * Fills {@code store} with 2^{@code shardDepth} shards, in which the cells with an index below
   * {@code usedCellCount} exist. Adds the requests for layers to {@code traffic}.
   */
  SaleBucket(ThrottledStore store, int shardDepth, int usedCellCount, Supplier<Totals> traffic) {
    this.store = store;
    this.traffic = traffic;
    NavigableMap<Long, Integer> indexesByHash = new TreeMap<>();
    for (int index = 0; index < usedCellCount; index++) {
      indexesByHash.put(CellId.computeHash(TYPE, formatId(index)), index);
    }
    List<GeneratedRun> runs =
        List.of(
            new GeneratedRun(shardDepth + 7, shardDepth + 14, 6, indexesByHash, /* version= */ 1),
            new GeneratedRun(
                shardDepth + 3,
                shardDepth + 8,
                /* fillerCount= */ 17,
                new TreeMap<>(Maps.filterValues(indexesByHash, index -> getVersion(index) == 2)),
                /* version= */ 2));
    for (long bits = ShardId.ROOT.bits(); bits < 2L << shardDepth; bits++) {
      var shard = new ShardId(bits);
      OwnershipRecord.Builder record =
          OwnershipRecord.newBuilder()
              .setShard(bits)
              .setGeneration(1)
              .setFormatVersion(FormatVersion.FORMAT_2);
      if (shard.getDepth() < shardDepth) {
        record.setSplitState(SplitState.SPLIT_COMPLETE);
      } else {
        runs.forEach(run -> record.addAllLayers(addCellFiles(run, shard)));
        for (int index = 0; index < KEY_RUN_COUNT; index++) {
          record.getKeysBuilder().addRuns(addKeyFile(shard, index));
        }
      }
      addFrame(OwnershipStore.getKey(shard), record.build());
    }
    addFrame(
        SchemaStore.KEY,
        RecordedSchema.newBuilder().setFormatVersion(FormatVersion.FORMAT_2).build());
    addFrame(
        SettingsStore.KEY,
        FleetSettings.newBuilder().setErasurePeriodSeconds(Duration.ofDays(1).toSeconds()).build());
    store.setResultFilter(this::filterResult);
  }

  static String formatId(int cellIndex) {
    return "s" + cellIndex;
  }

  /** Returns the initial version of a cell, which is always its counter's value plus 1. */
  static int getVersion(int cellIndex) {
    return cellIndex % OVERWRITE_PERIOD == 0 ? 2 : 1;
  }

  static CellChange buildChange(long hash, int cellIndex, int version) {
    return CellChange.newBuilder()
        .setType(TYPE)
        .setId(formatId(cellIndex))
        .setHash(hash)
        .setPreviousVersion(version - 1)
        .setVersion(version)
        .setData(encodeValue(ByteString.copyFrom(Ints.toByteArray(version - 1))))
        .build();
  }

  /** Returns the sorted run that has {@code value} under the key of {@link CounterLoad}. */
  static ByteString encodeValue(ByteString value) {
    ByteString key = CounterLoad.KEY;
    ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES).putInt(key.size());
    return ByteString.copyFrom(lengths.putInt(value.size()).array()).concat(key).concat(value);
  }

  /** The objects are empty, and exist only for listings and deletions. */
  private List<Layer> addCellFiles(GeneratedRun run, ShardId shard) {
    List<Layer> files = run.listFiles(shard);
    for (Layer file : files) {
      filesByKey.put(file.getKey(), new GeneratedFile(run, file));
      store.addObject(file.getKey(), ByteString.EMPTY);
    }
    return files;
  }

  private LayerRun addKeyFile(ShardId shard, int runIndex) {
    var retention = new KeyRetention(SettingsStore.DEFAULT_KEY_RETENTION.toSeconds(), 0);
    long spanSeconds = retention.getMaxSpanSeconds();
    long newestSeconds =
        ThrottledStore.START_DATE_SECONDS - (KEY_RUN_COUNT - 1 - runIndex) * spanSeconds;
    long expirySeconds = newestSeconds + retention.seconds();
    long runId = shard.bits() * KEY_RUN_COUNT + runIndex;
    String key = KeyFileFormat.formatKey(expirySeconds, "%016x".formatted(runId));
    var entry = new KeyEntry(SortKey.getLowest(shard), newestSeconds, 0, /* applied= */ true);
    KeyFileFormat.EncodedFile encoded =
        KeyFileFormat.encodeFile(key, List.of(entry), /* blockEntryCount= */ 1);
    store.addObject(key, encoded.body());
    return LayerRun.newBuilder()
        .setId(runId)
        .addFiles(encoded.file())
        .setEntryCount(KEYS_PER_RUN)
        .setOldestDateSeconds(newestSeconds - spanSeconds)
        .setNewestDateSeconds(newestSeconds)
        .setExpiryDateSeconds(expirySeconds)
        .build();
  }

  private void addFrame(String key, MessageLite message) {
    store.addObject(key, Frames.encode(key, message));
  }

  private StoreResult filterResult(StoreRequest request, StoreResult result) {
    if (request instanceof StoreRequest.Create(String key, ByteString body)
        && key.startsWith("layers/")) {
      traffic.get().addAmount("bytes_written", body.size());
    }
    if (!(request instanceof StoreRequest.GetRange(String key, long offset, int length))
        || !(result instanceof StoreResult.Found found)
        || !key.startsWith("layers/")) {
      return result;
    }
    GeneratedFile file = filesByKey.get(key);
    if (file == null) {
      traffic.get().addAmount("reads_of_new_files", 1);
      return result;
    }
    traffic
        .get()
        .addAmount(length == file.layer().getIndexLength() ? "index_reads" : "block_reads", 1);
    return new StoreResult.Found(file.run().readRange(file.layer(), offset, length), found.etag());
  }
}
