package io.cellfleet.core.operations.backup;

import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.cell.CellSubsystem;
import io.cellfleet.core.storage.StorageSubsystem;

/** A node's part in backups. */
public final class BackupSubsystem {
  private BackupSubsystem() {}

  public static void register(
      IncarnationContext context, StorageSubsystem storage, CellSubsystem cells) {
    var participant =
        new BackupParticipant(
            context.scope(), storage.bucket, storage.lease, cells.messageGate, storage.deletions);
    context.lifecycle().runAfterJoin(participant::startTimers);
  }
}
