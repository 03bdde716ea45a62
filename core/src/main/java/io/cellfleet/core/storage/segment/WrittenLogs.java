package io.cellfleet.core.storage.segment;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseStore;

/** Accessors for the entries of a lease's {@code written_logs}, which are indexed by log number. */
public final class WrittenLogs {
  private WrittenLogs() {}

  public static WrittenLog.Builder getBuilder(Lease.Builder writerLease, LogDescriptor log) {
    return writerLease.getWrittenLogsBuilder(log.getNumber());
  }

  /**
   * A writer publishes a log before any lease names it, so a lease without {@code log} is damaged.
   */
  static WrittenLog get(Lease writerLease, LogDescriptor log) {
    if (log.getNumber() >= writerLease.getWrittenLogsCount()) {
      throw new CorruptObjectException(
          LeaseStore.getKey(log.getWriter()),
          "is an earlier version, which lacks log number=" + log.getNumber());
    }
    return writerLease.getWrittenLogs(log.getNumber());
  }
}
