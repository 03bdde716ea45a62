package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.trace.CommitTiming;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.AppendRequest;
import io.cellfleet.core.proto.AppendResponse;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryShare;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.WrittenLogs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that this incarnation writes: its own, and one that it shares with any owner that asks.
 *
 * <p>Invariant: once a client is fenced here, no further record or barrier of it is accepted, and
 * every record of it that may still be confirmed has been returned to its recoverer.
 */
public final class LogHost {
  private static final Logger logger = LoggerFactory.getLogger(LogHost.class);

  /**
   * How many slots a writer may start beyond its highest confirmed slot. Each window, multiplied by
   * its log's segment interval, covers the slowest normal store request.
   */
  private static final int OWN_LOG_WINDOW = 6;

  private static final int SHARED_LOG_WINDOW = 40;

  /** A log has a mark for each PUT that is normally in flight, and a few to spare. */
  private static final int OWN_LOG_MARK_COUNT = 8;

  private static final int SHARED_LOG_MARK_COUNT = 48;

  private static final int BARRIER_READS_PER_SEGMENT = 2;

  /** While the store throttles reads, barriers leave almost all of them to loads and recoveries. */
  private static final Duration THROTTLED_BARRIER_INTERVAL = Duration.ofMillis(25);

  private static final Duration OWN_LOG_INTERVAL = Duration.ofMillis(25);
  private static final Duration TRUNCATION_INTERVAL = Duration.ofMillis(500);

  /**
   * A client reports its {@code released_sequence} only in append requests. If one of its records
   * stays unreleased for this long, the value is read from the client's lease instead.
   */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(6);

  /**
   * Caps that timeout in a large fleet, above its longest roll-up interval. One batch that a client
   * has sent to its standby holds the log's floor for this long.
   */
  private static final Duration MAX_RELEASE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A shared log is stopped, and so replaced, if a record stays unreleased for this long. Every
   * segment lists the {@code cover_slots} above the floor, and that list grows until the floor
   * advances.
   */
  private static final Duration MAX_FLOOR_AGE = Duration.ofSeconds(30);

  /**
   * A shared log with this many unconfirmed bytes refuses appends, so its clients use other logs.
   */
  private static final long MAX_UNCONFIRMED_BYTES = 4 << 20;

  /**
   * A shared log also refuses appends at this many bytes of unreleased records, which a recovery of
   * this node would have to read.
   */
  private static final MemoryShare RETAINED_RECORDS =
      new MemoryShare("a shared log's records", 1.0 / 4, 16L << 20, 64L << 20);

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseStore leases;
  private final LeaseKeeper lease;
  private final DeletionQueue deletions;
  private final Membership membership;
  private final Counters counters;
  private final Supplier<Duration> sharedLogInterval;
  private final long maxRetainedBytes;

  /** Indexed by log number. Of the shared logs, only the last can be open. */
  private final List<HostedLog> logs = new ArrayList<>();

  private final Set<String> fencedClients = new HashSet<>();
  private CompletableFuture<Void> sharedLogPublished = completedFuture(null);
  private long lastAppendNanos;
  private boolean closed;

  public LogHost(
      TaskScope scope,
      Bucket bucket,
      LeaseStore leases,
      LeaseKeeper lease,
      DeletionQueue deletions,
      Membership membership,
      Counters counters,
      MemoryPlan memoryPlan,
      Supplier<Duration> sharedLogInterval,
      Consumer<String> endIncarnation) {
    this.scope = scope;
    this.bucket = bucket;
    this.leases = leases;
    this.lease = lease;
    this.deletions = deletions;
    this.membership = membership;
    this.counters = counters;
    this.maxRetainedBytes = memoryPlan.computeBytes(RETAINED_RECORDS);
    this.sharedLogInterval = sharedLogInterval;
    addLog(
        describeOwnLog(lease.getIncarnation()),
        OWN_LOG_MARK_COUNT,
        () -> Comparators.max(OWN_LOG_INTERVAL, sharedLogInterval.get()),
        () -> endIncarnation.accept("its log is sealed"));
  }

  public void startTimers() {
    scope.repeat(TRUNCATION_INTERVAL, () -> logs.forEach(HostedLog::truncateLog));
    scope.repeatSequentially(
        RELEASE_TIMEOUT.dividedBy(2), () -> Futures.runAll(logs, this::releaseLaggingClients));
  }

  /** Returns the log that every lease names from its creation on. */
  public static LogDescriptor describeOwnLog(String incarnation) {
    return LogDescriptor.newBuilder().setWriter(incarnation).setWindow(OWN_LOG_WINDOW).build();
  }

  /** Returns the shared log, once this node's lease names it and its marks. */
  public CompletableFuture<Optional<LogDescriptor>> openSharedLog() {
    if (closed) {
      return completedFuture(Optional.empty());
    }
    if (logs.size() == 1 || logs.getLast().getWriter().isStopped()) {
      LogDescriptor opened =
          LogDescriptor.newBuilder()
              .setWriter(lease.getIncarnation())
              .setNumber(logs.size())
              .setWindow(SHARED_LOG_WINDOW)
              .setFormatVersion(lease.getDraftFormatVersion())
              .build();
      addLog(
          opened,
          SHARED_LOG_MARK_COUNT,
          sharedLogInterval,
          () ->
              logger.warn(
                  "Shared log {} was sealed by a node that could not reach this one",
                  opened.getNumber()));
      // The write of the lease that lists the marks also publishes the log, unless a renewal does.
      sharedLogPublished =
          CompletableFuture.allOf(
              lease.updateLease(
                  draft -> draft.addWrittenLogs(WrittenLog.newBuilder().setLog(opened))),
              logs.getLast().prepareMarks());
    }
    LogDescriptor descriptor = logs.getLast().getDescriptor();
    return sharedLogPublished.thenApply(_ -> Optional.of(descriptor));
  }

