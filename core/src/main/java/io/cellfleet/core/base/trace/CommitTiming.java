package io.cellfleet.core.base.trace;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.WriterTiming;

/**
 * How a log batch was confirmed. One instance serves every record that the confirmation commits.
 *
 * @param lostNanos from the batch's first transmission to the one that was confirmed
 * @param roundTripNanos of the confirmed transmission
 * @param writer the default instance if the writer's release reports nothing
 */
public record CommitTiming(long lostNanos, long roundTripNanos, WriterTiming writer) {
  public static final CommitTiming NONE = new CommitTiming(0, 0, WriterTiming.getDefaultInstance());

  /**
   * Describes the confirmation, now, of a batch that this writer accepted at {@code appendNanos}.
   */
  public static WriterTiming measureWriter(TaskScope scope, String nodeId, long appendNanos) {
    long storeNanos = scope.readNanos() - appendNanos;
    return WriterTiming.newBuilder()
        .setStoreMicros(StageDurations.convertToMicros(storeNanos))
        .setJvmMarks(scope.getJvmMonitor().readMarks(storeNanos))
        .setNodeId(nodeId)
        .build();
  }

  /**
   * Attributes a record's {@code waitNanos} to stages in {@code durations}, starting with the
   * latest stage. A record that waited for an earlier batch overlaps only the end of that batch's
   * timing, so {@code waitNanos} may be shorter than that timing.
   */
  void divideWait(long waitNanos, StageDurations durations) {
    long tripNanos = Math.min(waitNanos, roundTripNanos);
    long storeNanos =
        writer.hasStoreMicros() ? Math.min(tripNanos, 1_000L * writer.getStoreMicros()) : tripNanos;
    long changeNanos = Math.min(waitNanos - tripNanos, lostNanos);
    durations.addNanos(Stage.STORE, storeNanos);
    durations.addNanos(Stage.LOG_HOP, tripNanos - storeNanos);
    durations.addNanos(Stage.WRITER_CHANGE, changeNanos);
    durations.addNanos(Stage.QUEUE, waitNanos - tripNanos - changeNanos);
  }
}
