package io.cellfleet.cli.backup;

import com.google.common.collect.Sets;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.operations.restore.CellSource;
import io.cellfleet.core.operations.restore.RestoreException;
import io.cellfleet.core.operations.restore.RestoreOptions;
import io.cellfleet.core.operations.restore.RestorePlan;
import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.operations.restore.RestoreRun;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.security.SecureRandom;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/**
 * One run of {@code restore} and its output. Until the cluster version is finalized, owners cannot
 * lock cells, so each cell is then replaced by a single write and no message is sent again.
 */
final class CellRestorer implements RestoreRun.Listener {
  /** One line of the output of {@code --json}. */
  record RestoredCell(
      String type, String id, long changedKeyCount, boolean deleted, boolean dryRun) {}

  private final RestoreClient client;
  private final RestoreBuckets buckets;
  private final Output output;
  private final boolean dryRun;
  private final RecordedSchema backupSchema;
  private final long startDateSeconds;
  private final boolean fleetFinalized;
  private final RestorePlan plan;

  /** With {@code --delete-newer}, the matching cells of the fleet before the backup was read. */
  private final Set<CellId> initialCells;

  private long matchingCount;
  private long changedCount;
  private long deletedCount;

  /** Reads the backup, and fails unless the fleet's application can read its selected cells. */
  CellRestorer(
      RestoreClient client,
      RestoreBuckets buckets,
      RestoreOptions options,
      Output output,
      boolean dryRun) {
    this.client = client;
    this.buckets = buckets;
    this.output = output;
    this.dryRun = dryRun;
    this.backupSchema = buckets.readBackupSchema();
    this.startDateSeconds = client.checkSchema(backupSchema);
    this.fleetFinalized = client.isFleetFinalized();
    if (options.deleteNewer() && !fleetFinalized) {
      throw new CommandException("--delete-newer needs a fleet whose upgrade is finalized");
    }
    if (options.deleteNewer()) {
      buckets.checkFleetLease(client.readLeaseVersion());
      buckets.checkFleetOrigin(client.readOriginDateSeconds());
    }
    this.initialCells = options.deleteNewer() ? buckets.listFleetCells(options) : Set.of();
    if (options.deleteNewer()) {
      output.printProgress("The fleet has %d matching cells.".formatted(initialCells.size()));
    }
    this.plan = buckets.readPlan(options, initialCells);
  }

  void restoreCells() {
    if (dryRun) {
      sendWithoutLocks();
      printSummary();
      checkPendingMessages();
    } else if (fleetFinalized) {
      checkPendingMessages();
      restoreWithLocks();
      printSummary();
    } else {
      checkPendingMessages();
      client.awaitEarlierDeadlines(startDateSeconds);
      client.importSchema(backupSchema);
      sendWithoutLocks();
      printSummary();
    }
  }

  private void checkPendingMessages() {
    RestoreException.runChecks(
        plan::checkBoundary, () -> buckets.checkLaterEffects(plan, /* awaitPresent= */ false));
    if (!fleetFinalized) {
      plan.checkNoResends();
    }
  }

  private void restoreWithLocks() {
    var records = new RestoreRecordWriter(client, new SecureRandom());
    CellSource fleet =
        handler -> {
          buckets.checkFleetRecord(records.getRecord());
          buckets.scanFleet(handler);
        };
    try {
      new RestoreRun(
              plan, buckets::scanBackup, fleet, initialCells::contains, client, records, this)
          .restoreCells(startDateSeconds)
          .join();
    } catch (CompletionException failure) {
      if (RestoreRecordStore.isUnfinished(records.getRecord())) {
        output.printProgress(
            "This run has not unlocked its cells. 'cellfleet status' shows how to end the restore.");
      }
      throw failure;
    }
  }

  /** Replaces the application state of each selected cell, or in a dry run compares it. */
  private void sendWithoutLocks() {
    client
        .sendRequests(
            sender -> {
              buckets.scanBackup((cell, state) -> {
                if (plan.isSelected(cell)) {
                  sender.accept(buildRequest(cell, state));
                }
              });
              Sets.difference(initialCells, plan.getBackupCells())
                  .forEach(cell -> sender.accept(buildRequest(cell, CellState.EMPTY)));
            },
            (cell, body) -> onReplaced(cell, ApplicationState.parseDifferenceCount(body)))
        .join();
  }

  private CellRequest buildRequest(CellId cell, CellState state) {
    return CellRequest.newBuilder()
        .setType(cell.type())
        .setId(cell.id())
        .setRestore(true)
        .setCommand(!dryRun)
        .setIdempotencyKey(UUID.randomUUID().toString())
        .setArgument(ApplicationState.extractRun(state))
        .build();
  }

  @Override
  public void checkLaterEffects() {
    buckets.checkLaterEffects(plan, /* awaitPresent= */ true);
  }

  @Override
  public void onLocked(int cellCount) {
    buckets.checkBackupUnchanged();
    client.importSchema(backupSchema);
    output.printProgress("Locked %d cells.".formatted(cellCount));
  }

  @Override
  public void onReplaced(CellId cell, long changedKeyCount) {
    if (changedKeyCount == 0) {
      matchingCount++;
      return;
    }
    boolean deleted = !plan.getBackupCells().contains(cell);
    if (deleted) {
      deletedCount++;
    } else {
      changedCount++;
    }
    output.printResult(
        new RestoredCell(cell.type(), cell.id(), changedKeyCount, deleted, dryRun),
        "%s: %d keys%s"
            .formatted(
                CellSelection.formatCellName(cell),
                changedKeyCount,
                deleted ? " (not in the backup)" : ""));
  }

  @Override
  public void onEnded() {
    output.printProgress("The restore has taken effect. Unlocking the cells.");
  }

  private void printSummary() {
    output.printProgress(
        "%s %d cells%s; %d already match the backup."
            .formatted(
                dryRun ? "Would restore" : "Restored",
                changedCount,
                plan.getOptions().deleteNewer()
                    ? " and %s %d newer ones".formatted(dryRun ? "delete" : "deleted", deletedCount)
                    : "",
                matchingCount));
  }
}
