package io.cellfleet.cli.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.math.LongMath;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.bench.load.DormantCart;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes each {@link DormantCart} into released shards of the size that a fleet would have reached.
 * A shard has one run with all carts, one with their overwrites, and the key files of a {@link
 * KeySeeder}. The event loop of {@code scope} owns each instance.
 */
final class BucketSeeder {
  private static final Priority PRIORITY = Priority.RECOVERY;
  private static final int MAX_CONCURRENT_SHARDS = 8;
  private static final int BATCH_CELL_COUNT = 1_000;

  private record HashedCart(long hash, DormantCart cart) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LayerStore layers;
  private final KeySeeder keys;
  private final int formatVersion;

  BucketSeeder(TaskScope scope, Bucket bucket, boolean usesFormat2, KeySeeder keys) {
    this.keys = keys;
    this.scope = scope;
    this.bucket = bucket;
    this.layers = new LayerStore(scope, bucket, Tuning.DEFAULT.blockBytes());
    this.formatVersion = usesFormat2 ? FormatVersion.FORMAT_2 : 0;
  }

  /**
   * Writes the files of {@code shards}, a part of {@link #groupByShard}, and returns their records.
   */
  CompletableFuture<List<OwnershipRecord>> writeShards(List<Map.Entry<ShardId, int[]>> shards) {
    var limiter = new WeightedSemaphore(MAX_CONCURRENT_SHARDS);
    return Futures.mapAll(
        shards,
        shard ->
            limiter.submit(
                1,
                () ->
                    scope
                        .compute(() -> listCarts(shard.getValue()))
                        .thenCompose(carts -> writeShard(shard.getKey(), carts))));
  }

  /** Returns the indexes of each shard's carts. Objects for 100 million would exceed the heap. */
  static Map<ShardId, int[]> groupByShard(int cellCount, boolean usesFormat2) {
    long maxShardBytes =
        usesFormat2 ? Tuning.DEFAULT.getMaxFormat2ShardBytes() : Tuning.DEFAULT.maxShardBytes();
    long totalBytes = sumBytes(IntStream.range(0, cellCount).mapToObj(DormantCart::create));
    int depth =
        LongMath.log2(Math.ceilDiv(totalBytes, maxShardBytes * 9 / 10), RoundingMode.CEILING);
    List<IntStream.Builder> indexes =
        Stream.generate(IntStream::builder).limit(1 << depth).toList();
    for (int index = 0; index < cellCount; index++) {
      indexes.get((int) (hashCart(index).hash() >>> (CellId.HASH_BITS - depth))).accept(index);
    }
    Map<ShardId, int[]> shards = new LinkedHashMap<>();
    indexes.forEach(builder ->
        shards.put(new ShardId((1L << depth) + shards.size()), builder.build().toArray()));
    return shards;
  }

  private static List<HashedCart> listCarts(int[] indexes) {
    return Arrays.stream(indexes)
        .mapToObj(BucketSeeder::hashCart)
        .sorted(Comparator.comparingLong(HashedCart::hash))
        .toList();
  }

  private static HashedCart hashCart(int index) {
    DormantCart cart = DormantCart.create(index);
    return new HashedCart(CellId.computeHash(DormantCart.TYPE, cart.formatId()), cart);
  }

  private CompletableFuture<OwnershipRecord> writeShard(ShardId shard, List<HashedCart> carts) {
    OwnershipRecord.Builder record = buildRecord(shard);
    List<HashedCart> overwritten =
        carts.stream().filter(hashed -> hashed.cart().isOverwritten()).toList();
    return writeRun(record, carts, BucketSeeder::buildCreation)
        .thenCompose(_ -> writeRun(record, overwritten, BucketSeeder::buildOverwrite))
        .thenCombine(
            keys.writeRuns(shard),
            (_, runs) ->
                (runs.isEmpty() ? record : record.setKeys(StoredKeys.newBuilder().addAllRuns(runs)))
                    .build());
  }

