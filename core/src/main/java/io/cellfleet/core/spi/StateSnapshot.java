package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cell's key-value state, in unsigned byte order of the keys. Immutable and thread-safe. */
public interface StateSnapshot {
  /** Returns the value of {@code key}, or null if it is absent. */
  @Nullable ByteString get(ByteString key);

  /** Iterates lazily in ascending order, starting at the first key not below {@code fromKey}. */
  Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey);

  /** Iterates lazily in descending order, starting at the last key below {@code toKey}. */
  Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey);
}
