package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.Node;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the requests of a restore to their cells, except the replacements of a run that has ended.
 * An abort leaves the lock in each cell until its next request, so the cell cannot refuse those.
 *
 * <p>Invariant: the deadline of a replacement is fixed before a read finds its run unfinished. So
 * none is admitted later than {@link RequestDeadline#STORE_DATE_TIMEOUT} after an abort.
 */
final class ReplacementGate {
  private static final CellResponse RUN_ENDED =
      CellErrors.buildResponse(
          ErrorKind.INVALID_ARGUMENT,
          "restore_superseded",
          "The restore was aborted or has ended, or another run has taken it over");

  private ReplacementGate() {}

  static CompletableFuture<List<CellResponse>> sendRequests(
      Node node, List<CellRequest> requests, long maxDeadlineSeconds) {
    if (requests.stream().noneMatch(ReplacementGate::isReplacement)) {
      return Futures.mapAll(requests, request -> sendRequest(node, request, maxDeadlineSeconds));
    }
    long deadlineSeconds =
        Math.min(
            maxDeadlineSeconds,
            node.getDateSeconds() + RequestDeadline.STORE_DATE_TIMEOUT.toSeconds());
    return CorruptObjectException.recoverWith(
        node.getRestoreRecords()
            .readRecord()
            .thenCompose(record ->
                Futures.mapAll(
                    requests,
                    request ->
                        isReplacement(request) && !isOfCurrentRun(request, record)
                            ? completedFuture(RUN_ENDED)
                            : sendRequest(node, request, deadlineSeconds))),
        corruption ->
            completedFuture(
                Collections.nCopies(
                    requests.size(), CellErrors.buildCorruptionResponse(corruption))));
  }

  private static boolean isReplacement(CellRequest request) {
    return request.getRestoreStep().getPhase() == RestorePhase.RESTORE_REPLACED;
  }

  private static boolean isOfCurrentRun(CellRequest request, RestoreRecord record) {
    return RestoreRecordStore.isUnfinished(record)
        && record.getNumber() == request.getRestoreStep().getNumber();
  }

  private static CompletableFuture<CellResponse> sendRequest(
      Node node, CellRequest request, long deadlineSeconds) {
    return node.handleClientRequest(
            ClientRequest.of(request).withMaxDeadline(deadlineSeconds), /* waitedNanos= */ 0)
        .thenApply(response -> response.outcome());
  }
}
