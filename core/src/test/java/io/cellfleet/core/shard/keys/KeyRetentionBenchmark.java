package io.cellfleet.core.shard.keys;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.keyfile.KeyEntries;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one node's key index for 28 virtual hours, with the production classes and the default
 * retention, and prints its costs every 4 hours. It adds each checkpoint's entries at once, and
 * keeps the bucket's files on disk.
 *
 * <p>Arguments: an empty directory, the memory limit in MiB, the keys per second of the node's
 * hottest cell, the number of its other shards, and the keys per second of each of those.
 */
final class KeyRetentionBenchmark {
  private static final int SHARD_DEPTH = 10;

  /** A shard is checkpointed after 30 s or 1 MiB, which is about this many small commands. */
  private static final int CHECKPOINT_ENTRY_COUNT = 2_000;

  private static final int PROBE_COUNT = 2_000_000;

  private record Sample(Shard shard, KeyEntry entry) {}

  private final TestEnvironment environment = new TestEnvironment(1);
  private final TaskScope scope = environment.scope;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Path directory;
  private final OwnedShards shards;
  private final ShardFiles files;
  private final RetentionClock clock;
  private final KeyIndex index;
  private final KeyCheckpointer checkpointer;
  private final Map<Shard, Double> ratesByShard = new LinkedHashMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private final long initialHeapBytes;
  private long entryCount;
  private long putCount;
  private long getCount;
  private long writtenBytes;
  private long storedBytes;
  private long peakFilterBytes;
  private int peakRunCount;

  private KeyRetentionBenchmark(Path directory, long memoryLimitBytes) {
    this.directory = directory;
    environment.store.handler = this::applyRequest;
    NodeConfig config = TestEnvironment.createConfig("node", memoryLimitBytes);
    Bucket bucket = environment.createBucket();
    StoreClock storeClock = environment.storeClock;
    var counters = new Counters();
    var horizon = new ExpiryHorizon(scope, storeClock, _ -> {});
    var settings = new SettingsPoller(scope, new SettingsStore(scope, bucket));
    var deletions = new DeletionQueue(scope, storeClock, bucket);
    files = new ShardFiles(deletions);
    var store = new KeyFileStore(scope, bucket, config.tuning().blockBytes());
    shards = new OwnedShards("node", new OwnershipStore(scope, bucket), _ -> {});
    clock = new RetentionClock(settings, horizon, storeClock);
    var memory = new MemoryBudget(scope, memoryLimitBytes, /* heapBytes= */ 0, shards);
    index =
        new KeyIndex(scope, store, shards, clock, memory, counters, config.getMaxKeyFilterBytes());
    var compactor = new KeyCompactor(scope, store, shards, index, clock, files, counters);
    checkpointer = new KeyCheckpointer(scope, store, index, compactor, clock);
    // The requests of a lease keep a node's date current.
    scope.repeat(
        Duration.ofSeconds(1), () -> scope.spawn(new SettingsStore(scope, bucket).readSettings()));
    settings.startTimers();
    environment.loop.runFor(Duration.ofSeconds(2));
    horizon.startTimers();
    deletions.startTimers();
    index.startTimers();
    compactor.startTimers();
    initialHeapBytes = measureHeapBytes();
  }

