package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.HandoffChunk;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.memory.MemoryBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one shard's resident cells to the target of its handoff, until a chunk fails or time runs
 * out.
 */
final class StateStream {
  private static final long CHUNK_BYTES = 512 << 10;

  /**
   * Fewer large shards move at once, so each keeps a share of its bytes in flight. Otherwise the
   * round trip to a busy target would limit the drain.
   */
  private static final int IN_FLIGHT_DIVISOR = 10;

  private static final long MIN_IN_FLIGHT_BYTES = 2 << 20;
  private static final long MAX_IN_FLIGHT_BYTES = 8 << 20;

  private final TaskScope scope;
  private final MemoryBudget memory;
  private final PeerClient peers;
  private final Member target;
  private final long handoffId;
  private final long deadlineNanos;
  private boolean failed;

  StateStream(
      TaskScope scope,
      MemoryBudget memory,
      PeerClient peers,
      Member target,
      long handoffId,
      long deadlineNanos) {
    this.scope = scope;
    this.memory = memory;
    this.peers = peers;
    this.target = target;
    this.handoffId = handoffId;
    this.deadlineNanos = deadlineNanos;
  }

  /** Returns whether the target has staged every cell of {@code snapshot}. */
  CompletableFuture<Boolean> sendSnapshot(ShardSnapshot snapshot) {
    return scope
        .compute(() -> snapshot.buildChunks(handoffId, CHUNK_BYTES))
        .thenCompose(this::sendChunks)
        .thenApply(_ -> !failed);
  }

  private CompletableFuture<Void> sendChunks(List<HandoffChunk> chunks) {
    var limiter =
        new WeightedSemaphore(
            Math.clamp(
                chunks.size() * CHUNK_BYTES / IN_FLIGHT_DIVISOR,
                MIN_IN_FLIGHT_BYTES,
                MAX_IN_FLIGHT_BYTES));
    return Futures.runAll(
        chunks,
        chunk -> {
          int bytes = chunk.getSerializedSize();
          return limiter.submit(
              bytes, () -> memory.runBufferedFirst(bytes, () -> sendChunk(chunk)));
        });
  }

  private CompletableFuture<Void> sendChunk(HandoffChunk chunk) {
    failed |= scope.readNanos() >= deadlineNanos;
    return failed
        ? completedFuture(null)
        : peers
            .sendBulk(target, PeerRequest.newBuilder().setHandoffChunk(chunk))
            .thenAccept(response -> failed |= !response.getConfirmed());
  }
}
