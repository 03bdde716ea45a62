package io.cellfleet.core.cell;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.state.CellId;
import java.util.concurrent.CompletableFuture;

/** One attempt of a request at the cell's owner, from its arrival to its response. */
record Invocation(
    CellId cellId,
    ForwardRequest attempt,
    long arrivalNanos,
    CompletableFuture<ForwardResponse> response) {
  CellRequest request() {
    return attempt.getRequest();
  }

  /** Answers that this attempt has not run and never will. */
  void refuse(CellResponse error) {
    response.complete(ForwardResponse.newBuilder().setResponse(error).build());
  }
}
