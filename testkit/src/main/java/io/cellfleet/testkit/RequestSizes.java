package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.UrlEscapers;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.core.proto.CellRequestOrBuilder;
import io.cellfleet.executor.RequestLimits;

/** Refuses the calls that a node's HTTP listener refuses for their size. */
final class RequestSizes {
  private RequestSizes() {}

  static void checkRequest(CellRequestOrBuilder request) {
    int argumentBytes = request.getArgument().size();
    if (request.getCommand()) {
      checkSize(
          "idempotency key",
          request.getIdempotencyKeyBytes().size(),
          RequestLimits.MAX_IDEMPOTENCY_KEY_BYTES);
      checkState(
          argumentBytes <= RequestLimits.MAX_BODY_BYTES,
          "The request body has %s bytes, above the limit of %s",
          argumentBytes,
          RequestLimits.MAX_BODY_BYTES);
    } else {
      String lineWithoutArgument =
          "GET /v1/cells/%s/%s/%s? HTTP/1.1"
              .formatted(
                  request.getType(),
                  UrlEscapers.urlPathSegmentEscaper().escape(request.getId()),
                  request.getMethod());
      checkSize(
          "request line",
          lineWithoutArgument.length() + argumentBytes,
          RequestLimits.MAX_LINE_BYTES);
    }
  }

  private static void checkSize(String description, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new InvalidArgumentException(
          "The %s has %d bytes, expected at most %d".formatted(description, byteCount, maxBytes));
    }
  }
}
