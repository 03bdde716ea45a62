package io.cellfleet.core.storage.segment;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ImmutableList;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogReader.Extent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals one log, so that the store itself rejects its writer, and reads or deletes what it holds.
 *
 * <p>Let {@code m} be the greater of the floor and the highest data slot. Seals in {@code m+1 ..
 * m+window} stop the writer: it cannot confirm any of them, so it can never start a later slot. It
 * may still confirm a slot below {@code m}, but the batches of such a slot are also in slot {@code
 * m} or in the slots that {@code m} names as its cover. Seals above the floor are never deleted.
 *
 * <p>Any number of sealers may run at once, also against a live writer and its garbage collection.
 */
public final class LogSealer {
  private static final Logger logger = LoggerFactory.getLogger(LogSealer.class);
  private static final Segment SEAL = Segment.newBuilder().setSeal(true).build();

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;

  private final SlotReader slots;
  private final LogReader reader;
  private final MarkReader marks;

  public LogSealer(Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority) {
    this(bucket, leases, log, priority, LogReader.createLimiter());
  }

  public LogSealer(
      Bucket bucket,
      LeaseStore leases,
      LogDescriptor log,
      Priority priority,
      WeightedSemaphore readLimiter) {
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
    this.slots = new SlotReader(bucket, leases, log, priority, readLimiter);
    this.reader = new LogReader(bucket, leases, log, priority, slots);
    this.marks = new MarkReader(bucket, leases, log, priority);
  }

  /**
   * Seals the log, and returns every batch above the floor that the writer has confirmed or still
   * can confirm.
   */
  public CompletableFuture<LogContent> sealAndRead() {
    return repairIfDamaged(sealAndReadIntact());
  }

  private CompletableFuture<LogContent> sealAndReadIntact() {
    return sealLog()
        .thenCompose(
            extent -> reader.readBatches(extent, reader.readFinalMark(completedFuture(null))));
  }

  /**
   * Starts to look for the log's end, which changes nothing, and returns a faster {@link
   * #sealAndRead}. Its result is valid only if the writer's lease is fenced with {@code written} as
   * its entry, since it does not read the floor from that lease.
   */
  public Supplier<CompletableFuture<LogContent>> prepareSealing(WrittenLog written) {
    CompletableFuture<Long> estimate = reader.estimateLastSlot(written);
    long floorSlot = written.getFloorSlot();
    // An own log is normally idle, and then ends at its floor.
    return () ->
        repairIfDamaged(
            (log.getNumber() == 0 && !estimate.isDone() ? completedFuture(floorSlot) : estimate)
                .thenCompose(lastSlot -> sealWhileReading(new Extent(floorSlot, lastSlot))));
  }

