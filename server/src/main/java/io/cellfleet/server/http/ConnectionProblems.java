package io.cellfleet.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;

import io.netty.handler.codec.http.HttpObject;
import java.time.Duration;

/** The errors with which a connection answers by itself, whatever API it serves. */
final class ConnectionProblems {
  static final Problem TLS_REQUIRED =
      new Problem(BAD_REQUEST, "tls_required", "This port requires https://");

  static final Problem INCOMPLETE_BODY =
      new Problem(BAD_REQUEST, "malformed_request", "The body is incomplete");

  static final Problem INVALID_HOST =
      new Problem(BAD_REQUEST, "malformed_request", "Expected exactly one Host header in HTTP/1.1");

  static final Problem OVERLOADED =
      new Problem(
          TOO_MANY_REQUESTS,
          "overloaded",
          "This node has too little CPU time for further requests");

  static final Problem TOO_MANY_CONNECTIONS =
      new Problem(
          TOO_MANY_REQUESTS,
          "overloaded",
          "This node has as many busy connections as its file descriptor limit allows");

  static final Problem CLOCK_STEP =
      new Problem(
          SERVICE_UNAVAILABLE,
          "clock_step",
          "The node's clock has jumped, so the age of requests on this connection is unknown");

  static final Problem NODE_STOPPING =
      new Problem(
          SERVICE_UNAVAILABLE,
          "node_stopping",
          "The node is stopping, and runs no further request from this connection");

  /** Has status 504, because 500 would promise that nothing was applied. */
  static final Problem INTERNAL_ERROR =
      new Problem(
          GATEWAY_TIMEOUT,
          "internal_error",
          "The outcome is unknown after an internal error; the node's log has the cause");

  private ConnectionProblems() {}

  static Problem describeMalformedInput(HttpObject message) {
    return new Problem(
        BAD_REQUEST,
        "malformed_request",
        "Cannot parse the HTTP request: " + message.decoderResult().cause().getMessage());
  }

  static Problem describeTransferTimeout(Duration timeout) {
    return new Problem(
        REQUEST_TIMEOUT,
        "request_timeout",
        "The body did not arrive within %d ms".formatted(timeout.toMillis()));
  }

  static Problem describePipelineTimeout(long waitedNanos) {
    return new Problem(
        SERVICE_UNAVAILABLE,
        "pipeline_timeout",
        "The request waited %d ms for its connection to be accepted, read or free"
            .formatted(waitedNanos / 1_000_000));
  }

  static Problem describeResponseTimeout(long ageNanos) {
    return new Problem(
        GATEWAY_TIMEOUT,
        "outcome_unknown",
        "The request was still running %d ms after its arrival; retry it with the same Idempotency-Key"
            .formatted(ageNanos / 1_000_000));
  }
}
