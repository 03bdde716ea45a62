package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RollUp;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Bounds what a recovery must read. Every few seconds it copies the newly committed records into
 * one object, names that in the lease, and drops from the lease what checkpoints have come to
 * cover.
 *
 * <p>Invariant: the lease's roll-ups hold every record from its base sequence to the end of the
 * last roll-up, so the logs need to keep only later records.
 */
public final class RollUpWriter {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /**
   * Caps the roll-up interval in a large or throttled fleet. If a log's writer fails together with
   * its clients, each client's recovery must read that log back to the client's last roll-up.
   */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(4);

  /**
   * A roll-up starts this long before the renewal of an extended lease, which then publishes it.
   */
  private static final Duration RENEWAL_LEAD = Duration.ofMillis(400);

  /**
   * With more peers than this, only every second renewal of an extended lease has a roll-up. The
   * logs of such a fleet have fewer segments per second, so a recovery reads no more of them.
   */
  private static final int MAX_PEERS_FOR_EACH_RENEWAL = 700;

  private static final Duration ALTERNATE_RENEWAL_INTERVAL = Duration.ofSeconds(6);

  private static final Duration EARLY_CHECK_INTERVAL = Duration.ofMillis(100);

  private final TaskScope scope;
  private final Bucket bucket;
  private final LayerStore layers;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final RecordObjects objects;
  private final LongSupplier firstUncheckpointedSequence;
  private final List<LogRecord> newRecords = new ArrayList<>();

  /** The committed records that reference a large change, whose object is deleted after them. */
  private final Queue<LogRecord> referenceRecords = new ArrayDeque<>();

  private long committedSequence;

  /** The size of {@code newRecords}. */
  private long newRecordBytes;

  /** The size of the published roll-ups and of the one that is being written. */
  private long rollUpBytes;

  private CompletableFuture<Void> latestRollUp = completedFuture(null);
  private long earlyCheckNanos;

  /** Whether the roll-up in progress only waits for the periodic renewal of the lease. */
  private boolean awaitsRenewal;

  RollUpWriter(
      TaskScope scope,
      Bucket bucket,
      LayerStore layers,
      LeaseKeeper lease,
      RecordObjects objects,
      Membership membership,
      LongSupplier firstUncheckpointedSequence) {
    this.scope = scope;
    this.bucket = bucket;
    this.layers = layers;
    this.lease = lease;
    this.membership = membership;
    this.objects = objects;
    this.firstUncheckpointedSequence = firstUncheckpointedSequence;
  }

  public void startTimers() {
    scope.repeatSequentially(this::computeInterval, this::startPeriodicRollUp);
    objects.startTimers(membership);
  }

  private Duration computeInterval() {
    if (lease.isExtended()) {
      return membership.getMembers().size() > MAX_PEERS_FOR_EACH_RENEWAL
          ? ALTERNATE_RENEWAL_INTERVAL
          : INTERVAL;
    }
    return Comparators.min(
        bucket.stretchInterval(membership.scaleInterval(INTERVAL)), MAX_INTERVAL);
  }

  private CompletableFuture<Void> startPeriodicRollUp() {
    Duration delay = lease.getRenewalDelay().minus(RENEWAL_LEAD);
    return lease.isExtended() && delay.isPositive()
        ? scope.sleep(delay).thenCompose(_ -> startRollUp())
        : startRollUp();
  }

  /**
   * Starts or publishes the next roll-up early if the retained bytes would otherwise reach {@code
   * limitBytes}. The lease drops a roll-up only when checkpoints cover all of it, so none may be
   * large.
   */
  public void limitRetainedBytes(long limitBytes) {
    boolean isLarge = newRecordBytes > limitBytes / 8;
    if (!(isLarge || getRetainedBytes() > limitBytes / 2)
        || !scope.hasElapsed(earlyCheckNanos, EARLY_CHECK_INTERVAL)) {
      return;
    }
    earlyCheckNanos = scope.readNanos();
    if (awaitsRenewal) {
      awaitsRenewal = false;
      scope.spawn(lease.updateLeaseNow(_ -> {}));
    } else if (isLarge || computeBaseSequence() > lease.getPublishedLease().getBaseSequence()) {
      scope.spawn(startRollUp());
    }
  }

