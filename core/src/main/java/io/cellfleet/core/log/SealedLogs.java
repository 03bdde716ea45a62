package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.SealedLogQuery;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogContent;
import io.cellfleet.core.storage.segment.LogReader;
import io.cellfleet.core.storage.segment.LogSealer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a failed writer's log once for all of its clients that failed with it. Their recoveries ask
 * the node that fences the writer, and read the log themselves only if that node does not answer.
 */
public final class SealedLogs {
  private static final Duration RETENTION = Duration.ofSeconds(5);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * While reads are throttled, a sealer that does not answer probably waits for the store. Each
   * further reader of the log would slow it down.
   */
  private static final int MAX_THROTTLED_RETRIES = 20;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseStore leases;
  private final Membership membership;
  private final PeerClient peers;
  private final Map<LogDescriptor, CompletableFuture<LogContent>> contents = new HashMap<>();

  private final WeightedSemaphore readLimiter = LogReader.createLimiter();

  public SealedLogs(
      TaskScope scope, Bucket bucket, LeaseStore leases, Membership membership, PeerClient peers) {
    this.scope = scope;
    this.bucket = bucket;
    this.leases = leases;
    this.membership = membership;
    this.peers = peers;
  }

  /** Like {@link #readRecords}, on the node that has probably read the log already. */
  public CompletableFuture<List<LogRecord>> fetchRecords(LogDescriptor log, String client) {
    return discoverFencer(log.getWriter())
        .thenCompose(_ -> querySealer(log, client, MAX_THROTTLED_RETRIES));
  }

  /** After a restart of the fleet, a node starts its first recoveries before it knows all peers. */
  private CompletableFuture<Boolean> discoverFencer(String writer) {
    CompletableFuture<Void> discovery =
        membership
            .discoverIncarnation(writer, Priority.OWNERSHIP)
            .thenCompose(_ ->
                membership
                    .findEndedLease(writer)
                    .map(Lease::getFencedBy)
                    .filter(fencer -> !fencer.isEmpty())
                    .map(fencer -> membership.discoverIncarnation(fencer, Priority.OWNERSHIP))
                    .orElseGet(() -> completedFuture(null)));
    return scope.limitWait(
        discovery.thenApply(_ -> true), membership.scaleInterval(QUERY_TIMEOUT), false);
  }

  private CompletableFuture<List<LogRecord>> querySealer(
      LogDescriptor log, String client, int remainingRetries) {
    Member sealer = membership.findMember(selectSealer(log.getWriter()));
    if (sealer == null) {
      // If this node is the fencer, it shares the content only after it has announced the fence.
      return scope.sleep(Duration.ZERO).thenCompose(_ -> readRecords(log, client));
    }
    SealedLogQuery.Builder query = SealedLogQuery.newBuilder().setLog(log).setClient(client);
    return peers
        .sendRequest(
            sealer,
            PeerRequest.newBuilder().setSealedLogQuery(query),
            membership.scaleInterval(QUERY_TIMEOUT))
        .thenCompose(reply -> {
          if (reply.response().hasRetainedRecords()) {
            return completedFuture(reply.response().getRetainedRecords().getRecordsList());
          }
          if (sealer.isGone()) {
            return querySealer(log, client, remainingRetries);
          }
          return remainingRetries > 0 && bucket.isReadThrottled()
              ? scope
                  .sleep(RETRY_INTERVAL)
                  .thenCompose(_ -> querySealer(log, client, remainingRetries - 1))
              : readRecords(log, client);
        });
  }

  /**
   * Nodes that fail together are fenced together, so the fencer of {@code writer} is often still
   * unknown.
   */
  private String selectSealer(String writer) {
    return membership
        .findEndedLease(writer)
        .map(Lease::getFencedBy)
        .filter(fencer ->
            fencer.equals(membership.getOwnIncarnation())
                || Optional.ofNullable(membership.findMember(fencer))
                    .filter(Member::isReachable)
                    .isPresent())
        .orElseGet(() -> membership.findMonitor(writer));
  }

  /** Seals {@code log}, and returns the records of {@code client} that a recovery needs. */
  public CompletableFuture<List<LogRecord>> readRecords(LogDescriptor log, String client) {
    CompletableFuture<LogContent> batches = findContent(log).orElse(null);
    if (batches == null) {
      batches = createSealer(log).sealAndRead();
      shareContent(log, batches);
    }
    return batches.thenApply(content -> content.listRecords(client));
  }

  /** Returns the result of a recent sealing of {@code log}, which may still be running. */
  public Optional<CompletableFuture<LogContent>> findContent(LogDescriptor log) {
    return Optional.ofNullable(contents.get(log))
        .filter(batches -> !batches.isCompletedExceptionally());
  }

  /** Answers from {@code batches}, the result of sealing {@code log}, for a short time. */
  public void shareContent(LogDescriptor log, CompletableFuture<LogContent> batches) {
    contents.put(log, batches);
    var _ =
        batches.whenComplete(
            (_, _) -> scope.schedule(RETENTION, () -> contents.remove(log, batches)));
  }

  public LogSealer createSealer(LogDescriptor log) {
    return new LogSealer(
        bucket,
        leases,
        log,
        log.getNumber() > 0 ? Priority.SHARED_LOG_RECOVERY : Priority.RECOVERY,
        readLimiter);
  }
}
