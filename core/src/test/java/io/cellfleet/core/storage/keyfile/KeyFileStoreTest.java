package io.cellfleet.core.storage.keyfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyFileStoreTest {
  private static final long NOW_SECONDS = InMemoryStore.INITIAL_DATE_SECONDS;
  private static final KeyRetention RETENTION = new KeyRetention(1_000, NOW_SECONDS);

  private final TestEnvironment environment = new TestEnvironment(1);

  /** Blocks have 16 entries, and files 64. */
  private final KeyFileStore store =
      new KeyFileStore(environment.scope, environment.createBucket(), 1_024);

  @Test
  void findsEveryEntryOfRunWithSeveralFiles() {
    List<KeyEntry> entries = createEntries(0, 500, NOW_SECONDS);

    LayerRun run = writeRun(entries).run();

    assertThat(run.getFilesCount()).isEqualTo(8);
    RunIndex index = readIndex(run, ShardId.ROOT);
    assertThat(entries).allSatisfy(entry -> assertThat(findEntry(index, entry)).contains(entry));
    assertThat(createEntries(500, 1_000, NOW_SECONDS))
        .allSatisfy(entry -> assertThat(findEntry(index, entry)).isEmpty());
  }

  @Test
  void keepsFewEntriesInlineWithoutRequest() {
    List<KeyEntry> entries = createEntries(0, 16, NOW_SECONDS);

    StoredKeys keys = addEntries(entries).keys();

    assertThat(KeyEntries.decode(keys.getInlineEntries()))
        .containsExactlyInAnyOrderElementsOf(entries);
    assertThat(environment.store.objects).isEmpty();
  }

  @Test
  void mergeKeepsNewestUnexpiredEntryOfEachKey() {
    List<KeyEntry> expired = createEntries(0, 100, NOW_SECONDS - 900);
    List<KeyEntry> replaced = createEntries(100, 400, NOW_SECONDS - 100);
    List<KeyEntry> newer = createEntries(100, 450, NOW_SECONDS);
    List<KeyEntry> few = createEntries(450, 470, NOW_SECONDS);
    List<IndexedRun> inputs =
        List.of(writeRun(expired), writeRun(replaced), writeRun(newer), writeRun(few));

    IndexedRun merged = mergeRuns(ShardId.ROOT, inputs, new KeyRetention(1_000, NOW_SECONDS + 200));

    assertThat(merged.run().getEntryCount()).isEqualTo(370);
    RunIndex index = readIndex(merged.run(), ShardId.ROOT);
    assertThat(Iterables.concat(newer, few))
        .allSatisfy(entry -> assertThat(findEntry(index, entry)).contains(entry));
  }

  @Test
  void childrenOfSplitFindTheirEntriesAndHoldOnlyTheirFilters() {
    List<KeyEntry> entries = createEntries(0, 1_000, NOW_SECONDS);
    StoredKeys keys = addEntries(entries).keys();

    for (ShardId child : ShardId.ROOT.getChildren()) {
      LayerRun run = KeyFileStore.selectChild(keys, ShardId.ROOT, child).getRuns(0);
      RunIndex index = readIndex(run, child);

      List<KeyEntry> expected = KeyEntries.sortEntries(entries, child, RETENTION);
      assertThat(expected).hasSizeBetween(400, 600);
      assertThat(expected).allSatisfy(entry -> assertThat(findEntry(index, entry)).contains(entry));
      assertThat(index.countEntries()).isLessThan(expected.size() + 16L);
      assertThat(run.getFilesList()).allMatch(LayerFile::getShared);
      assertThat(
              mergeRuns(child, List.of(new IndexedRun(run, index)), RETENTION)
                  .run()
                  .getEntryCount())
          .isEqualTo(expected.size());
    }
  }

  @Test
  void missingFileIsDamageUntilItsExpiryDate() {
    LayerRun run = writeRun(createEntries(0, 20, NOW_SECONDS)).run();
    environment.store.objects.clear();

    assertThatThrownBy(() -> readIndex(run, ShardId.ROOT))
        .hasStackTraceContaining(run.getFiles(0).getKey() + " is missing");

    environment.loop.runFor(Duration.ofSeconds(RETENTION.seconds() + 60));
    assertThat(readIndex(run, ShardId.ROOT).countEntries()).isZero();
  }

  @Test
  void verificationFailsForEveryFlippedByte() {
    LayerFile file = writeRun(createEntries(0, 20, NOW_SECONDS)).run().getFiles(0);
    byte[] bytes = environment.store.objects.get(file.getKey()).toByteArray();

    for (int offset = 0; offset < bytes.length; offset++) {
      bytes[offset] ^= 0x10;
      environment.store.putObject(file.getKey(), ByteString.copyFrom(bytes));
      bytes[offset] ^= 0x10;

      assertThatThrownBy(() -> awaitResult(store.readVerifiedFile(file, Priority.RESTORE)))
          .hasStackTraceContaining(file.getKey());
    }
  }

  private static List<KeyEntry> createEntries(int startIndex, int endIndex, long dateSeconds) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> {
          // A tenth of the keys belong to one cell.
          String id = "cell" + (index % 10 == 0 ? 0 : index);
          return KeyEntry.create(
              new CellId(CellId.computeHash("type", id), "type", id),
              CellRequest.newBuilder().setIdempotencyKey("key" + index).build(),
              dateSeconds,
              /* applied= */ index % 2 == 0);
        })
        .toList();
  }

  private KeyFileStore.Addition addEntries(List<KeyEntry> entries) {
    return awaitResult(
        store.addEntries(
            StoredKeys.getDefaultInstance(),
            KeyEntries.encode(entries),
            ShardId.ROOT,
            RETENTION,
            store.getBlockEntryCount(),
            Priority.CHECKPOINT));
  }

  private IndexedRun writeRun(List<KeyEntry> entries) {
    return addEntries(entries).newRun().orElseThrow();
  }

  private IndexedRun mergeRuns(ShardId shard, List<IndexedRun> inputs, KeyRetention retention) {
    return awaitResult(
            new RunMerge(environment.scope, store, shard, inputs, retention).mergeRuns(() -> false))
        .orElseThrow();
  }

  private RunIndex readIndex(LayerRun run, ShardId shard) {
    return awaitResult(store.readIndex(run, shard, new WeightedSemaphore(1), Priority.RESTORE));
  }

  private Optional<KeyEntry> findEntry(RunIndex index, KeyEntry entry) {
    return Optional.ofNullable(index.findCandidateBlock(entry.key()))
        .flatMap(block ->
            KeyEntries.findEntry(
                awaitResult(store.readBlocks(List.of(block), Priority.RESTORE)), entry.key()));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return environment.loop.awaitResult(future);
  }
}
