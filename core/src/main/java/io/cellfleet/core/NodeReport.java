package io.cellfleet.core;

import io.cellfleet.core.shard.activity.MethodTotals;
import java.util.List;
import java.util.Map;

/**
 * A snapshot of one node, for the admin API and metrics.
 *
 * @param state {@code starting}, {@code ready}, {@code lease_lapsed}, {@code isolated}, {@code
 *     wrong_date}, {@code draining}, {@code drained} or {@code stopped}
 * @param incarnation empty while the node has none
 * @param ownedShards shard names: {@code s} and then the bits of the hash prefix, such as {@code
 *     s0110}
 * @param gauges current values by snake_case name
 * @param counters totals since the process started, by snake_case name
 */
public record NodeReport(
    String nodeId,
    String state,
    String appVersion,
    String incarnation,
    List<String> ownedShards,
    long residentCellCount,
    long residentBytes,
    long memoryLimitBytes,
    Map<String, Long> gauges,
    Map<String, Long> counters,
    List<MethodTotals> methods) {}
