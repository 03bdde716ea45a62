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
import java.util.concurrent.CompletableFuture;

/**
 * Sends one shard's resident cells to the target of its handoff, until a chunk fails or time runs
 * out.
 */
final class StateStream {
  private static final long CHUNK_BYTES = 512 << 10;
  private static final long MAX_IN_FLIGHT_BYTES = 2 << 20;

  private final TaskScope scope;
  private final MemoryBudget memory;
  private final PeerClient peers;
  private final Member target;
  private final long handoffId;
  private final long deadlineNanos;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_IN_FLIGHT_BYTES);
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
        .thenCompose(chunks ->
            Futures.runAll(
                chunks,
                chunk -> {
                  int bytes = chunk.getSerializedSize();
                  return limiter.submit(
                      bytes, () -> memory.runBufferedFirst(bytes, () -> sendChunk(chunk)));
                }))
        .thenApply(_ -> !failed);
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
