package io.cellfleet.core.log;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.Watermark;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogSealer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one log as overlapping segments.
 *
 * <p>The writer starts a PUT at short intervals without waiting for earlier ones, and each segment
 * holds every batch that is not yet confirmed. Any one success therefore confirms all batches up to
 * that segment's last, and a slow or failed PUT delays nobody.
 *
 * <p>{@link LogSealer} relies on three rules: slots start in order; slot {@code j} starts only if
 * {@code j <= highestConfirmedSlot + window}; and a slot's bytes never change once it has started.
 */
final class LogWriter {
  /**
   * Multiplied by the window, limits {@code inFlightBytes}. At the limit no PUT starts, so segments
   * become fewer and larger and repeat fewer bytes.
   */
  private static final long IN_FLIGHT_BYTES_PER_SLOT = 192 << 10;

  /** Without new batches, another segment starts when the latest one has been pending this long. */
  static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  /** A started slot that holds the batches with indexes {@code firstIndex..lastIndex}. */
  private record StartedSlot(
      long slot, long firstIndex, long lastIndex, StoreRequest.Create request) {}

  private record CoverSlot(long slot, long lastIndex, int byteCount) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final Counters counters;
  private final LogDescriptor log;
  private final RequestPacer pacer;
  private final Runnable sealHandler;
  private final CoalescingTask writeTask;

  private final Watermark confirmedIndex = new Watermark();
  private final Watermark confirmedSlot = new Watermark();
  private final UnconfirmedBatches unconfirmed;

  /**
   * A small set of confirmed slots, in ascending order, that together hold every confirmed batch
   * above {@code floor}. Each new segment lists them as {@code cover_slots}.
   */
  private final List<CoverSlot> cover = new ArrayList<>();

  private @Nullable StartedSlot latestSlot;

  private long highestConfirmedSlot;
  private CoverSlot floor = new CoverSlot(0, 0, 0);
  private long inFlightBytes;
  private int inFlightCount;

  /** How many more slots should start for the latest records, unless one confirms them first. */
  private int remainingAttemptCount;

  private int consecutiveFailureCount;
  private long latestAttemptNanos;
  private boolean awaitingAdmission;
  private boolean hedgeScheduled;
  private boolean stopped;

  LogWriter(
      TaskScope scope,
      Bucket bucket,
      Counters counters,
      LogDescriptor log,
      RequestPacer pacer,
      Runnable sealHandler) {
    this.scope = scope;
    this.bucket = bucket;
    this.counters = counters;
    this.log = log;
    this.sealHandler = sealHandler;
    this.pacer = pacer;
    this.unconfirmed =
        new UnconfirmedBatches(scope, log.getFormatVersion() >= FormatVersion.FORMAT_2);
    this.writeTask =
        new CoalescingTask(
            scope,
            () -> pacer.computeInterval(scope.readNanos(), getSegmentBytes()),
            this::submitAttempt);
  }

  /** Accepts a serialized {@link LogBatch} and returns its index, counted from 1. */
  long appendBatch(ByteString batch, int recordCount) {
    pacer.addDemand(recordCount, scope.readNanos());
    remainingAttemptCount =
        Math.max(1, recordCount > 0 ? pacer.getMinAttemptCount() : remainingAttemptCount);
    writeTask.requestRun();
    return unconfirmed.appendBatch(batch);
  }

  LogDescriptor getDescriptor() {
    return log;
  }

  /** See {@link UnconfirmedBatches#encodePrefix}. */
  UnconfirmedBatches.Prefix encodeUnconfirmed(long minIndex, long maxBytes) {
    return unconfirmed.encodePrefix(minIndex, maxBytes);
  }

  /** Completes once {@code slot} or a later one is confirmed, or the log stops. */
  CompletableFuture<Void> awaitSlot(long slot) {
    return confirmedSlot.awaitValue(slot);
  }

