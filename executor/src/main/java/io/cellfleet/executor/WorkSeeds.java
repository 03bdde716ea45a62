package io.cellfleet.executor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Derives the seeds of the alarms, messages and continuations that one call stores, and the
 * idempotency keys of its tasks, from the seed of the call's trigger. A call without one, such as a
 * client's command, gets a random seed.
 *
 * <p>Invariant: a result depends only on that seed, the cell, the target, and the number of earlier
 * results for the same target. So a handler that runs again after a restore, and each handler that
 * it causes, gives its tasks the keys of the first run. A task's argument is part of its target,
 * because the second run may pay for something else. The arguments of the steps before it are not.
 *
 * <p>Owned by the transaction's thread.
 */
final class WorkSeeds {
  private static final int SEED_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final CellRequest request;
  private ByteString triggerSeed;
  private @Nullable Multiset<ByteString> targetCounts;

  WorkSeeds(CellRequest request) {
    this.request = request;
    this.triggerSeed = request.getSeed();
  }

  /** An alarm replaces one with the same {@code name}, so earlier ones are not counted. */
  ByteString deriveAlarmSeed(String name, String method) {
    return hashTarget("alarm", name, method);
  }

  ByteString deriveMessageSeed(String type, String id, String method) {
    return deriveNextSeed(hashTarget("message", type, id, method));
  }

  ByteString deriveContinuationSeed(String method) {
    return deriveNextSeed(hashTarget("continuation", method));
  }

  String deriveTaskKey(String method, ByteString argument) {
    return HexFormat.of()
        .formatHex(
            deriveNextSeed(hashTarget("task", method, argument.toStringUtf8())).toByteArray());
  }

  private ByteString deriveNextSeed(ByteString targetHash) {
    if (targetCounts == null) {
      targetCounts = HashMultiset.create(2);
    }
    int index = targetCounts.add(targetHash, 1);
    return index == 0
        ? targetHash
        : finishHash(Hashing.sha256().newHasher().putBytes(targetHash.toByteArray()).putInt(index));
  }

  private ByteString hashTarget(String... names) {
    if (triggerSeed.isEmpty()) {
      byte[] randomSeed = new byte[SEED_BYTES];
      RANDOM.nextBytes(randomSeed);
      triggerSeed = ByteString.copyFrom(randomSeed);
    }
    Hasher hasher = Hashing.sha256().newHasher();
    putBytes(hasher, triggerSeed);
    putBytes(hasher, request.getTypeBytes());
    putBytes(hasher, request.getIdBytes());
    for (String name : names) {
      putBytes(hasher, ByteString.copyFromUtf8(name));
    }
    return finishHash(hasher);
  }

  private static void putBytes(Hasher hasher, ByteString bytes) {
    hasher.putInt(bytes.size()).putBytes(bytes.toByteArray());
  }

  private static ByteString finishHash(Hasher hasher) {
    return ByteString.copyFrom(hasher.hash().asBytes(), 0, SEED_BYTES);
  }
}
