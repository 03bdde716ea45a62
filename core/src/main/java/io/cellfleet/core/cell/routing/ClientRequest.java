package io.cellfleet.core.cell.routing;

import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.CellId;

/**
 * A request with what routing derives from it, so that an I/O thread can do that work.
 *
 * @param maxDeadlineDateSeconds a store date after which no owner runs the request, however long it
 *     took to reach this node. It can only shorten the deadline that the node sets.
 */
public record ClientRequest(
    CellRequest request, long cellHash, boolean hasIdempotencyKey, long maxDeadlineDateSeconds) {
  public static ClientRequest of(CellRequest request) {
    return new ClientRequest(
        request,
        CellId.computeHash(request.getType(), request.getId()),
        !request.getIdempotencyKey().isEmpty(),
        Long.MAX_VALUE);
  }

  public int tenantHash() {
    return Tenants.selectHash(request.getTenantHash(), cellHash);
  }

  public ClientRequest withMaxDeadline(long dateSeconds) {
    return new ClientRequest(request, cellHash, hasIdempotencyKey, dateSeconds);
  }
}
