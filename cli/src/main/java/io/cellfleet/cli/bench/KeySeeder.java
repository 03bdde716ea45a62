package io.cellfleet.cli.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.bench.load.CellPopulation;
import io.cellfleet.bench.load.DormantCart;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunWriter;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes the key files that a fleet has after a day of keyed commands: one run per shard for each
 * window of the default retention. The keys are random, except those of {@link
 * DormantCart#formatSeededKey}, which a client can repeat.
 *
 * @param keyRate the keys per second that are spread over all hashes
 * @param hotKeyRate the further keys per second of the hot cell
 * @param nowSeconds the date of the newest key
 */
record KeySeeder(
    TaskScope scope, KeyFileStore store, double keyRate, double hotKeyRate, long nowSeconds) {
  private static final KeyRetention RETENTION =
      new KeyRetention(SettingsStore.DEFAULT_KEY_RETENTION.toSeconds(), /* pastDateSeconds= */ 0);
  private static final long WINDOW_SECONDS = RETENTION.getMaxSpanSeconds();
  private static final int WINDOW_COUNT = (int) (RETENTION.seconds() / WINDOW_SECONDS);
  private static final Comparator<KeyEntry> KEY_ORDER = Comparator.comparing(KeyEntry::key);
  private static final long HOT_CELL_HASH =
      CellId.computeHash(CellPopulation.HOT_CELL_TYPE, CellPopulation.HOT_CELL_ID);

  /** Returns the runs of {@code shard}, oldest first. */
  CompletableFuture<List<LayerRun>> writeRuns(ShardId shard) {
    if (keyRate + hotKeyRate == 0) {
      return completedFuture(List.of());
    }
    return Futures.mapAll(
            IntStream.range(0, WINDOW_COUNT).boxed().toList(), window -> writeRun(shard, window))
        .thenApply(runs -> runs.stream().filter(run -> run.getFilesCount() > 0).toList());
  }

  private CompletableFuture<LayerRun> writeRun(ShardId shard, int window) {
    long newestSeconds = nowSeconds - (WINDOW_COUNT - 1 - window) * WINDOW_SECONDS;
    var random = new SplittableRandom(shard.bits() * WINDOW_COUNT + window);
    Iterator<KeyEntry> ordinary =
        generateEntries(shard, keyRate / (1L << shard.getDepth()), newestSeconds, random);
    Iterator<KeyEntry> hot =
        generateEntries(
            ShardId.ofHash(HOT_CELL_HASH),
            shard.containsHash(HOT_CELL_HASH) ? hotKeyRate : 0,
            newestSeconds,
            random);
    Iterator<KeyEntry> repeatable =
        IntStream.range(0, DormantCart.SEEDED_KEY_COUNT)
            .filter(index -> index % WINDOW_COUNT == window)
            .mapToObj(DormantCart::create)
            .filter(cart -> shard.containsHash(identifyCell(cart).hash()))
            .map(cart -> createEntry(cart, newestSeconds))
            .sorted(KEY_ORDER)
            .iterator();
    return appendBatches(
        store.createWriter(
            newestSeconds - WINDOW_SECONDS, newestSeconds, RETENTION, Priority.RECOVERY),
        Iterators.partition(
            Iterators.mergeSorted(List.of(ordinary, hot, repeatable), KEY_ORDER),
            store.getMaxFileEntryCount()));
  }

  private CompletableFuture<LayerRun> appendBatches(
      RunWriter writer, Iterator<List<KeyEntry>> batches) {
    return scope
        .compute(() -> batches.hasNext() ? batches.next() : List.<KeyEntry>of())
        .thenCompose(batch ->
            batch.isEmpty()
                ? writer.finishRun().thenApply(written -> written.run())
                : writer.appendEntries(batch).thenCompose(_ -> appendBatches(writer, batches)));
  }

  /** Returns the entries of one window at {@code rate} per second, in ascending order. */
  private static Iterator<KeyEntry> generateEntries(
      ShardId hashes, double rate, long newestSeconds, SplittableRandom random) {
    long count = (long) (rate * WINDOW_SECONDS);
    long lowest = SortKey.getLowest(hashes).high();
    long step = (SortKey.getHighest(hashes).high() - lowest) / Math.max(1, count);
    return LongStream.range(0, count)
        .mapToObj(index ->
            new KeyEntry(
                new SortKey(lowest + index * step + random.nextLong(step), random.nextLong()),
                newestSeconds - random.nextLong(WINDOW_SECONDS),
                random.nextInt(Integer.MAX_VALUE),
                /* applied= */ true))
        .iterator();
  }

  private static CellId identifyCell(DormantCart cart) {
    String id = cart.formatId();
    return new CellId(CellId.computeHash(DormantCart.TYPE, id), DormantCart.TYPE, id);
  }

  private static KeyEntry createEntry(DormantCart cart, long dateSeconds) {
    return KeyEntry.create(
        identifyCell(cart),
        CellRequest.newBuilder()
            .setMethod(DormantCart.COMMAND_METHOD)
            .setArgument(ByteString.copyFromUtf8(DormantCart.COMMAND_ARGUMENT))
            .setIdempotencyKey(cart.formatSeededKey())
            .build(),
        dateSeconds,
        /* applied= */ true);
  }
}
