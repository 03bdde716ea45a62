package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.Iterator;

/** Creates responses with the headers that all of them carry. */
final class Responses {
  private static final AsciiString CONTENT_TYPE = AsciiString.cached("Content-Type");
  private static final AsciiString CONTENT_LENGTH = AsciiString.cached("Content-Length");
  private static final AsciiString CACHE_CONTROL = AsciiString.cached("Cache-Control");
  private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");

  private Responses() {}

  static FullHttpResponse createJson(HttpResponseStatus status, ByteBuf body) {
    return create(
        status, status.code() < 400 ? HttpHeaderValues.APPLICATION_JSON : PROBLEM_JSON, body);
  }

  static FullHttpResponse create(
      HttpResponseStatus status, CharSequence contentType, ByteBuf body) {
    return addHeaders(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body), contentType);
  }

  /** {@code parts} must yield exactly {@code bodyBytes}. */
  static StreamedResponse createStreamedJson(
      Iterator<ByteString> parts, long bodyBytes, MemoryPool.Reservation reservation) {
    StreamedResponse response =
        addHeaders(new StreamedResponse(parts, reservation), HttpHeaderValues.APPLICATION_JSON);
    response.headers().set(CONTENT_LENGTH, Long.toString(bodyBytes));
    return response;
  }

  static ProblemResponse createProblem(Problem problem, ByteBuf body) {
    return addHeaders(new ProblemResponse(problem, body), PROBLEM_JSON);
  }

  private static <R extends FullHttpResponse> R addHeaders(R response, CharSequence contentType) {
    response
        .headers()
        .add(CONTENT_TYPE, contentType)
        .addInt(CONTENT_LENGTH, response.content().readableBytes())
        // A cached query result would be a stale read.
        .add(CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return response;
  }
}
