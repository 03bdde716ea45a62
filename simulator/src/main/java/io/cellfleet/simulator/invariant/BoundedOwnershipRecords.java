package io.cellfleet.simulator.invariant;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;

/** Any node may have to read an ownership record whole, so its inline changes have a limit. */
public final class BoundedOwnershipRecords implements FleetInvariant {
  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (request instanceof StoreRequest.Replace write && OwnershipStore.isRecordKey(write.key())) {
      long inlineBytes =
          Frames.decode(write.key(), write.body(), OwnershipRecord.parser())
              .getInlineChangesList()
              .stream()
              .mapToLong(CellChange::getSerializedSize)
              .sum();
      long limitBytes = process.getConfig().tuning().getMaxInlineBytes();
      if (inlineBytes > limitBytes) {
        throw new InvariantViolation(
            getClass(),
            "an ownership record is too large",
            "process=%s key=%s inlineBytes=%d, expected at most %d"
                .formatted(process, write.key(), inlineBytes, limitBytes));
      }
    }
  }
}
