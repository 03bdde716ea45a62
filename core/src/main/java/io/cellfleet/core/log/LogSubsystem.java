package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.SealedLogQuery;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The commit path: an incarnation's sequence of records, and the logs that it writes and uses. */
public final class LogSubsystem {
  public final RollUpWriter rollUps;
  public final RecordArchiver archiver;
  public final LogHost host;
  public final LogClient client;
  public final LogSelector selector;
  public final CommitLog commitLog;
  public final LogBarrier barrier;
  public final SealedLogs sealedLogs;
  private final WriterLoad writerLoad;
  private final LeaseKeeper lease;
  private final Membership membership;

  /**
   * {@code firstUncheckpointedSequence} returns the first record that no checkpoint covers.
   * Roll-ups retain all records from it on.
   */
  public LogSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      LongSupplier firstUncheckpointedSequence) {
    TaskScope scope = context.scope();
    Lifecycle lifecycle = context.lifecycle();
    Counters counters = context.counters();
    Bucket bucket = storage.bucket;
    lease = storage.lease;
    membership = cluster.membership;
    writerLoad = new WriterLoad(scope);
    archiver = new RecordArchiver(scope, storage, lifecycle::isJoined, this::awaitCommit);
    rollUps =
        new RollUpWriter(
            scope,
            bucket,
            storage.layers,
            lease,
            new RecordObjects(scope, bucket, storage.deletions, context.incarnation()),
            membership,
            () ->
                Math.min(
                    firstUncheckpointedSequence.getAsLong(),
                    archiver.getFirstUnarchivedSequence()));
    var election =
        new WriterElection(context.config(), context.clock(), membership, cluster.statuses);
    host =
        new LogHost(
            scope,
            bucket,
            storage.leases,
            lease,
            storage.deletions,
            membership,
            counters,
            context.memoryPlan(),
            election::getMinSegmentInterval,
            lifecycle::endIncarnation);
    client = new LogClient(host, membership, cluster.peers);
    selector = new LogSelector(scope, lease, membership, election, client, lifecycle::isReady);
    var batchSender = new BatchSender(scope, bucket, lease, selector, client, counters);
    commitLog =
        new CommitLog(
            scope, context.incarnation(), selector, batchSender, rollUps, archiver, counters);
    barrier = new LogBarrier(scope, commitLog, cluster.barrier);
    sealedLogs = new SealedLogs(scope, bucket, storage.leases, membership, cluster.peers);

    lifecycle.runAfterJoin(rollUps::startTimers);
    lifecycle.runAfterJoin(host::startTimers);
    lifecycle.addRetirementCondition(() -> archiver.getFirstUnarchivedSequence() == Long.MAX_VALUE);

    Registry registry = context.registry();
    addPeerHandlers(registry);
    registry.addStatusFields(status ->
        status.setLogBytesPerSecond(selector.getBytesPerSecond()).setBusyWriter(isBusyWriter()));
    registry.addGauge("uncommitted_bytes", commitLog::getPendingBytes);
    registry.addGauge("commit_lag_milliseconds", () -> commitLog.getCommitLag().toMillis());
  }

  /**
   * Returns whether this node should own no shard because of its log. The only node of a version
   * keeps its shards, since the rollout gate judges that version by their requests.
   */
  public boolean isBusyWriter() {
    return writerLoad.isBusy()
        && lease.isFleetFinalized()
        && membership.getMembers().stream()
            .anyMatch(peer ->
                peer.getLease().getAppVersion().equals(lease.getPublishedLease().getAppVersion()));
  }

  private CompletableFuture<Void> awaitCommit(long sequence) {
    return commitLog.awaitCommit(sequence);
  }

  private void addPeerHandlers(Registry registry) {
    registry.addAsyncPeerHandler(
        BodyCase.OPEN_LOG,
        (_, response, _) ->
            host.openSharedLog().thenApply(log -> log.map(response::setLog).orElse(response)));
    registry.addAsyncPeerHandler(
        BodyCase.APPEND,
        (request, response, _) -> {
          writerLoad.recordCall();
          return host.appendRecords(request.getAppend()).thenApply(response::setAppend);
        });
    registry.addPeerHandler(
        BodyCase.FENCE_LOG_CLIENT,
        (request, response) ->
            response.setRetainedRecords(
                RecordBlock.newBuilder()
                    .addAllRecords(host.fenceClient(request.getFenceLogClient()))));
    registry.addAsyncPeerHandler(
        BodyCase.SEALED_LOG_QUERY,
        (request, response, _) -> answerSealedLogQuery(request.getSealedLogQuery(), response));
  }

  /** If the log is damaged, the caller gets no records, reads the log itself and reports that. */
  private CompletableFuture<PeerResponse.Builder> answerSealedLogQuery(
      SealedLogQuery query, PeerResponse.Builder response) {
    return CorruptObjectException.recoverWith(
        sealedLogs
            .readRecords(query.getLog(), query.getClient())
            .thenApply(records ->
                response.setRetainedRecords(RecordBlock.newBuilder().addAllRecords(records))),
        _ -> completedFuture(response));
  }
}
