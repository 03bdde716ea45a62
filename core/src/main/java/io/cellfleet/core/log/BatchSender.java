package io.cellfleet.core.log;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.trace.CommitTiming;
import io.cellfleet.core.proto.AppendRequest;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Gets each batch into one of the logs that {@link LogSelector} offers.
 *
 * <p>A batch goes to the first log. While that log is overdue, all unconfirmed batches also go to
 * the next one, and the first confirmation counts. Recovery ignores duplicates. A stalled or failed
 * writer therefore costs about one commit, and needs no detection and no write of the lease.
 */
final class BatchSender {

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

  /** Applies while no call is about to become overdue. Each check wakes the event loop. */
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMillis(40);

  /**
   * The delay after which a batch also goes to the log after the standby. That is this node's own
   * log, and the delay is long because a fleet in which every node writes its own log needs many
   * PUTs.
   */
  private static final Duration WRITER_TIMEOUT = Duration.ofMillis(700);

  /**
   * Multiplies the delays while the store is throttled or congested, because sending to more logs
   * would add to its load.
   */
  private static final int THROTTLED_DELAY_FACTOR = 4;

  /** {@code logs} have received the batch and have not refused it. */
  private record PendingBatch(
      LogBatch batch,
      long sendNanos,
      List<LogDescriptor> logs,
      CompletableFuture<Void> confirmation) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final LogSelector selector;
  private final LogClient client;
  private final Counters counters;
  private final CoalescingTask checkTask;
  private final CoalescingTask failureCheckTask;
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private final BatchPacer pacer = new BatchPacer();

  /** Oldest first. The first is unconfirmed. */
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();

  /** The send times of each log's unanswered calls, oldest first. No queue is empty. */
  private final Map<LogDescriptor, Queue<Long>> unansweredCalls = new HashMap<>();

  private CommitTiming latestTiming = CommitTiming.NONE;