  private CompletableFuture<Void> writeRun(
      OwnershipRecord.Builder record,
      List<HashedCart> carts,
      Function<HashedCart, CellChange> buildChange) {
    // Release 0.3.0 writes a run as one layer.
    long fileBytes =
        formatVersion == 0
            ? Long.MAX_VALUE
            : layers.computeFileBytes(sumBytes(carts.stream().map(HashedCart::cart)));
    var writer =
        new CheckpointWriter(layers, record, record.getGeneration(), fileBytes, PRIORITY, _ -> {});
    CompletableFuture<Void> written = completedFuture(null);
    for (List<HashedCart> batch : Lists.partition(carts, BATCH_CELL_COUNT)) {
      written =
          written
              .thenCompose(_ -> scope.compute(() -> batch.stream().map(buildChange).toList()))
              .thenCompose(writer::appendChanges);
    }
    return written.thenCompose(_ -> writer.finishRun(List.of())).thenAccept(record::addAllLayers);
  }

  /** A retired lease makes nodes open the bucket as an existing fleet. */
  CompletableFuture<Void> writeMetadata(List<OwnershipRecord> leaves, Duration erasurePeriod) {
    Map<String, MessageLite> objects = new LinkedHashMap<>();
    leaves.forEach(leaf -> objects.put(OwnershipStore.getKey(ShardId.of(leaf)), leaf));
    for (long bits = 1; bits < leaves.size(); bits++) {
      var parent = new ShardId(bits);
      objects.put(
          OwnershipStore.getKey(parent),
          buildRecord(parent).setSplitState(SplitState.SPLIT_COMPLETE).build());
    }
    String incarnation = scope.generateId();
    objects.put(
        LeaseStore.getKey(incarnation),
        Lease.newBuilder().setIncarnation(incarnation).setState(LeaseState.RETIRED).build());
    objects.put(
        SettingsStore.KEY,
        FleetSettings.newBuilder().setErasurePeriodSeconds(erasurePeriod.toSeconds()).build());
    if (formatVersion > 0) {
      objects.put(
          SchemaStore.KEY, RecordedSchema.newBuilder().setFormatVersion(formatVersion).build());
    }
    return Futures.runAll(
        objects.entrySet(),
        object ->
            bucket.createUnique(
                object.getKey(), Frames.encode(object.getKey(), object.getValue()), PRIORITY));
  }

  private OwnershipRecord.Builder buildRecord(ShardId shard) {
    return OwnershipRecord.newBuilder()
        .setShard(shard.bits())
        .setGeneration(1)
        .setFormatVersion(formatVersion);
  }

  private static long sumBytes(Stream<DormantCart> carts) {
    return carts.mapToLong(cart -> (long) cart.lineCount() * cart.noteLength()).sum();
  }

  private static CellChange buildCreation(HashedCart hashed) {
    DormantCart cart = hashed.cart();
    ByteArrayDataOutput run = ByteStreams.newDataOutput();
    writeEntry(run, "lines\0S", Integer.toString(cart.lineCount()));
    for (int lineIndex = 0; lineIndex < cart.lineCount(); lineIndex++) {
      writeLine(run, cart, lineIndex, /* quantity= */ 1);
    }
    return buildChange(hashed, /* version= */ 1, run);
  }

  private static CellChange buildOverwrite(HashedCart hashed) {
    ByteArrayDataOutput run = ByteStreams.newDataOutput();
    writeLine(run, hashed.cart(), /* lineIndex= */ 0, hashed.cart().getQuantity());
    return buildChange(hashed, /* version= */ 2, run);
  }

  private static CellChange buildChange(HashedCart hashed, long version, ByteArrayDataOutput run) {
    return CellChange.newBuilder()
        .setType(DormantCart.TYPE)
        .setId(hashed.cart().formatId())
        .setHash(hashed.hash())
        .setPreviousVersion(version - 1)
        .setVersion(version)
        .setData(UnsafeByteOperations.unsafeWrap(run.toByteArray()))
        .build();
  }

  private static void writeLine(
      ByteArrayDataOutput run, DormantCart cart, int lineIndex, int quantity) {
    writeEntry(
        run,
        "lines\0s" + DormantCart.formatSku(lineIndex),
        "{\"quantity\":" + quantity + ",\"note\":\"" + cart.createNote(lineIndex) + "\"}");
  }

  /** Writes an entry of a sorted run, whose {@code key} and {@code value} are ASCII. */
  private static void writeEntry(ByteArrayDataOutput run, String key, String value) {
    run.writeInt(key.length());
    run.writeInt(value.length());
    run.write(key.getBytes(StandardCharsets.US_ASCII));
    run.write(value.getBytes(StandardCharsets.US_ASCII));
  }
}
