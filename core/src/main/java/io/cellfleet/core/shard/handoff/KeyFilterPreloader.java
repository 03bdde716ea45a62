package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.KeyFilterPreload;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.keyfile.RunIndex;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has the target of a handoff load a shard's key filters from the bucket while the source still
 * serves it. If that fails, the handoff goes on, and keyed commands wait for the target's load.
 */
record KeyFilterPreloader(TaskScope scope, PeerClient peers, KeyIndex keys) {
  /** The target answers within this time, even if it is still loading. */
  static final Duration POLL_DURATION = PeerClient.CONTROL_TIMEOUT.dividedBy(2);

  /** Limits the wait for the target's load, because the shard cannot be checkpointed meanwhile. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(15);

  long getFilterBytes(Shard shard) {
    return RunIndex.estimateHeapBytes(keys.listRuns(shard));
  }

  /** Completes once {@code target} has the filters, or does not answer, or time has run out. */
  CompletableFuture<Void> preloadFilters(
      Shard shard, Member target, long handoffId, long deadlineNanos) {
    KeyFilterPreload request =
        KeyFilterPreload.newBuilder()
            .setHandoffId(handoffId)
            .addAllRuns(keys.listRuns(shard))
            .build();
    return request.getRunsCount() == 0
        ? completedFuture(null)
        : pollTarget(
            target, request, Math.min(deadlineNanos, scope.readNanos() + MAX_WAIT.toNanos()));
  }

  private CompletableFuture<Void> pollTarget(
      Member target, KeyFilterPreload request, long deadlineNanos) {
    return scope.readNanos() >= deadlineNanos
        ? completedFuture(null)
        : peers
            .sendControl(target, PeerRequest.newBuilder().setKeyFilterPreload(request))
            .thenCompose(response ->
                response.hasConfirmed() && !response.getConfirmed()
                    ? pollTarget(target, request, deadlineNanos)
                    : completedFuture(null));
  }
}
