package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the log for this incarnation's new records: a shared one, or its own while it has none.
 *
 * <p>Invariant: the lease names a log before the first record is sent to it, and until a roll-up or
 * a checkpoint covers the last. The previous log stays in use until then, so a planned change of
 * writer costs no latency.
 */
public final class LogSelector {
  private static final Logger logger = LoggerFactory.getLogger(LogSelector.class);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(150);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(2);
  private static final Duration RATE_INTERVAL = Duration.ofSeconds(2);

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final WriterElection election;
  private final LogClient client;
  private final BooleanSupplier ready;
  private final LogDescriptor ownLog;

  /** The shared logs in the lease, with the highest sequence sent to each. */
  private final Map<LogDescriptor, Long> lastSequences = new LinkedHashMap<>();

  private final Set<String> failedWriters = new HashSet<>();
  private LogDescriptor currentLog;
  private long recentBytes;
  private long bytesPerSecond;

  public LogSelector(
      TaskScope scope,
      LeaseKeeper lease,
      Membership membership,
      WriterElection election,
      LogClient client,
      BooleanSupplier ready) {
    this.scope = scope;
    this.lease = lease;
    this.membership = membership;
    this.election = election;
    this.client = client;
    this.ready = ready;
    this.ownLog = LogHost.describeOwnLog(lease.getIncarnation());
    this.currentLog = ownLog;
  }

  /** Completes after the first choice. */
  public CompletableFuture<Void> startSelecting() {
    scope.repeat(
        RATE_INTERVAL,
        () -> {
          bytesPerSecond = (bytesPerSecond + recentBytes / RATE_INTERVAL.toSeconds()) / 2;
          recentBytes = 0;
        });
    return updateSelection()
        .thenRun(() -> scope.repeatSequentially(CHECK_INTERVAL, this::updateSelection));
  }

  public long getBytesPerSecond() {
    return bytesPerSecond;
  }

  LogDescriptor getCurrentLog() {
    return currentLog;
  }

  LogDescriptor getOwnLog() {
    return ownLog;
  }

  /** Returns the log to which the caller must now send {@code batch}. */
  LogDescriptor assignLog(LogBatch batch) {
    recentBytes += batch.getSerializedSize();
    lastSequences.replace(currentLog, batch.getRecordsList().getLast().getSequence());
    return currentLog;
  }

  void reportFailure(LogDescriptor log, String reason) {
    if (log.equals(currentLog)) {
      logger.info("Falling back to the own log, because log writer {} {}", log.getWriter(), reason);
      currentLog = ownLog;
      avoidWriter(log.getWriter());
    }
  }

  private void avoidWriter(String writer) {
    if (failedWriters.add(writer)) {
      scope.schedule(FAILURE_BACKOFF, () -> failedWriters.remove(writer));
    }
  }

  private CompletableFuture<Void> updateSelection() {
    long releasedSequence = RollUpWriter.getReleasedSequence(lease.getPublishedLease());
    if (lastSequences
        .entrySet()
        .removeIf(
            entry -> !entry.getKey().equals(currentLog) && entry.getValue() <= releasedSequence)) {
      scope.spawn(lease.updateLease(this::writeLogList));
    }
    List<Lease> candidates =
        Stream.concat(
                membership.listMembers(Member::isAcceptingShards).stream().map(Member::getLease),
                ready.getAsBoolean() ? Stream.of(lease.getPublishedLease()) : Stream.empty())
            .filter(candidate -> !failedWriters.contains(candidate.getIncarnation()))
            .toList();
    return election
        .electWriter(candidates, bytesPerSecond)
        .filter(writer -> currentLog.equals(ownLog) || !writer.equals(currentLog.getWriter()))
        .map(this::switchWriter)
        .orElseGet(() -> completedFuture(null));
  }

  private CompletableFuture<Void> switchWriter(String writer) {
    return client
        .openSharedLog(writer)
        .thenCompose(log -> {
          if (log.isEmpty()) {
            avoidWriter(writer);
            return completedFuture(null);
          }
          lastSequences.putIfAbsent(log.get(), 0L);
          return lease.updateLeaseNow(this::writeLogList).thenRun(() -> currentLog = log.get());
        });
  }

  private void writeLogList(Lease.Builder draft) {
    draft.clearLogs().addLogs(ownLog).addAllLogs(lastSequences.keySet());
  }
}
