package io.cellfleet.bench.history;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;

/**
 * Something that was done to the fleet or observed about it: one line of the events file.
 *
 * @param node empty when the event concerns the whole fleet
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Event(
    @JsonProperty(required = true) long timeUs,
    @JsonProperty(required = true) EventType type,
    String node,
    String detail,
    Map<String, Long> counters) {
  public Event {
    node = requireNonNullElse(node, "");
    detail = requireNonNullElse(detail, "");
    counters = requireNonNullElse(counters, Map.of());
  }

  public Event shiftTime(long offsetUs) {
    return new Event(timeUs + offsetUs, type, node, detail, counters);
  }
}
