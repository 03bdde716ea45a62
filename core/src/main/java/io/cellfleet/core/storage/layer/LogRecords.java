package io.cellfleet.core.storage.layer;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.LogRecord;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Properties of a record that do not depend on whether it contains its change or references it. */
public final class LogRecords {
  private LogRecords() {}

  /** Returns a record of {@code change} without a sequence and a generation. */
  public static LogRecord wrapChange(CellChange change) {
    return LogRecord.newBuilder().setChange(change).build();
  }

  public static long getHash(LogRecord record) {
    return switch (record.getContentCase()) {
      case REFERENCE -> record.getReference().getBlocks(0).getFirstHash();
      case TRANSFER -> record.getTransfer().getHash();
      case CHANGE, CONTENT_NOT_SET -> record.getChange().getHash();
    };
  }

  public static long getChangeBytes(LogRecord record) {
    return record.hasReference()
        ? LayerStore.countBytes(record.getReference())
        : record.getChange().getSerializedSize();
  }

  public static long sumChangeBytes(List<LogRecord> records) {
    return records.stream().mapToLong(LogRecords::getChangeBytes).sum();
  }

  /** The sort is stable, so each cell's records stay in version order. */
  public static List<LogRecord> sortByHash(Stream<LogRecord> records) {
    return records.sorted(Comparator.comparingLong(LogRecords::getHash)).toList();
  }
}
