package io.cellfleet.core.base.trace;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.RequestStages;

/**
 * Times one attempt at the cell's owner.
 *
 * <p>Invariant: from its arrival to its response, the attempt is in exactly one stage.
 */
public final class OwnerTimer {
  private final TaskScope scope;
  private final long arrivalNanos;
  private final StageDurations durations = new StageDurations();
  private Stage stage = Stage.QUEUE;
  private long stageStartNanos;

  /** {@code arrivalNanos} is when the attempt was read from its socket. */
  public OwnerTimer(TaskScope scope, long arrivalNanos) {
    this.scope = scope;
    this.arrivalNanos = arrivalNanos;
    this.stageStartNanos = arrivalNanos;
  }

  public void startStage(Stage next) {
    startStage(next, scope.readNanos());
  }

  public void startStage(Stage next, long nowNanos) {
    durations.addNanos(stage, nowNanos - stageStartNanos);
    stage = next;
    stageStartNanos = nowNanos;
  }

  /** Ends an attempt that has no record. */
  public RequestStages finishAttempt() {
    startStage(stage);
    return encodeStages(stageStartNanos).build();
  }

  /** Ends an attempt whose record was appended at the start of the current stage. */
  public RequestStages finishWrite(CommitTiming commit) {
    long nowNanos = scope.readNanos();
    commit.divideWait(nowNanos - stageStartNanos, durations);
    return encodeStages(nowNanos)
        .setWriterMarks(commit.writer().getJvmMarks())
        .setWriterNodeId(commit.writer().getNodeId())
        .build();
  }

  private RequestStages.Builder encodeStages(long nowNanos) {
    return durations
        .encodeStages()
        .setOwnerMarks(scope.getJvmMonitor().readMarks(nowNanos - arrivalNanos));
  }
}
