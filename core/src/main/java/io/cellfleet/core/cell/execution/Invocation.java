package io.cellfleet.core.cell.execution;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.base.trace.OwnerTimer;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.shard.keys.KeyLookup;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import io.cellfleet.core.storage.state.VersionFloor;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt of a request at the cell's owner, from its arrival to its response.
 *
 * @param dateChecked whether the {@link DateCheck} has completed for this attempt
 * @param keyLookup the result of the {@link KeyCheck} that has read the key files for this attempt
 */
record Invocation(
    CellId cellId,
    ForwardRequest attempt,
    long arrivalNanos,
    OwnerTimer timer,
    CompletableFuture<ForwardResponse> response,
    boolean dateChecked,
    KeyLookup keyLookup) {

  Invocation(
      CellId cellId,
      ForwardRequest attempt,
      long arrivalNanos,
      OwnerTimer timer,
      CompletableFuture<ForwardResponse> response) {
    this(cellId, attempt, arrivalNanos, timer, response, false, KeyLookup.UNDECIDED);
  }

  Invocation withDateChecked() {
    return new Invocation(cellId, attempt, arrivalNanos, timer, response, true, keyLookup);
  }

  Invocation withKeyLookup(KeyLookup lookup) {
    return new Invocation(cellId, attempt, arrivalNanos, timer, response, dateChecked, lookup);
  }

  CellRequest request() {
    return attempt.getRequest();
  }

  /** The attempt runs only under its generation, which determines the {@link VersionFloor}. */
  long getVersionFloor() {
    return VersionFloor.getFloor(attempt.getGeneration());
  }

  int tenantHash() {
    return Tenants.selectHash(request().getTenantHash(), cellId.hash());
  }

  /** Returns whether {@code reply} answered the same method, argument and precondition. */
  boolean isRepeatOf(StoredReply reply) {
    return reply.getFingerprint() == IdempotencyRecords.computeFingerprint(request());
  }

  /** Answers that this attempt has not run and never will. */
  void refuseRequest(CellResponse error) {
    response.complete(
        ForwardResponse.newBuilder().setResponse(error).setStages(timer.finishAttempt()).build());
  }

  /** Returns the response for {@code result}, from the cell at {@code version}. */
  CellResponse buildResponse(String ownerNodeId, ExecutionResult result, long version) {
    return switch (result) {
      case ExecutionResult.Answered answered ->
          CellResponse.newBuilder().setReply(buildReply(ownerNodeId, answered, version)).build();
      case ExecutionResult.Failed(CellError error) ->
          CellResponse.newBuilder().setError(error).build();
    };
  }

  /** Returns the response for {@code result}, which an idempotency record now holds. */
  CellResponse buildRecordedResponse(String ownerNodeId, ExecutionResult result, long version) {
    CellResponse.Builder response = CellResponse.newBuilder();
    switch (result) {
      case ExecutionResult.Answered answered ->
          response.setReply(buildReply(ownerNodeId, answered, version).setRecorded(true));
      case ExecutionResult.Failed(CellError error) ->
          response.setError(error.toBuilder().setRecorded(true));
    }
    return response.build();
  }

  /** Returns the answer that repeats {@code reply}. */
  ForwardResponse.Builder buildReplay(String ownerNodeId, StoredReply reply) {
    CellResponse.Builder replay = CellResponse.newBuilder();
    IdempotencyRecords.findError(reply)
        .ifPresentOrElse(
            error -> replay.setError(error.toBuilder().setRecorded(true).setReplayed(true)),
            () ->
                replay.setReply(
                    buildReply(
                            ownerNodeId, reply.getRejected(), reply.getBody(), reply.getVersion())
                        .setRecorded(true)
                        .setReplayed(true)));
    return ForwardResponse.newBuilder()
        .setResponse(replay)
        .setDeferred(reply.getDeferred())
        .setOriginalAttemptId(reply.getAttemptId());
  }

  private CellReply.Builder buildReply(
      String ownerNodeId, ExecutionResult.Answered result, long version) {
    return buildReply(
        ownerNodeId, !(result instanceof ExecutionResult.Returned), result.body(), version);
  }

  private CellReply.Builder buildReply(
      String ownerNodeId, boolean rejected, ByteString body, long version) {
    return CellReply.newBuilder()
        .setRejected(rejected)
        .setBody(body)
        .setVersion(version)
        .setGeneration(attempt.getGeneration())
        .setOwnerNodeId(ownerNodeId);
  }
}
