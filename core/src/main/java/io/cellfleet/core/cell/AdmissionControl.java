package io.cellfleet.core.cell;

import io.cellfleet.core.activity.ActivityMonitor;
import io.cellfleet.core.async.LoadShedder;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Bounds the work that an owner has accepted, so that overload gets a quick refusal. */
public final class AdmissionControl {
  private static final int MAX_INVOCATIONS = 20_000;

  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;
  private static final Duration BACKLOG_SAMPLE_INTERVAL = Duration.ofMillis(20);

  private final TaskScope scope;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final LoadShedder shedder;
  private final ActivityMonitor activity;
  private final long maxUncheckpointedBytes;
  private int invocationCount;
  private long argumentBytes;
  private long uncheckpointedBytes;
  private long backlogSampleNanos;

  public AdmissionControl(
      TaskScope scope,
      NodeConfig config,
      OwnedShards shards,
      CommitLog commitLog,
      LoadShedder shedder,
      ActivityMonitor activity) {
    this.activity = activity;
    this.scope = scope;
    this.shards = shards;
    this.commitLog = commitLog;
    this.shedder = shedder;
    this.maxUncheckpointedBytes = config.getMaxUncheckpointedBytes();
  }

  public int getInvocationCount() {
    return invocationCount;
  }

  /** Counts {@code invocation} until it is answered, or refuses it and returns false. */
  boolean admitInvocation(Invocation invocation, boolean queueFull) {
    String exhausted = findExhaustedResource(invocation.request(), queueFull);
    if (exhausted != null) {
      CellResponse refusal = CellErrors.buildOverloadResponse(exhausted);
      activity.countResponse(refusal);
      invocation.refuse(refusal);
      return false;
    }
    int bytes = invocation.request().getArgument().size();
    invocationCount++;
    shedder.startRequest(invocation.arrivalNanos());
    argumentBytes += bytes;
    var _ =
        invocation
            .response()
            .thenAccept(answer -> {
              activity.countResponse(answer.getResponse());
              invocationCount--;
              shedder.finishRequest(invocation.arrivalNanos());
              activity.recordRequest(
                  invocation.cellId(),
                  invocation.request().getCommand(),
                  invocation.arrivalNanos());
              argumentBytes -= bytes;
            });
    return true;
  }

  private @Nullable String findExhaustedResource(CellRequest request, boolean queueFull) {

    if (invocationCount >= MAX_INVOCATIONS || shedder.isOverLimit()) {
      return "requests in progress";
    } else if (!request.getCommand()) {
      return null;
    } else if (argumentBytes + request.getArgument().size() > maxUncheckpointedBytes / 2) {
      return "request bytes in progress";
    } else if (queueFull) {
      return "queued commands for this cell";
    } else if (commitLog.getPendingBytes() >= MAX_UNCOMMITTED_BYTES) {
      return "uncommitted bytes";
    }
    return sampleUncheckpointedBytes() >= maxUncheckpointedBytes ? "uncheckpointed bytes" : null;
  }

  private long sampleUncheckpointedBytes() {
    if (scope.hasElapsed(backlogSampleNanos, BACKLOG_SAMPLE_INTERVAL)) {
      backlogSampleNanos = scope.readNanos();
      uncheckpointedBytes =
          Math.max(
              shards.sumOverShards(Shard::getUncheckpointedBytes),
              commitLog.countBytesFrom(shards.getFirstUncheckpointedSequence()));
    }
    return uncheckpointedBytes;
  }
}