  BatchSender(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      LogSelector selector,
      LogClient client,
      Counters counters) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.selector = selector;
    this.client = client;
    this.counters = counters;
    this.checkTask =
        new CoalescingTask(scope, this::computeCheckInterval, this::checkPendingBatches);
    this.failureCheckTask = new CoalescingTask(scope, CHECK_INTERVAL, this::checkPendingBatches);
  }

  /** Completes once {@code batch}, which has records, is in the bucket. */
  CompletableFuture<Void> sendRecords(LogBatch batch) {
    var pending =
        new PendingBatch(batch, scope.readNanos(), new ArrayList<>(), new CompletableFuture<>());
    pendingBatches.add(pending);
    listTargetLogs().forEach(log -> sendToLog(pending, log));
    checkTask.requestRun();
    return pending.confirmation();
  }

  /** Returns whether {@code batch}, which has no records, is confirmed in one attempt. */
  CompletableFuture<Boolean> sendBarrier(LogBatch batch) {
    return callWriter(listTargetLogs().getLast(), batch, scope.readNanos())
        .thenApply(AppendOutcome.DURABLE::equals);
  }

  /**
   * Returns the delay after which a call is overdue. A throttled writer's latency varies too much
   * to show a stall, and a second log would halve the first one's share of the store.
   */
  Duration getHedgeDelay() {
    return scaleDelay(bucket.isFleetThrottled() ? WRITER_TIMEOUT : hedgeDelay.getDelay());
  }

  private Duration scaleDelay(Duration delay) {
    return bucket.isFleetThrottled() || bucket.isCongested()
        ? delay.multipliedBy(THROTTLED_DELAY_FACTOR)
        : delay;
  }

  /** Returns the least time between two batches. */
  Duration getBatchInterval() {
    return pacer.computeInterval(selector.getBatchInterval());
  }

  /** Returns how long the oldest unconfirmed batch has waited. */
  Duration getOldestAge() {
    return pendingBatches.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(scope.readNanos() - pendingBatches.element().sendNanos());
  }

  /**
   * Returns the timing of the latest append response. In a callback of {@link #sendRecords}, that
   * is the response that confirmed the batch.
   */
  CommitTiming getLatestTiming() {
    return latestTiming;
  }

  /** Returns the logs up to the first that is not overdue. */
  private List<LogDescriptor> listTargetLogs() {
    List<LogDescriptor> logs = selector.getLogs();
    int count = 1;
    while (count < logs.size()
        && isOverdue(
            logs.get(count - 1), count == 1 ? getHedgeDelay() : scaleDelay(WRITER_TIMEOUT))) {
      count++;
    }
    return logs.subList(0, count);
  }

  private boolean isOverdue(LogDescriptor log, Duration delay) {
    Queue<Long> sendNanos = unansweredCalls.get(log);
    return sendNanos != null && scope.hasElapsed(sendNanos.element(), delay);
  }

  private Duration computeCheckInterval() {
    Queue<Long> sendNanos = unansweredCalls.get(selector.getLogs().getFirst());
    long ageNanos = sendNanos == null ? 0 : scope.readNanos() - sendNanos.element();
    return Duration.ofNanos(
        Math.clamp(
            getHedgeDelay().toNanos() - ageNanos,
            CHECK_INTERVAL.toNanos(),
            MAX_CHECK_INTERVAL.toNanos()));
  }

  private void checkPendingBatches() {
    if (pendingBatches.isEmpty()) {
      return;
    }
    checkTask.requestRun();
    // Report firstLog as slow only if no pending batch is old, which shows that another log
    // confirms them. Otherwise the store itself is slow, and another writer would not help.
    LogDescriptor firstLog = selector.getLogs().getFirst();
    if (isOverdue(firstLog, scaleDelay(WRITER_TIMEOUT))
        && getOldestAge().compareTo(WRITER_TIMEOUT.dividedBy(2)) < 0) {
      selector.reportFailure(firstLog, "is slow");
    }
    for (LogDescriptor log : listTargetLogs()) {
      for (PendingBatch pending : pendingBatches) {
        if (!pending.confirmation().isDone() && !pending.logs().contains(log)) {
          counters.increment(Counters.Event.BATCHES_RESENT);
          sendToLog(pending, log);
        }
      }
    }
  }

  private void sendToLog(PendingBatch pending, LogDescriptor log) {
    pending.logs().add(log);
    selector.recordUse(log, pending.batch());
    scope.spawn(
        callWriter(log, pending.batch(), pending.sendNanos())
            .thenAccept(outcome -> {
              if (outcome == AppendOutcome.DURABLE) {
                confirmBatch(pending);
              } else if (!selector.isOwnLog(log)) {
                pending.logs().remove(log);
                selector.reportFailure(log, outcome.description);
                failureCheckTask.requestRun();
              }
            }));
  }

  private void confirmBatch(PendingBatch pending) {
    if (pending.confirmation().complete(null)) {
      hedgeDelay.recordLatency(scope.readNanos() - pending.sendNanos());
    }
    while (!pendingBatches.isEmpty() && pendingBatches.element().confirmation().isDone()) {
      pendingBatches.remove();
    }
  }

  private CompletableFuture<AppendOutcome> callWriter(
      LogDescriptor log, LogBatch batch, long firstSendNanos) {
    Long sendNanos = scope.readNanos();
    Queue<Long> calls = unansweredCalls.computeIfAbsent(log, _ -> new ArrayDeque<>());
    calls.add(sendNanos);
    AppendRequest request =
        AppendRequest.newBuilder()
            .setLogNumber(log.getNumber())
            .setBatch(batch)
            .setBarrier(batch.getRecordsCount() == 0)
            .setReleasedSequence(lease.getReleasedSequence())
            .build();
    return client
        .appendRecords(log.getWriter(), request)
        .thenApply(response -> {
          calls.remove(sendNanos);
          if (calls.isEmpty()) {
            unansweredCalls.remove(log);
          }
          response.ifPresent(answer -> {
            if (answer.getThrottled()) {
              bucket.recordWriterThrottle();
            }
            if (!log.getWriter().equals(lease.getIncarnation())) {
              pacer.recordCall(
                  scope.readNanos() - sendNanos - 1_000L * answer.getTiming().getStoreMicros());
            }
            latestTiming =
                new CommitTiming(
                    sendNanos - firstSendNanos, scope.readNanos() - sendNanos, answer.getTiming());
          });
          return response
              .map(answer -> answer.getDurable() ? AppendOutcome.DURABLE : AppendOutcome.REFUSED)
              .orElse(AppendOutcome.UNANSWERED);
        });
  }

  private enum AppendOutcome {
    DURABLE("has confirmed a batch"),
    REFUSED("has refused a batch"),
    UNANSWERED("does not answer");

    final String description;

    AppendOutcome(String description) {
      this.description = description;
    }
  }
}