  /**
   * Returns a slot within the window that has not started. It is far enough ahead that this writer
   * rarely fills it during a GET, but not at the window's end, which the seals would miss if a
   * sealer had not seen the latest slot.
   */
  OptionalLong findUnstartedSlot() {
    return stopped || !isWindowOpen()
        ? OptionalLong.empty()
        : OptionalLong.of(Math.min(getLastStartableSlot(), getNextSlot() + log.getWindow() / 2));
  }

  /**
   * Completes with true once every batch up to {@code index} is in the bucket, or with false if the
   * log stops.
   */
  CompletableFuture<Boolean> awaitConfirmation(long index) {
    return confirmedIndex.awaitValue(index).thenApply(_ -> !stopped);
  }

  /**
   * Returns the highest possible floor, given that no recovery needs a batch up to {@code index}.
   */
  long raiseFloor(long index) {
    while (!cover.isEmpty() && cover.getFirst().lastIndex() <= index) {
      floor = cover.removeFirst();
    }
    return floor.slot();
  }

  /** Returns the last batch of the floor slot. */
  long getFloorIndex() {
    return floor.lastIndex();
  }

  /** Returns the last batch of {@link #getLatestSlot}. */
  long getStartedIndex() {
    return latestSlot == null ? 0 : latestSlot.lastIndex();
  }

  /** Returns the highest slot that this writer has started, or 0. */
  long getLatestSlot() {
    return getNextSlot() - 1;
  }

  long getHighestConfirmedSlot() {
    return highestConfirmedSlot;
  }

  /** Returns the last batch that the confirmed slots hold. */
  long getConfirmedIndex() {
    return unconfirmed.getConfirmedIndex();
  }

  long getUnconfirmedBytes() {
    return unconfirmed.getByteCount();
  }

  /** Returns about how large a segment would be that started now. */
  long getSegmentBytes() {
    return unconfirmed.getEncodedBytes();
  }

  long getMaxInFlightBytes() {
    return IN_FLIGHT_BYTES_PER_SLOT * log.getWindow();
  }

  boolean isStopped() {
    return stopped;
  }

  /** Stops for good: no further batch is confirmed. */
  void stop() {
    stopped = true;
    unconfirmed.discardBatches();
    confirmedIndex.advanceTo(Long.MAX_VALUE);
    confirmedSlot.advanceTo(Long.MAX_VALUE);
  }

  /** Stops because one of the log's slots holds a seal. */
  void handleSeal() {
    if (!stopped) {
      stop();
      sealHandler.run();
    }
  }

  private void submitAttempt() {
    if (stopped || awaitingAdmission || unconfirmed.isEmpty()) {
      writeTask.discountRun();
      return;
    }

    boolean due = isWindowOpen() && (remainingAttemptCount > 0 || inFlightCount == 0);
    if (isSaturated() || !(due || scope.hasElapsed(latestAttemptNanos, HEDGE_DELAY))) {
      writeTask.discountRun();
      scheduleHedge();
      return;
    }
    // startAttempt builds the segment only when the request is admitted, so under throttling the
    // segment includes the batches that arrived during the wait.
    var admitted = new CompletableFuture<StartedSlot>();
    awaitingAdmission = true;
    CompletableFuture<StoreResult> attempt =
        bucket
            .getSender()
            .attemptWrite(
                () -> {
                  admitted.complete(startAttempt());
                  return admitted.resultNow().request();
                },
                getSegmentBytes(),
                consecutiveFailureCount,
                Priority.COMMIT);
    scope.spawn(
        admitted.thenCompose(slot -> {
          long startNanos = scope.readNanos();
          return attempt.thenAccept(result -> handleResult(slot, startNanos, result));
        }));
  }

  private void scheduleHedge() {
    if (!hedgeScheduled && !isSaturated()) {
      hedgeScheduled = true;
      scope.scheduleAfter(
          latestAttemptNanos,
          HEDGE_DELAY,
          () -> {
            hedgeScheduled = false;
            writeTask.requestRun();
          });
    }
  }

  private boolean isSaturated() {
    return inFlightBytes >= getMaxInFlightBytes();
  }

  private boolean isWindowOpen() {
    return getNextSlot() <= getLastStartableSlot();
  }

