package io.cellfleet.core.storage.reader;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.layer.ShardContent;
import java.util.List;
import java.util.stream.Stream;

/**
 * A shard's layers, and the records that follow them. Large changes remain references, so that a
 * reader loads only those of the range that it reads.
 */
public record StoredContent(List<Layer> layers, List<LogRecord> laterRecords) {
  /** Splits {@code hashes} into ranges of about {@code rangeBytes}, large changes included. */
  public List<Range<Long>> splitRange(Range<Long> hashes, long rangeBytes) {
    return new ShardContent(listObjects(), List.of()).splitRange(hashes, rangeBytes);
  }

  /** Returns the bytes that a read of {@code hashes} fetches. */
  public long countBytes(Range<Long> hashes) {
    return LayerStore.countBytes(listObjects(), hashes);
  }

  /** Returns the layers and the large changes. */
  List<Layer> listObjects() {
    return Stream.concat(
            layers.stream(),
            laterRecords.stream().filter(LogRecord::hasReference).map(LogRecord::getReference))
        .toList();
  }

  List<LogRecord> listLaterRecords(Range<Long> hashes) {
    return laterRecords.stream()
        .filter(record -> hashes.contains(LogRecords.getHash(record)))
        .toList();
  }
}
