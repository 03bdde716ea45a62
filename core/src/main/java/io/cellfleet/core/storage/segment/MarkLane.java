package io.cellfleet.core.storage.segment;

import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.FormatVersion;
import java.util.List;

/** One of the two prefixes under which a log overwrites marks. */
public enum MarkLane {
  MARKS,

  /** A mark here can replace the segment in a commit, so a sealer must also replace these marks. */
  RING;

  public static boolean hasRing(LogDescriptor log) {
    return log.getFormatVersion() >= FormatVersion.FORMAT_2;
  }

  public List<String> listKeys(LogDescriptor log, long firstIndex, long endIndex) {
    return LogKeys.listMarkKeys(log, firstIndex, endIndex).stream().map(this::convertKey).toList();
  }

  List<String> listKeys(WrittenLog written) {
    return this == RING
        ? listKeys(written.getLog(), written.getFirstRingMark(), written.getEndRingMark())
        : listKeys(written.getLog(), written.getFirstMark(), written.getEndMark());
  }

  String convertKey(String markKey) {
    return this == RING ? markKey.replaceFirst("^marks/", "ring/") : markKey;
  }

  public void setFirstIndex(WrittenLog.Builder written, long index) {
    var _ = this == RING ? written.setFirstRingMark(index) : written.setFirstMark(index);
  }

  public void setEndIndex(WrittenLog.Builder written, long index) {
    var _ = this == RING ? written.setEndRingMark(index) : written.setEndMark(index);
  }
}
