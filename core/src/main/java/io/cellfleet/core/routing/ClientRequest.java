package io.cellfleet.core.routing;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.state.CellId;

/** A request with what routing derives from it, so that an I/O thread can do that work. */
public record ClientRequest(CellRequest request, long cellHash, boolean hasIdempotencyKey) {
  public static ClientRequest of(CellRequest request) {
    return new ClientRequest(
        request,
        CellId.computeHash(request.getType(), request.getId()),
        !request.getIdempotencyKey().isEmpty());
  }
}
