package io.cellfleet.simulator.fault;

import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Selects segments of the longest log, which a recovery must repair or report. */
record SegmentSelector(World world) {
  /** Returns one segment, or a run of them that can include every copy of a batch. */
  List<String> selectKeys() {
    SeededRandom random = world.random();
    List<String> keys = listLongestLog();
    if (keys.isEmpty()) {
      return keys;
    }
    int firstIndex = random.nextInt(keys.size());
    return switch (random.pickChoice(
        Choice.ONE_SEGMENT, Choice.INNER_SEGMENTS, Choice.LAST_SEGMENTS)) {
      case ONE_SEGMENT ->
          List.of(keys.get(keys.size() - (int) random.nextLogUniform(1, keys.size())));
      case INNER_SEGMENTS -> keys.subList(firstIndex, random.nextInt(firstIndex, keys.size()));
      default -> keys.subList(firstIndex, keys.size());
    };
  }

  private List<String> listLongestLog() {
    return world.bucket().getObjects("logs/").entrySet().stream()
        .filter(object ->
            !Frames.decode(object.getKey(), object.getValue().body(), Segment.parser()).getSeal())
        .map(Map.Entry::getKey)
        .collect(
            Collectors.groupingBy(
                key -> key.substring(0, key.lastIndexOf('/')), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }
}
