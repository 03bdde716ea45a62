package io.cellfleet.core.shard.activity;

/** The responses that one process has given for one method as the cells' owner. */
public record MethodTotals(
    String type,
    String method,
    long successCount,
    long rejectionCount,
    long failureCount,
    long durationNanos) {}
