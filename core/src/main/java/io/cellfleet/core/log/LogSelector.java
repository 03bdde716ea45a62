package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.Comparator;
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
 * Chooses the logs for this incarnation's records: a shared one, a second as its standby, and the
 * own log as the last resort.
 *
 * <p>Invariant: the lease names a log before the first record is sent to it, and until a roll-up or
 * a checkpoint covers the last. The previous logs stay in use until the lease names the new ones,
 * so a planned change of writer costs no latency.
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

  /** The shared logs in use, best first. */
  private List<LogDescriptor> sharedLogs = List.of();

  private List<LogDescriptor> logs;
  private long recentBytes;
  private long bytesPerSecond;

  LogSelector(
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
    this.logs = List.of(ownLog);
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

  /** Returns the logs that may receive a batch, best first. */
  List<LogDescriptor> getLogs() {
    return logs;
  }

  boolean isOwnLog(LogDescriptor log) {
    return log.equals(ownLog);
  }

  Duration getBatchInterval() {
    return election.getBatchInterval();
  }

  /** Counts the bytes of a new batch towards the fleet's rate, which sets the number of logs. */
  void addBytes(long byteCount) {
    recentBytes += byteCount;
  }

  /** Keeps {@code log} in the lease until a roll-up covers {@code batch}. */
  void recordUse(LogDescriptor log, LogBatch batch) {
    lastSequences.computeIfPresent(
        log, (_, sequence) -> Math.max(sequence, batch.getRecordsList().getLast().getSequence()));
  }

  void reportFailure(LogDescriptor log, String reason) {
    if (sharedLogs.contains(log)) {
      logger.info("Leaving the log of writer {}, which {}", log.getWriter(), reason);
      useSharedLogs(sharedLogs.stream().filter(other -> !other.equals(log)));
      avoidWriter(log.getWriter());
    }
  }

  private void useSharedLogs(Stream<LogDescriptor> bestFirst) {
    sharedLogs = bestFirst.toList();
    logs = Stream.concat(sharedLogs.stream(), Stream.of(ownLog)).toList();
  }

  private void avoidWriter(String writer) {
    if (failedWriters.add(writer)) {
      scope.schedule(FAILURE_BACKOFF, () -> failedWriters.remove(writer));
    }
  }

  private CompletableFuture<Void> updateSelection() {
    long releasedSequence = lease.getReleasedSequence();
    if (lastSequences
        .entrySet()
        .removeIf(entry ->
            !sharedLogs.contains(entry.getKey()) && entry.getValue() <= releasedSequence)) {
      scope.spawn(lease.updateLease(this::writeLogList));
    }
    List<Lease> candidates =
        Stream.concat(
                membership.listMembers(Member::isAcceptingShards).stream().map(Member::getLease),
                ready.getAsBoolean() ? Stream.of(lease.getPublishedLease()) : Stream.empty())
            .filter(candidate -> !failedWriters.contains(candidate.getIncarnation()))
            .toList();
    List<String> writers = election.electWriters(candidates, bytesPerSecond);
    adoptLogs(writers, List.of());
    List<String> newWriters =
        writers.stream()
            .filter(writer -> sharedLogs.stream().noneMatch(log -> log.getWriter().equals(writer)))
            .toList();
    return Futures.runAll(
        newWriters, writer -> openLog(writer).thenAccept(opened -> adoptLogs(writers, opened)));
  }

  /** Returns the shared log of {@code writer} once the lease names it, or none. */
  private CompletableFuture<List<LogDescriptor>> openLog(String writer) {
    return client
        .openSharedLog(writer)
        .thenCompose(log -> {
          // An older node could recover a lease of format 1, but could not seal such a log.
          if (log.isEmpty() || log.get().getFormatVersion() > lease.getDraftFormatVersion()) {
            avoidWriter(writer);
            return completedFuture(List.of());
          }
          lastSequences.putIfAbsent(log.get(), 0L);
          return lease
              .updateLeaseNow(this::writeLogList)
              .thenCompose(_ -> lease.awaitMark())
              .thenApply(_ -> List.of(log.get()));
        });
  }

  /**
   * Prefers the logs of {@code writers}. A former writer's log stays until one of them replaces it.
   */
  private void adoptLogs(List<String> writers, List<LogDescriptor> openedLogs) {
    Comparator<LogDescriptor> bestFirst =
        Comparator.comparing((LogDescriptor log) -> !writers.contains(log.getWriter()))
            .thenComparingInt(log -> writers.indexOf(log.getWriter()));
    useSharedLogs(
        Stream.concat(sharedLogs.stream(), openedLogs.stream())
            .sorted(bestFirst)
            .limit(Math.max(1, writers.size())));
  }

  private void writeLogList(Lease.Builder draft) {
    draft.clearLogs().addLogs(ownLog).addAllLogs(lastSequences.keySet());
  }
}
