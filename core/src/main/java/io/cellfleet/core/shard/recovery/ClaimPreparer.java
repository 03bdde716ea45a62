package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.concurrent.CompletableFuture;

/**
 * Prepares a claim while the shard's fenced owner is being recovered, by naming this node as the
 * successor in the ownership record. The claim's two writes then delay no request.
 *
 * <p>Invariant: a prepared shard's next generation belongs to its successor, whichever node writes
 * the claim, and the owner never replaces the prepared record. So the successor may serve as soon
 * as the recovery is published. A record that names a successor is never prepared again.
 */
record ClaimPreparer(OwnershipStore store, Membership membership, LeaseKeeper ownLease) {
  /** {@code prepared} means that this node has prepared {@code record}, and written its mark. */
  record ClaimBasis(Versioned<OwnershipRecord> record, boolean prepared) {}

  CompletableFuture<ClaimBasis> readRecord(ShardId shard) {
    return store
        .readRecord(shard, Priority.OWNERSHIP)
        .thenApply(record -> new ClaimBasis(record, /* prepared= */ false));
  }

  /** Returns an unprepared record if the preparation is not permitted, or has a conflict. */
  CompletableFuture<ClaimBasis> prepareClaim(ClaimBasis basis, Member owner) {
    OwnershipRecord record = basis.record().value();
    if (!isBeingRecovered(owner)
        || !record.getOwner().equals(owner.getIncarnation())
        || !ownLease.isFleetFinalized()
        || !FormatVersion.isFormat2(record)
        || OwnershipStore.isSplit(record)
        || !record.getSuccessor().isEmpty()
        || !record.getLostKey().isEmpty()) {
      return completedFuture(basis);
    }
    OwnershipRecord.Builder prepared =
        OwnershipStore.buildPreparation(record, membership.getOwnIncarnation())
            .setSuccessorClaims(true);
    return store
        .replaceRecord(basis.record(), prepared, Priority.OWNERSHIP)
        .thenCompose(result ->
            result instanceof CasResult.Applied<OwnershipRecord>
                ? completedFuture(new ClaimBasis(result.current(), /* prepared= */ true))
                : readRecord(ShardId.of(record)));
  }

  /** The caller must never serve the shard from {@code basis}. After a conflict, it is claimed. */
  CompletableFuture<Void> cancelPreparation(ClaimBasis basis) {
    OwnershipRecord.Builder unprepared =
        basis.record().value().toBuilder().clearSuccessor().clearSuccessorClaims();
    return basis.prepared()
        ? Futures.discardResult(store.replaceRecord(basis.record(), unprepared, Priority.OWNERSHIP))
        : completedFuture(null);
  }

  /** The shards of an owner whose recovery has ended can be claimed at once. */
  private boolean isBeingRecovered(Member owner) {
    return membership
        .findEndedLease(owner.getIncarnation())
        .filter(ended -> ended.getState() == LeaseState.FENCED)
        .isPresent();
  }
}
