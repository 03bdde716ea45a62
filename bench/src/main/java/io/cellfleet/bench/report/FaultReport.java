package io.cellfleet.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one fault, in the window from 5 s before its start to 25 s after it. A request's
 * entry node is that of its first attempt.
 *
 * @param windowSeconds below 30 if the load covers only a part of the window
 * @param writes all writes, whatever their cell and entry node
 * @param failedCells requests for the failed nodes' cells through healthy entry nodes
 * @param otherCells requests for other nodes' cells through healthy entry nodes
 * @param hotCell requests for the hot cell of a sale, which the other latencies omit
 * @param servedAgain for each sampled cell of the failed nodes, from the fault to the first answer
 * @param healthyEntryErrors attempts at healthy entry nodes that got no 200 or 409, by outcome
 * @param secondsUntilNormal null if write latency did not become normal within the window
 * @param abnormalSeconds the total time with abnormal write latency, recurrences included
 * @param healthyTakeoverCount leases that nodes without a fault lost
 */
public record FaultReport(
    String name,
    List<String> failedNodes,
    double startSeconds,
    double windowSeconds,
    Latency writes,
    Latency failedCells,
    Latency otherCells,
    Latency hotCell,
    Latency servedAgain,
    Map<String, Long> healthyEntryErrors,
    @Nullable Double secondsUntilNormal,
    double abnormalSeconds,
    long healthyTakeoverCount) {}
