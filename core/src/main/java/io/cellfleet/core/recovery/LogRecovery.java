package io.cellfleet.core.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.async.ConcurrencyLimiter;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.CasResult;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.log.LogClient;
import io.cellfleet.core.log.LogSealer;
import io.cellfleet.core.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.witness.ReadRevocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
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
  private final Bucket bucket;
  private final LeaseStore leases;
  private final LayerStore layers;
  private final RecoveryResultWriter results;
  private final PeerClient peers;
  private final LogClient logClient;
  private final ReadRevocation revocation;
  private final Counters counters;
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(MAX_RECOVERING_BYTES);
  private int pendingCount;
  private int unpublishedCount;

  public LogRecovery(
      TaskScope scope,
      Bucket bucket,
      LeaseStore leases,
      LayerStore layers,
      RecoveryResultWriter results,
      PeerClient peers,
      LogClient logClient,
      ReadRevocation revocation,
      Counters counters) {
    this.scope = scope;
    this.bucket = bucket;
    this.leases = leases;
    this.layers = layers;
    this.results = results;
    this.peers = peers;
    this.logClient = logClient;
    this.revocation = revocation;
    this.counters = counters;
  }

  public boolean isRunning() {
    return unpublishedCount > 0;
  }

  boolean isSaturated() {
    return pendingCount >= MAX_CONCURRENT_RECOVERIES;
  }

  /** Fences {@code lease} and recovers its incarnation, unless the lease has changed. */
  CompletableFuture<Void> fenceAndRecover(
      Versioned<Lease> lease, String ownIncarnation, String reason) {
    return leases
        .writeLease(
            lease.value().toBuilder().setState(LeaseState.FENCED).setFencedBy(ownIncarnation),
            lease.etag(),
            Priority.OWNERSHIP)
        .thenCompose(result -> {
          if (result instanceof CasResult.Conflict<Lease>) {
            return completedFuture(null);
          }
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
          return recoverIncarnation(result.current());
        });
  }

  CompletableFuture<Void> recoverIncarnation(Versioned<Lease> fenced) {
    pendingCount++;
    unpublishedCount++;
    long rollUpBytes =
        fenced.value().getRollUpsList().stream()
            .mapToLong(rollUp -> LayerStore.countBytes(rollUp.getLayer()))
            .sum();
    CompletableFuture<Void> readsRevoked = revocation.revokeReads(fenced.value());
    CompletableFuture<Lease> recovered =
        limiter
            .submit(
                Math.max(rollUpBytes, MAX_RECOVERING_BYTES / MAX_CONCURRENT_RECOVERIES),
                () ->
                    collectRecords(
                            scope,
                            layers,
                            fenced.value(),
                            log -> fenceInLog(log, fenced.value().getIncarnation()))
                        .thenCompose(records -> writeResult(fenced.value(), records)))
            .whenComplete((_, _) -> pendingCount--)
            .thenCompose(
                result -> readsRevoked.thenCompose(_ -> publishResult(result, fenced.etag())));
    return CorruptObjectException.recoverWith(
            recovered, corruption -> requireRecoveredElsewhere(fenced.value(), corruption))
        .whenComplete((_, _) -> unpublishedCount--)
        .thenAccept(lease -> scope.spawn(peers.announceEndedLease(lease)));
  }

  /** Returns the gapless run of {@code lease}, given how to read its records from a log. */
  static CompletableFuture<List<LogRecord>> collectRecords(
      TaskScope scope,
      LayerStore layers,
      Lease lease,
      Function<LogDescriptor, CompletableFuture<List<LogRecord>>> readLog) {
    CompletableFuture<List<LogRecord>> rolledUp =
        Futures.flatMapAll(
            lease.getRollUpsList(), rollUp -> layers.readAll(rollUp.getLayer(), Priority.RECOVERY));
    CompletableFuture<List<LogRecord>> logged = Futures.flatMapAll(lease.getLogsList(), readLog);
    return rolledUp
        .thenCombine(logged, Iterables::concat)
        .thenCompose(
            records -> scope.compute(() -> selectGaplessRun(records, lease.getBaseSequence())));
  }

  /**
   * A live writer refuses just this client. Sealing stops the log for all, but needs nobody's help.
   */
  private CompletableFuture<List<LogRecord>> fenceInLog(LogDescriptor log, String incarnation) {
    return logClient
        .fenceClient(log.getWriter(), incarnation)
        .thenCompose(records ->
            records.isPresent()
                ? completedFuture(records.get())
                : new LogSealer(bucket, leases, log, Priority.RECOVERY).sealAndRead(incarnation));
  }

  private static List<LogRecord> selectGaplessRun(Iterable<LogRecord> records, long baseSequence) {
    Map<Long, LogRecord> bySequence = new HashMap<>();
    records.forEach(record -> bySequence.put(record.getSequence(), record));
    return LongStream.iterate(baseSequence + 1, bySequence::containsKey, sequence -> sequence + 1)
        .mapToObj(sequence -> requireNonNull(bySequence.get(sequence)))
        .toList();
  }

  /** Stores {@code records}, and returns the lease that references them. */
  private CompletableFuture<Lease.Builder> writeResult(Lease fenced, List<LogRecord> records) {
    Lease.Builder recovered =
        fenced.toBuilder().setState(LeaseState.RECOVERED).clearRollUps().clearLogs();
    if (records.isEmpty()) {
      return completedFuture(recovered);
    }
    return results
        .writeRecords(fenced.getIncarnation(), records)
        .thenApply(recovered::setRecoveredRecords);
  }

  private CompletableFuture<Lease> publishResult(Lease.Builder recovered, String fencedEtag) {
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