  /** Stops the shared log, so that it confirms nothing more and its clients open a new one. */
  public void stopSharedLog() {
    if (logs.size() > 1) {
      logs.getLast().getWriter().stop();
    }
  }

  /**
   * Answers once the records are in the bucket or the barrier is confirmed, or that has failed. A
   * probe has neither, and is answered at once.
   */
  public CompletableFuture<AppendResponse> appendRecords(AppendRequest request) {
    LogBatch batch = request.getBatch();
    HostedLog log = logs.get(request.getLogNumber());
    log.releaseRecords(batch.getIncarnation(), request.getReleasedSequence());
    long appendNanos = scope.readNanos();
    lastAppendNanos = appendNanos;
    return appendToLog(log, request)
        .thenApply(outcome ->
            AppendResponse.newBuilder()
                .setDurable(outcome == AppendOutcome.DURABLE)
                .setThrottled(bucket.isThrottled())
                .setTiming(
                    CommitTiming.measureWriter(
                        scope, lease.getPublishedLease().getNodeId(), appendNanos))
                .build());
  }

  /**
   * Refuses {@code client} for good, and returns the records that its recovery needs from these
   * logs.
   */
  public List<LogRecord> fenceClient(String client) {
    fencedClients.add(client);
    return logs.stream().flatMap(log -> log.listRetainedRecords(client).stream()).toList();
  }

  /** Returns whether no client has used a log within {@code duration}. */
  public boolean isIdleFor(Duration duration) {
    return scope.hasElapsed(lastAppendNanos, duration);
  }

  /**
   * Stops all logs permanently and sets their {@code closed} field in {@code draft}, so that no
   * recovery has to seal them.
   */
  public void closeLogs(Lease.Builder draft) {
    closed = true;
    for (HostedLog log : logs) {
      log.getWriter().stop();
      WrittenLogs.getBuilder(draft, log.getDescriptor()).setClosed(true);
    }
  }

  private CompletableFuture<AppendOutcome> appendToLog(HostedLog log, AppendRequest request) {
    LogBatch batch = request.getBatch();
    if (request.getLogNumber() > 0
        && !request.getBarrier()
        && (log.getWriter().getUnconfirmedBytes() >= MAX_UNCONFIRMED_BYTES
            || log.getRetainedBytes() >= maxRetainedBytes)) {
      return completedFuture(AppendOutcome.OVERLOADED);
    }
    if (fencedClients.contains(batch.getIncarnation())) {
      return completedFuture(AppendOutcome.CLIENT_FENCED);
    }
    if (batch.getRecordsCount() == 0 && !request.getBarrier()) {
      return completedFuture(AppendOutcome.PROBE_ANSWERED);
    }
    return (batch.getRecordsCount() > 0 ? log.appendBatch(batch) : log.appendBarrier())
        .thenApply(logged -> logged ? AppendOutcome.DURABLE : AppendOutcome.NOT_LOGGED);
  }

  private void addLog(
      LogDescriptor descriptor,
      int markCount,
      Supplier<Duration> minInterval,
      Runnable sealHandler) {
    // Many own logs can be in use at once, so they repeat no request.
    boolean shared = descriptor.getNumber() > 0;
    var commitPacer =
        new RequestPacer(
            minInterval, () -> !shared || bucket.isThrottled(), RequestPacer.COMMIT_PRICE);
    var barrierPacer =
        new RequestPacer(
            () ->
                shared && !bucket.isReadThrottled()
                    ? minInterval.get().dividedBy(BARRIER_READS_PER_SEGMENT)
                    : THROTTLED_BARRIER_INTERVAL,
            () -> !shared || bucket.isReadThrottled(),
            RequestPacer.BARRIER_PRICE);
    var writer = new LogWriter(scope, bucket, counters, descriptor, commitPacer, sealHandler);
    logs.add(
        new HostedLog(
            scope,
            lease,
            deletions,
            writer,
            new MarkWriter(scope, bucket, lease, deletions, writer, commitPacer, markCount),
            new SealChecker(scope, bucket, counters, writer, barrierPacer)));
  }

  private CompletableFuture<Void> releaseLaggingClients(HostedLog log) {
    return Futures.runAll(
            log.listLaggingClients(
                Comparators.min(membership.scaleInterval(RELEASE_TIMEOUT), MAX_RELEASE_TIMEOUT)),
            client ->
                CorruptObjectException.handleWith(
                    leases
                        .readMarkedLease(client, Priority.CHECKPOINT)
                        .thenAccept(clientLease ->
                            log.releaseRecords(
                                client, LeaseStore.getReleasedSequence(clientLease))),
                    corruption ->
                        logger.warn(
                            "Cannot release the records of client={}: {}",
                            client,
                            corruption.getMessage())))
        .thenRun(() -> {
          var clients = log.listLaggingClients(membership.scaleInterval(MAX_FLOOR_AGE));
          if (log.getDescriptor().getNumber() > 0
              && !clients.isEmpty()
              && !log.getWriter().isStopped()) {
            logger.warn(
                "Stopping shared log {}, because clients={} have not released their records",
                log.getDescriptor().getNumber(),
                clients);
            log.getWriter().stop();
          }
        });
  }
}
