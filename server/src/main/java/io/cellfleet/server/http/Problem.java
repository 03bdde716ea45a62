package io.cellfleet.server.http;

import io.cellfleet.core.proto.CellError;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** An error response in the format of RFC 9457. */
record Problem(HttpResponseStatus status, String code, String detail, Map<String, String> headers)
    implements Route {
  private static final JsonFactory JSON = new JsonFactory();

  Problem(HttpResponseStatus status, String code, String detail) {
    this(status, code, detail, Map.of());
  }

  static Problem fromCellError(CellError error) {
    HttpResponseStatus status =
        switch (error.getKind()) {
          case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
          case UNKNOWN_METHOD -> HttpResponseStatus.NOT_FOUND;
          case WRONG_VERB -> HttpResponseStatus.METHOD_NOT_ALLOWED;
          case PRECONDITION_FAILED -> HttpResponseStatus.PRECONDITION_FAILED;
          case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
          case OUTCOME_EXPIRED -> HttpResponseStatus.GONE;
          case KEY_REUSED -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
          case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
          case CELL_FAILED, DATA_CORRUPT -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
          case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          case OUTCOME_UNKNOWN, UNRECOGNIZED -> HttpResponseStatus.GATEWAY_TIMEOUT;
        };
    return new Problem(status, error.getCode(), error.getDetail());
  }

  static Problem forWrongMethod(String resource, HttpMethod actual, HttpMethod allowed) {
    return new Problem(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        "method_not_allowed",
        "%s requires %s, got %s".formatted(resource, allowed, actual),
        Map.of("Allow", allowed.name()));
  }

  Problem withHeaders(Map<String, String> addedHeaders) {
    var allHeaders = new HashMap<>(headers);
    allHeaders.putAll(addedHeaders);
    return new Problem(status, code, detail, allHeaders);
  }

  /**
   * Returns this problem for a caller with a scoped token, which must not learn an exception's
   * message, an object's key, or the names of methods outside its grants.
   */
  Problem withoutInternalDetail() {
    return status.code() == 500
            || code.equals("unknown_method")
            || (status.code() == 503 && !code.equals("node_stopping"))
        ? new Problem(
            status, code, "Details are only given to a caller with the API token", headers)
        : this;
  }

  boolean isRetryable() {
    return status.code() == 429 || status.code() == 503 || status.code() == 504;
  }

  ProblemResponse toResponse() {
    return toResponse(_ -> {});
  }

  /** Returns the response, with the further JSON members that {@code extensionWriter} writes. */
  ProblemResponse toResponse(Consumer<JsonGenerator> extensionWriter) {
    boolean retryable = isRetryable();
    var body = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), body)) {
      json.writeStartObject()
          .writeStringProperty("title", status.reasonPhrase())
          .writeNumberProperty("status", status.code())
          .writeStringProperty("code", code)
          .writeStringProperty("detail", detail)
          .writeBooleanProperty("retryable", retryable);
      extensionWriter.accept(json);
      json.writeEndObject();
    }
    ProblemResponse response =
        Responses.createProblem(this, Unpooled.wrappedBuffer(body.toByteArray()));
    headers.forEach(response.headers()::set);
    if (retryable) {
      response.headers().set("Retry-After", "1");
    }
    return response;
  }
}
