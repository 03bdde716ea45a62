package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.log.LogClient;
import io.cellfleet.core.log.SealedLogs;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PendingRecovery;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.reader.RecordReplay;
import io.cellfleet.core.storage.segment.LogKeys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a fenced incarnation's records final.
 *
 * <p>Invariant: the published result holds every record that the incarnation acknowledged or still
 * can acknowledge. It acknowledges only gapless prefixes of its sequence, so the result is the
 * longest gapless run in its roll-ups and logs, once it is fenced in each. Any node may repeat
 * these steps; the first conditional write of the lease decides which result counts.
 */
public final class LogRecovery {
  private static final Logger logger = LoggerFactory.getLogger(LogRecovery.class);

  /**
   * Each recovery holds one node's roll-ups and log records in memory, without its large changes.
   */
  private static final int MAX_CONCURRENT_RECOVERIES = 8;

  private static final long MAX_RECOVERING_BYTES = 48 << 20;

  private final TaskScope scope;
  private final String ownIncarnation;
  private final SealedLogs sealedLogs;
  private final LeaseStore leases;
  private final LayerStore layers;
  private final PeerClient peers;
  private final LogClient logClient;
  private final Counters counters;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_RECOVERING_BYTES);
  private Consumer<PendingRecovery> resultListener = _ -> {};
  private int pendingCount;
  private int unpublishedCount;

  public LogRecovery(
      TaskScope scope,
      String ownIncarnation,
      SealedLogs sealedLogs,
      LeaseStore leases,
      LayerStore layers,
      PeerClient peers,
      LogClient logClient,
      Counters counters) {
    this.scope = scope;
    this.ownIncarnation = ownIncarnation;
    this.sealedLogs = sealedLogs;
    this.leases = leases;
    this.layers = layers;
    this.peers = peers;
    this.logClient = logClient;
    this.counters = counters;
  }

  /** {@code listener} receives each result that this node is about to publish, as its peers do. */
  void setResultListener(Consumer<PendingRecovery> listener) {
    resultListener = listener;
  }

  public boolean isRunning() {
    return unpublishedCount > 0;
  }

  boolean isSaturated() {
    return pendingCount >= MAX_CONCURRENT_RECOVERIES;
  }

  public Takeover prepareTakeover(Versioned<Lease> lease) {
    return new Takeover(lease, logClient, sealedLogs);
  }

  /**
   * Fences and recovers an incarnation even if it still renews its lease. Its logs are stopped
   * while the fence is being written.
   */
  public CompletableFuture<Void> takeOver(Takeover takeover, String reason) {
    if (takeover.getVersion().value().getState() != LeaseState.LIVE) {
      return completedFuture(null);
    }
    CompletableFuture<CasResult<Lease>> fence = fenceLease(takeover.getVersion(), reason);
    return recoverIncarnation(takeover, fence)
        .thenCompose(_ -> fence)
        .thenCompose(result ->
            result.current().value().getState() == LeaseState.LIVE
                ? takeOver(prepareTakeover(result.current()), reason)
                : completedFuture(null));
  }

  /** Fences {@code lease} and recovers its incarnation, unless the lease has changed. */
  CompletableFuture<Void> fenceAndRecover(Versioned<Lease> lease, String reason) {
    return fenceLease(lease, reason)
        .thenCompose(result ->
            result instanceof CasResult.Applied<Lease>
                ? recoverIncarnation(prepareTakeover(lease), completedFuture(result))
                : completedFuture(null));
  }

  CompletableFuture<Void> recoverIncarnation(Versioned<Lease> fenced) {
    return recoverIncarnation(
        prepareTakeover(fenced), completedFuture(new CasResult.Applied<>(fenced)));
  }

  private CompletableFuture<CasResult<Lease>> fenceLease(Versioned<Lease> lease, String reason) {
    return leases
        .writeLease(
            lease.value().toBuilder().setState(LeaseState.FENCED).setFencedBy(ownIncarnation),
            lease.etag(),
            Priority.OWNERSHIP)
        .thenApply(result -> {
          if (result instanceof CasResult.Applied<Lease>) {
            logger
                .atWarn()
                .addKeyValue("event", "fence")
                .addKeyValue("reason", reason)
                .log(
                    "Fenced {}/{}: {}",
                    lease.value().getNodeId(),
                    lease.value().getIncarnation(),
                    reason);
            counters.increment(Counters.Event.PEERS_FENCED);
            scope.spawn(peers.announceEndedLease(result.current().value()));
          }
          return result;
        });
  }

  /** Collects the records at once, and publishes them if {@code fence} is applied. */
  private CompletableFuture<Void> recoverIncarnation(
      Takeover takeover, CompletableFuture<CasResult<Lease>> fence) {
    pendingCount++;
    unpublishedCount++;
    Lease lease = takeover.getVersion().value();
    long rollUpBytes =
        lease.getRollUpsList().stream()
            .mapToLong(rollUp -> LayerStore.countBytes(rollUp.getLayer()))
            .sum();

    CompletableFuture<Optional<Lease.Builder>> written =
        limiter
            .submit(
                Math.max(rollUpBytes, MAX_RECOVERING_BYTES / MAX_CONCURRENT_RECOVERIES),
                () -> writeIfFenced(takeover, fence))
            .whenComplete((_, _) -> pendingCount--);
    return fence
        .thenCompose(result ->
            result instanceof CasResult.Applied<Lease>
                ? publishAndAnnounce(result.current(), written.thenApply(Optional::orElseThrow))
                : completedFuture(null))
        .whenComplete((_, _) -> unpublishedCount--);
  }

  private CompletableFuture<Optional<Lease.Builder>> writeIfFenced(
      Takeover takeover, CompletableFuture<CasResult<Lease>> fence) {
    Versioned<Lease> lease = takeover.getVersion();
    CompletableFuture<List<LogRecord>> collected =
        RecordReplay.collectRecords(scope, layers, lease.value(), takeover::stopAndRead)
            .thenCombine(
                leases.verifyVersion(
                    lease.value().getIncarnation(), completedFuture(lease), Priority.OWNERSHIP),
                (records, _) -> records);
    return fence.thenCompose(result -> {
      if (result instanceof CasResult.Conflict<Lease>) {
        return CorruptObjectException.logOtherFailure(collected, "collect_records")
            .thenApply(_ -> Optional.empty());
      }
      takeover.shareLogs();
      return collected
          .thenCompose(records -> writeResult(result.current().value(), records))
          .thenApply(Optional::of);
    });
  }

  private CompletableFuture<Void> publishAndAnnounce(
      Versioned<Lease> fenced, CompletableFuture<Lease.Builder> written) {
    CompletableFuture<Lease> recovered =
        written.thenCompose(result -> publishResult(result, fenced.etag()));
    return CorruptObjectException.recoverWith(
            recovered, corruption -> requireRecoveredElsewhere(fenced.value(), corruption))
        .thenAccept(lease -> scope.spawn(peers.announceEndedLease(lease)));
  }

  /**
   * Stores {@code records} in hash order, and returns the lease that references them. A large
   * change stays in its own object, which only the node that claims its shard reads.
   */
  private CompletableFuture<Lease.Builder> writeResult(Lease fenced, List<LogRecord> records) {
    Lease.Builder recovered =
        fenced.toBuilder().setState(LeaseState.RECOVERED).clearRollUps().clearLogs();
    if (records.isEmpty()) {
      return completedFuture(recovered);
    }
    return scope
        .compute(() -> LogRecords.sortByHash(records.stream()))
        .thenCompose(sorted ->
            layers.writeIndexed(
                LogKeys.getRecordPrefix(fenced.getIncarnation()) + scope.generateId(),
                sorted,
                Priority.RECOVERY))
        .thenApply(recovered::setRecoveredRecords);
  }

  private CompletableFuture<Lease> publishResult(Lease.Builder recovered, String fencedEtag) {
    PendingRecovery pending =
        PendingRecovery.newBuilder()
            .setIncarnation(recovered.getIncarnation())
            .setRecords(recovered.getRecoveredRecords())
            .build();
    scope.spawn(peers.broadcastRequest(PeerRequest.newBuilder().setPendingRecovery(pending)));
    resultListener.accept(pending);
    return leases
        .writeLease(recovered, fencedEtag, Priority.OWNERSHIP)
        .thenApply(result -> {
          if (result instanceof CasResult.Applied<Lease>) {
            logger.info(
                "Recovered {} bytes of records of {}/{}",
                LayerStore.countBytes(recovered.getRecoveredRecords()),
                recovered.getNodeId(),
                recovered.getIncarnation());
            counters.increment(Counters.Event.RECOVERIES);
            scope.spawn(leases.raiseMark(result.current().value(), Priority.CHECKPOINT));
          }
          return result.current().value();
        });
  }

  /** An object is legally missing if another node has finished the recovery and cleaned up. */
  private CompletableFuture<Lease> requireRecoveredElsewhere(
      Lease fenced, CorruptObjectException corruption) {
    return leases
        .readLease(fenced.getIncarnation(), Priority.OWNERSHIP)
        .thenApply(current -> {
          if (current.value().getState() == LeaseState.FENCED) {
            throw corruption;
          }
          return current.value();
        });
  }
}
