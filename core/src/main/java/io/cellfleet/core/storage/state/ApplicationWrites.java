package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The writes of a change to the keys of the cell's code. Thread-safe. */
public final class ApplicationWrites {
  private ApplicationWrites() {}

  /** Returns the sorted run of {@code change} without the keys of the runtime. */
  public static ByteString extractRun(CellChange change) {
    return SortedRun.selectRange(
        change.getData(), SystemKeys.FIRST_APPLICATION_KEY, ByteString.EMPTY);
  }

  /**
   * Returns the keys of {@code run} in order, each with its value, or with none if it is deleted.
   */
  public static List<Map.Entry<ByteString, Optional<ByteString>>> listWrites(ByteString run) {
    List<Map.Entry<ByteString, Optional<ByteString>>> writes = new ArrayList<>();
    for (SortedRun.Cursor cursor = SortedRun.openCursor(run); cursor.hasEntry(); cursor.advance()) {
      writes.add(cursor.getMutation());
    }
    return writes;
  }
}