  /**
   * The segments that were in flight can extend a shared log by a window after it is listed. Twice
   * as many seals then still complete the sealing in one round.
   */
  private CompletableFuture<LogContent> sealWhileReading(Extent listed) {
    int maxLateCount = log.getNumber() > 0 ? log.getWindow() : 0;
    List<CompletableFuture<Boolean>> lateSeals = startSeals(listed.lastSlot(), maxLateCount);
    List<CompletableFuture<Boolean>> seals =
        startSeals(listed.lastSlot() + maxLateCount, log.getWindow());
    CompletableFuture<LogMark> mark =
        reader.readFinalMark(CompletableFuture.anyOf(seals.toArray(CompletableFuture[]::new)));
    // This fails if the listed slot holds a seal. The general procedure tells that from damage.
    CompletableFuture<Boolean> listedRead =
        CorruptObjectException.recoverWith(
            reader.readSegments(listed).thenApply(_ -> true), _ -> completedFuture(false));
    return Futures.mapAll(
            ImmutableList.<CompletableFuture<Boolean>>builder()
                .addAll(lateSeals)
                .addAll(seals)
                .build(),
            Function.identity())
        .thenCombine(
            listedRead,
            (sealed, read) -> {
              int lateCount = sealed.lastIndexOf(false) + 1;
              return read && lateCount <= maxLateCount
                  ? reader.readBatches(
                      new Extent(listed.floorSlot(), listed.lastSlot() + lateCount), mark)
                  : sealAndReadIntact();
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<LogContent> repairIfDamaged(CompletableFuture<LogContent> read) {
    return CorruptObjectException.recoverWith(
        read,
        damage ->
            damage.getKey().startsWith(LogKeys.getLogPrefix(log))
                ? repairLog(damage)
                : failedFuture(damage));
  }

  private CompletableFuture<LogContent> repairLog(CorruptObjectException damage) {
    return sealDamagedLog(marks::readMarks)
        .thenCompose(repairer ->
            repairer
                .collectBatches()
                .thenCompose(_ -> reader.readWrittenLog())
                .thenCompose(repairer::isComplete))
        .thenApply(complete -> {
          if (!complete) {
            throw damage;
          }
          logger.warn("{}. Other segments and marks hold all its records", damage.getMessage());
          return slots.getContent();
        });
  }

  /**
   * Seals the log, and returns the batches of its intact segments and marks, however many are
   * missing.
   */
  public CompletableFuture<LogContent> sealAndSalvage() {
    return sealDamagedLog(marks::readIntactMarks)
        .thenCompose(LogRepairer::collectBatches)
        .thenApply(_ -> slots.getContent());
  }

  /** Seals above the damaged slots, and above the deleted ones that a mark names. */
  private CompletableFuture<LogRepairer> sealDamagedLog(
      Supplier<CompletableFuture<List<LogMark>>> readMarks) {
    return sealPastDamage()
        .thenCompose(extent ->
            readMarks
                .get()
                .thenCompose(earlyMarks -> {
                  long markedSlot = earlyMarks.stream().mapToLong(LogMark::getSlot).max().orElse(0);
                  return markedSlot > extent.lastSlot()
                      ? sealAfter(markedSlot, 1)
                      : completedFuture(extent);
                }))
        .thenCompose(extent ->
            readMarks
                .get()
                .thenApply(finalMarks -> new LogRepairer(log, slots, extent, finalMarks)));
  }

  /** Seals the log, so that no owner can get a further record confirmed in it. */
  public CompletableFuture<Void> seal() {
    return Futures.discardResult(sealPastDamage());
  }

  /**
   * Seals the log and deletes its data. The writer's lease must have ended, and no lease may need
   * the log.
   */
  public CompletableFuture<Void> sealAndDelete() {
    return sealPastDamage()
        .thenCompose(extent ->
            publishFloor(extent.lastSlot())
                .thenCompose(_ -> reader.readWrittenLog())
                .thenCompose(written -> listUnerasedKeys(bucket, written))
                .thenCompose(keys ->
                    bucket.deleteKeys(
                        keys.stream()
                            .filter(key -> LogKeys.parseSlot(key) <= extent.lastSlot())
                            .toList())))
        .thenCompose(_ -> bucket.listKeys(LogKeys.getMarkPrefix(log), "", Priority.SWEEP))
        .thenCompose(bucket::deleteKeys);
  }

  /**
   * Lists the slots that the writer has not deleted for good. In a versioned bucket, a listing from
   * the first slot would cross a delete marker for every segment of the log's history.
   */
  public static CompletableFuture<List<String>> listUnerasedKeys(
      Bucket bucket, WrittenLog written) {
    return bucket.listKeys(
        LogKeys.getLogPrefix(written.getLog()),
        LogKeys.getSlotKey(written.getLog(), written.getErasedSlot()),
        Priority.SWEEP);
  }

  /**
   * Counts a damaged slot as data. It may have been a distant seal, so the slots below it are
   * sealed too.
   */
  private CompletableFuture<Extent> sealPastDamage() {
    slots.tolerateDamage();
    return sealLog()
        .thenCompose(extent -> sealDownToData(extent.lastSlot(), extent).thenApply(_ -> extent));
  }

  private CompletableFuture<Void> sealDownToData(long slot, Extent extent) {
    return slot <= extent.floorSlot() || slots.isKnownData(slot)
        ? completedFuture(null)
        : createSeal(slot)
            .thenCompose(_ -> sealDownToData(slots.isKnownData(slot) ? slot : slot - 1, extent));
  }

  private CompletableFuture<Extent> sealLog() {
    return CorruptObjectException.recoverWith(
        sealAboveFloor(),
        corruption ->
            LeaseStore.isLeaseKey(corruption.getKey())
                ? sealWithoutFloor()
                : failedFuture(corruption));
  }

  /**
   * While the writer's lease is damaged, its floor cannot rise, and the highest data slot is not
   * below it. So the other clients of the log can still be recovered.
   */
  private CompletableFuture<Extent> sealWithoutFloor() {
    // Slots are deleted from the bottom, so those below the lowest one that remains were released.
    return bucket
        .listKeys(LogKeys.getLogPrefix(log), "", priority)
        .thenCompose(
            keys -> reader.findExtent(keys.isEmpty() ? 0 : LogKeys.parseSlot(keys.getFirst()) - 1))
        .thenCompose(extent ->
            createSeals(extent.lastSlot())
                .thenCompose(sealed ->
                    CorruptObjectException.recoverWith(
                            reader.readWrittenLog().thenApply(_ -> false),
                            _ -> completedFuture(!sealed.contains(false)))
                        .thenCompose(complete -> complete ? completedFuture(extent) : sealLog())));
  }

  private CompletableFuture<Extent> sealAboveFloor() {
    return reader
        .readWrittenLog()
        .thenCompose(written ->
            reader
                .findExtent(written.getFloorSlot())
                .thenCompose(extent ->
                    written.getClosed()
                        ? reader.addUnlistedSlots(extent)
                        : sealAfter(extent.lastSlot(), 1)));
  }

  private CompletableFuture<Extent> sealAfter(long lastSlot, int round) {
    return createSeals(lastSlot)
        .thenCompose(sealed ->
            reader
                .readWrittenLog()
                .thenCompose(written -> {
                  // Below the floor, a seal may merely have replaced a segment that was confirmed
                  // and deleted.
                  boolean complete = !sealed.contains(false) && written.getFloorSlot() <= lastSlot;
                  if (complete) {
                    return completedFuture(new Extent(written.getFloorSlot(), lastSlot));
                  }
                  // A live writer can advance faster than these rounds. A seal far ahead of it
                  // stops it when it reaches that slot.
                  long distantSlot =
                      Math.max(lastSlot, written.getFloorSlot()) + 8L * round * log.getWindow();
                  return createSeal(distantSlot)
                      .thenCompose(_ -> reader.findExtent(written.getFloorSlot()))
                      .thenCompose(extent -> sealAfter(extent.lastSlot(), round + 1));
                }));
  }

  private CompletableFuture<List<Boolean>> createSeals(long lastSlot) {
    return Futures.mapAll(startSeals(lastSlot, log.getWindow()), Function.identity());
  }

  private List<CompletableFuture<Boolean>> startSeals(long lastSlot, int count) {
    return LongStream.rangeClosed(lastSlot + 1, lastSlot + count)
        .mapToObj(this::createSeal)
        .toList();
  }

  /** Returns whether {@code slot} holds a seal afterwards. */
  private CompletableFuture<Boolean> createSeal(long slot) {
    if (slots.isKnownSeal(slot)) {
      return completedFuture(true);
    }
    String key = LogKeys.getSlotKey(log, slot);
    return bucket
        .createIfAbsent(key, Frames.encode(key, SEAL), priority)
        .thenCompose(created -> {
          if (created) {
            slots.recordSeal(slot, SEAL);
          }
          return slots.inspectSlot(slot).thenApply(SlotReader.SlotState.SEAL::equals);
        });
  }

  /** Publishes that no recovery needs a slot up to {@code lastSlot}, or any mark. */
  private CompletableFuture<Void> publishFloor(long lastSlot) {
    return leases
        .readLease(log.getWriter(), priority)
        .thenCompose(lease -> {
          WrittenLog written = WrittenLogs.get(lease.value(), log);
          // A closed log has no seals, so a delayed segment can still land in any slot of the
          // window.
          long floorSlot = lastSlot + (written.getClosed() ? log.getWindow() : 0);
          if (written.getFloorSlot() >= floorSlot
              && written.getFirstMark() == written.getEndMark()) {
            return completedFuture(null);
          }
          Lease.Builder raised = lease.value().toBuilder();
          WrittenLogs.getBuilder(raised, log)
              .setFloorSlot(Math.max(floorSlot, written.getFloorSlot()))
              .setFirstMark(written.getEndMark());
          return leases
              .writeLease(raised, lease.etag(), priority)
              .thenCompose(_ -> publishFloor(lastSlot));
        });
  }
}
