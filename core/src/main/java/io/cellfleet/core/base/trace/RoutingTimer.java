package io.cellfleet.core.base.trace;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.RequestStages;
import java.util.function.Supplier;

/** Times one request in the entry node's router, across its attempts. */
public final class RoutingTimer {
  private final TaskScope scope;
  private final long arrivalNanos;
  private long attemptStartNanos;

  /** The stage of all time before the last attempt. */
  private Stage waitStage = Stage.FORWARD;

  public RoutingTimer(TaskScope scope, long arrivalNanos) {
    this.scope = scope;
    this.arrivalNanos = arrivalNanos;
    this.attemptStartNanos = arrivalNanos;
  }

  public void recordAttemptStart() {
    if (waitStage != Stage.FORWARD) {
      attemptStartNanos = scope.readNanos();
    }
  }

  /** A redirect that follows a failure is a part of the recovery. */
  public void recordRedirect() {
    if (waitStage != Stage.RECOVERY) {
      waitStage = Stage.HANDOFF;
    }
  }

  /** Notes that an owner has answered that the command's reply is deferred. */
  public void recordPendingReply() {
    waitStage = Stage.DEFERRED_REPLY;
  }

  /** Notes that the owner is unreachable, or that an attempt has ended without an answer. */
  public void recordFailure() {
    waitStage = Stage.RECOVERY;
  }

  /**
   * Ends a request whose last attempt spent {@code ownerStages} at the owner. Any thread may
   * compute its stages.
   */
  public Supplier<RequestStages> finishAnswered(RequestStages ownerStages) {
    long totalNanos = scope.readNanos() - arrivalNanos;
    long waitNanos = attemptStartNanos - arrivalNanos;
    Stage stage = waitStage;
    return () -> combineStages(ownerStages, totalNanos, stage, waitNanos);
  }

  private static RequestStages combineStages(
      RequestStages ownerStages, long totalNanos, Stage waitStage, long waitNanos) {
    StageDurations durations = StageDurations.decodeStages(ownerStages);
    // The answer to an earlier attempt includes a part of the wait.
    durations.addNanos(waitStage, Math.min(waitNanos, totalNanos - 1_000 * durations.sumMicros()));
    durations.addRemainder(Stage.FORWARD, totalNanos);
    return durations
        .encodeStages()
        .setOwnerMarks(ownerStages.getOwnerMarks())
        .setWriterMarks(ownerStages.getWriterMarks())
        .setWriterNodeId(ownerStages.getWriterNodeId())
        .build();
  }

  /** Returns the stages of a request that no owner has answered. */
  public RequestStages finishUnanswered() {
    var durations = new StageDurations();
    durations.addNanos(waitStage, scope.readNanos() - arrivalNanos);
    return durations.encodeStages().build();
  }
}
