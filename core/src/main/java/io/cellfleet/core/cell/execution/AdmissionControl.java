package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.tenant.TenantUsage;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.memory.BacklogBudget;
import io.cellfleet.core.shard.memory.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory and the log backlog of the work that an owner has accepted. The tenant that
 * uses the most of a resource is refused first.
 */
public final class AdmissionControl {
  private static final int MAX_INVOCATIONS = 20_000;

  private final BacklogBudget backlog;

  private final TaskScope scope;
  private final MemoryBudget memory;
  private final ActivityMonitor activity;
  private final long maxArgumentBytes;
  private final TenantUsage invocations = new TenantUsage();
  private final TenantUsage argumentBytes = new TenantUsage();

  public AdmissionControl(
      TaskScope scope,
      NodeConfig config,
      BacklogBudget backlog,
      MemoryBudget memory,
      ActivityMonitor activity) {
    this.scope = scope;
    this.memory = memory;
    this.activity = activity;
    this.backlog = backlog;

    this.maxArgumentBytes = config.getMaxUncheckpointedBytes() / 2;
  }

  public int getInvocationCount() {
    return (int) invocations.getTotalAmount();
  }

  /** Counts {@code invocation} until it is answered, or refuses it and returns false. */
  boolean admitInvocation(Invocation invocation, boolean queueFull) {
    int tenantHash = invocation.tenantHash();
    String exhausted = findExhaustedResource(invocation.request(), tenantHash, queueFull);
    if (exhausted != null) {
      CellResponse refusal = CellErrors.buildOverloadResponse(exhausted);
      activity.countResponse(refusal);
      activity.recordResponse(
          invocation.request(),
          invocation.attempt().getCellHash(),
          refusal,
          invocation.arrivalNanos());
      invocation.refuseRequest(refusal);
      return false;
    }
    long bytes = countArgumentBytes(invocation.request());
    invocations.addAmount(tenantHash, 1);
    argumentBytes.addAmount(tenantHash, bytes);
    scope.spawn(
        invocation
            .response()
            .thenAccept(answer -> {
              invocations.addAmount(tenantHash, -1);
              argumentBytes.addAmount(tenantHash, -bytes);
              activity.countResponse(answer.getResponse());
              activity.recordRequest(
                  invocation.cellId(),
                  invocation.request().getCommand(),
                  invocation.arrivalNanos(),
                  RequestDeadline.ROUTING_TIMEOUT);
              activity.recordResponse(
                  invocation.request(),
                  invocation.attempt().getCellHash(),
                  answer.getResponse(),
                  invocation.arrivalNanos());
            }));
    return true;
  }

  /**
   * Runs {@code append}, which logs or drops the change of {@code invocation}, with {@code
   * changeBytes} of the backlog reserved. Refuses the invocation if they do not fit.
   */
  CompletableFuture<Void> admitChange(
      Invocation invocation, int changeBytes, Supplier<CompletableFuture<Void>> append) {
    String exhausted = backlog.findExhaustedResource(invocation.tenantHash(), changeBytes);
    if (exhausted != null) {
      invocation.refuseRequest(CellErrors.buildOverloadResponse(exhausted));
      return CompletableFuture.completedFuture(null);
    }
    return backlog.runWithReservation(
        invocation.tenantHash(), changeBytes, () -> memory.runAfterEviction(changeBytes, append));
  }

  void retainVersion(long sequence, long copiedBytes) {
    backlog.retainVersion(sequence, copiedBytes);
  }

  /**
   * Returns the size that {@code request} adds to {@code argumentBytes}. It is capped because the
   * argument of a restore is a whole cell, which alone may exceed {@code maxArgumentBytes}.
   */
  private long countArgumentBytes(CellRequest request) {
    return Math.min(request.getArgument().size(), maxArgumentBytes / 4);
  }

  private @Nullable String findExhaustedResource(
      CellRequest request, int tenantHash, boolean queueFull) {
    long freeCount = MAX_INVOCATIONS - invocations.getTotalAmount();
    long freeBytes = maxArgumentBytes - argumentBytes.getTotalAmount();
    if (freeCount <= 0) {
      return "requests in progress";
    } else if (TenantUsage.exceedsFairShare(invocations.estimateAmount(tenantHash), freeCount)) {
      return "requests in progress for one tenant";
    } else if (!request.getCommand()) {
      return null;
    } else if (countArgumentBytes(request) > freeBytes) {
      return "request bytes in progress";
    } else if (TenantUsage.exceedsFairShare(argumentBytes.estimateAmount(tenantHash), freeBytes)) {
      return "request bytes in progress for one tenant";
    } else if (memory.isExhausted()) {
      return "memory for cells in use";
    } else if (queueFull) {
      return "queued commands for this cell";
    }
    return backlog.findExhaustedResource(tenantHash, 0);
  }
}
