package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.Map;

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

  static FullHttpResponse createProblem(Problem problem, ByteBuf body) {
    return addHeaders(new ProblemResponse(problem, body), PROBLEM_JSON);
  }

  /** Returns the bytes that answer plain HTTP on a TLS port, where no codec sees the request. */
  static ByteBuf encodeTlsRequired() {
    FullHttpResponse response =
        new Problem(
                HttpResponseStatus.BAD_REQUEST,
                "tls_required",
                "This port requires https://",
                Map.of("Connection", "close"))
            .toResponse();
    var head = new StringBuilder("HTTP/1.1 " + response.status() + "\r\n");
    response
        .headers()
        .forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
    return Unpooled.wrappedBuffer(Unpooled.copiedBuffer(head + "\r\n", UTF_8), response.content());
  }

  private static FullHttpResponse addHeaders(FullHttpResponse response, CharSequence contentType) {
    response
        .headers()
        .add(CONTENT_TYPE, contentType)
        .addInt(CONTENT_LENGTH, response.content().readableBytes())
        // A cached query result would be a stale read.
        .add(CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return response;
  }
}
