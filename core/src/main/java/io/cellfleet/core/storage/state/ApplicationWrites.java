package io.cellfleet.core.storage.state;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
    return Lists.newArrayList(iterateWrites(run));
  }

  /** Like {@link #listWrites}, but decodes one entry at a time. */
  public static Iterator<Map.Entry<ByteString, Optional<ByteString>>> iterateWrites(
      ByteString run) {
    SortedRun.Cursor cursor = SortedRun.openCursor(run);
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<ByteString, Optional<ByteString>> computeNext() {
        if (!cursor.hasEntry()) {
          return endOfData();
        }
        Map.Entry<ByteString, Optional<ByteString>> write = cursor.getMutation();
        cursor.advance();
        return write;
      }
    };
  }
}
