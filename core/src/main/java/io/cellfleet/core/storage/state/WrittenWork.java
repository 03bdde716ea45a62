package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OutboxEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The messages and tasks that one change writes. Thread-safe. */
public final class WrittenWork {
  private WrittenWork() {}

  /** Returns the messages and calls that {@code change} sends. */
  public static List<OutboxEntry> listSentMessages(CellChange change) {
    return streamOutboxWrites(change)
        .flatMap(write -> write.getValue().stream())
        .map(value -> SystemKeys.parseValue(value, OutboxEntry.parser()))
        .filter(entry -> !entry.getDelivered())
        .toList();
  }

  /**
   * Returns the writes by which {@code change} marks outbox entries as delivered, or deletes them.
   */
  static Map<ByteString, Optional<ByteString>> findFinishedMessages(CellChange change) {
    return streamOutboxWrites(change)
        .filter(write ->
            write.getValue().stream()
                .allMatch(
                    value -> SystemKeys.parseValue(value, OutboxEntry.parser()).getDelivered()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Stream<Map.Entry<ByteString, Optional<ByteString>>> streamOutboxWrites(
      CellChange change) {
    return ApplicationWrites.listWrites(
        SortedRun.selectRange(
            change.getData(), SystemKeys.OUTBOX_PREFIX, SystemKeys.RECEIPT_PREFIX))
        .stream();
  }

  /** Returns the keys of the tasks that {@code change} schedules or attempts. */
  public static List<ByteString> listTaskKeys(CellChange change) {
    return SystemKeys.listWrittenKeys(change, SystemKeys.TASK_PREFIX);
  }
}
