package io.cellfleet.core.log;

import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;

/** Accessors for the entries of a lease's {@code written_logs}, which are indexed by log number. */
final class WrittenLogs {
  private WrittenLogs() {}

  static WrittenLog.Builder getBuilder(Lease.Builder writerLease, LogDescriptor log) {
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
