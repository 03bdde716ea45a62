package io.cellfleet.simulator.invariant;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashSet;
import java.util.Set;

/**
 * Objects get frame version 2 in an order that leaves a process of the previous release nothing to
 * misread: the schema first, and a lease before it owns such a record or names such a log. No
 * object returns to version 1, and a split passes the version to both children.
 */
public final class FormatOrder implements FleetInvariant {
  private static final int FRAME_VERSION_OFFSET = 3;

  private final Set<String> format2Keys = new HashSet<>();

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (!(result instanceof StoreResult.Stored)) {
      return;
    }
    if (request instanceof StoreRequest.Create(String key, ByteString body)) {
      // A delayed duplicate can recreate an object that a fault has deleted.
      format2Keys.remove(key);
      checkWrite(key, body);
    } else if (request instanceof StoreRequest.Replace(String key, ByteString body, _)) {
      checkWrite(key, body);
    }
  }

  private void checkWrite(String key, ByteString body) {
    boolean isFormat2 = Frames.hasHeader(body) && body.byteAt(FRAME_VERSION_OFFSET) == 2;
    checkRule(isFormat2 || !format2Keys.contains(key), "an object returned to format 1", key);
    if (isFormat2) {
      format2Keys.add(key);
      checkRule(format2Keys.contains(SchemaStore.KEY), "format 2 precedes the finalization", key);
    }
    if (isFormat2 && OwnershipStore.isRecordKey(key)) {
      OwnershipRecord record = Frames.decode(key, body, OwnershipRecord.parser());
      checkRule(
          record.getOwner().isEmpty() || format2Keys.contains(LeaseStore.getKey(record.getOwner())),
          "a lease of format 1 owns a shard of format 2",
          key);
      checkRule(
          record.getChildrenList().stream().allMatch(child -> child.getFormatVersion() == 2),
          "a shard of format 2 has a child of format 1",
          key);
    } else if (!isFormat2 && LeaseStore.isLeaseKey(key)) {
      checkRule(
          Frames.decode(key, body, Lease.parser()).getLogsList().stream()
              .allMatch(log -> log.getFormatVersion() < 2),
          "a lease of format 1 names a log of format 2",
          key);
    }
  }

  private void checkRule(boolean holds, String violation, String key) {
    if (!holds) {
      throw new InvariantViolation(getClass(), violation, "key=" + key);
    }
  }
}
