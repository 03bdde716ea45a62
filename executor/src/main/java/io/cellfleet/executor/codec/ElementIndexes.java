package io.cellfleet.executor.codec;

import com.google.common.collect.MapMaker;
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
  /** Compares keys by identity, and does not retain the records that cell code has discarded. */
  private final Map<Object, Integer> indexes =
      new MapMaker().concurrencyLevel(1).initialCapacity(2).weakKeys().makeMap();

  void addIfKeysRepeat(List<?> elements, Function<Object, Object> keyFunction) {
    Set<Object> keys = new HashSet<>();
    if (!elements.stream().map(keyFunction).allMatch(keys::add)) {
      for (int index = 0; index < elements.size(); index++) {
        indexes.put(elements.get(index), index);
      }
    }
  }

  @Nullable Integer findIndex(Object element) {
    return indexes.get(element);
  }
}