  private long getLastStartableSlot() {
    return highestConfirmedSlot + log.getWindow();
  }

  private long getNextSlot() {
    return latestSlot == null ? 1 : latestSlot.slot() + 1;
  }

  /**
   * Starts the next slot or, if the window is exhausted, repeats the latest with the same bytes.
   */
  private StartedSlot startAttempt() {
    StartedSlot slot = latestSlot == null || isWindowOpen() ? buildNextSlot() : latestSlot;
    latestSlot = slot;
    awaitingAdmission = false;
    latestAttemptNanos = scope.readNanos();
    inFlightBytes += slot.request().body().size();
    inFlightCount++;
    counters.increment(Counters.Event.SEGMENTS_STARTED);
    scheduleHedge();
    return slot;
  }

  private StartedSlot buildNextSlot() {
    if (--remainingAttemptCount > 0) {
      writeTask.requestRun();
    }
    UnconfirmedBatches.Prefix batches = unconfirmed.encodePrefix(0, Long.MAX_VALUE);
    Segment.Builder segment =
        Segment.newBuilder()
            .setFirstBatchIndex(unconfirmed.getConfirmedIndex() + 1)
            .setLastBatchIndex(batches.lastIndex());
    for (CoverSlot coverSlot : cover) {
      segment
          .addCoverSlots(coverSlot.slot())
          .setMaxCoverBytes(Math.max(segment.getMaxCoverBytes(), coverSlot.byteCount()));
    }

    String key = LogKeys.getSlotKey(log, getNextSlot());
    return new StartedSlot(
        getNextSlot(),
        segment.getFirstBatchIndex(),
        batches.lastIndex(),
        new StoreRequest.Create(key, Frames.encodeParts(key, segment.build(), batches.parts())));
  }

  private void handleResult(StartedSlot slot, long startNanos, StoreResult result) {
    switch (result) {
      case StoreResult.Stored _ -> {
        long nowNanos = scope.readNanos();
        pacer.recordLatency(nowNanos - startNanos);
        pacer.recordUpload(slot.request().body().size(), nowNanos - startNanos, nowNanos);
        finishAttempt(slot, true);
      }
      case StoreResult.PreconditionFailed _ -> scope.spawn(inspectOccupiedSlot(slot));
      default -> finishAttempt(slot, false);
    }
  }

  /** A 412 confirms nothing: the slot holds either an earlier attempt of this segment or a seal. */
  private CompletableFuture<Void> inspectOccupiedSlot(StartedSlot slot) {
    CompletableFuture<Void> inspection =
        bucket
            .find(slot.request().key(), Segment.parser(), Priority.COMMIT)
            .thenAccept(stored -> {
              if (stored.isPresent() && stored.get().value().getSeal()) {
                handleSeal();
              }
              finishAttempt(slot, stored.isPresent());
            });
    return CorruptObjectException.handleWith(inspection, _ -> finishAttempt(slot, false));
  }

  private void finishAttempt(StartedSlot slot, boolean stored) {
    inFlightBytes -= slot.request().body().size();
    inFlightCount--;
    consecutiveFailureCount = stored ? 0 : consecutiveFailureCount + 1;
    if (stored && !stopped) {
      confirmSlot(slot);
      confirmedSlot.advanceTo(slot.slot());
    }
    if (!unconfirmed.isEmpty()) {
      writeTask.requestRun();
    }
  }

  private void confirmSlot(StartedSlot slot) {
    highestConfirmedSlot = Math.max(highestConfirmedSlot, slot.slot());
    if (slot.lastIndex() <= confirmedIndex.getValue()) {
      return;
    }
    while (cover.size() >= 2 && cover.get(cover.size() - 2).lastIndex() + 1 >= slot.firstIndex()) {
      cover.removeLast();
    }
    cover.add(new CoverSlot(slot.slot(), slot.lastIndex(), slot.request().body().size()));
    unconfirmed.confirmPrefix(slot.lastIndex());
    confirmedIndex.advanceTo(slot.lastIndex());
  }
}
