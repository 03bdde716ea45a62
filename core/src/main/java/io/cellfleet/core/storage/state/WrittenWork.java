package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OutboxEntry;
import java.util.List;

/** The messages and tasks that one change writes. Thread-safe. */
public final class WrittenWork {
  private WrittenWork() {}

  /** Returns the messages and calls that {@code change} sends. */
  public static List<OutboxEntry> listSentMessages(CellChange change) {
    ByteString outbox =
        SortedRun.selectRange(
            change.getData(), SystemKeys.OUTBOX_PREFIX, SystemKeys.RECEIPT_PREFIX);
    return ApplicationWrites.listWrites(outbox).stream()
        .flatMap(write -> write.getValue().stream())
        .map(value -> SystemKeys.parseValue(value, OutboxEntry.parser()))
        .filter(entry -> !entry.getDelivered())
        .toList();
  }

  /** Returns the keys of the tasks that {@code change} schedules or attempts. */
  public static List<ByteString> listTaskKeys(CellChange change) {
    return SystemKeys.listWrittenKeys(change, SystemKeys.TASK_PREFIX);
  }
}
