package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.tenant.TenantUsage;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which changes are uploaded beside the log, and uploads them. The log repeats each byte in
 * dozens of segments and marks, and every cell of the owner waits for it. An upload comes before
 * the record's sequence number, so it delays only its own cell.
 *
 * <p>A large change is uploaded by itself. The medium ones of a tenant with a high byte rate share
 * an object. That includes the speculative changes of the cell's waiting commands, so one cell is
 * not limited to one command per upload. {@code journal/fair-sharing.md} has the measurements.
 *
 * <p>Invariant: each uploaded change is either passed to one record or discarded, in the task that
 * completes its upload.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class ChangeUploader {
  /** Bounds the store requests for shared objects. */
  private static final Duration UPLOAD_INTERVAL = Duration.ofMillis(50);

  private static final Duration USAGE_HALF_LIFE = Duration.ofMillis(500);

  /** The first change of {@code changes} is that of a running command. */
  private record Upload(List<CellChange> changes, CompletableFuture<Layer> firstReference) {}

  private final TaskScope scope;
  private final RollUpWriter rollUps;
  private final CoalescingTask uploadTask;
  private final long largeBytes;

  /** With the half-life, this is a quarter to a half of a shared log's byte rate. */
  private final long maxLoggedTenantBytes;

  private final TenantUsage recentMediumBytes = new TenantUsage();
  private final IdentityHashMap<CellChange, Layer> unusedReferences = new IdentityHashMap<>();
  private List<Upload> waitingUploads = new ArrayList<>();
  private long agingNanos;

  ChangeUploader(TaskScope scope, Tuning tuning, RollUpWriter rollUps) {
    this.scope = scope;
    this.rollUps = rollUps;
    this.uploadTask = new CoalescingTask(scope, UPLOAD_INTERVAL, this::startWaitingUploads);
    this.largeBytes = tuning.largeRecordBytes();
    this.maxLoggedTenantBytes = tuning.sharedLogBytesPerSecond() / 4;
    this.agingNanos = scope.readNanos();
  }

  /** Returns whether {@code change} has just been uploaded with that of an earlier command. */
  boolean isUploaded(CellChange change) {
    return !unusedReferences.isEmpty() && unusedReferences.containsKey(change);
  }

  /** The caller must append the record, or else discard its reference. */
  CompletableFuture<LogRecord.Builder> prepareRecord(CommandTurn turn, CellChange change) {
    boolean isHeavy = isMedium(change) && countTenantBytes(turn.invocation(), change);
    if (isUploaded(change)) {
      return completedFuture(LogRecord.newBuilder().setReference(unusedReferences.remove(change)));
    }
    boolean isLarge = change.getSerializedSize() > largeBytes;
    if (isHeavy && turn.shard().usesFormat2()) {
      List<CellChange> changes = turn.queue().listChangesFrom(change);
      if (isLarge || keepsCellThroughput(changes, turn.queue())) {
        return awaitUpload(turn, enqueueUpload(changes.stream().filter(this::isMedium).toList()));
      }
    }
    return isLarge
        ? awaitUpload(turn, rollUps.writeChanges(List.of(change)).thenApply(List::getFirst))
        : completedFuture(LogRecord.newBuilder().setChange(change));
  }

  private static CompletableFuture<LogRecord.Builder> awaitUpload(
      CommandTurn turn, CompletableFuture<Layer> upload) {
    turn.invocation().timer().startStage(Stage.UPLOAD);
    return upload.thenApply(reference -> LogRecord.newBuilder().setReference(reference));
  }

  /**
   * Slow commands, those with large results and messages run in short batches. An upload for each
   * batch would limit their cell to less than the rate that the log grants its tenant.
   */
  private boolean keepsCellThroughput(List<CellChange> changes, CommandQueue queue) {
    return 2 * changes.size() > queue.getSize()
        || changes.stream().mapToLong(CellChange::getSerializedSize).sum()
            >= maxLoggedTenantBytes / 4;
  }

  /**
   * A recovery reads each referenced change separately, which is not worthwhile for a small one.
   */
  private boolean isMedium(CellChange change) {
    return change.getSerializedSize() >= largeBytes / 4
        && change.getSerializedSize() <= largeBytes * 8;
  }

  /** Returns whether the tenant has exceeded {@code maxLoggedTenantBytes}. */
  private boolean countTenantBytes(Invocation invocation, CellChange change) {
    long halfLifeCount = (scope.readNanos() - agingNanos) / USAGE_HALF_LIFE.toNanos();
    if (halfLifeCount > 0) {
      agingNanos += halfLifeCount * USAGE_HALF_LIFE.toNanos();
      recentMediumBytes.halveAmounts(halfLifeCount);
    }
    recentMediumBytes.addAmount(invocation.tenantHash(), change.getSerializedSize());
    return recentMediumBytes.estimateAmount(invocation.tenantHash()) > maxLoggedTenantBytes;
  }

  private CompletableFuture<Layer> enqueueUpload(List<CellChange> changes) {
    var upload = new Upload(changes, new CompletableFuture<>());
    waitingUploads.add(upload);
    uploadTask.requestRun();
    return upload.firstReference();
  }

  private void startWaitingUploads() {
    List<Upload> uploads = waitingUploads;
    waitingUploads = new ArrayList<>();
    List<CellChange> changes =
        uploads.stream().flatMap(upload -> upload.changes().stream()).toList();
    scope.spawn(
        rollUps.writeChanges(changes).thenAccept(references -> finishUploads(uploads, references)));
  }

  /** Completing a command's upload runs the cell's further commands, as far as none must wait. */
  private void finishUploads(List<Upload> uploads, List<Layer> references) {
    int firstIndex = 0;
    for (Upload upload : uploads) {
      List<CellChange> changes = upload.changes();
      for (int index = 1; index < changes.size(); index++) {
        unusedReferences.put(changes.get(index), references.get(firstIndex + index));
      }
      upload.firstReference().complete(references.get(firstIndex));
      // In the order of the list, because that of the map is not deterministic.
      for (CellChange change : changes) {
        Layer unused = unusedReferences.remove(change);
        if (unused != null) {
          rollUps.discardChange(unused);
        }
      }
      firstIndex += changes.size();
    }
  }
}
