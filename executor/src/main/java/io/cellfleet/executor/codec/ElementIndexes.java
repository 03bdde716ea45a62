package io.cellfleet.executor.codec;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The indexes at which one transaction has last decoded or stored list elements that their keys do
 * not identify. Only lists with unknown members are recorded, so an application without another
 * version has no cost.
 *
 * <p>Owned by the transaction's thread.
 */
final class ElementIndexes {
  /**
   * The index of an element in some list, which may not be the one that a write replaces.
   *
   * @param inheritedJson the JSON from which the element was decoded, or that it replaced
   */
  record Position(int index, @Nullable ByteString inheritedJson) {}

  /** Compares keys by identity, and does not retain the records that cell code has discarded. */
  private final Map<Object, Position> positions =
      new MapMaker().concurrencyLevel(1).initialCapacity(2).weakKeys().makeMap();

  static boolean hasRepeatedKey(List<?> elements, Function<Object, Object> keyFunction) {
    Set<Object> keys = new HashSet<>();
    return !elements.stream().map(keyFunction).allMatch(keys::add);
  }

  void setPosition(Object element, int index, @Nullable ByteString inheritedJson) {
    positions.put(element, new Position(index, inheritedJson));
  }

  /** Notes where {@code element} was decoded, unless a write has stored it since. */
  void setInitialPosition(Object element, int index, ByteString json) {
    positions.putIfAbsent(element, new Position(index, json));
  }

  @Nullable Position findPosition(Object element) {
    return positions.get(element);
  }
}
