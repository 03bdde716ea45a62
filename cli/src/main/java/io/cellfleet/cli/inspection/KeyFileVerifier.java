package io.cellfleet.cli.inspection;

import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Reads and verifies the files of idempotency keys that the shards list. Thread-safe. */
final class KeyFileVerifier {
  private static final int MAX_CONCURRENT_FILES = 16;
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private final BucketConnection connection;
  private final ShardTree tree;
  private final Consumer<CorruptObjectException> damageHandler;
  private final Semaphore bufferBytes = new Semaphore(MAX_BUFFERED_BYTES, /* fair= */ true);

  /** Several shards list a file that a split has shared. */
  private final Set<String> visitedKeys = ConcurrentHashMap.newKeySet();

  KeyFileVerifier(
      BucketConnection connection, ShardTree tree, Consumer<CorruptObjectException> damageHandler) {
    this.connection = connection;
    this.tree = tree;
    this.damageHandler = damageHandler;
  }

  /**
   * A running fleet deletes merged files, so one is damaged only if fresh records still list it.
   */
  void verifyShard(ShardId shard) {
    Map<String, CorruptObjectException> failures =
        findFailures(
            listFiles(shard).stream().filter(file -> visitedKeys.add(file.getKey())).toList());
    for (int repeat = 0;
        repeat < DamageEvidence.MIN_REPEAT_COUNT && !failures.isEmpty();
        repeat++) {
      Set<String> failedKeys = failures.keySet();
      failures =
          findFailures(
              listFiles(shard).stream()
                  .filter(file -> failedKeys.contains(file.getKey()))
                  .toList());
    }
    failures.values().forEach(damageHandler);
  }

  private List<LayerFile> listFiles(ShardId shard) {
    return tree.readLeaves(shard, shard.getHashRange()).stream()
        .flatMap(record -> record.getKeys().getRunsList().stream())
        .flatMap(run -> run.getFilesList().stream())
        .toList();
  }

  private Map<String, CorruptObjectException> findFailures(List<LayerFile> files) {
    Map<String, CorruptObjectException> failures = new ConcurrentHashMap<>();
    files.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_FILES, this::verifyFile))
        .flatMap(Optional::stream)
        .forEach(failure -> failures.put(failure.getKey(), failure));
    return failures;
  }

  private Optional<CorruptObjectException> verifyFile(LayerFile file) {
    int permits = Math.min(file.getIndexOffset(), MAX_BUFFERED_BYTES);
    bufferBytes.acquireUninterruptibly(permits);
    try {
      return MetadataVerifier.findDamage(() ->
          connection.callBucket((scope, bucket) ->
              new KeyFileStore(scope, bucket, Tuning.DEFAULT.blockBytes())
                  .readVerifiedFile(file, Priority.RECOVERY)));
    } finally {
      bufferBytes.release(permits);
    }
  }
}
