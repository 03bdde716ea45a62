package io.cellfleet.core.shard.activity;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.CellId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Samples, by cell, the requests that this node refuses as an entry node because its version lacks
 * the method or gives it another kind. No owner sees them. Clients choose the names, so the table
 * keeps only the most recent ones, and no metric shows them.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class RefusedMethods {
  private static final int MAX_METHOD_COUNT = 64;
  private static final int MAX_NAME_LENGTH = 256;
  private static final int SLOT_COUNT = 256;

  /** The time of each slot's latest refusal, by method, least recently refused first. */
  private final SequencedMap<String, Map<Integer, Long>> timesByMethod = new LinkedHashMap<>();

  void recordRefusal(CellRequest request, long nowNanos) {
    String name = request.getType() + "." + request.getMethod();
    if (name.length() > MAX_NAME_LENGTH) {
      return;
    }
    Map<Integer, Long> times = timesByMethod.getOrDefault(name, new HashMap<>());
    times.put(
        Math.floorMod(CellId.computeHash(request.getType(), request.getId()), SLOT_COUNT),
        nowNanos);
    timesByMethod.putLast(name, times);
    if (timesByMethod.size() > MAX_METHOD_COUNT) {
      timesByMethod.pollFirstEntry();
    }
  }

  /** Returns a copy of the number of cells with a refusal since {@code startNanos}, by method. */
  Map<String, Integer> countCellsSince(long startNanos) {
    Map<String, Integer> counts =
        Maps.transformValues(
            timesByMethod,
            times ->
                (int) times.values().stream().filter(nanos -> nanos - startNanos >= 0).count());
    return new LinkedHashMap<>(Maps.filterValues(counts, count -> count > 0));
  }
}
