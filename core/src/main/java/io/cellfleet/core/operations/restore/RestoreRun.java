package io.cellfleet.core.operations.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreReply;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * One run of a restore: it locks all selected cells, replaces them, and unlocks them.
 *
 * <p>Invariant: no cell is replaced before all are locked, and none is unlocked before all are
 * replaced. A run that takes over an unfinished restore repeats every phase under a higher number.
 *
 * @param backup has at least the selected cells of the backup
 * @param fleet the cells of the running fleet, which are read only to delete the newer ones
 * @param existedAtStart whether a matching cell was in the fleet when the operator started the run
 */
public record RestoreRun(
    RestorePlan plan,
    CellSource backup,
    CellSource fleet,
    Predicate<CellId> existedAtStart,
    RestoreTarget target,
    RestoreRecordWriter records,
    Listener listener) {
  /** The limit of a body on the admin API, less a margin for a request's other fields. */
  private static final long MAX_REPLACEMENT_BYTES = 2 * Tuning.DEFAULT.maxCellBytes() - (1 << 20);

  /** Receives the progress of a run. Its calls do not overlap. */
  public interface Listener {
    /** All selected cells are locked. Throws {@link RestoreException} to refuse the restore. */
    default void checkLaterEffects() {}

    /** All selected cells are locked, and the restore is not refused. No cell is replaced yet. */
    void onLocked(int cellCount);

    void onReplaced(CellId cell, long changedKeyCount);

    /** The restore has taken effect. If the run stops now, the owners remove the locks. */
    void onEnded();
  }

  /**
   * Restores the cells. If it fails before any run has begun to replace them, it also tries to
   * abort the restore.
   *
   * @param minNumber a lower bound for the run's number. With the date in seconds, the number
   *     exceeds those in the cells even after the operator has deleted a damaged record
   */
  public CompletableFuture<Void> restoreCells(long minNumber) {
    plan.checkBoundary();
    return records
        .beginRun(plan, minNumber)
        .thenCompose(_ -> {
          var locker =
              new CellLocker(plan, target, fleet, existedAtStart, records.getRecord().getNumber());
          return locker
              .lockSelectedCells()
              .thenApply(_ -> checkLockedCells(locker))
              .exceptionallyCompose(failure -> abortUnlessReplacing(failure, locker))
              .thenCompose(cancellations ->
                  records
                      .beginReplacing(findBalanceSum(locker))
                      .thenCompose(_ -> replaceCells(locker, cancellations)))
              .thenCompose(_ -> records.endRestore())
              .thenRun(listener::onEnded)
              .thenCompose(_ -> unlockCells(locker.getLockedCells()));
        });
  }

  private Cancellations checkLockedCells(CellLocker locker) {
    var cancellations = new Cancellations(locker);
    RestoreException.runChecks(
        () ->
            plan.checkBoundary(
                locker.getOutboxEntries().stream()
                    .filter(message -> !message.entry().getDelivered())
                    .toList(),
                "are pending now"),
        () ->
            plan.checkTasks(
                locker.getTaskCount(), "are pending now, and would be dropped without an outcome"),
        listener::checkLaterEffects,
        () -> plan.checkBalance(findBalanceSum(locker)),
        () -> locker.getLockedCells().forEach(cell -> checkReplacementSize(cell, cancellations)));
    listener.onLocked(locker.getLockedCells().size());
    return cancellations;
  }

  /**
   * Returns the sum of the balances before any run replaced a cell, which replaces its balance too.
   */
  private OptionalLong findBalanceSum(CellLocker locker) {
    RestoreRecord record = records.getRecord();
    if (!record.getReplacing()) {
      return locker.computeBalanceSum();
    }
    return record.hasBalanceSum() ? OptionalLong.of(record.getBalanceSum()) : OptionalLong.empty();
  }

  private void checkReplacementSize(CellId cell, Cancellations cancellations) {
    long bytes =
        plan.getBackupBytes(cell) + cancellations.buildPartialStep(cell).getSerializedSize();
    if (bytes > MAX_REPLACEMENT_BYTES) {
      throw new RestoreException(
          ("the state and messages of %s/%s, in the backup and now, have %d bytes, expected at most"
                  + " %d. Let its pending messages finish, or leave it out of the selection")
              .formatted(cell.type(), cell.id(), bytes, MAX_REPLACEMENT_BYTES));
    }
  }

  /**
   * A refusal also unlocks the cells, so that none depends on the record. After another failure,
   * the fleet may not answer, and the owners remove the locks.
   */
  private <T> CompletableFuture<T> abortUnlessReplacing(Throwable failure, CellLocker locker) {
    if (records.getRecord().getReplacing()) {
      return failedFuture(failure);
    }
    return records
        .endRestore()
        .thenCompose(_ ->
            Futures.unwrapFailure(failure) instanceof RestoreException
                ? unlockCells(locker.getLockedCells())
                : completedFuture(null))
        .handle((_, _) -> null)
        .thenCompose(_ -> failedFuture(failure));
  }

  private CompletableFuture<Void> replaceCells(CellLocker locker, Cancellations cancellations) {
    return target.sendRequests(
        sender ->
            scanNewStates(
                locker.getLockedCells(),
                (cell, state) -> {
                  RestoreStep step =
                      buildStep(RestorePhase.RESTORE_REPLACED)
                          .mergeFrom(cancellations.buildPartialStep(cell))
                          .setMessageBalance(plan.computeBalance(cell, state))
                          .addAllResentMessages(plan.listResentMessages(cell, state))
                          .setWork(plan.buildRestoredWork(cell, state))
                          .build();
                  sender.accept(
                      buildRequest(cell, step)
                          .setArgument(ApplicationState.extractRun(state))
                          .build());
                }),
        (cell, body) -> listener.onReplaced(cell, parseReply(body).getChangedKeyCount()));
  }

  /** Passes on the state that each of {@code cells} must get, which is empty for a newer one. */
  private void scanNewStates(Set<CellId> cells, BiConsumer<CellId, CellState> handler) {
    Set<CellId> missingCells = new HashSet<>(plan.getBackupCells());
    backup.scanCells((cell, state) -> {
      if (missingCells.remove(cell)) {
        handler.accept(cell, state);
      }
    });
    if (!missingCells.isEmpty()) {
      throw new RestoreException(
          "the backup has lost %d cells during the restore".formatted(missingCells.size()));
    }
    Sets.difference(cells, plan.getBackupCells())
        .forEach(cell -> handler.accept(cell, CellState.EMPTY));
  }

  private CompletableFuture<Void> unlockCells(Set<CellId> cells) {
    RestoreStep step = buildStep(RestorePhase.RESTORE_UNLOCKED).build();
    return target.sendRequests(
        sender -> cells.forEach(cell -> sender.accept(buildRequest(cell, step).build())),
        (_, _) -> {});
  }

  private RestoreStep.Builder buildStep(RestorePhase phase) {
    return RestoreStep.newBuilder().setNumber(records.getRecord().getNumber()).setPhase(phase);
  }

  static CellRequest.Builder buildRequest(CellId cell, RestoreStep step) {
    return CellRequest.newBuilder()
        .setType(cell.type())
        .setId(cell.id())
        .setCommand(true)
        .setRestoreStep(step);
  }

  static RestoreReply parseReply(ByteString body) {
    try {
      return RestoreReply.parseFrom(body);
    } catch (InvalidProtocolBufferException failure) {
      throw new IllegalStateException("Cannot parse the reply to a restore step", failure);
    }
  }

  /** The steps that cancel the current messages between the locked cells, at both of their ends. */
  private static final class Cancellations {
    private final ListMultimap<CellId, ByteString> outboxKeys = ArrayListMultimap.create();
    private final ListMultimap<CellId, String> messageKeys = ArrayListMultimap.create();

    /** Omits what an earlier run has written, so that a step does not grow with each run. */
    Cancellations(CellLocker locker) {
      for (PendingMessage message : locker.getOutboxEntries()) {
        if (locker.getLockedCells().contains(message.getReceiver())) {
          if (!message.entry().getDelivered()) {
            outboxKeys.put(message.sender(), Outbox.getKey(message.entry()));
          }
          // An earlier run may have marked an entry as delivered without writing its receipt.
          if (!locker.hasReceipt(message)) {
            messageKeys.put(message.getReceiver(), message.getMessageKey());
          }
        }
      }
    }

    /** Returns a step that has only the cancellations of {@code cell}. */
    RestoreStep buildPartialStep(CellId cell) {
      return RestoreStep.newBuilder()
          .addAllCancelledOutboxKeys(outboxKeys.get(cell))
          .addAllCancelledMessageKeys(messageKeys.get(cell))
          .build();
    }
  }
}
