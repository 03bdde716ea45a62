package io.cellfleet.simulator.messaging;

import java.util.Map;

/**
 * All that cell code can see of a cell. It omits alarms whose handlers reject, since no execution
 * marks the commit that consumes one.
 */
record CellContent(long balance, Map<String, String> markers, Map<String, PendingAlarm> alarms) {
  static final CellContent EMPTY = new CellContent(0, Map.of(), Map.of());

  record PendingAlarm(int scriptId, long dateSeconds) {}
}
