package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.Node;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.executor.Application;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Supplier;

/**
 * Answers a request for which this node's application has no such command or query.
 *
 * <p>Another attempt with the same idempotency key may reach an application version that has the
 * command. So the refusal of a keyed command goes to the cell's owner, which replays that attempt's
 * outcome or else records the refusal.
 */
final class MethodRefusals {
  private final Node node;
  private final Application application;
  private final CellCalls calls;

  MethodRefusals(Node node, Application application, CellCalls calls) {
    this.node = node;
    this.application = application;
    this.calls = calls;
  }

  /**
   * Returns a supplier of the problem for a method that clients cannot call. Call that on the event
   * loop.
   */
  Supplier<Problem> describeUnknownMethod(String type, String method, boolean isHandler) {
    return () -> {
      String detail = application.describeUnknownMethod(type, method);
      // A node without a live lease does not know its peers.
      return !isHandler && (!node.hasLiveLease() || node.hasMixedAppVersions())
          ? new Problem(
              HttpResponseStatus.SERVICE_UNAVAILABLE,
              "method_unavailable",
              detail + ". Other nodes may run another version")
          : new Problem(HttpResponseStatus.NOT_FOUND, "unknown_method", detail);
    };
  }

  /** Answers without the cell's owner. */
  Route.Endpoint refuseRequest(CellRequest.Builder cellRequest, Supplier<Problem> problem) {
    return _ -> {
      node.recordRefusedMethod(cellRequest.build());
      return completedFuture(problem.get().toResponse());
    };
  }

  /**
   * Answers through the owner, if the refusal is final and no owner would run the command instead.
   * An owner of 0.3.0 ignores the refusal, so it would run a handler or a query that the
   * application has.
   */
  Route.Handler refuseKeyedCommand(
      CellRequest.Builder cellRequest,
      long deadlineDateSeconds,
      Supplier<Problem> problemSupplier) {
    return body ->
        new Call(
            /* needsAdmission= */ true,
            waitedNanos -> {
              node.recordRefusedMethod(cellRequest.build());
              Problem problem = problemSupplier.get();
              if (problem.isRetryable()
                  || (!node.isFinalized()
                      && application
                          .findMethod(cellRequest.getType(), cellRequest.getMethod())
                          .isPresent())) {
                return completedFuture(new Call.Result(0, problem::toResponse));
              }
              cellRequest
                  .getRefusalBuilder()
                  .setKind(
                      problem.status().equals(HttpResponseStatus.NOT_FOUND)
                          ? ErrorKind.UNKNOWN_METHOD
                          : ErrorKind.WRONG_VERB)
                  .setCode(problem.code())
                  .setDetail(problem.detail());
              return calls
                  .prepareCall(cellRequest, body, deadlineDateSeconds, /* quoter= */ null)
                  .operation()
                  .apply(waitedNanos);
            });
  }
}
