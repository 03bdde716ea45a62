package io.cellfleet.executor;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** An immutable cell state. */
record MemoryState(NavigableMap<ByteString, ByteString> entries) implements StateSnapshot {
  static final MemoryState EMPTY =
      new MemoryState(new TreeMap<>(ByteString.unsignedLexicographicalComparator()));

  MemoryState applyMutations(Map<ByteString, Optional<ByteString>> mutations) {
    NavigableMap<ByteString, ByteString> copy = new TreeMap<>(entries);
    mutations.forEach((key, value) -> copy.compute(key, (_, _) -> value.orElse(null)));
    return new MemoryState(copy);
  }

  @Override
  public ByteString get(ByteString key) {
    return entries.get(key);
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    return entries.tailMap(fromKey).entrySet().iterator();
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    return entries.headMap(toKey, false).descendingMap().entrySet().iterator();
  }
}