  /** Returns the bytes of committed records that a recovery would read, large changes aside. */
  public long getRetainedBytes() {
    return rollUpBytes + newRecordBytes;
  }

  /**
   * Returns the bytes of the published roll-ups that the lease keeps for the record with {@code
   * sequence}.
   */
  long countPublishedBytesFrom(long sequence) {
    return lease.getPublishedLease().getRollUpsList().stream()
        .filter(rollUp -> rollUp.getLastSequence() >= sequence)
        .mapToLong(rollUp -> LayerStore.countBytes(rollUp.getLayer()))
        .sum();
  }

  /**
   * Stores changes that are too large to repeat in overlapping segments, in one object. Returns a
   * reference to each, for a record. The object lasts until no record needs any of them.
   */
  public CompletableFuture<List<Layer>> writeChanges(List<CellChange> changes) {
    String key = objects.allocateKey(/* referenceCount= */ changes.size());
    return layers
        .writeSeparateBlocks(
            key, changes.stream().map(LogRecords::wrapChange).toList(), Priority.RESTORE)
        .thenApply(layer ->
            layer.getBlocksList().stream()
                .map(block -> Layer.newBuilder().setKey(key).addBlocks(block).build())
                .toList());
  }

  /** Releases a result of {@link #writeChanges} that no record references. */
  public void discardChange(Layer reference) {
    objects.releaseObject(reference.getKey());
  }

  void addCommittedRecord(LogRecord record) {
    committedSequence = record.getSequence();
    newRecords.add(record);
    newRecordBytes += record.getSerializedSize();
    if (record.hasReference()) {
      referenceRecords.add(record);
    }
  }

  private long computeBaseSequence() {
    return Math.min(committedSequence, firstUncheckpointedSequence.getAsLong() - 1);
  }

  /** Returns the roll-up in progress, or a new one. */
  private CompletableFuture<Void> startRollUp() {
    if (latestRollUp.isDone()) {
      latestRollUp = writeRollUp();
    }
    return latestRollUp;
  }

  private CompletableFuture<Void> writeRollUp() {
    long lastSequence = committedSequence;
    long baseSequence = computeBaseSequence();
    List<LogRecord> records =
        newRecords.stream().filter(record -> record.getSequence() > baseSequence).toList();
    newRecords.clear();
    rollUpBytes += newRecordBytes;
    newRecordBytes = 0;
    CompletableFuture<List<RollUp>> added =
        records.isEmpty()
            ? completedFuture(List.of())
            : layers
                .writeUnindexed(
                    objects.allocateKey(/* referenceCount= */ 1), records, Priority.CHECKPOINT)
                .thenApply(layer ->
                    List.of(
                        RollUp.newBuilder().setLayer(layer).setLastSequence(lastSequence).build()));
    return added.thenCompose(rollUps -> publishRollUps(baseSequence, rollUps));
  }

  private CompletableFuture<Void> publishRollUps(long baseSequence, List<RollUp> added) {
    List<RollUp> published = lease.getPublishedLease().getRollUpsList();
    List<RollUp> obsolete =
        published.stream().takeWhile(rollUp -> rollUp.getLastSequence() <= baseSequence).toList();
    List<RollUp> retained = published.subList(obsolete.size(), published.size());
    awaitsRenewal = true;
    return lease
        .updateLease(draft ->
            draft
                .setBaseSequence(baseSequence)
                .clearRollUps()
                .addAllRollUps(retained)
                .addAllRollUps(added))
        .thenRun(() -> {
          awaitsRenewal = false;
          rollUpBytes =
              Stream.concat(retained.stream(), added.stream())
                  .mapToLong(rollUp -> LayerStore.countBytes(rollUp.getLayer()))
                  .sum();
          obsolete.forEach(rollUp -> objects.releaseObject(rollUp.getLayer().getKey()));
          while (!referenceRecords.isEmpty()
              && referenceRecords.element().getSequence() <= baseSequence) {
            discardChange(referenceRecords.remove().getReference());
          }
        });
  }
}
