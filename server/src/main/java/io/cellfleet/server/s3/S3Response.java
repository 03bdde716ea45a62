package io.cellfleet.server.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;

/**
 * A complete HTTP response.
 *
 * @param connection the connection that delivered it
 */
record S3Response(int status, HttpHeaders headers, ByteString body, Connection connection) {
  /** Returns the {@code Date} header in seconds since the epoch, or 0 without a valid one. */
  long getDateSeconds() {
    return headers.getTimeMillis(HttpHeaderNames.DATE, 0) / 1000;
  }
}
