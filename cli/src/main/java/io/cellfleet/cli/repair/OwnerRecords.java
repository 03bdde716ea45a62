package io.cellfleet.cli.repair;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import io.cellfleet.core.proto.LogRecord;
import java.util.List;

/**
 * What remains of an incarnation's records, with each cell's in version order.
 *
 * @param salvaged whether a lost object prevents their normal recovery
 * @param lostHashes the hashes that the lost records may have had
 * @param lostSequence the highest sequence that a lost record may have had
 */
record OwnerRecords(
    List<LogRecord> records, boolean salvaged, RangeSet<Long> lostHashes, long lostSequence) {
  static OwnerRecords ofIntact(List<LogRecord> records) {
    return new OwnerRecords(records, /* salvaged= */ false, ImmutableRangeSet.of(), 0);
  }
}
