package io.cellfleet.core.storage.segment;

import io.cellfleet.core.proto.LogDescriptor;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/** The keys of log segments and of the objects that hold an incarnation's records. */
public final class LogKeys {
  private static final int SLOT_DIGITS = 12;

  private LogKeys() {}

  /** Returns the prefix of an incarnation's roll-ups, large records and recovery results. */
  public static String getRecordPrefix(String incarnation) {
    return "records/" + incarnation + "/";
  }

  public static String getLogPrefix(LogDescriptor log) {
    return "logs/" + log.getWriter() + "-" + log.getNumber() + "/";
  }

  public static String getSlotKey(LogDescriptor log, long slot) {
    return getLogPrefix(log) + HexFormat.of().toHexDigits(slot, SLOT_DIGITS);
  }

  /** Returns the prefix of the marks of all logs that {@code incarnation} writes. */
  public static String getMarkPrefix(String incarnation) {
    return "marks/" + incarnation + "-";
  }

  static String getMarkPrefix(LogDescriptor log) {
    return getMarkPrefix(log.getWriter()) + log.getNumber() + "/";
  }

  /** Returns whether {@code key} is that of a segment or a mark of {@code log}. */
  public static boolean containsKey(LogDescriptor log, String key) {
    return key.startsWith(getLogPrefix(log)) || key.startsWith(getMarkPrefix(log));
  }

  public static List<String> listMarkKeys(LogDescriptor log, long firstIndex, long endIndex) {
    return LongStream.range(firstIndex, endIndex)
        .mapToObj(index -> getMarkPrefix(log) + HexFormat.of().toHexDigits(index, SLOT_DIGITS))
        .toList();
  }

  static long parseSlot(String key) {
    return HexFormat.fromHexDigitsToLong(key, key.length() - SLOT_DIGITS, key.length());
  }
}