  public static void main(String[] arguments) {
    var benchmark =
        new KeyRetentionBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[1]) << 20);
    benchmark.addShard(Double.parseDouble(arguments[2]));
    for (int count = Integer.parseInt(arguments[3]); count > 0; count--) {
      benchmark.addShard(Double.parseDouble(arguments[4]));
    }
    printDigestCost();
    for (int hours = 4; hours <= 28; hours += 4) {
      benchmark.environment.loop.runFor(Duration.ofHours(4));
      benchmark.printCosts(hours);
    }
  }

  private static void printDigestCost() {
    var cell = new CellId(0, "inventory", "product-123456");
    CellRequest command =
        CellRequest.newBuilder()
            .setMethod("reserve")
            .setIdempotencyKey("123e4567-e89b-12d3-a456-426614174000")
            .setArgument(ByteString.copyFrom(new byte[100]))
            .build();
    long checksum = 0;
    long startNanos = System.nanoTime();
    for (int round = 0; round < 5 * PROBE_COUNT; round++) {
      checksum += KeyEntry.create(cell, command, round, /* applied= */ true).key().low();
    }
    System.out.printf(
        "%.2f us per entry's hashes (checksum %x)%n",
        (System.nanoTime() - startNanos) / 5e3 / PROBE_COUNT, checksum);
  }

  private void addShard(double keysPerSecond) {
    var id = new ShardId((1 << SHARD_DEPTH) + ratesByShard.size());
    shards.activateUnloaded(
        new Versioned<>(
            OwnershipRecord.newBuilder()
                .setShard(id.bits())
                .setOwner("node")
                .setGeneration(1)
                .build(),
            ""));
    Shard shard = shards.listShards().getLast();
    ratesByShard.put(shard, keysPerSecond);
    long[] previousNanos = {scope.readNanos()};
    scope.repeatSequentially(
        Duration.ofMillis((long) Math.min(30_000, 1_000 * CHECKPOINT_ENTRY_COUNT / keysPerSecond)),
        () -> {
          long count = Math.round((scope.readNanos() - previousNanos[0]) / 1e9 * keysPerSecond);
          previousNanos[0] = scope.readNanos();
          return shard.runExclusively(() -> writeCheckpoint(shard, count));
        });
  }

  private CompletableFuture<Void> writeCheckpoint(Shard shard, long count) {
    List<KeyEntry> entries = new ArrayList<>();
    while (entries.size() < count) {
      entries.add(new KeyEntry(drawKey(shard), clock.getStampSeconds(), 0, /* applied= */ true));
    }
    entryCount += count;
    if (random.nextInt(100) == 0) {
      samples.add(new Sample(shard, entries.getFirst()));
    }
    shard.getUnindexedKeys().addChange(buildChange(entries.subList(0, 1)));
    return checkpointer
        .prepareUpdate(shard, List.of(buildChange(entries)))
        .thenAccept(keys -> {
          var record = new Versioned<>(shard.getRecord().toBuilder().setKeys(keys).build(), "");
          files.deleteDropped(shard.getRecord(), record);
          shard.adoptCheckpoint(record);
          checkState(!index.createView(shard).isFull(), "The node would refuse new keys");
          peakFilterBytes = Math.max(peakFilterBytes, index.getFilterBytes());
          peakRunCount = Math.max(peakRunCount, keys.getRunsCount());
        });
  }

  private static CellChange buildChange(List<KeyEntry> entries) {
    return CellChange.newBuilder().setKeyEntries(KeyEntries.encode(entries)).build();
  }

  /** All keys of the first shard belong to one cell. */
  private SortKey drawKey(Shard shard) {
    long rangeSize = shard.getId().getStartHash() == 0 ? 1L << 32 : 1L << (63 - SHARD_DEPTH);
    return new SortKey(
        2 * shard.getId().getStartHash() + random.nextLong(rangeSize), random.nextLong());
  }

  private void printCosts(int hours) {
    checkState(environment.invariantViolations.isEmpty(), "%s", environment.invariantViolations);
    double seconds = hours * 3_600.0;
    List<LayerRun> runs =
        ratesByShard.keySet().stream().flatMap(shard -> index.listRuns(shard).stream()).toList();
    System.out.printf(
        "%d h: %,d keys; filters %d MB (peak %d, budget %d, measured heap %d); bucket %d MB in %d"
            + " files; %.2f PUT/s, %.2f GET/s, write amplification %.1f; at most %d runs; full in"
            + " %s%n",
        hours,
        entryCount,
        index.getFilterBytes() / 1_000_000,
        peakFilterBytes / 1_000_000,
        index.getBudgetBytes() / 1_000_000,
        (measureHeapBytes() - initialHeapBytes) / 1_000_000,
        storedBytes / 1_000_000,
        runs.stream().mapToInt(LayerRun::getFilesCount).sum(),
        putCount / seconds,
        getCount / seconds,
        (double) writtenBytes / (entryCount * KeyEntries.ENTRY_BYTES),
        peakRunCount,
        new MemoryForecast(runs, clock.getRetention(), clock.getStampSeconds())
            .findTimeUntil(index.getBudgetBytes()));
    printLookupCosts("hottest", shards.listShards().getFirst());
    printLookupCosts("other", shards.listShards().getLast());
    checkSamples();
  }

  private void printLookupCosts(String name, Shard shard) {
    KeyView view = index.createView(shard);
    int undecidedCount = 0;
    long startNanos = System.nanoTime();
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      undecidedCount += view.findKey(drawKey(shard)) instanceof KeyLookup.Undecided ? 1 : 0;
    }
    System.out.printf(
        "  %s shard: %.2f us per new key, %.3f%% need a GET; %d runs; record %d KB%n",
        name,
        (System.nanoTime() - startNanos) / 1e3 / PROBE_COUNT,
        100.0 * undecidedCount / PROBE_COUNT,
        index.listRuns(shard).size(),
        shard.getRecord().getSerializedSize() / 1_000);
  }

  private void checkSamples() {
    samples.removeIf(sample -> clock.getRetention().hasExpired(sample.entry().dateSeconds() - 60));
    long previousGetCount = getCount;
    List<CompletableFuture<KeyLookup>> lookups =
        samples.stream()
            .map(sample ->
                index.createView(sample.shard()).findKey(sample.entry().key())
                        instanceof KeyLookup.Found found
                    ? CompletableFuture.<KeyLookup>completedFuture(found)
                    : index.readKey(sample.shard(), sample.entry().key()))
            .toList();
    List<Sample> expected = List.copyOf(samples);
    for (int position = 0; position < lookups.size(); position++) {
      KeyLookup lookup = environment.loop.awaitResult(lookups.get(position));
      // A lookup is undecided if a merge has replaced its file meanwhile.
      checkState(
          lookup.equals(new KeyLookup.Found(expected.get(position).entry()))
              || lookup instanceof KeyLookup.Undecided,
          "Got %s for %s",
          lookup,
          expected.get(position).entry());
    }
    getCount = previousGetCount;
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private StoreResult applyRequest(StoreRequest request) {
    try {
      switch (request) {
        case StoreRequest.Create(String key, ByteString body) -> {
          Files.write(getPath(key), body.toByteArray());
          putCount++;
          writtenBytes += body.size();
          storedBytes += body.size();
          return new StoreResult.Stored("");
        }
        case StoreRequest.GetRange(String key, long offset, int length) -> {
          getCount++;
          if (!Files.exists(getPath(key))) {
            return new StoreResult.NotFound();
          }
          try (var file = new RandomAccessFile(getPath(key).toFile(), "r")) {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            return new StoreResult.Found(ByteString.copyFrom(bytes), "");
          }
        }
        case StoreRequest.Delete(List<String> keys) -> {
          for (String key : keys) {
            storedBytes -= Files.size(getPath(key));
            Files.delete(getPath(key));
          }
          return new StoreResult.Deleted();
        }
        default -> {
          return new StoreResult.NotFound();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Path getPath(String key) {
    return directory.resolve(key.replace('/', '-'));
  }
}
