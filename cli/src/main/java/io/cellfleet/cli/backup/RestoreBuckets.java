package io.cellfleet.cli.backup;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.inspection.PastCells;
import io.cellfleet.cli.inspection.SelectionMatches;
import io.cellfleet.core.operations.restore.LaterEffects;
import io.cellfleet.core.operations.restore.RestoreOptions;
import io.cellfleet.core.operations.restore.RestorePlan;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.storage.lease.LeaseVersion;
import io.cellfleet.core.storage.schema.SchemaImport;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * What {@code restore} reads directly from the backup and, with {@code --delete-newer}, from the
 * fleet's bucket.
 *
 * @param pastCells with {@code --at}, replaces the cells of {@code backup}
 */
record RestoreBuckets(
    CellSelection selection,
    BucketOptions backup,
    Optional<PastCells> pastCells,
    Optional<BucketOptions> fleet)
    implements AutoCloseable {
  @Override
  public void close() {
    pastCells.ifPresent(PastCells::close);
  }

  /**
   * With {@code --at}, fails if messages or tasks since then have had effects outside the
   * selection. Each call checks the changes that no earlier call has.
   */
  void checkLaterEffects(RestorePlan plan, boolean awaitPresent) {
    if (pastCells.isPresent() && !plan.getOptions().allowExternalEffects()) {
      var effects = new LaterEffects(plan);
      pastCells.get().scanLaterChanges(awaitPresent, effects::addChange);
      effects.checkEffects();
    }
  }

  /** Omits the members of cell types that are not restored, which the fleet need not have. */
  RecordedSchema readBackupSchema() {
    try (BucketConnection connection = backup.openConnection()) {
      var _ = backup.verifyCopy(connection);
      return SchemaImport.selectCellTypes(
          connection.findSchema().orElse(RecordedSchema.getDefaultInstance()),
          selection.createTypeFilter());
    }
  }

  /**
   * Fails if an incremental backup has begun to replace the copy since its first read. Once the
   * restore has its record, no backup of this fleet begins to.
   */
  void checkBackupUnchanged() {
    try (BucketConnection connection = backup.openConnection()) {
      var _ = backup.verifyCopy(connection);
    }
  }

  /** Only a scan of all cells finds the messages that unselected ones have sent. */
  RestorePlan readPlan(RestoreOptions options, Set<CellId> fleetCells) {
    SelectionMatches matches = selection.createMatches();
    var plan =
        new RestorePlan(
            options,
            handler ->
                scanBackup(
                    !options.allowExternalEffects(),
                    handler.andThen((cell, _) -> matches.addCell(cell))));
    if (options.deleteNewer() && !matches.isComplete()) {
      fleetCells.forEach(matches::addCell);
      matches.checkComplete("the fleet, like %s,".formatted(options.backupName()));
    } else {
      matches.checkComplete(options.backupName());
    }
    return plan;
  }

  /** Passes on at least the selected cells. */
  void scanBackup(BiConsumer<CellId, CellState> handler) {
    scanBackup(/* allCells= */ false, handler);
  }

  private void scanBackup(boolean allCells, BiConsumer<CellId, CellState> handler) {
    if (pastCells.isPresent()) {
      pastCells.get().scanCells(handler);
      return;
    }
    selection.scanRanges(
        backup,
        allCells,
        (_, owner, cells) -> {
          if (owner.isPresent()) {
            throw new CommandException(
                "nodes have run on --from, so its cells need not be consistent with each other;"
                    + " restore from a backup of it, or pass --at");
          }
          cells.forEach(handler);
          return true;
        });
  }

  /** Passes on at least the selected cells. */
  void scanFleet(BiConsumer<CellId, CellState> handler) {
    selection.scanRanges(
        fleet.orElseThrow(),
        /* allCells= */ false,
        (_, _, cells) -> {
          cells.forEach(handler);
          return true;
        });
  }

  /** Returns the cells in the fleet's bucket that match the filter of {@code options}. */
  Set<CellId> listFleetCells(RestoreOptions options) {
    Set<CellId> cells = new LinkedHashSet<>();
    scanFleet((cell, _) -> {
      if (options.filter().test(cell)) {
        cells.add(cell);
      }
    });
    return cells;
  }

  /** Identifies the fleet's bucket before the run has written a record. */
  void checkFleetLease(LeaseVersion expectedVersion) {
    try (BucketConnection connection = fleet.orElseThrow().openConnection()) {
      if (!connection.hasLeaseVersion(expectedVersion)) {
        throw new CommandException(
            "--bucket is not the bucket of the --admin node: it lacks that node's current lease");
      }
    }
  }

  /** A recent plain copy has the current lease too. An {@code expectedDateSeconds} of 0 passes. */
  void checkFleetOrigin(long expectedDateSeconds) {
    try (BucketConnection connection = fleet.orElseThrow().openConnection()) {
      long dateSeconds =
          connection
              .callBucket((scope, bucket) -> new OriginStore(scope, bucket).readOrigin())
              .getDateSeconds();
      if (expectedDateSeconds != 0 && dateSeconds != expectedDateSeconds) {
        throw new CommandException(
            "--bucket is not the bucket of the --admin node, but a copy: its object 'origin' has date=%d, expected %d"
                .formatted(dateSeconds, expectedDateSeconds));
      }
    }
  }

  /** Fails unless the fleet's bucket has the record that this run has written through its node. */
  void checkFleetRecord(RestoreRecord expectedRecord) {
    try (BucketConnection connection = fleet.orElseThrow().openConnection()) {
      if (!connection.readRestoreRecord().equals(expectedRecord)) {
        throw new CommandException(
            "--bucket is not the bucket of the --admin node, or another run has taken over");
      }
    }
  }
}
