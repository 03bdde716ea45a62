package io.cellfleet.cli.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SnapshotFiles;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads and verifies the history's head, its snapshots with their files, and its manifests with
 * their chunks. Each instance runs one check.
 */
final class HistoryVerifier {
  private static final String CHECK_NAME = "history";
  private static final int MAX_CONCURRENT_SHARDS = 8;
  private static final int MAX_CONCURRENT_MANIFESTS = 8;
  private static final int MAX_CONCURRENT_CHUNKS = 4;
  private static final Duration STALL_AGE = Duration.ofMinutes(1);

  /** An object may expire during the check, so it is damaged only if a later head retains it. */
  private record Failure(CorruptObjectException corruption, Predicate<HistoryHead> isRetained) {}

  private final BucketConnection connection;
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final Set<String> visitedFileKeys = ConcurrentHashMap.newKeySet();
  private long historyId;

  HistoryVerifier(BucketConnection connection) {
    this.connection = connection;
  }

  /** Adds each damaged key to {@code problemsByKey}. Returns nothing while history is off. */
  Optional<CheckResult> runCheck(Map<String, String> problemsByKey) {
    try {
      historyId = readHistoryId();
      return historyId == 0 ? Optional.empty() : Optional.of(verifyHistory(problemsByKey));
    } catch (CorruptObjectException corruption) {
      problemsByKey.put(corruption.getKey(), corruption.getProblem());
      return Optional.of(new CheckResult(CHECK_NAME, Status.FAILED, corruption.getMessage()));
    }
  }

  private CheckResult verifyHistory(Map<String, String> problemsByKey) {
    HistoryHead head = callStore(HistoryStore::readHead);
    if (head.getSnapshotsCount() == 0) {
      return new CheckResult(CHECK_NAME, Status.WARNING, "its first snapshot is not complete");
    }
    long dateSeconds = callStore(store -> completedFuture(store.bucket().getDateSeconds()));
    // The newest snapshot expires last, so it accounts for the files that it shares.
    head.getSnapshotsList().reversed().forEach(this::verifySnapshot);
    runConcurrently(
        LongStream.rangeClosed(
                head.getSnapshots(0).getStartManifest() + 1, head.getLatestManifest().getNumber())
            .boxed(),
        MAX_CONCURRENT_MANIFESTS,
        number -> verifyManifest(head, number));

    HistoryHead currentHead = callStore(HistoryStore::readHead);
    if (readHistoryId() != historyId) {
      return new CheckResult(CHECK_NAME, Status.SKIPPED, "it was turned off during the check");
    }
    List<CorruptObjectException> damage =
        failures.stream()
            .filter(failure -> failure.isRetained().test(currentHead))
            .map(Failure::corruption)
            .toList();
    damage.forEach(corruption -> problemsByKey.put(corruption.getKey(), corruption.getProblem()));
    boolean stalled = dateSeconds - head.getWatermark() > STALL_AGE.toSeconds();
    return new CheckResult(
        CHECK_NAME,
        damage.isEmpty() ? (stalled ? Status.WARNING : Status.OK) : Status.FAILED,
        "%d snapshots and the changes until %s; %d objects are damaged%s"
            .formatted(
                head.getSnapshotsCount(),
                Instant.ofEpochSecond(head.getWatermark() + 1),
                damage.size(),
                stalled ? ". Unless the fleet is stopped, the feed is stalled" : ""));
  }

  private void verifySnapshot(SnapshotInfo snapshot) {
    Predicate<HistoryHead> isRetained = head -> head.getSnapshotsList().contains(snapshot);
    readObject(
        isRetained,
        store ->
            store
                .bucket()
                .read(
                    store.keys().getFilesKey(snapshot),
                    SnapshotFiles.parser(),
                    HistoryStore.PRIORITY));
    runConcurrently(
        readObject(isRetained, store -> store.readIndex(snapshot)).stream()
            .flatMap(index -> index.getShardsList().stream()),
        MAX_CONCURRENT_SHARDS,
        shard ->
            readObject(
                    isRetained, store -> store.readShard(snapshot, new ShardId(shard.getShard())))
                .ifPresent(record -> verifyFiles(record, isRetained)));
  }

  private void verifyFiles(OwnershipRecord record, Predicate<HistoryHead> isRetained) {
    int blockBytes = Tuning.DEFAULT.blockBytes();
    for (Layer layer : record.getLayersList()) {
      if (visitedFileKeys.add(layer.getKey())) {
        readObject(
            isRetained,
            store ->
                new LayerStore(store.scope(), store.bucket(), blockBytes)
                    .readVerifiedObject(layer, HistoryStore.PRIORITY));
      }
    }
    for (LayerFile file :
        record.getKeys().getRunsList().stream()
            .flatMap(run -> run.getFilesList().stream())
            .toList()) {
      if (visitedFileKeys.add(file.getKey())) {
        readObject(
            isRetained,
            store ->
                new KeyFileStore(store.scope(), store.bucket(), blockBytes)
                    .readVerifiedFile(file, HistoryStore.PRIORITY));
      }
    }
  }

  private void verifyManifest(HistoryHead head, long number) {
    Predicate<HistoryHead> isRetained =
        current -> number > current.getSnapshots(0).getStartManifest();
    runConcurrently(
        readObject(isRetained, store -> store.readManifest(head, number)).stream()
            .flatMap(manifest -> manifest.getChunksList().stream()),
        MAX_CONCURRENT_CHUNKS,
        (ChunkId chunk) -> readObject(isRetained, store -> store.readChunk(chunk)));
  }

  /** Returns nothing, and records the failure, if the object is missing or damaged. */
  private <T> Optional<T> readObject(
      Predicate<HistoryHead> isRetained, Function<HistoryStore, CompletableFuture<T>> read) {
    try {
      return Optional.of(callStore(read));
    } catch (CorruptObjectException corruption) {
      failures.add(new Failure(corruption, isRetained));
      return Optional.empty();
    }
  }

  private static <T> void runConcurrently(Stream<T> inputs, int maxConcurrency, Consumer<T> task) {
    inputs
        .gather(
            Gatherers.mapConcurrent(
                maxConcurrency,
                (T input) -> {
                  task.accept(input);
                  return input;
                }))
        .forEach(_ -> {});
  }

  private long readHistoryId() {
    return HistorySettings.getHistoryId(
        connection.callBucket((scope, bucket) -> new SettingsStore(scope, bucket).readSettings()));
  }

  private <T> T callStore(Function<HistoryStore, CompletableFuture<T>> operation) {
    return connection.callBucket(
        (scope, bucket) -> operation.apply(new HistoryStore(scope, bucket, historyId)));
  }
}
